package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Binder) getOperatorName(nodes []*ast.Node) string {
	schema, name := catalog.SplitName(parser.GetNames(nodes))
	if schema != "" && schema != "pg_catalog" && schema != getCitextSchema(b.Namespace.Catalog) {
		panic(failure.New(sqlerr.UndefinedFunction, "operator does not exist: %s.%s", schema, name))
	}
	return name
}

func (s *scope) bindOperation(syntax *ast.A_Expr) *tree.Expression {
	name, location := s.getOperatorName(syntax.Name), syntax.Location
	if syntax.Lexpr == nil {
		operand := s.bind(syntax.Rexpr)
		function, err := builtin.ResolveOperator(name, nil, operand.ValueType)
		s.checkAt(location, err)
		return s.applyFunction(function, []*tree.Expression{operand})
	}
	left := s.bind(syntax.Lexpr)
	switch syntax.Kind {
	case ast.A_Expr_Kind_AEXPR_OP, ast.A_Expr_Kind_AEXPR_LIKE, ast.A_Expr_Kind_AEXPR_ILIKE, ast.A_Expr_Kind_AEXPR_SIMILAR:
		left = getLeftOperand(left, syntax.Lexpr, syntax.Rexpr)
		if link := syntax.Rexpr.GetSubLink(); left.Kind == tree.RowKind && link.GetSubLinkType() == ast.SubLinkType_EXPR_SUBLINK {
			return s.bindRowSubqueryComparison(name, left, link)
		}
		return s.applyOperator(name, left, s.bind(syntax.Rexpr), location)
	case ast.A_Expr_Kind_AEXPR_OP_ANY, ast.A_Expr_Kind_AEXPR_OP_ALL:
		return s.applyArrayOperator(name, left, s.bind(syntax.Rexpr), syntax.Kind == ast.A_Expr_Kind_AEXPR_OP_ANY, location)
	case ast.A_Expr_Kind_AEXPR_DISTINCT:
		return s.newDistinctTest(left, s.bind(syntax.Rexpr), location)
	case ast.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return tree.NewNegation(s.newDistinctTest(left, s.bind(syntax.Rexpr), location))
	case ast.A_Expr_Kind_AEXPR_NULLIF:
		return s.newNullIf(left, s.bind(syntax.Rexpr), location)
	case ast.A_Expr_Kind_AEXPR_IN:
		return s.newInList(name, left, collect.Map(syntax.Rexpr.GetList().GetItems(), s.bindListItem), location)
	case ast.A_Expr_Kind_AEXPR_BETWEEN, ast.A_Expr_Kind_AEXPR_BETWEEN_SYM:
		return s.bindBetween(syntax, left)
	case ast.A_Expr_Kind_AEXPR_NOT_BETWEEN, ast.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return tree.NewNegation(s.bindBetween(syntax, left))
	}
	panic(failure.NewUnsupported("operator form %s", syntax.Kind))
}

// getLeftOperand returns left, the value of leftSyntax, for a comparison with rightSyntax. Only two row constructors compare field by field.
func getLeftOperand(left *tree.Expression, leftSyntax, rightSyntax *ast.Node) *tree.Expression {
	if leftSyntax.GetRowExpr() == nil || rightSyntax.GetTypeCast() != nil {
		return left.AsComposite()
	}
	return left
}

// resolveOperator returns the binary operator called name, and the operands in the types that it takes.
func (b *Binder) resolveOperator(name string, left, right *tree.Expression, location int32) (_ *builtin.Function, _, _ *tree.Expression) {
	left, right = b.refreshParameter(left), b.refreshParameter(right)
	function, err := builtin.ResolveOperator(name, left.ValueType, right.ValueType)
	b.checkAt(location, err)
	b.recordOperand(location, function.Arguments[0])
	function = function.WithCollation(tree.DeriveCollation(left, right))
	if left.ValueType.Fields != nil && right.ValueType.Fields != nil && !haveSameFields(left.ValueType, right.ValueType) {
		panic(failure.New(sqlerr.DatatypeMismatch, "cannot compare records with dissimilar column types"))
	}
	convert := func(operand *tree.Expression, target *types.Type) *tree.Expression {
		if cast := builtin.FindComparisonCast(operand.ValueType, target); cast != nil && function.Accepted != 0 {
			return b.applyFunction(cast, []*tree.Expression{operand})
		}
		return b.coerceOperand(operand, target)
	}
	return function, convert(left, function.Arguments[0]), convert(right, function.Arguments[1])
}

