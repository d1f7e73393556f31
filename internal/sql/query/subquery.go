package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (s *scope) bindSubquery(link *ast.SubLink) *expression {
	var left *expression
	if link.Testexpr != nil {
		left = s.bind(link.Testexpr)
	}
	q := s.bindInnerQuery(link)
	switch link.SubLinkType {
	case ast.SubLinkType_EXISTS_SUBLINK:
		test := s.newExistenceTest(q)
		if s.isEnabled(tuning.SemiJoins) {
			test.semiJoin = decorrelateQuery(q)
		}
		return test
	case ast.SubLinkType_EXPR_SUBLINK:
		return s.newSingleRowSubquery(q, getOnlyColumn(q))
	case ast.SubLinkType_ARRAY_SUBLINK:
		return s.newArraySubquery(q)
	case ast.SubLinkType_ANY_SUBLINK, ast.SubLinkType_ALL_SUBLINK:
		name := "="
		if len(link.OperName) > 0 {
			name = s.getOperatorName(link.OperName)
		}
		if isAny := link.SubLinkType == ast.SubLinkType_ANY_SUBLINK; isAny || name != "<>" {
			return s.newQuantifiedSubquery(name, left, q, isAny, link.Location)
		}
		return newNegation(s.newQuantifiedSubquery("=", left, q, true, link.Location))
	}
	panic(newUnsupported("subquery form %s", link.SubLinkType))
}

func (s *scope) bindInnerQuery(link *ast.SubLink) *query {
	if s.isStored {
		panic(newFailure(sqlerr.FeatureNotSupported, "cannot use subquery in %s", s.clause))
	}
	q := s.bindSelect(link.Subselect.GetSelectStmt())
	s.resolveColumnTypes(q)
	if (s.features != 0 || s.clause == "aggregate function calls") && (!q.isVolatile || len(q.level.outerInputs) > 0) {
		s.identifySubquery(link, q)
	}
	return q
}

type subqueryKey struct {
	form   ast.SubLinkType
	syntax string
}

// identifySubquery gives q the identity of an earlier subquery of this level that has the same syntax.
func (s *scope) identifySubquery(link *ast.SubLink, q *query) {
	key := subqueryKey{link.SubLinkType, must(catalog.EncodeSyntax(link.Subselect))}
	s.addWork(len(key.syntax) / 8) // One step is about one node.
	if earlier := s.level.subqueries[key]; earlier != nil && slices.Equal(earlier.level.outerInputs, q.level.outerInputs) {
		q.identity = earlier.identity
		s.template.fixAllLiterals()
		return
	}
	if s.level.subqueries == nil {
		s.level.subqueries = map[subqueryKey]*query{}
	}
	q.identity, s.level.subqueries[key] = new(s.allocateSlots(1)), q
}

func getOnlyColumn(q *query) *expression {
	if len(q.columns) != 1 {
		panic(newFailure(sqlerr.SyntaxError, "subquery must return only one column"))
	}
	return q.columns[0].value
}

// addSubplan returns a step that runs q and calls consume for each row. q is planned later.
func (c *compiler) addSubplan(q *query, needed slotSet, demand demand, consume step) step {
	var run step
	c.deferred = append(c.deferred, func() {
		subplan := c.planQuery(q, needed, demand)
		c.subplans = append(c.subplans, subplan)
		run = c.build(subplan, consume)
	})
	return func(f *frame) error { return run(f) }
}

// newSubquery returns the expression whose evaluator runs q. An uncorrelated one runs once per execution, and a volatile
// one once per row of the innermost query that it reads.
func (c *compiler) newSubquery(q *query, valueType *types.Type, evaluate evaluator) *expression {
	e := newExpression(subqueryKind, "", valueType, evaluate)
	e.index, e.inputs, e.isCostly, e.volatility = c.allocateSlots(1), q.level.outerInputs, true, builtin.Stable
	e.declaredVolatility = builtin.Stable
	if e.outerColumns = q.level.outerColumns; q.identity != nil {
		e.index = *q.identity
	}
	if e.hasSideEffects = q.hasSideEffects; len(e.inputs) == 0 {
		return c.cacheValue(e)
	}
	if !q.isVolatile {
		return e
	}
	var outermost *queryLevel // of those during whose run the inputs are constant
	for level := q.level.parent; level != nil && level.firstSlot > slices.Max(e.inputs); level = level.parent {
		outermost = level
	}
	if outermost == nil {
		e.volatility, e.declaredVolatility = builtin.Volatile, builtin.Volatile
		return e
	}
	key := newState[cachedValue](c)
	outermost.cachedValues = append(outermost.cachedValues, key)
	return cacheValueAt(key, e)
}

