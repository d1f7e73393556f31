package query

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// bind compiles a scalar expression.
func (s *scope) bind(node *ast.Node) *expression {
	s.enter()
	defer s.leave()
	e := s.bindNode(node)
	if s.bindings != nil {
		s.bindings.ValueTypes[node] = e.valueType
	}
	for _, key := range s.level.groupValues {
		if s.features&allowsAggregates != 0 && e.isEqual(key.value) {
			return newSlot(key.slot, e.valueType)
		}
	}
	return e
}

func (s *scope) bindNode(syntax *ast.Node) *expression {
	switch node := syntax.GetNode().(type) {
	case *ast.Node_AConst:
		return s.bindLiteral(bindConstant(node.AConst), node.AConst.Location)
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
		return s.fold(newNullTest(s.bind(node.NullTest.Arg), node.NullTest.Nulltesttype == ast.NullTestType_IS_NULL))
	case *ast.Node_BooleanTest:
		return s.bindBooleanTest(node.BooleanTest)
	case *ast.Node_CaseExpr:
		return s.bindCase(node.CaseExpr)
	case *ast.Node_CoalesceExpr:
		return s.newCoalesce(mapItems(node.CoalesceExpr.Args, s.withoutSetCalls("COALESCE").bind))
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
		panic(newFailure(sqlerr.SyntaxError, "DEFAULT is not allowed in this context"))
	}
	panic(newUnsupported("%s", getConstructName(syntax)))
}