// refreshParameter returns e with its inferred type, if it is a parameter that a construct uses twice.
func (b *Binder) refreshParameter(e *tree.Expression) *tree.Expression {
	if e.Kind == tree.ParameterKind && e.IsUnknown() && b.InfersParameters && b.ParameterTypes[e.Index] != nil {
		return e.WithType(b.ParameterTypes[e.Index])
	}
	return e
}

// coerceOperand returns e as an argument of a built-in function. If e is untyped, it must pass the constraints of the domain of target.
// Bind checks those of a parameter, unless they are volatile.
func (b *Binder) coerceOperand(e *tree.Expression, target *types.Type) *tree.Expression {
	converted := b.coerceUncheckedOperand(e, target)
	if !e.IsUnknown() || !target.HasDomain() || e.IsNullConstant() || b.usesOldBinding() ||
		e.Kind == tree.ParameterKind && b.InfersParameters && !HasVolatileCheck(b.host, b.Namespace.Catalog, target) {
		return converted
	}
	return b.withDomainCheck(converted, target)
}

func (b *Binder) coerceUncheckedOperand(e *tree.Expression, target *types.Type) *tree.Expression {
	if e.Kind == tree.ParameterKind && e.IsUnknown() && target.HasDomain() {
		e = b.inferParameter(e, target)
	}
	if e.IsUnknown() && b.parsesAsDomain(target) {
		return b.coerce(e, target, builtin.Implicit)
	}
	return b.coerce(e, target.WithModifier(types.NoModifier), builtin.Implicit)
}

func (b *Binder) applyOperator(name string, left, right *tree.Expression, location int32) *tree.Expression {
	if left.Kind == tree.RowKind && right.Kind == tree.RowKind {
		return b.compareRows(name, left.Arguments, right.Arguments, location)
	}
	function, left, right := b.resolveOperator(name, left, right, location)
	if function.Accepted != 0 {
		return b.foldStrict(tree.NewComparison(function.Accepted, left, right))
	}
	return b.applyFunction(function, []*tree.Expression{left, right})
}

func checkRowLengths(left, right []*tree.Expression) {
	if len(left) != len(right) {
		panic(failure.New(sqlerr.SyntaxError, "unequal number of entries in row expressions"))
	}
	if len(left) == 0 {
		panic(failure.NewUnsupported("a comparison of rows of zero length"))
	}
}

func (b *Binder) compareRows(name string, left, right []*tree.Expression, location int32) *tree.Expression {
	checkRowLengths(left, right)
	if name == "=" || name == "<>" || len(left) == 1 {
		tests := make([]*tree.Expression, len(left))
		for index := range left {
			tests[index] = b.coerceArgument(b.applyOperator(name, left[index].AsComposite(), right[index], location), types.Bool, "a row comparison")
		}
		if name == "<>" {
			return tree.NewJunction(tree.OrKind, tests)
		}
		return tree.NewJunction(tree.AndKind, tests)
	}
	comparator, left, right := b.newComparator(name, left, right, location)
	kind := tree.RowOperatorKind
	if comparator.IsBytewise {
		kind = tree.RowComparisonKind
	}
	return tree.NewExpression(tree.Expression{Kind: kind, Name: name, Accepted: comparator.Accepted, Comparator: comparator, ValueType: types.Bool, Arguments: slices.Concat(left, right)})
}

// newComparator also returns left and right in the types that the operators take.
func (b *Binder) newComparator(name string, left, right []*tree.Expression, location int32) (_ *tree.Comparator, _, _ []*tree.Expression) {
	checkRowLengths(left, right)
	left, right = slices.Clone(left), slices.Clone(right)
	result := &tree.Comparator{Accepted: builtin.Ordering(max(0, slices.Index(tree.ComparisonNames[:], name))), IsBytewise: true}
	if result.Accepted == 0 && len(left) > 1 {
		panic(failure.NewUnsupported("row comparison operator %s", name))
	}
	for index := range left {
		var operator *builtin.Function
		operator, left[index], right[index] = b.resolveOperator(name, left[index], right[index], location)
		if !operator.Result.Is(types.Bool) {
			panic(failure.New(sqlerr.WrongObjectType, "operator %s must return type boolean, not type %s", name, operator.Result.GetSQLName()))
		}
		result.Operators = append(result.Operators, operator)
		result.IsBytewise = result.IsBytewise && operator.Accepted != 0
		result.Volatility = max(result.Volatility, operator.Volatility)
		if len(left) > 1 && name != "=" && name != "<>" {
			result.Equalities = append(result.Equalities, failure.Must(builtin.ResolveOperator("=", operator.Arguments[0], operator.Arguments[1])))
		}
	}
	return result, left, right
}

