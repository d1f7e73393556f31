package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *compiler) getOperatorName(nodes []*ast.Node) string {
	schema, name := catalog.SplitName(parser.GetNames(nodes))
	if schema != "" && schema != "pg_catalog" && schema != getCitextSchema(c.namespace.catalog) {
		panic(newFailure(sqlerr.UndefinedFunction, "operator does not exist: %s.%s", schema, name))
	}
	return name
}

func (s *scope) bindOperation(syntax *ast.A_Expr) *expression {
	name, location := s.getOperatorName(syntax.Name), syntax.Location
	if syntax.Lexpr == nil {
		operand := s.bind(syntax.Rexpr)
		function, err := builtin.ResolveOperator(name, nil, operand.valueType)
		s.checkAt(location, err)
		return s.applyFunction(function, []*expression{operand})
	}
	left := s.bind(syntax.Lexpr)
	switch syntax.Kind {
	case ast.A_Expr_Kind_AEXPR_OP, ast.A_Expr_Kind_AEXPR_LIKE, ast.A_Expr_Kind_AEXPR_ILIKE, ast.A_Expr_Kind_AEXPR_SIMILAR:
		// Only two row constructors compare field by field.
		if syntax.Lexpr.GetRowExpr() == nil || syntax.Rexpr.GetTypeCast() != nil {
			left = left.asComposite()
		}
		if link := syntax.Rexpr.GetSubLink(); left.kind == rowKind && link.GetSubLinkType() == ast.SubLinkType_EXPR_SUBLINK {
			return s.bindRowSubqueryComparison(name, left, link)
		}
		return s.applyOperator(name, left, s.bind(syntax.Rexpr), location)
	case ast.A_Expr_Kind_AEXPR_OP_ANY, ast.A_Expr_Kind_AEXPR_OP_ALL:
		return s.applyArrayOperator(name, left, s.bind(syntax.Rexpr), syntax.Kind == ast.A_Expr_Kind_AEXPR_OP_ANY, location)
	case ast.A_Expr_Kind_AEXPR_DISTINCT:
		return s.newDistinctTest(left, s.bind(syntax.Rexpr), location)
	case ast.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return newNegation(s.newDistinctTest(left, s.bind(syntax.Rexpr), location))
	case ast.A_Expr_Kind_AEXPR_NULLIF:
		return s.newNullIf(left, s.bind(syntax.Rexpr), location)
	case ast.A_Expr_Kind_AEXPR_IN:
		return s.newInList(name, left, mapItems(syntax.Rexpr.GetList().GetItems(), s.bind), location)
	case ast.A_Expr_Kind_AEXPR_BETWEEN, ast.A_Expr_Kind_AEXPR_BETWEEN_SYM:
		return s.bindBetween(syntax, left)
	case ast.A_Expr_Kind_AEXPR_NOT_BETWEEN, ast.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		return newNegation(s.bindBetween(syntax, left))
	}
	panic(newUnsupported("operator form %s", syntax.Kind))
}

// resolveOperator returns the binary operator called name, and the operands in the types that it takes.
func (c *compiler) resolveOperator(name string, left, right *expression, location int32) (_ *builtin.Function, _, _ *expression) {
	left, right = c.refreshParameter(left), c.refreshParameter(right)
	function, err := builtin.ResolveOperator(name, left.valueType, right.valueType)
	c.checkAt(location, err)
	c.recordOperand(location, function.Arguments[0])
	function = function.WithCollation(deriveCollation(left, right))
	if left.valueType.Fields != nil && right.valueType.Fields != nil && !haveSameFields(left.valueType, right.valueType) {
		panic(newFailure(sqlerr.DatatypeMismatch, "cannot compare records with dissimilar column types"))
	}
	convert := func(operand *expression, target *types.Type) *expression {
		if cast := builtin.FindComparisonCast(operand.valueType, target); cast != nil && function.Accepted != 0 {
			return c.applyFunction(cast, []*expression{operand})
		}
		return c.coerceOperand(operand, target)
	}
	return function, convert(left, function.Arguments[0]), convert(right, function.Arguments[1])
}

// refreshParameter returns e with its inferred type, if it is a parameter that a construct uses twice.
func (c *compiler) refreshParameter(e *expression) *expression {
	if e.kind == parameterKind && e.isUnknown() && c.infersParameters && c.parameterTypes[e.index] != nil {
		return e.withType(c.parameterTypes[e.index])
	}
	return e
}

func (c *compiler) coerceOperand(e *expression, target *types.Type) *expression {
	if e.kind == parameterKind && e.isUnknown() && target.HasDomain() {
		e = c.inferParameter(e, target)
	}
	if e.isUnknown() {
		return c.coerce(e, target.GetInputType(), builtin.Implicit)
	}
	return c.coerce(e, target.WithModifier(types.NoModifier), builtin.Implicit)
}

