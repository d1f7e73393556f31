package plan

import (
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

// planMaterialization returns the plan that all readers of cte share.
func (p *planner) planMaterialization(cte *tree.CommonTable, mayStopEarly bool) *Materialization {
	if existing := p.materializations[cte]; existing != nil {
		return existing
	}
	result := &Materialization{Table: cte}
	collect.SetEntry(&p.materializations, cte, result)
	var readerDemand *Demand
	if mayStopEarly && p.Effects.HasVolatilePart() { // It, or a query that it reads, must not lock rows that no reader fetches.
		readerDemand = &Demand{Table: cte}
	}
	p.addSubplan(&result.Root, cte.Query, tree.GetInputs(tree.GetValues(cte.Query.Columns)...), readerDemand)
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
	materialized := p.planMaterialization(cte, demand != nil)
	result := newPlan("CTE Scan on "+cte.Name, slots, &CommonTableOperator{
		Materialized: materialized, Slots: slots, Demand: demand, MayLockRows: q.Command == "" && (q.HasSideEffects() || q.DependsOnTiming()),
	})
	result.isOrdered = isOrdered
	return result
}