func (c *compiler) newExistenceTest(q *query) *expression {
	var outputs []*expression
	if q.locks != nil { // As in PostgreSQL, the outputs are then evaluated, although none is read.
		outputs = filterItems(getValues(q.columns), func(e *expression) bool { return e.kind != slotKind })
	}
	found, evaluate := newStopSignal(), c.newDiscardingStep(outputs)
	run := c.addSubplan(q, getInputs(outputs...).union(getAssignedSlots(q.lockedValues)), newFixedDemand(1), func(f *frame) error {
		if err := evaluate(f); err != nil {
			return err
		}
		return found
	})
	return c.newSubquery(q, types.Bool, func(f *frame) (types.Value, error) {
		err := run(f)
		return types.NewBool(err != nil), ignoreSignal(err, found)
	})
}

// newSingleRowSubquery returns the value of result for the only row of q, or NULL if there is none.
func (c *compiler) newSingleRowSubquery(q *query, result *expression) *expression {
	valueSlot, foundSlot := c.allocateSlots(1), c.allocateSlots(1)
	run := c.addSubplan(q, result.inputs, nil, func(f *frame) (err error) {
		if f.slots[foundSlot].Bool() {
			return sqlerr.New(sqlerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")
		}
		f.slots[foundSlot] = trueValue
		f.slots[valueSlot], err = result.evaluate(f)
		return err
	})
	return c.newSubquery(q, result.valueType, func(f *frame) (types.Value, error) {
		f.slots[valueSlot], f.slots[foundSlot] = types.Null, falseValue
		err := run(f)
		return f.slots[valueSlot], err
	})
}

// collectRows returns a function that runs q and returns the concatenated values of results. They are
// valid until its next call.
func (c *compiler) collectRows(q *query, results []*expression) func(f *frame) ([]types.Value, error) {
	key, evaluators := newState[rowBuffer](c), getEvaluators(results)
	run := c.addSubplan(q, getInputs(results...), nil, func(f *frame) error { return key.get(f).addSlots(f, nil, evaluators...) })
	return newCollector(key, run)
}

// newCollector returns a function that returns the values that run adds to the buffer at key.
func newCollector(key stateKey[rowBuffer], run step) func(f *frame) ([]types.Value, error) {
	return func(f *frame) ([]types.Value, error) {
		buffer := key.get(f)
		buffer.reset(f)
		err := run(f)
		return buffer.values, err
	}
}

func (c *compiler) newArraySubquery(q *query) *expression {
	element := getOnlyColumn(q)
	collect := c.collectRows(q, []*expression{element})
	arrayType, isNested := element.valueType, isTrueArray(element.valueType)
	if !isNested {
		arrayType = getArrayType(arrayType)
	}
	return c.newSubquery(q, arrayType, func(f *frame) (types.Value, error) {
		values, err := collect(f)
		if err == nil && isNested {
			return types.StackArrays(values)
		}
		return types.NewArray(slices.Clone(values)), err
	})
}

func checkSubqueryWidth(q *query, expected int) {
	if len(q.columns) > expected {
		panic(newFailure(sqlerr.SyntaxError, "subquery has too many columns"))
	}
	if len(q.columns) < expected {
		panic(newFailure(sqlerr.SyntaxError, "subquery has too few columns"))
	}
}

func (c *compiler) newQuantifiedSubquery(name string, left *expression, q *query, isAny bool, location int32) *expression {
	operands := []*expression{left}
	if left.kind == rowKind {
		operands = left.arguments
	}
	checkSubqueryWidth(q, len(operands))
	r, operands, results := c.newComparator(name, operands, getValues(q.columns), location)
	collect := c.collectRows(q, results)
	source := c.newSubquery(q, types.AnyArray, func(f *frame) (types.Value, error) {
		values, err := collect(f)
		return types.NewArray(values), err
	})
	isListed := c.allocateSlots(1)
	test := c.newQuantifier(name, r, operands, source, isAny, func(f *frame) ([]types.Value, bool, error) {
		value, err := source.evaluate(f)
		f.slots[isListed] = trueValue
		return value.Elements(), false, err
	})
	if test.membership != nil && c.isEnabled(tuning.SemiJoins) {
		test.semiJoin = &semiJoin{operands: operands, results: results, inner: q, isListed: isListed}
	}
	return test
}

// newRowSubquery returns the only row of q as a record.
func (c *compiler) newRowSubquery(q *query) *expression {
	return c.newSingleRowSubquery(q, c.newRow(nil, getValues(q.columns)))
}

// bindRowSubqueryComparison compiles (a, b) <operator> (SELECT ...).
func (s *scope) bindRowSubqueryComparison(name string, left *expression, link *ast.SubLink) *expression {
	q := s.bindInnerQuery(link)
	checkSubqueryWidth(q, len(left.arguments))
	record := s.newRowSubquery(q)
	return s.evaluateOnceIf(len(record.inputs) > 0, record, func(record *expression) *expression {
		fields := make([]*expression, len(q.columns))
		for index := range fields {
			fields[index] = newFieldSelection(record, index)
		}
		return s.compareRows(name, left.arguments, fields, link.Location)
	})
}