func (c *compiler) applyOperator(name string, left, right *expression, location int32) *expression {
	if left.kind == rowKind && right.kind == rowKind {
		return c.compareRows(name, left.arguments, right.arguments, location)
	}
	function, left, right := c.resolveOperator(name, left, right, location)
	if function.Accepted != 0 {
		return c.foldStrict(newComparison(function.Accepted, left, right))
	}
	return c.applyFunction(function, []*expression{left, right})
}

func checkRowLengths(left, right []*expression) {
	if len(left) != len(right) {
		panic(newFailure(sqlerr.SyntaxError, "unequal number of entries in row expressions"))
	}
	if len(left) == 0 {
		panic(newUnsupported("a comparison of rows of zero length"))
	}
}

func (c *compiler) compareRows(name string, left, right []*expression, location int32) *expression {
	checkRowLengths(left, right)
	if name == "=" || name == "<>" || len(left) == 1 {
		tests := make([]*expression, len(left))
		for index := range left {
			tests[index] = c.coerceArgument(c.applyOperator(name, left[index].asComposite(), right[index], location), types.Bool, "a row comparison")
		}
		if name == "<>" {
			return newJunction(orKind, tests)
		}
		return newJunction(andKind, tests)
	}
	comparator, left, right := c.newComparator(name, left, right, location)
	e := c.newCall(name, types.Bool, func(f *frame, values []types.Value) (types.Value, error) {
		return comparator.compare(f, values[:len(left)], values[len(left):])
	}, slices.Concat(left, right)...)
	if comparator.isBytewise {
		e.kind, e.accepted = rowComparisonKind, comparator.accepted
	}
	return c.addVolatility(e, comparator.volatility)
}

// comparator applies a boolean operator to two tuples of values.
type comparator struct {
	// accepted is the meaning of the operator's name, or 0 if it is not one of the six comparisons.
	accepted  builtin.Ordering
	operators []*builtin.Function
	// equalities holds = for each field if the operator orders tuples of several fields.
	equalities []*builtin.Function
	// isBytewise is set if every operator follows from types.Compare.
	isBytewise bool
	volatility builtin.Volatility
}

// newComparator also returns left and right in the types that the operators take.
func (c *compiler) newComparator(name string, left, right []*expression, location int32) (_ *comparator, _, _ []*expression) {
	checkRowLengths(left, right)
	left, right = slices.Clone(left), slices.Clone(right)
	result := &comparator{accepted: builtin.Ordering(max(0, slices.Index(comparisonNames[:], name))), isBytewise: true}
	if result.accepted == 0 && len(left) > 1 {
		panic(newUnsupported("row comparison operator %s", name))
	}
	for index := range left {
		var operator *builtin.Function
		operator, left[index], right[index] = c.resolveOperator(name, left[index], right[index], location)
		if !operator.Result.Is(types.Bool) {
			panic(newFailure(sqlerr.WrongObjectType, "operator %s must return type boolean, not type %s", name, operator.Result.GetSQLName()))
		}
		result.operators = append(result.operators, operator)
		result.isBytewise = result.isBytewise && operator.Accepted != 0
		result.volatility = max(result.volatility, operator.Volatility)
		if len(left) > 1 && name != "=" && name != "<>" {
			result.equalities = append(result.equalities, must(builtin.ResolveOperator("=", operator.Arguments[0], operator.Arguments[1])))
		}
	}
	return result, left, right
}

func (r *comparator) isHashable() bool { return r.isBytewise && r.accepted == builtin.Equal }

func (r *comparator) compare(f *frame, left, right []types.Value) (types.Value, error) {
	if r.equalities != nil {
		index := 0
		for ; index < len(left)-1; index++ {
			isEqual, err := callOperator(f, r.equalities[index], left[index], right[index])
			if err != nil || isEqual.IsNull() {
				return types.Null, err
			}
			if !isEqual.Bool() {
				break
			}
		}
		return callOperator(f, r.operators[index], left[index], right[index])
	}
	decisive := r.accepted != builtin.Equal
	result := types.NewBool(!decisive)
	for index, operator := range r.operators {
		value, err := callOperator(f, operator, left[index], right[index])
		switch {
		case err != nil:
			return types.Null, err
		case value.IsNull():
			result = types.Null
		case value.Bool() == decisive:
			return value, nil
		}
	}
	return result, nil
}

func callOperator(f *frame, operator *builtin.Function, left, right types.Value) (types.Value, error) {
	switch {
	case operator.Strict && (left.IsNull() || right.IsNull()):
		return types.Null, nil
	case operator.Call2 != nil:
		return operator.Call2(f.runtime, left, right)
	}
	return operator.Call(f.runtime, []types.Value{left, right})
}

