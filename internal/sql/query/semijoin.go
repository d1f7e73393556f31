package query

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// semiJoin describes an IN or EXISTS that is true exactly if operands equal results for some row of inner. Either side can
// then drive: the rows of inner as keys of the outer table, or each outer row as a probe of inner.
type semiJoin struct {
	operands, results []*expression
	inner             *query
	// isListed is a slot that an IN sets once it has read all of inner.
	isListed int
}

// splitCorrelation returns the equalities between an expression over own and one over other slots, the conjuncts that read
// only own, and the rest.
func splitCorrelation(conjuncts []*expression, own slotSet) (equalities []restriction, local, others []*expression) {
	for _, conjunct := range conjuncts {
		r, isRestriction := findRestriction(conjunct, own)
		switch {
		case len(conjunct.inputs.subtract(own)) == 0 && !conjunct.isVolatile():
			local = append(local, conjunct)
		case isRestriction && r.accepted == builtin.Equal && len(r.operand.inputs.subtract(own)) == 0:
			equalities = append(equalities, r)
		default:
			others = append(others, conjunct)
		}
	}
	return equalities, local, others
}

// decorrelateQuery returns EXISTS (q) as a semi-join, or nil unless q reads the outer row only in equalities.
func decorrelateQuery(q *query) *semiJoin {
	if !q.isSimple() || q.from.kind != innerJoin {
		return nil
	}
	items, conditions := q.from.flatten()
	equalities, local, others := splitCorrelation(conditions, q.from.provides)
	from := newJoin(innerJoin, local, items...)
	if len(equalities) == 0 || len(others) > 0 || len(from.getRequires()) > 0 {
		return nil
	}
	join := &semiJoin{inner: &query{level: &queryLevel{}, from: from}}
	for _, equality := range equalities {
		join.operands, join.results = append(join.operands, equality.value), append(join.results, equality.operand)
		join.inner.columns = append(join.inner.columns, column{value: equality.operand})
	}
	return join
}

// newSemiJoinList returns the rows of the semi-join conjunct as keys of source, or nil if they depend on source.
func (c *compiler) newSemiJoinList(source *tableSource, conjunct *expression) *keyList {
	join := conjunct.semiJoin
	if join.inner.level.outerInputs.overlaps(source.slots) {
		return nil
	}
	list := &keyList{membership: conjunct.membership, conjunct: conjunct, isExact: true}
	// The rows of a subquery with LIMIT, such as a claim, are taken for few.
	if join.inner.limit == nil {
		list.estimate = func() estimate { return c.estimateQuery(join.inner) }
	}
	if list.membership == nil {
		list.membership = &membership{operands: join.operands}
		list.prepare = func() {
			c.setListInput(list, c.planQuery(join.inner, getInputs(join.results...), nil), join.results)
		}
	}
	return list
}

// getSemiJoinCost returns the cost of testing rowCount rows against the semi-joins among conjuncts that could be lists instead.
func getSemiJoinCost(conjuncts []*expression, rowCount float64) (cost float64) {
	for _, conjunct := range conjuncts {
		if join := conjunct.semiJoin; join != nil && join.inner.estimate != nil {
			cost += min(rowCount*callCost, join.inner.estimate.cost+minProbeCount*callCost)
		}
	}
	return cost
}

// withProbes returns a conjunct of WHERE, in which NULL equals false. If it is an IN whose subquery has an index on its results,
// the first outer rows probe that index, and the subquery is read whole only once that is cheaper.
func (c *compiler) withProbes(conjunct *expression) *expression {
	join := conjunct.semiJoin
	if join == nil || conjunct.membership == nil || !join.inner.isSimple() || conjunct.isVolatile() || len(join.inner.level.outerInputs) > 0 {
		return conjunct
	}
	source, conditions := join.inner.from.getOnlyTable()
	if source == nil {
		return conjunct
	}
	var equalities []*expression
	for index, operand := range join.operands {
		equalities = append(equalities, newComparison(builtin.Equal, join.results[index], operand))
	}
	paths := filterItems(c.listPaths(source, planRequest{conjuncts: slices.Concat(conditions, equalities)}), (*accessPath).isCorrelated)
	if len(paths) == 0 {
		return conjunct
	}
	probe := c.newExistenceTest(&query{level: &queryLevel{outerInputs: conjunct.inputs}, from: newJoin(innerJoin, equalities, join.inner.from)})
	breakEven := c.newBreakEvenTest(source, paths[0], conditions)
	probeCount := c.allocateSlots(1)
	result := *conjunct
	result.evaluate = func(f *frame) (types.Value, error) {
		f.slots[probeCount] = types.NewInt(f.slots[probeCount].Int() + 1)
		// The statement asks for the whole subquery, so reading it needs no minimum of probes.
		if f.slots[join.isListed].Bool() || breakEven(f, f.slots[probeCount].Int(), 0) {
			return conjunct.evaluate(f)
		}
		return probe.evaluate(f)
	}
	return &result
}
