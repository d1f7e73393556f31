package bind

import (
	"slices"
	"strings"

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

// bind binds a scalar expression.
func (s *scope) bind(node *ast.Node) *tree.Expression {
	s.Enter()
	defer s.Leave()
	e := s.bindNode(node)
	if s.Bindings != nil {
		s.Bindings.ValueTypes[node], e = e.ValueType, s.recordSyntax(node, e)
	}
	for _, key := range s.level.groupValues {
		if s.features&allowsAggregates != 0 && e.IsEqual(key.Value) {
			return tree.NewSlot(key.Slot, e.ValueType)
		}
	}
	return e
}

func (s *scope) bindNode(syntax *ast.Node) *tree.Expression {
	switch node := syntax.GetNode().(type) {
	case *ast.Node_AConst:
		return s.bindLiteral(s.bindConstant(node.AConst), node.AConst.Location)
	case *ast.Node_ColumnRef:
		return s.bindColumnReference(node.ColumnRef)
	case *ast.Node_ParamRef:
		return s.bindParameter(node.ParamRef)
	case *ast.Node_AExpr:
		return s.bindOperation(node.AExpr)
	case *ast.Node_BoolExpr:
		return s.bindBoolean(node.BoolExpr)
	case *ast.Node_FuncCall:
		if target := s.findCastTarget(node.FuncCall); target != nil {
			return s.bindCastCall(syntax, target)
		}
		return s.bindCall(node.FuncCall)
	case *ast.Node_MergeSupportFunc:
		return s.bindMergeAction()
	case *ast.Node_TypeCast:
		return s.bindCast(node.TypeCast)
	case *ast.Node_NullTest:
		return s.foldConstants(tree.NewNullTest(s.bind(node.NullTest.Arg), node.NullTest.Nulltesttype == ast.NullTestType_IS_NULL))
	case *ast.Node_BooleanTest:
		return s.bindBooleanTest(node.BooleanTest)
	case *ast.Node_CaseExpr:
		return s.bindCase(node.CaseExpr)
	case *ast.Node_CoalesceExpr:
		return s.newCoalesce(collect.Map(node.CoalesceExpr.Args, s.withoutSetCalls("COALESCE").bind))
	case *ast.Node_MinMaxExpr:
		return s.bindExtremum(node.MinMaxExpr)
	case *ast.Node_AArrayExpr:
		return s.bindArray(node.AArrayExpr, nil)
	case *ast.Node_RowExpr:
		return s.newRow(nil, s.bindList(node.RowExpr.Args))
	case *ast.Node_AIndirection:
		return s.bindIndirection(syntax, 0)
	case *ast.Node_SubLink:
		return s.bindSubquery(node.SubLink)
	case *ast.Node_SqlvalueFunction:
		return s.bindValueFunction(node.SqlvalueFunction)
	case *ast.Node_CollateClause:
		return s.bindCollation(node.CollateClause)
	case *ast.Node_SetToDefault:
		panic(failure.New(sqlerr.SyntaxError, "DEFAULT is not allowed in this context"))
	}
	panic(failure.NewUnsupported("%s", getConstructName(syntax)))
}

// bindCondition binds the boolean argument of clause, or returns nil if node is nil.
func (s *scope) bindCondition(node *ast.Node, clause string, features feature) *tree.Expression {
	if node == nil {
		return nil
	}
	return s.coerceArgument(s.inClause(clause, features).bind(node), types.Bool, clause)
}

func (s *scope) withoutSetCalls(construct string) *scope {
	if s.features&allowsSetCalls == 0 {
		return s
	}
	return s.inClause(construct, s.features&^allowsSetCalls)
}

func (b *Binder) bindConstant(constant *ast.A_Const) *tree.Expression {
	switch value := constant.Val.(type) {
	case nil:
		return tree.NewConstant(types.Null, types.Unknown)
	case *ast.A_Const_Ival:
		return tree.NewConstant(types.NewInt(int64(value.Ival.GetIval())), types.Int4)
	case *ast.A_Const_Fval:
		number, numberType, err := types.ParseNumberLiteral(value.Fval.GetFval())
		failure.RaiseIfError(err)
		return tree.NewConstant(number, numberType)
	case *ast.A_Const_Boolval:
		return tree.NewConstant(types.NewBool(value.Boolval.GetBoolval()), types.Bool)
	case *ast.A_Const_Sval:
		quoted := tree.NewConstant(types.NewText(value.Sval.GetSval()), types.Unknown)
		if b.Bindings != nil {
			b.quotedLiterals = append(b.quotedLiterals, value.Sval)
			quoted.ID = len(b.quotedLiterals)
		}
		return quoted
	}
	return tree.NewConstant(failure.Must(types.Bit.ParseText(constant.GetBsval().GetBsval(), nil)), types.Bit)
}

func (s *scope) bindBoolean(operation *ast.BoolExpr) *tree.Expression {
	name := strings.TrimSuffix(operation.Boolop.String(), "_EXPR")
	arguments := collect.Map(operation.Args, func(node *ast.Node) *tree.Expression { return s.coerceArgument(s.bind(node), types.Bool, name) })
	switch operation.Boolop {
	case ast.BoolExprType_AND_EXPR:
		return s.foldConstants(tree.NewJunction(tree.AndKind, arguments))
	case ast.BoolExprType_OR_EXPR:
		return s.foldConstants(tree.NewJunction(tree.OrKind, arguments))
	default:
		return s.foldConstants(tree.NewNegation(arguments[0]))
	}
}

func (s *scope) bindBooleanTest(test *ast.BooleanTest) *tree.Expression {
	name := strings.ReplaceAll(test.Booltesttype.String(), "_", " ")
	accepted, expected := builtin.Equal, types.NewBool(strings.HasSuffix(name, "TRUE"))
	if strings.HasSuffix(name, "UNKNOWN") {
		expected = types.Null
	}
	if strings.Contains(name, "NOT") {
		accepted = builtin.Less | builtin.Greater
	}
	argument := s.coerceArgument(s.bind(test.Arg), types.Bool, name)
	return tree.NewExpression(tree.Expression{Kind: tree.BooleanTestKind, Name: name, Accepted: accepted, Value: expected, ValueType: types.Bool, Arguments: []*tree.Expression{argument}})
}

func (b *Binder) resolveType(name *ast.TypeName) *types.Type {
	resolved, err := b.Namespace.ResolveType(name)
	b.checkAt(name.Location, err)
	if b.Bindings != nil {
		b.Bindings.Types[name] = resolved
	}
	schema, _ := catalog.SplitName(parser.GetNames(name.Names))
	b.addNamedDependency(schema, b.Namespace.Catalog.GetTypeOwner(resolved))
	b.holdRowType(resolved)
	return resolved
}

func (s *scope) bindCast(cast *ast.TypeCast) *tree.Expression {
	target := s.resolveType(cast.TypeName)
	if array := cast.Arg.GetAArrayExpr(); array != nil && target.Element != nil {
		return s.withDomainCheck(s.coerce(s.bindArray(array, target.Element.GetArrayType()), target, builtin.Explicit), target)
	}
	return s.castExplicitly(s.bind(cast.Arg), target)
}

// evaluateOnce returns the expression that body builds from a reference to the value of operand.
func (b *Binder) evaluateOnce(operand *tree.Expression, body func(reference *tree.Expression) *tree.Expression) *tree.Expression {
	if !operand.IsVolatile() && !operand.IsCostly {
		return body(operand)
	}
	slot := b.AllocateSlots(1)
	result := body(tree.NewExpression(tree.Expression{Kind: tree.OperandKind, ID: slot, ValueType: operand.ValueType}))
	return tree.NewExpression(tree.Expression{Kind: tree.LetKind, ID: slot, ValueType: result.ValueType, Arguments: []*tree.Expression{operand, result}})
}

func (s *scope) bindCase(syntax *ast.CaseExpr) *tree.Expression {
	s = s.withoutSetCalls("CASE")
	if syntax.Arg == nil {
		return s.bindCaseBranches(syntax, nil)
	}
	operand := s.resolveUnknown(s.bind(syntax.Arg))
	if !s.usesOldBinding() {
		operand = operand.AsComposite()
	}
	return s.evaluateOnce(operand, func(operand *tree.Expression) *tree.Expression {
		return s.bindCaseBranches(syntax, operand)
	})
}

func (s *scope) bindCaseBranches(syntax *ast.CaseExpr, operand *tree.Expression) *tree.Expression {
	var conditions []*tree.Expression
	// The ELSE branch comes first, because PostgreSQL gives it the most weight in type resolution.
	results := []*tree.Expression{tree.NewConstant(types.Null, types.Unknown)}
	for _, node := range syntax.Args {
		branch := node.GetCaseWhen()
		condition := s.bind(branch.Expr)
		if operand != nil {
			condition = s.applyOperator("=", operand, condition, branch.Location)
		}
		conditions = append(conditions, s.coerceArgument(condition, types.Bool, "CASE/WHEN"))
		results = append(results, s.bind(branch.Result))
	}
	if syntax.Defresult != nil {
		results[0] = s.bind(syntax.Defresult)
	}
	results, resultType := s.coerceToCommonType("CASE", results)
	return s.foldConstants(tree.NewOperation(tree.CaseKind, resultType, slices.Concat(conditions, results)...))
}

func (b *Binder) newCoalesce(arguments []*tree.Expression) *tree.Expression {
	arguments, resultType := b.coerceToCommonType("COALESCE", arguments)
	return b.foldConstants(tree.NewOperation(tree.CoalesceKind, resultType, arguments...))
}

func (s *scope) bindExtremum(syntax *ast.MinMaxExpr) *tree.Expression {
	name, kind := "GREATEST", tree.GreatestKind
	if syntax.Op == ast.MinMaxOp_IS_LEAST {
		name, kind = "LEAST", tree.LeastKind
	}
	arguments, resultType := s.coerceToCommonType(name, collect.Map(syntax.Args, s.bind))
	s.requireOrdered(arguments[0], "ordering")
	return s.foldConstants(tree.NewOperation(kind, resultType, arguments...))
}

// bindArray binds ARRAY[...]. target is the array type of an enclosing cast, or nil.
func (s *scope) bindArray(syntax *ast.A_ArrayExpr, target *types.Type) *tree.Expression {
	s.Enter()
	defer s.Leave()
	elements := collect.Map(syntax.Elements, func(node *ast.Node) *tree.Expression {
		if inner := node.GetAArrayExpr(); inner != nil {
			return s.bindArray(inner, target)
		}
		return s.bind(node)
	})
	isNested := slices.ContainsFunc(elements, func(e *tree.Expression) bool { return s.isSubarray(e.ValueType) })
	switch {
	case target != nil && isNested:
		elements = s.coerceAll(elements, target, builtin.Explicit)
	case target != nil:
		elements = s.coerceAll(elements, target.Element, builtin.Explicit)
	case len(elements) == 0:
		panic(failure.Failure{Err: sqlerr.New(sqlerr.IndeterminateDatatype, "cannot determine type of empty array").
			WithHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].")})
	default:
		elements, target = s.coerceToCommonType("ARRAY", elements)
		if !isNested {
			target = getArrayType(target)
		}
	}
	if isNested {
		return s.foldConstants(tree.NewOperation(tree.NestedArrayKind, target, elements...))
	}
	return s.newArray(target, elements)
}

func (b *Binder) newArray(arrayType *types.Type, elements []*tree.Expression) *tree.Expression {
	return b.foldConstants(tree.NewOperation(tree.ArrayKind, arrayType, elements...))
}

// isTrueArray reports whether t is an array type other than int2vector and oidvector.
func isTrueArray(t *types.Type) bool { return t.Element != nil && t.Element.GetArrayType().Is(t) }

func getArrayType(element *types.Type) *types.Type {
	if element.Element != nil && element.Domain != 0 {
		panic(failure.NewUnsupported("an array of a domain over an array"))
	}
	if element.Element != nil && !isTrueArray(element) {
		panic(failure.NewUnsupported("an array of %s", element.Name))
	}
	if element.GetArrayType() == nil {
		panic(failure.New(sqlerr.UndefinedObject, "could not find array type for data type %s", element.GetSQLName()))
	}
	return element.GetArrayType()
}

// getValueFunctionName returns the keyword of a function such as CURRENT_DATE.
func getValueFunctionName(syntax *ast.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(syntax.Op.String(), "SVFOP_"), "_N"))
}

