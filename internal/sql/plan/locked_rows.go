package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/tree"
)

// SKIP LOCKED leaves a locked row out of the transaction only if the query accepts its committed version. So a scan returns locked
// rows unless their owner evaluates all conditions of the query. See journal/bugs/locks/skip-locked-write-skew.md.

// LockedRowFilterOperator omits the locked rows of Scan that the query accepts. It runs Test without validation, because their
// holders may change what that reads. The other rows proceed, so the reads that reject them are validated.
type LockedRowFilterOperator struct {
	Input *Node
	Scan  *TableScan
	// Test is the FROM clause with Rows in place of the table. The last slot of Rows numbers them.
	Test *Node
	Rows *tree.WorkTableSource
	// OuterInputs holds the slots of enclosing queries that Test reads.
	OuterInputs tree.SlotSet
}

// planCandidates plans from, which finds the rows that a query locks.
func (p *planner) planCandidates(from *tree.FromNode, request planRequest) *Node {
	defer func(enclosing *tree.FromNode) { p.candidates = enclosing }(p.candidates)
	p.candidates = from
	return p.planFrom(from, request)
}

// readsOtherRows reports whether more than a row itself can decide if from accepts it.
func readsOtherRows(from *tree.FromNode) bool {
	source, conjuncts := from.GetOnlyTable()
	return source == nil || slices.ContainsFunc(conjuncts, func(e *tree.Expression) bool { return e.IsCostly })
}

// isTestedByOwner reports whether the owner of a row of s, which is Unlocked, evaluates all conditions that its holder can affect.
func (p *planner) isTestedByOwner(s *TableScan) bool {
	if readsOtherRows(p.candidates) {
		return false
	}
	source, conjuncts := p.candidates.GetOnlyTable()
	return source == s.Source && len(s.Filter) == len(s.LockFilter) && collect.All(conjuncts, func(e *tree.Expression) bool {
		// An index entry can commit before its row, so it proves only the conditions on the primary key.
		isTested := s.Path.Index.IsPrimary() && (s.Path.List == nil || s.Path.List.Input == nil) ||
			!e.Inputs.Overlaps(source.Slots.Subtract(source.GetKeySlots())) || !s.Path.Index.IsPrimary() && p.newRowFilter(source, []*tree.Expression{e}) != nil
		return isTested && !e.IsVolatile()
	})
}

// planUnlockedTable is planTable for a table whose locked rows are skipped.
func (p *planner) planUnlockedTable(source *tree.TableSource, request planRequest) *Node {
	scan, from := p.newTableScan(source, request), p.candidates
	if scan.Options.Scope == kv.AnyKey || from == nil || !hasOnlyRepeatableLeaves(from) || from.GetEffects().HasSideEffects() || !p.isEnabled(tuning.LockedRowFilter) {
		return p.planScan(scan)
	}
	scan.LockStamp = tree.SlotSet{p.AllocateSlots(1)}
	var costly []*tree.Expression
	costly, scan.Filter = collect.Partition(scan.Filter, func(e *tree.Expression) bool { return e.IsCostly })
	rowNumber := tree.SlotSet{p.AllocateSlots(1)}
	rows := &tree.WorkTableSource{ID: p.AllocateState(), Slots: source.Slots.Union(rowNumber)}
	p.candidates = nil // the scans of the test need no filter of their own
	test := p.planFrom(replaceTable(from, source, &tree.FromNode{Source: rows, Provides: rows.Slots}), planRequest{needed: rowNumber})
	p.candidates = from
	input := p.planScan(scan)
	result := input.wrap("", &LockedRowFilterOperator{Input: input, Scan: scan, Test: test, Rows: rows, OuterInputs: from.GetRequires()})
	result = p.planFilter(result, costly)
	result.scan = scan
	return result
}

// hasOnlyRepeatableLeaves reports whether from can be planned a second time, which excludes nested queries.
func hasOnlyRepeatableLeaves(from *tree.FromNode) bool {
	result := true
	from.VisitLeaves(func(leaf *tree.FromNode) {
		switch leaf.Source.(type) {
		case *tree.FunctionSource, *tree.ValuesSource, *tree.LiteralRowsSource:
		default:
			result = result && leaf.Table != nil
		}
	})
	return result
}

// replaceTable returns a copy of node that has leaf in place of source.
func replaceTable(node *tree.FromNode, source *tree.TableSource, leaf *tree.FromNode) *tree.FromNode {
	if node.Table == source {
		return leaf
	} else if !node.Provides.Overlaps(source.Slots) {
		return node
	}
	result := *node
	result.Provides = node.Provides.Union(leaf.Provides)
	result.Children = collect.Map(node.Children, func(child *tree.FromNode) *tree.FromNode { return replaceTable(child, source, leaf) })
	return &result
}

// getConditionInputs returns the slots that the conditions of node and of its children read.
func getConditionInputs(node *tree.FromNode) tree.SlotSet {
	return tree.GetInputs(node.Conditions...).Union(collect.Map(node.Children, getConditionInputs)...)
}
