package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// SubqueryPlan is the plan of a subquery in an expression.
type SubqueryPlan struct {
	*tree.Subquery
	Root *Node
	// Probe is set for an IN whose subquery has an index on its results. It finds the matches of one outer row, until BreakEven
	// says that reading the whole subquery is cheaper.
	Probe     *Node
	BreakEven *BreakEvenTest
}

// Materialization is the plan of a WITH query whose rows are stored.
type Materialization struct {
	Table *tree.CommonTable
	Root  *Node
	// needed holds the slots that Root must provide. The other columns are stored with unspecified values.
	needed tree.SlotSet
	demand *Demand
	// isDeferred is set while the planning of Root is pending.
	isDeferred bool
}

// addSubplan stores the plan of q in root, once the queries that enclose q are planned.
func (p *planner) addSubplan(root **Node, q *tree.Query, needed tree.SlotSet, demand *Demand) {
	p.deferred = append(p.deferred, func() {
		*root = p.planQuery(q, needed, demand)
		p.result.Subplans = append(p.result.Subplans, *root)
	})
}

func (p *planner) planSubquery(s *tree.Subquery) *SubqueryPlan {
	result, needed := &SubqueryPlan{Subquery: s}, tree.GetInputs(s.Results...)
	if s.Form == tree.ExistsForm {
		p.addSubplan(&result.Root, s.Query, needed.Union(tree.GetAssignedSlots(s.Query.LockedValues)), NewFixedDemand(1))
	} else {
		p.addSubplan(&result.Root, s.Query, needed, nil)
	}
	if s.SemiJoin != nil && s.SemiJoin.AllowsProbes {
		p.planProbes(result)
	}
	return result
}

// planMaterialization returns the plan that all readers of cte share. A reader of outputs that an earlier plan lacks replaces that.
func (p *planner) planMaterialization(cte *tree.CommonTable, outputs []tree.Assignment, mayStopEarly bool) *Materialization {
	q, result := cte.Query, p.materializations[cte]
	if result == nil {
		result = &Materialization{Table: cte}
		collect.SetEntry(&p.materializations, cte, result)
		if mayStopEarly && p.Effects.HasVolatilePart() { // It, or a query that it reads, must not lock rows that no reader fetches.
			result.demand = &Demand{Table: cte}
		}
		isEvaluated := func(e *tree.Expression) bool { return e.Kind != tree.SlotKind || q.Command != "" || q.HasSideEffects() }
		result.needed = tree.GetInputs(collect.Filter(tree.GetValues(q.Columns), isEvaluated)...)
	}
	missing := tree.GetAssignmentInputs(outputs).Subtract(result.needed)
	if result.needed = result.needed.Union(missing); !result.isDeferred && (result.Root == nil || len(missing) > 0) {
		result.isDeferred = true
		p.deferred = append(p.deferred, func() {
			p.result.Subplans = slices.DeleteFunc(p.result.Subplans, func(root *Node) bool { return root == result.Root })
			result.Root, result.isDeferred = p.planQuery(q, result.needed, result.demand), false
			p.result.Subplans = append(p.result.Subplans, result.Root)
		})
	}
	return result
}

// planCommonTableScan streams a WITH query that is read once, and materializes any other.
func (p *planner) planCommonTableScan(source *tree.CommonTableSource, request planRequest) *Node {
	cte, q, slots := source.Table, source.Table.Query, tree.GetAssignedSlots(source.Outputs)
	if cte.ReferenceCount == 1 && !cte.IsMaterialized {
		return p.planSubqueryScan(q, source.Outputs, request)
	}
	request, isOrdered := omitProvidedOrder(q, source.Outputs, request)
	demand := request.getUnorderedDemand()
	if q.Command != "" {
		demand = nil
	}
	materialized := p.planMaterialization(cte, request.listUsed(source.Outputs), demand != nil)
	result := newPlan("CTE Scan on "+cte.Name, slots, &CommonTableOperator{
		Materialized: materialized, Slots: slots, Demand: demand, MayLockRows: q.Command == "" && (q.HasSideEffects() || q.DependsOnTiming()),
	})
	result.isOrdered = isOrdered
	return result
}