// bindCondition compiles the boolean argument of clause, or returns nil if node is nil.
func (s *scope) bindCondition(node *ast.Node, clause string, features feature) *expression {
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

func bindConstant(constant *ast.A_Const) *expression {
	switch value := constant.Val.(type) {
	case nil:
		return newConstant(types.Null, types.Unknown)
	case *ast.A_Const_Ival:
		return newConstant(types.NewInt(int64(value.Ival.GetIval())), types.Int4)
	case *ast.A_Const_Fval:
		number, numberType, err := types.ParseNumberLiteral(value.Fval.GetFval())
		raiseIfError(err)
		return newConstant(number, numberType)
	case *ast.A_Const_Boolval:
		return newConstant(types.NewBool(value.Boolval.GetBoolval()), types.Bool)
	case *ast.A_Const_Sval:
		quoted := newConstant(types.NewText(value.Sval.GetSval()), types.Unknown)
		quoted.literal = value.Sval
		return quoted
	}
	panic(newUnsupported("a bit string"))
}

func (s *scope) bindBoolean(operation *ast.BoolExpr) *expression {
	name := strings.TrimSuffix(operation.Boolop.String(), "_EXPR")
	arguments := mapItems(operation.Args, func(node *ast.Node) *expression { return s.coerceArgument(s.bind(node), types.Bool, name) })
	switch operation.Boolop {
	case ast.BoolExprType_AND_EXPR:
		return s.fold(newJunction(andKind, arguments))
	case ast.BoolExprType_OR_EXPR:
		return s.fold(newJunction(orKind, arguments))
	default:
		return s.fold(newNegation(arguments[0]))
	}
}

func (s *scope) bindBooleanTest(test *ast.BooleanTest) *expression {
	name := strings.ReplaceAll(test.Booltesttype.String(), "_", " ")
	isNegated, expected := strings.Contains(name, "NOT"), types.NewBool(strings.HasSuffix(name, "TRUE"))
	if strings.HasSuffix(name, "UNKNOWN") {
		expected = types.Null
	}
	return newUnary(callKind, name, types.Bool, s.coerceArgument(s.bind(test.Arg), types.Bool, name), func(value types.Value) types.Value {
		return types.NewBool((types.Compare(value, expected) == 0) != isNegated)
	})
}

func (c *compiler) resolveType(name *ast.TypeName) *types.Type {
	resolved, err := c.namespace.access.ResolveType(c.namespace.catalog, c.namespace.path, name)
	c.checkAt(name.Location, err)
	if c.bindings != nil {
		c.bindings.Types[name] = resolved
	}
	schema, _ := catalog.SplitName(parser.GetNames(name.Names))
	c.addNamedDependency(schema, c.namespace.catalog.GetTypeOwner(resolved))
	c.holdRowType(resolved)
	return resolved
}

func (s *scope) bindCast(cast *ast.TypeCast) *expression {
	target := s.resolveType(cast.TypeName)
	if array := cast.Arg.GetAArrayExpr(); array != nil && target.Element != nil {
		return s.withDomainCheck(s.coerce(s.bindArray(array, target.Element.GetArrayType()), target, builtin.Explicit), target)
	}
	return s.castExplicitly(s.bind(cast.Arg), target)
}

// evaluateOnce returns the expression that body builds from a reference to the value of operand.
func (c *compiler) evaluateOnce(operand *expression, body func(reference *expression) *expression) *expression {
	if !operand.isVolatile() && !operand.isCostly {
		return body(operand)
	}
	slot := c.allocateSlots(1)
	reference := newExpression(callKind, "operand", operand.valueType, func(f *frame) (types.Value, error) { return f.slots[slot], nil })
	reference.volatility = builtin.Stable // It must not be folded.
	result := body(reference)
	return newExpression(callKind, "let", result.valueType, func(f *frame) (_ types.Value, err error) {
		if f.slots[slot], err = operand.evaluate(f); err != nil {
			return types.Null, err
		}
		return result.evaluate(f)
	}, operand, result)
}

func (s *scope) bindCase(syntax *ast.CaseExpr) *expression {
	s = s.withoutSetCalls("CASE")
	if syntax.Arg == nil {
		return s.bindCaseBranches(syntax, nil)
	}
	return s.evaluateOnce(s.resolveUnknown(s.bind(syntax.Arg)), func(operand *expression) *expression {
		return s.bindCaseBranches(syntax, operand)
	})
}

func (s *scope) bindCaseBranches(syntax *ast.CaseExpr, operand *expression) *expression {
	var conditions []*expression
	// The ELSE branch comes first, because PostgreSQL gives it the most weight in type resolution.
	results := []*expression{newConstant(types.Null, types.Unknown)}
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
	return s.fold(newExpression(callKind, "CASE", resultType, func(f *frame) (types.Value, error) {
		for index, condition := range conditions {
			if value, err := condition.evaluate(f); err != nil {
				return types.Null, err
			} else if value.Bool() {
				return results[index+1].evaluate(f)
			}
		}
		return results[0].evaluate(f)
	}, slices.Concat(conditions, results)...))
}

func (c *compiler) newCoalesce(arguments []*expression) *expression {
	arguments, resultType := c.coerceToCommonType("COALESCE", arguments)
	evaluators := getEvaluators(arguments)
	return c.fold(newExpression(callKind, "COALESCE", resultType, func(f *frame) (types.Value, error) {
		for _, evaluate := range evaluators {
			if value, err := evaluate(f); err != nil || !value.IsNull() {
				return value, err
			}
		}
		return types.Null, nil
	}, arguments...))
}

func (s *scope) bindExtremum(syntax *ast.MinMaxExpr) *expression {
	name, better := "GREATEST", builtin.Greater
	if syntax.Op == ast.MinMaxOp_IS_LEAST {
		name, better = "LEAST", builtin.Less
	}
	arguments, resultType := s.coerceToCommonType(name, mapItems(syntax.Args, s.bind))
	s.requireOrdered(arguments[0], "ordering")
	return s.fold(s.newCall(name, resultType, func(_ *frame, values []types.Value) (best types.Value, _ error) {
		for _, value := range values {
			if !value.IsNull() && (best.IsNull() || better.Accepts(types.Compare(value, best))) {
				best = value
			}
		}
		return best, nil
	}, arguments...))
}

// bindArray compiles ARRAY[...]. target is the array type of an enclosing cast, or nil.
func (s *scope) bindArray(syntax *ast.A_ArrayExpr, target *types.Type) *expression {
	s.enter()
	defer s.leave()
	elements := mapItems(syntax.Elements, func(node *ast.Node) *expression {
		if inner := node.GetAArrayExpr(); inner != nil {
			return s.bindArray(inner, target)
		}
		return s.bind(node)
	})
	isNested := slices.ContainsFunc(elements, func(e *expression) bool { return isTrueArray(e.valueType) })
	switch {
	case target != nil && isNested:
		elements = s.coerceAll(elements, target, builtin.Explicit)
	case target != nil:
		elements = s.coerceAll(elements, target.Element, builtin.Explicit)
	case len(elements) == 0:
		panic(compileFailure{sqlerr.New(sqlerr.IndeterminateDatatype, "cannot determine type of empty array").
			WithHint("Explicitly cast to the desired type, for example ARRAY[]::integer[].")})
	default:
		elements, target = s.coerceToCommonType("ARRAY", elements)
		if !isNested {
			target = getArrayType(target)
		}
	}
	if isNested {
		return s.fold(s.newCall("ARRAY", target, func(_ *frame, values []types.Value) (types.Value, error) {
			return types.StackArrays(values)
		}, elements...))
	}
	return s.newArray(target, elements)
}

func (c *compiler) newArray(arrayType *types.Type, elements []*expression) *expression {
	return c.fold(c.newCall("ARRAY", arrayType, func(_ *frame, values []types.Value) (types.Value, error) {
		return types.NewArray(slices.Clone(values)), nil
	}, elements...))
}

// isTrueArray reports whether t is an array type other than int2vector and oidvector.
func isTrueArray(t *types.Type) bool { return t.Element != nil && t.Element.GetArrayType().Is(t) }

func getArrayType(element *types.Type) *types.Type {
	if element.Element != nil && !isTrueArray(element) {
		panic(newUnsupported("an array of %s", element.Name))
	}
	if element.GetArrayType() == nil {
		panic(newFailure(sqlerr.UndefinedObject, "could not find array type for data type %s", element.GetSQLName()))
	}
	return element.GetArrayType()
}

// applyIndirection applies subscripts and field selections to e.
func (s *scope) applyIndirection(e *expression, steps []*ast.Node) *expression {
	for len(steps) > 0 {
		count := slices.IndexFunc(steps, func(node *ast.Node) bool { return node.GetAIndices() == nil })
		switch {
		case count == 0 && steps[0].GetAStar() != nil:
			panic(newUnsupported(`row expansion via "*" here`))
		case count == 0:
			s.recordFieldSelection(e.valueType, steps[0].GetString_())
			e, steps = selectField(e, steps[0].GetString_().GetSval()), steps[1:]
		case count < 0:
			return s.applySubscripts(e, steps)
		default:
			e, steps = s.applySubscripts(e, steps[:count]), steps[count:]
		}
	}
	return e
}

func selectField(record *expression, name string) *expression {
	index := record.valueType.FindField(name)
	switch {
	case record.valueType.Kind != types.KindRecord:
		panic(newFailure(sqlerr.WrongObjectType, "column notation .%s applied to type %s, which is not a composite type",
			name, record.valueType.GetSQLName()))
	case index < 0:
		panic(newFailure(sqlerr.UndefinedColumn, `column "%s" not found in data type %s`, name, record.valueType.GetSQLName()))
	}
	return newFieldSelection(record, index)
}

func newFieldSelection(record *expression, index int) *expression {
	fieldType := record.valueType.Fields[index].Type
	return newUnary(callKind, "."+strconv.Itoa(index), fieldType, record, func(value types.Value) types.Value {
		if fields := value.Elements(); index < len(fields) {
			return fields[index]
		}
		return types.Null
	})
}

// getWholeRowField returns the column that e selects from the whole row of a relation, or nil.
func (e *expression) getWholeRowField() *expression {
	number, isSelection := strings.CutPrefix(e.name, ".")
	if !isSelection || len(e.arguments) != 1 {
		return nil
	}
	record := e.arguments[0]
	if record.name == "whole row" {
		record = record.arguments[0]
	}
	if index, err := strconv.Atoi(number); err == nil && record.name == "ROW" && record.kind == callKind {
		return record.arguments[index]
	}
	return nil
}

func (s *scope) bindSubscript(node *ast.Node, omitted int64) *expression {
	if node == nil {
		return newConstant(types.NewInt(omitted), types.Int8)
	}
	return s.coerceArgument(s.bind(node), types.Int4, "an array subscript")
}

func (s *scope) applySubscripts(container *expression, steps []*ast.Node) *expression {
	isSlice := slices.ContainsFunc(steps, func(node *ast.Node) bool { return node.GetAIndices().IsSlice })
	switch {
	case container.valueType.Is(types.JSONB) && !isSlice:
		path := mapItems(steps, func(node *ast.Node) *expression { return s.bindJSONSubscript(node.GetAIndices().Uidx) })
		return s.applyOperator("#>", container, s.newArray(types.Text.GetArrayType(), path), -1)
	case container.valueType.Is(types.Name) && !isSlice && len(steps) == 1:
		return s.newCall("[]", types.Char, func(_ *frame, values []types.Value) (types.Value, error) {
			name, offset := values[0].Text(), values[1].Int()
			if values[0].IsNull() || values[1].IsNull() || offset < 0 || offset >= int64(types.Name.Size) {
				return types.Null, nil
			}
			return types.Char.ParseBinary([]byte(name[min(len(name), int(offset)):min(len(name), int(offset)+1)]))
		}, container, s.bindSubscript(steps[0].GetAIndices().Uidx, 0))
	case container.valueType.Element == nil:
		panic(newFailure(sqlerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", container.valueType.GetSQLName()))
	}
	var lowers, uppers []*expression
	for _, node := range steps {
		indices := node.GetAIndices()
		if indices.IsSlice {
			lowers = append(lowers, s.bindSubscript(indices.Lidx, math.MinInt64))
		} else if isSlice {
			lowers = append(lowers, s.bindSubscript(nil, 1))
		}
		uppers = append(uppers, s.bindSubscript(indices.Uidx, math.MaxInt64))
	}
	name, resultType := "[]", container.valueType.Element
	if isSlice {
		name, resultType = "[:]", getArrayType(resultType)
	}
	return s.fold(s.newCall(name, resultType, func(_ *frame, values []types.Value) (types.Value, error) {
		switch {
		case slices.ContainsFunc(values, types.Value.IsNull):
			return types.Null, nil
		case len(values) == 2:
			return values[0].Array().GetElement(values[1].Int()), nil
		}
		subscripts := mapItems(values[1:], types.Value.Int)
		if isSlice {
			return values[0].Array().GetSlice(subscripts[:len(lowers)], subscripts[len(lowers):]), nil
		}
		return values[0].Array().GetElement(subscripts...), nil
	}, slices.Concat([]*expression{container}, lowers, uppers)...))
}

func (s *scope) bindJSONSubscript(node *ast.Node) *expression {
	subscript := s.resolveUnknown(s.bind(node))
	if !builtin.CanCast(subscript.valueType, types.Int4, builtin.Implicit) && !builtin.CanCast(subscript.valueType, types.Text, builtin.Implicit) {
		panic(newFailure(sqlerr.DatatypeMismatch, "subscript type %s is not supported", subscript.valueType.GetSQLName()))
	}
	return s.coerce(subscript, types.Text, builtin.Assignment)
}

// getValueFunctionName returns the keyword of a function such as CURRENT_DATE.
func getValueFunctionName(syntax *ast.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(syntax.Op.String(), "SVFOP_"), "_N"))
}

func (s *scope) bindValueFunction(syntax *ast.SQLValueFunction) *expression {
	name := getValueFunctionName(syntax)
	target := map[string]*types.Type{
		"current_date": types.Date, "current_timestamp": types.TimestampTZ, "localtime": types.Time, "localtimestamp": types.Timestamp,
	}[name]
	switch {
	case target != nil:
		if strings.HasSuffix(syntax.Op.String(), "_N") {
			target = must(target.WithModifierArguments([]int32{syntax.Typmod}))
		}
		return s.coerce(s.callBuiltin("now"), target, builtin.Explicit)
	case name == "current_time":
		panic(newUnsupported("CURRENT_TIME (type timetz)"))
	case name == "current_catalog":
		return s.callBuiltin("current_database")
	}
	return s.callBuiltin(name)
}

// getColumnName returns the name that PostgreSQL gives to an entry of a select list without an alias.
// isStrong is false for a name that an enclosing cast or CASE replaces.
func getColumnName(node *ast.Node) (name string, isStrong bool) {
	switch node := node.GetNode().(type) {
	case *ast.Node_MergeSupportFunc:
		return "merge_action", true
	case *ast.Node_ColumnRef:
		return getLastName(node.ColumnRef.Fields), true
	case *ast.Node_AIndirection:
		if name = getLastName(node.AIndirection.Indirection); name != "" {
			return name, true
		}
		return getColumnName(node.AIndirection.Arg)
	case *ast.Node_FuncCall:
		return getLastName(node.FuncCall.Funcname), true
	case *ast.Node_AExpr:
		if node.AExpr.Kind == ast.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *ast.Node_TypeCast:
		if name, isStrong = getColumnName(node.TypeCast.Arg); isStrong {
			return name, true
		}
		return getLastName(node.TypeCast.TypeName.Names), false
	case *ast.Node_CollateClause:
		return getColumnName(node.CollateClause.Arg)
	case *ast.Node_CaseExpr:
		if name, isStrong = getColumnName(node.CaseExpr.Defresult); isStrong {
			return name, true
		}
		return "case", false
	case *ast.Node_SubLink:
		return getSubqueryName(node.SubLink)
	case *ast.Node_AArrayExpr:
		return "array", true
	case *ast.Node_RowExpr:
		return "row", true
	case *ast.Node_CoalesceExpr:
		return "coalesce", true
	case *ast.Node_MinMaxExpr:
		return strings.ToLower(strings.TrimPrefix(node.MinMaxExpr.Op.String(), "IS_")), true
	case *ast.Node_SqlvalueFunction:
		return getValueFunctionName(node.SqlvalueFunction), true
	}
	return "?column?", false
}

func getSubqueryName(link *ast.SubLink) (name string, isStrong bool) {
	switch link.SubLinkType {
	case ast.SubLinkType_EXISTS_SUBLINK:
		return "exists", true
	case ast.SubLinkType_ARRAY_SUBLINK:
		return "array", true
	case ast.SubLinkType_EXPR_SUBLINK:
		statement := link.Subselect.GetSelectStmt()
		for statement.GetLarg() != nil {
			statement = statement.Larg
		}
		if len(statement.GetTargetList()) == 0 {
			return "column1", true
		}
		return getTargetName(statement.TargetList[0].GetResTarget()), true
	}
	return "?column?", false
}

func getTargetName(target *ast.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	if name, _ := getColumnName(target.Val); name != "" {
		return name
	}
	return "?column?"
}

// getLastName returns the last String node of nodes, or "".
func getLastName(nodes []*ast.Node) string {
	for _, node := range slices.Backward(nodes) {
		if name := node.GetString_(); name != nil {
			return name.Sval
		}
	}
	return ""
}
