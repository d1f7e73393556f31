package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/tree"
)

// newSemiJoinList returns the rows of the semi-join conjunct as keys of source, or nil if they depend on source.
func (p *planner) newSemiJoinList(source *tree.TableSource, conjunct *tree.Expression) *keyList {
	join := conjunct.GetSemiJoin()
	if join.Inner.Level.OuterInputs.Overlaps(source.Slots) {
		return nil
	}
	operands, tuples := conjunct.GetMembership()
	list := &keyList{Operands: operands, Tuples: tuples, conjunct: conjunct, isExact: true}
	// The rows of a subquery with LIMIT, such as a claim, are taken for few.
	if join.Inner.Limit == nil {
		list.estimate = func() estimate { return p.estimateQuery(join.Inner) }
	}
	if tuples == nil {
		list.Operands, list.Results = join.Operands, join.Results
		list.prepare = func() { list.Input = p.planQuery(join.Inner, tree.GetInputs(join.Results...), nil) }
	}
	return list
}

// getSemiJoinCost returns the cost of testing RowCount rows against the semi-joins among conjuncts that could be lists instead.
func (p *planner) getSemiJoinCost(conjuncts []*tree.Expression, rowCount float64) (cost float64) {
	for _, conjunct := range conjuncts {
		if join := conjunct.GetSemiJoin(); join != nil && p.queryEstimates[join.Inner] != nil {
			cost += min(rowCount*callCost, p.queryEstimates[join.Inner].cost+MinProbeCount*callCost)
		}
	}
	return cost
}

// planProbes sets the probe of planned, an IN over one table, if an index serves it.
func (p *planner) planProbes(planned *SubqueryPlan) {
	join := planned.SemiJoin
	source, conditions := join.Inner.From.GetOnlyTable()
	var equalities []*tree.Expression
	for index, operand := range join.Operands {
		equalities = append(equalities, tree.NewComparison(builtin.Equal, join.Results[index], operand))
	}
	paths := collect.Filter(p.listPaths(source, planRequest{conjuncts: slices.Concat(conditions, equalities)}), (*accessPath).isCorrelated)
	if len(paths) == 0 {
		return
	}
	probed := &tree.Query{Level: &tree.QueryLevel{OuterInputs: tree.GetInputs(join.Operands...)}, From: tree.NewJoin(tree.InnerJoin, equalities, join.Inner.From)}
	p.addSubplan(&planned.Probe, probed, nil, NewFixedDemand(1))
	planned.BreakEven = p.newBreakEvenTest(source, paths[0], conditions)
}