// compareAll evaluates ANY or ALL over candidates, which holds concatenated tuples.
func (r *comparator) compareAll(f *frame, operand, candidates []types.Value, isAny bool) (types.Value, error) {
	result := types.NewBool(!isAny)
	for ; len(candidates) > 0; candidates = candidates[len(operand):] {
		value, err := r.compare(f, operand, candidates[:len(operand)])
		if err == nil {
			err = f.runtime.checkCancellation()
		}
		switch {
		case err != nil:
			return types.Null, err
		case value.IsNull():
			result = types.Null
		case value.Bool() == isAny:
			return value, nil
		}
	}
	return result, nil
}

// minHashedCandidates is the list length from which a hash table is faster than a linear search.
const minHashedCandidates = 16

// candidateSet answers = ANY for a list that does not change during an execution.
type candidateSet struct {
	keyTable
	isBuilt bool
	// partial holds the tuples that contain a NULL.
	partial []types.Value
}

func (s *candidateSet) reset(f *frame) {
	s.keyTable.reset(f)
	s.isBuilt, s.partial = false, nil
}

func (s *candidateSet) contains(f *frame, r *comparator, operand, candidates []types.Value) (types.Value, error) {
	if !s.isBuilt {
		for tuple := range slices.Chunk(candidates, len(operand)) {
			if hasNull, err := s.encodeKey(tuple); err != nil {
				return types.Null, err
			} else if hasNull {
				s.partial = append(s.partial, tuple...)
			} else if _, _, err := s.add(f); err != nil {
				return types.Null, err
			}
		}
		s.isBuilt = true
	}
	if hasNull, err := s.encodeKey(operand); err != nil {
		return types.Null, err
	} else if hasNull {
		if len(operand) == 1 {
			return types.Null, nil
		}
		return r.compareAll(f, operand, candidates, true)
	}
	if _, found := s.find(); found {
		return trueValue, nil
	}
	return r.compareAll(f, operand, s.partial, true)
}

// newQuantifier returns operands <operator> ANY or ALL of the tuples that list yields. source is the
// expression from which list derives. A nil list with isNull set stands for a NULL array.
func (c *compiler) newQuantifier(name string, r *comparator, operands []*expression, source *expression, isAny bool,
	list func(f *frame) (candidates []types.Value, isNull bool, err error),
) *expression {
	evaluators, first := getEvaluators(operands), c.allocateSlots(len(operands))
	isHashed := isAny && r.isHashable() && len(source.inputs) == 0 && !source.isVolatile()
	key := newState[candidateSet](c)
	quantifier := " ALL"
	if isAny {
		quantifier = " ANY"
	}
	e := newExpression(callKind, name+quantifier, types.Bool, func(f *frame) (types.Value, error) {
		operand := f.slots[first : first+len(evaluators)]
		if err := f.evaluateAll(evaluators, operand); err != nil {
			return types.Null, err
		}
		candidates, isNull, err := list(f)
		switch {
		case err != nil || isNull:
			return types.Null, err
		case isHashed && len(candidates) >= minHashedCandidates:
			return key.get(f).contains(f, r, operand, candidates)
		}
		return r.compareAll(f, operand, candidates, isAny)
	}, append(slices.Clip(operands), source)...)
	if isAny && r.isHashable() {
		e.membership = &membership{operands: operands, inputs: source.inputs, list: func(f *frame) ([]types.Value, error) {
			candidates, _, err := list(f)
			return candidates, err
		}}
	}
	return c.addVolatility(e, r.volatility)
}

func (c *compiler) applyArrayOperator(name string, left, array *expression, isAny bool, location int32) *expression {
	elementType := array.valueType.Element
	if array.isUnknown() {
		elementType = types.Unknown
	} else if elementType == nil {
		panic(newFailure(sqlerr.WrongObjectType, "op ANY/ALL (array) requires array on right side"))
	}
	if name == "<>" && !isAny {
		return newNegation(c.applyArrayOperator("=", left, array, true, location))
	}
	r, operands, _ := c.newComparator(name, []*expression{left}, []*expression{newConstant(types.Null, elementType)}, location)
	if expected := r.operators[0].Arguments[1]; !expected.Is(elementType) {
		array = c.coerceOperand(array, getArrayType(expected))
	}
	if len(array.inputs) == 0 && !array.isVolatile() && array.kind != constantKind && array.kind != parameterKind {
		array = c.cacheValue(array.withType(array.valueType))
	}
	return c.newQuantifier(name, r, operands, array, isAny, func(f *frame) ([]types.Value, bool, error) {
		value, err := array.evaluate(f)
		return value.Elements(), value.IsNull(), err
	})
}

