package plan

import "spate/internal/sql/tree"

// Node is a physical operator with the properties of its rows.
type Node struct {
	// Label and children are for EXPLAIN, which omits a node without a label.
	Label    string
	Children []*Node
	// Operator points to one of the operator types.
	Operator any
	// Provides holds the slots that a row may set.
	Provides tree.SlotSet
	// isOrdered is set if the rows have the order of the request.
	isOrdered bool
	// IsSingleRow is set if there is at most one row.
	IsSingleRow bool
	// applied holds the volatile conjuncts that the result of planLeaf has tested, and that must not run again.
	applied []*tree.Expression
	// scan is set if the rows are those of one TableScan. With adaptive, they can come from a hash table instead.
	scan     *TableScan
	adaptive *AdaptiveScan
}

func newPlan(label string, provides tree.SlotSet, operator any, children ...*Node) *Node {
	return &Node{Label: label, Provides: provides, Operator: operator, Children: children}
}

// wrap returns an operator above p that passes some of its rows on in the same order.
func (p *Node) wrap(label string, operator any) *Node {
	return &Node{Label: label, Provides: p.Provides, Operator: operator, Children: []*Node{p}, isOrdered: p.isOrdered, IsSingleRow: p.IsSingleRow}
}

// EndsWithSort reports whether all rows are sorted before the first is returned.
func (p *Node) EndsWithSort() bool {
	switch p.Operator.(type) {
	case *SortOperator, *PartialSortOperator, *MultiPassSortOperator, *ExternalSortOperator:
		return true
	case *LimitOperator, *ResetOperator, *DistinctOperator:
		return p.Children[0].EndsWithSort()
	}
	return false
}

// Demand is the number of further rows that the consumer expects to need, at least 1. It sizes reads and locks, and never changes
// a result. A nil demand means all rows.
type Demand struct {
	// Count is set if the number is fixed.
	Count int64
	// Limiter is set for the rows that it still needs. outer, which may be nil, is then the demand above it.
	Limiter *limiter
	Outer   *Demand
	// Table is set for the demand of the reader that waits for a row of that WITH query.
	Table *tree.CommonTable
	// IsLoop is set for the capacity of the current batch of a FOR loop.
	IsLoop bool
}

// NewFixedDemand returns a demand for count rows.
func NewFixedDemand(count int64) *Demand { return &Demand{Count: count} }

// planRequest is what a consumer asks of a FromNode.
type planRequest struct {
	// conjuncts must hold for every row. They read only slots of the node and slots that are set before it runs.
	conjuncts []*tree.Expression
	// needed holds the slots that the consumer reads, besides those of conjuncts.
	needed tree.SlotSet
	// order is preferred, not required. demand applies only if the rows are in that order.
	order  []tree.SortKey
	demand *Demand
	// limited is the query whose LIMIT gives demand, or nil.
	limited *tree.Query
	// sortedDemand is the demand for the rows after a sort, or nil.
	sortedDemand *Demand
}

func (r planRequest) getUnorderedDemand() *Demand {
	if len(r.order) > 0 {
		return nil
	}
	return r.demand
}