// newQuantifier returns operands <operator> ANY or ALL of the tuples in the array list.
func (b *Binder) newQuantifier(name string, r *tree.Comparator, operands []*tree.Expression, list *tree.Expression, isAny bool) *tree.Expression {
	kind := tree.AllKind
	if isAny {
		kind = tree.AnyKind
	}
	return tree.NewExpression(tree.Expression{Kind: kind, Name: name, ID: b.AllocateState(), Comparator: r, ValueType: types.Bool, Arguments: append(slices.Clip(operands), list)})
}

func (b *Binder) applyArrayOperator(name string, left, array *tree.Expression, isAny bool, location int32) *tree.Expression {
	elementType := array.ValueType.Element
	if array.IsUnknown() {
		elementType = types.Unknown
	} else if elementType == nil {
		panic(failure.New(sqlerr.WrongObjectType, "op ANY/ALL (array) requires array on right side"))
	}
	if name == "<>" && !isAny {
		return tree.NewNegation(b.applyArrayOperator("=", left, array, true, location))
	}
	r, operands, _ := b.newComparator(name, []*tree.Expression{left}, []*tree.Expression{tree.NewConstant(types.Null, elementType)}, location)
	if expected := r.Operators[0].Arguments[1]; !expected.Is(elementType) {
		array = b.coerceOperand(array, getArrayType(expected))
	}
	if len(array.Inputs) == 0 && !array.IsVolatile() && array.Kind != tree.ConstantKind && array.Kind != tree.ParameterKind {
		dependsOnSession := array.DependsOnSession()
		array = b.CacheValue(array)
		array.IsSessionCache = dependsOnSession
	}
	return b.newQuantifier(name, r, operands, array, isAny)
}

// listItem is an item of an IN list.
type listItem struct {
	value *tree.Expression
	// hasColumn is set if the item names a column of the query that contains the list.
	hasColumn bool
}

func (s *scope) bindListItem(node *ast.Node) listItem {
	ownCount := s.level.references.own
	value := s.bind(node)
	if s.usesOldBinding() {
		return listItem{value, len(value.Inputs) > 0 && !s.isStored}
	}
	return listItem{value, s.level.references.own > ownCount && !s.isDomainCheck}
}

// newInList returns IN (name is =) or NOT IN (name is <>). As in PostgreSQL, the items without a column take their common type with
// left if there is one. Those of them that are the same for all rows form an array.
func (b *Binder) newInList(name string, left *tree.Expression, items []listItem, location int32) *tree.Expression {
	if name == "<>" {
		return tree.NewNegation(b.newInList("=", left, items, location))
	}
	columns, others := collect.Partition(items, func(item listItem) bool { return item.hasColumn })
	if left.IsVolatile() && len(columns) > 0 && len(items) > 1 && !b.usesOldBinding() { // Each comparison evaluates it.
		lists := slices.Collect(slices.Chunk(items, 1))
		if len(others) > 1 {
			lists = append([][]listItem{others}, slices.Collect(slices.Chunk(columns, 1))...)
		}
		return tree.NewJunction(tree.OrKind, collect.Map(lists, func(list []listItem) *tree.Expression { return b.newInList(name, left, list, location) }))
	}
	return b.evaluateOnceIf(len(items) > 1 && left.Kind != tree.RowKind, left, func(left *tree.Expression) *tree.Expression {
		var tests []*tree.Expression
		values := collect.Map(others, func(item listItem) *tree.Expression { return item.value })
		if common := b.findListType(left, values); common != nil {
			if b.Bindings != nil {
				b.Bindings.ListTypes[location] = common
			}
			constants, variables := collect.Partition(b.coerceAll(values, common, builtin.Implicit), func(e *tree.Expression) bool {
				return len(e.Inputs) == 0 && common.Kind != types.KindRecord
			})
			if items = columns; len(constants) > 0 {
				tests = append(tests, b.applyArrayOperator("=", left, b.newArray(common.GetArrayType(), constants), true, location))
			}
			for _, variable := range variables {
				tests = append(tests, b.applyOperator("=", left.AsComposite(), variable, location))
			}
		}
		for _, item := range items {
			tests = append(tests, b.applyOperator("=", left, item.value, location))
		}
		return tree.NewJunction(tree.OrKind, tests)
	})
}

