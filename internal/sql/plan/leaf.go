package plan

import (
	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// planLeaf plans a leaf other than a table. The result need not apply the conjuncts of request.
func (p *planner) planLeaf(node *tree.FromNode, request planRequest) *Node {
	switch source := node.Source.(type) {
	case *tree.SystemSource:
		return planSystemScan(source.Table, source.Slots, request)
	case *tree.SequenceSource:
		return planSequenceScan(source.Sequence, source.Slots)
	case *tree.SubquerySource:
		return p.planSubqueryScan(source.Query, source.Outputs, request)
	case *tree.ValuesSource:
		return planValues(source.Rows, source.Slots)
	case *tree.LiteralRowsSource:
		return planLiteralRows(source)
	case *tree.FunctionSource:
		return p.planFunctions(source)
	case *tree.CommonTableSource:
		return p.planCommonTableScan(source, request)
	case *tree.SetOperation:
		return p.planSetOperation(source, request)
	case *tree.RecursiveUnion:
		return p.planRecursion(source)
	case *tree.WorkTableSource:
		return planWorkTableScan(source)
	}
	return p.planModification(node.Source.(*tree.Modification), request.needed)
}

// estimateLeaf estimates all rows of a leaf other than a table.
func (p *planner) estimateLeaf(node *tree.FromNode) estimate {
	rowCount := subqueryRows
	switch source := node.Source.(type) {
	case *tree.SubquerySource:
		return p.estimateQuery(source.Query)
	case *tree.CommonTableSource:
		return p.estimateQuery(source.Table.Query)
	case *tree.Modification:
		if rowCount = listLength; source.Selection != nil {
			return p.estimateQuery(source.Selection)
		}
	case *tree.SequenceSource:
		rowCount = 1
	case *tree.ValuesSource:
		rowCount = len(source.Rows)
	case *tree.LiteralRowsSource:
		rowCount = len(source.Items) / len(source.Slots)
	case *tree.FunctionSource:
		rowCount = functionRows
	case *tree.WorkTableSource:
		rowCount = listLength
	}
	return estimate{cost: float64(rowCount), rowCount: float64(rowCount)}
}

func planSystemScan(system *pgcatalog.Table, slots tree.SlotSet, request planRequest) *Node {
	scan := newSystemScan(system, slots, request)
	return newPlan("System Scan on "+system.Name, slots, &SystemScanOperator{Scan: scan, Slots: slots})
}

func planSequenceScan(sequence *catalog.Sequence, slots tree.SlotSet) *Node {
	return newPlan("Sequence Scan on "+sequence.Name, slots, &SequenceOperator{Sequence: sequence, Slots: slots})
}

func planValues(rows [][]*tree.Expression, slots tree.SlotSet) *Node {
	return newPlan("Values Scan", slots, &ValuesOperator{Rows: rows, Slots: slots})
}

// Assumed row counts of relations that are not tables.
const (
	functionRows = 100
	subqueryRows = 1000
)

// planNumberedLeaf is planLeaf that also sets node.RowNumber if request needs it.
func (p *planner) planNumberedLeaf(node *tree.FromNode, request planRequest) *Node {
	request.needed = request.needed.Union(tree.GetInputs(request.conjuncts...))
	if !node.RowNumber.Overlaps(request.needed) {
		return p.planLeaf(node, request)
	}
	// A row must have the same number in each scan, so no condition on another relation applies inside node.
	known := node.Provides.Union(node.Requires)
	request.conjuncts = collect.Filter(request.conjuncts, func(e *tree.Expression) bool { return len(e.Inputs.Subtract(known)) == 0 })
	input, slot := p.planLeaf(node, request), node.RowNumber[0]
	result := newPlan("", input.Provides.Union(node.RowNumber), &RowNumberOperator{Input: input, Slot: slot}, input)
	result.applied, result.isOrdered = input.applied, input.isOrdered
	return result
}

// NewUntypedSlots returns expressions that serve only to compare or encode the values of slots.
func NewUntypedSlots(slots tree.SlotSet) []*tree.Expression {
	return collect.Map(slots, func(slot int) *tree.Expression { return tree.NewSlot(slot, types.Unknown) })
}

func planLiteralRows(source *tree.LiteralRowsSource) *Node {
	return newPlan("Values Scan", source.Slots, &LiteralRowsOperator{Source: source})
}

func (p *planner) planFunctions(source *tree.FunctionSource) *Node {
	return newPlan("Function Scan on "+source.Name, source.Slots, &FunctionOperator{Source: source})
}

// planSetCalls repeats each input row for the results of calls, which advance together. If there are none, it evaluates EmptyValues.
func (p *planner) planSetCalls(input *Node, calls []*tree.SetCall, emptyValues []*tree.Expression) *Node {
	if len(calls) == 0 {
		return input
	}
	results := tree.GetInputs(collect.Map(calls, func(call *tree.SetCall) *tree.Expression { return call.Result })...)
	return newPlan("ProjectSet", input.Provides.Union(results), &SetCallOperator{Input: input, Calls: calls, EmptyValues: emptyValues}, input)
}

// SystemScan is the part of a system table on which a statement depends.
type SystemScan struct {
	Table *pgcatalog.Table
	// Slots has one element per column, and used those that the statement reads.
	Slots, Used tree.SlotSet
	// Filters are conditions of the scan that depend only on the row and the parameters.
	Filters []*tree.Expression
}

func newSystemScan(table *pgcatalog.Table, slots tree.SlotSet, request planRequest) *SystemScan {
	filters := collect.Filter(request.conjuncts, func(conjunct *tree.Expression) bool {
		return conjunct.Volatility == builtin.Immutable && !conjunct.IsCostly && len(conjunct.Inputs.Subtract(slots)) == 0
	})
	return &SystemScan{table, slots, request.needed.Union(tree.GetInputs(request.conjuncts...)), filters}
}