func (s *scope) bindValueFunction(syntax *ast.SQLValueFunction) *tree.Expression {
	name := getValueFunctionName(syntax)
	target := map[string]*types.Type{
		"current_date": types.Date, "current_timestamp": types.TimestampTZ, "localtime": types.Time, "localtimestamp": types.Timestamp,
	}[name]
	switch {
	case target != nil:
		if strings.HasSuffix(syntax.Op.String(), "_N") {
			target = failure.Must(target.WithModifierArguments([]int32{syntax.Typmod}))
		}
		return s.coerce(s.callBuiltin("now"), target, builtin.Explicit)
	case name == "current_time":
		panic(failure.NewUnsupported("CURRENT_TIME (type timetz)"))
	case name == "current_catalog":
		return s.callBuiltin("current_database")
	}
	return s.callBuiltin(name)
}

func (b *Binder) foldConstants(e *tree.Expression) *tree.Expression {
	return b.Rewriter.FoldConstants(e)
}

// foldStrict is fold for a new expression that is NULL if an argument is. As in PostgreSQL, the other
// arguments are then not evaluated, except for their constant parts.
func (b *Binder) foldStrict(e *tree.Expression) *tree.Expression {
	if slices.ContainsFunc(e.Arguments, func(argument *tree.Expression) bool { return argument.IsAlwaysNull || argument.IsNullConstant() }) {
		e.IsAlwaysNull, e.HasConstantParameters = true, b.Text != ""
	}
	return b.foldConstants(e)
}

// requireOrdered checks that values of e can be sorted or grouped, and resolves an unknown type.
func (b *Binder) requireOrdered(e *tree.Expression, operation string) *tree.Expression {
	e = b.resolveUnknown(e)
	if !e.ValueType.IsOrdered() {
		panic(failure.New(sqlerr.UndefinedFunction, "could not identify an %s operator for type %s", operation, e.ValueType.GetSQLName()))
	}
	if b.Bindings != nil && e.ValueType.Collation.IsConflicting() {
		b.Bindings.HasCollationMismatch = true
	}
	return e
}

func (s *scope) bindCollation(clause *ast.CollateClause) *tree.Expression {
	argument := s.bind(clause.Arg)
	return argument.WithType(failure.Must(argument.ValueType.ApplyCollateClause(getLastName(clause.Collname), types.ExplicitCollation)))
}