// findListType returns the type in which IN compares left with values, or nil if each pair has its own operator.
func (b *Binder) findListType(left *tree.Expression, values []*tree.Expression) *types.Type {
	if len(values) < 2 || left.ValueType.Kind == types.KindRecord && (left.ValueType.Is(types.AnyRecord) || b.usesOldBinding()) {
		return nil
	}
	common, err := builtin.ResolveCommonType("IN", append([]*types.Type{left.ValueType}, tree.GetTypes(values)...))
	if err != nil || common.GetArrayType() == nil {
		return nil
	}
	return common.WithModifier(types.NoModifier)
}

func (b *Binder) evaluateOnceIf(isShared bool, operand *tree.Expression, body func(reference *tree.Expression) *tree.Expression) *tree.Expression {
	if isShared {
		return b.evaluateOnce(operand, body)
	}
	return body(operand)
}

func (s *scope) bindBetween(syntax *ast.A_Expr, operand *tree.Expression) *tree.Expression {
	compare := func(name string, bound *tree.Expression, node *ast.Node) *tree.Expression {
		if s.usesOldBinding() {
			return s.applyOperator(name, operand, bound, syntax.Location)
		}
		return s.applyOperator(name, getLeftOperand(operand, syntax.Lexpr, node), bound, syntax.Location)
	}
	bounds := syntax.Rexpr.GetList().GetItems()
	lower := s.bind(bounds[0])
	isAbove := compare(">=", lower, bounds[0]) // It can infer the type of a parameter that the upper bound uses.
	upper := s.bind(bounds[1])
	test := tree.NewJunction(tree.AndKind, []*tree.Expression{isAbove, compare("<=", upper, bounds[1])})
	if syntax.Kind == ast.A_Expr_Kind_AEXPR_BETWEEN || syntax.Kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN {
		return test
	}
	return tree.NewJunction(tree.OrKind, []*tree.Expression{test, tree.NewJunction(tree.AndKind, []*tree.Expression{compare(">=", upper, bounds[1]), compare("<=", lower, bounds[0])})})
}

func (b *Binder) newDistinctTest(left, right *tree.Expression, location int32) *tree.Expression {
	if left.Kind == tree.RowKind && right.Kind == tree.RowKind {
		checkRowLengths(left.Arguments, right.Arguments)
		tests := make([]*tree.Expression, len(left.Arguments))
		for index := range tests {
			tests[index] = b.newDistinctTest(left.Arguments[index], right.Arguments[index], location)
		}
		return tree.NewJunction(tree.OrKind, tests)
	}
	if left.IsUnknown() && left.IsNullConstant() {
		left, right = right, left
	}
	if right.IsUnknown() && right.IsNullConstant() {
		return tree.NewOperation(tree.IsNotNullKind, types.Bool, left)
	}
	equality, left, right := b.resolveOperator("=", left, right, location)
	return b.foldConstants(tree.NewCall(tree.DistinctKind, equality, types.Bool, left, right))
}

func (b *Binder) newNullIf(left, right *tree.Expression, location int32) *tree.Expression {
	equality, converted, right := b.resolveOperator("=", left, right, location)
	// PostgreSQL compares such types directly, so the result is the operand as it was.
	if left = b.refreshParameter(left); builtin.FindComparisonCast(left.ValueType, equality.Arguments[0]) != nil ||
		left.ValueType.Is(types.Timestamp) && equality.Arguments[0].Is(types.TimestampTZ) && !b.usesOldBinding() {
		return b.evaluateOnce(left, func(left *tree.Expression) *tree.Expression {
			return tree.NewOperation(tree.NullIfTrueKind, b.getBaseType(left.ValueType), left, b.applyOperator("=", left, right, location))
		})
	}
	return b.foldConstants(tree.NewCall(tree.NullIfKind, equality, b.getBaseType(converted.ValueType), converted, right))
}
