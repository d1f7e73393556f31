package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// newSemiJoinList returns the rows of the semi-join conjunct as keys of source, or nil if they depend on source.
func (c *compiler) newSemiJoinList(source *tree.TableSource, conjunct *tree.Expression) *keyList {
	join := conjunct.GetSemiJoin()
	if join.Inner.Level.OuterInputs.Overlaps(source.Slots) {
		return nil
	}
	list := &keyList{membership: newMembership(conjunct), conjunct: conjunct, isExact: true}
	// The rows of a subquery with LIMIT, such as a claim, are taken for few.
	if join.Inner.Limit == nil {
		list.estimate = func() estimate { return c.estimateQuery(join.Inner) }
	}
	if list.membership == nil {
		list.membership = &membership{operands: join.Operands}
		list.prepare = func() {
			c.setListInput(list, c.planQuery(join.Inner, tree.GetInputs(join.Results...), nil), join.Results)
		}
	}
	return list
}

// getSemiJoinCost returns the cost of testing rowCount rows against the semi-joins among conjuncts that could be lists instead.
func (c *compiler) getSemiJoinCost(conjuncts []*tree.Expression, rowCount float64) (cost float64) {
	for _, conjunct := range conjuncts {
		if join := conjunct.GetSemiJoin(); join != nil && c.queryEstimates[join.Inner] != nil {
			cost += min(rowCount*callCost, c.queryEstimates[join.Inner].cost+minProbeCount*callCost)
		}
	}
	return cost
}

// planProbes returns subqueryPlan.chooseProbe. If the subquery has an index on its results, the first outer rows probe that
// index, and the subquery is read whole only once that is cheaper. The slot isListed is set once it has been.
func (c *compiler) planProbes(join *tree.SemiJoin, isListed int) func(f *frame) evaluator {
	source, conditions := join.Inner.From.GetOnlyTable()
	var equalities []*tree.Expression
	for index, operand := range join.Operands {
		equalities = append(equalities, tree.NewComparison(builtin.Equal, join.Results[index], operand))
	}
	paths := collect.Filter(c.listPaths(source, planRequest{conjuncts: slices.Concat(conditions, equalities)}), (*accessPath).isCorrelated)
	if len(paths) == 0 {
		return func(*frame) evaluator { return nil }
	}
	probe := c.planExistenceTest(&tree.Query{Level: &tree.QueryLevel{OuterInputs: tree.GetInputs(join.Operands...)}, From: tree.NewJoin(tree.InnerJoin, equalities, join.Inner.From)}, nil)
	breakEven, probeCount := c.newBreakEvenTest(source, paths[0], conditions), c.AllocateSlots(1)
	return func(f *frame) evaluator {
		f.slots[probeCount] = types.NewInt(f.slots[probeCount].Int() + 1)
		// The statement asks for the whole subquery, so reading it needs no minimum of probes.
		if f.slots[isListed].Bool() || breakEven(f, f.slots[probeCount].Int(), 0) {
			return nil
		}
		return probe
	}
}