// newInList returns IN (name is =) or NOT IN (name is <>). As in PostgreSQL, the items that read no
// column form an array of their common type if there is one.
func (c *compiler) newInList(name string, left *expression, items []*expression, location int32) *expression {
	if name == "<>" {
		return newNegation(c.newInList("=", left, items, location))
	}
	return c.evaluateOnceIf(len(items) > 1 && left.kind != rowKind, left, func(left *expression) *expression {
		var tests []*expression
		constants, others := partitionItems(items, func(e *expression) bool { return len(e.inputs) == 0 })
		if len(constants) > 1 && left.valueType.Kind != types.KindRecord {
			inputTypes := append([]*types.Type{left.valueType}, getTypes(constants)...)
			common, err := builtin.ResolveCommonType("IN", inputTypes)
			if err == nil && common.GetArrayType() != nil {
				common = common.WithModifier(types.NoModifier)
				array := c.newArray(common.GetArrayType(), c.coerceAll(constants, common, builtin.Implicit))
				tests, items = append(tests, c.applyArrayOperator("=", left, array, true, location)), others
			}
		}
		for _, item := range items {
			tests = append(tests, c.applyOperator("=", left, item, location))
		}
		return newJunction(orKind, tests)
	})
}

func (c *compiler) evaluateOnceIf(isShared bool, operand *expression, body func(reference *expression) *expression) *expression {
	if isShared {
		return c.evaluateOnce(operand, body)
	}
	return body(operand)
}

func (s *scope) bindBetween(syntax *ast.A_Expr, operand *expression) *expression {
	compare := func(name string, bound *expression) *expression {
		return s.applyOperator(name, operand, bound, syntax.Location)
	}
	bounds := syntax.Rexpr.GetList().GetItems()
	lower := s.bind(bounds[0])
	isAbove := compare(">=", lower) // It can infer the type of a parameter that the upper bound uses.
	upper := s.bind(bounds[1])
	test := newJunction(andKind, []*expression{isAbove, compare("<=", upper)})
	if syntax.Kind == ast.A_Expr_Kind_AEXPR_BETWEEN || syntax.Kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN {
		return test
	}
	return newJunction(orKind, []*expression{test, newJunction(andKind, []*expression{compare(">=", upper), compare("<=", lower)})})
}

func (c *compiler) newDistinctTest(left, right *expression, location int32) *expression {
	if left.kind == rowKind && right.kind == rowKind {
		checkRowLengths(left.arguments, right.arguments)
		tests := make([]*expression, len(left.arguments))
		for index := range tests {
			tests[index] = c.newDistinctTest(left.arguments[index], right.arguments[index], location)
		}
		return newJunction(orKind, tests)
	}
	if left.isUnknown() && left.isNullConstant() {
		left, right = right, left
	}
	if right.isUnknown() && right.isNullConstant() {
		return newUnary(isNotNullKind, "IS NOT NULL", types.Bool, left, func(value types.Value) types.Value { return types.NewBool(!value.IsNull()) })
	}
	equality, left, right := c.resolveOperator("=", left, right, location)
	return c.fold(c.addVolatility(c.newCall("IS DISTINCT FROM", types.Bool, func(f *frame, values []types.Value) (types.Value, error) {
		if values[0].IsNull() || values[1].IsNull() {
			return types.NewBool(values[0].IsNull() != values[1].IsNull()), nil
		}
		isEqual, err := callOperator(f, equality, values[0], values[1])
		return types.NewBool(!isEqual.Bool()), err
	}, left, right), equality.Volatility))
}

func (c *compiler) newNullIf(left, right *expression, location int32) *expression {
	equality, converted, right := c.resolveOperator("=", left, right, location)
	// PostgreSQL compares such types directly, so the result is the operand as it was.
	if left = c.refreshParameter(left); builtin.FindComparisonCast(left.valueType, equality.Arguments[0]) != nil {
		return c.evaluateOnce(left, func(left *expression) *expression {
			return c.newCall("NULLIF", left.valueType, func(_ *frame, values []types.Value) (types.Value, error) {
				if values[1].Bool() {
					return types.Null, nil
				}
				return values[0], nil
			}, left, c.applyOperator("=", left, right, location))
		})
	}
	return c.fold(c.addVolatility(c.newCall("NULLIF", converted.valueType.WithoutDomain(), func(f *frame, values []types.Value) (types.Value, error) {
		if isEqual, err := callOperator(f, equality, values[0], values[1]); err != nil || isEqual.Bool() {
			return types.Null, err
		}
		return values[0], nil
	}, converted, right), equality.Volatility))
}
