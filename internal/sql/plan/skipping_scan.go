package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/tree"
)

// planSkippingScan lets the transaction validate the reads of input, which skips the locked rows of q. readsAhead is false if input
// reads nothing beyond the last row that it returns.
func (p *planner) planSkippingScan(q *tree.Query, input *Node, readsAhead bool) *Node {
	isOrdered := hasDefiniteOrder(q)
	var bound OrderBound
	if isOrdered && readsAhead {
		bound = p.newOrderBound(q)
	}
	return input.wrap("", &SkippingScanOperator{Input: input, IsOrdered: isOrdered, Bound: bound})
}

// planCandidates plans from, which finds the rows that q locks. A locked row counts as skipped only if it passes the conditions,
// so a scan whose owner cannot evaluate them all returns it. That must not cause reads of other tables, which the holder may change.
func (p *planner) planCandidates(q *tree.Query, from *tree.FromNode, request planRequest) *Node {
	defer func(enclosing *tree.TableSource) { p.filteredClaimSource = enclosing }(p.filteredClaimSource)
	source, conjuncts := from.GetOnlyTable()
	evaluated := slices.Concat(conjuncts, tree.GetSortValues(q.Order), collect.Map(q.SortValues, func(a tree.Assignment) *tree.Expression { return a.Value }))
	if source != nil && source.IsUnlocked && !slices.ContainsFunc(evaluated, func(e *tree.Expression) bool { return e.IsCostly }) {
		p.filteredClaimSource = source
	}
	return p.planFrom(from, request)
}

// returnsLockedRows reports whether s reads p.filteredClaimSource, and leaves some conditions to the executor.
func (p *planner) returnsLockedRows(s *TableScan) bool {
	source := p.filteredClaimSource
	isInIndexUnion := s.Source != source || s.Path.List != nil && s.Path.List.Input != nil
	return source != nil && s.Source.Slots.Overlaps(source.Slots) && (isInIndexUnion || len(s.Filter) > len(s.LockFilter)+len(s.FetchFilter))
}

// hasDefiniteOrder is false without ORDER BY, and for ORDER BY random().
func hasDefiniteOrder(q *tree.Query) bool {
	if len(q.Order) == 0 {
		return false
	}
	first := q.Order[0].Value
	if index := slices.IndexFunc(q.SortValues, func(a tree.Assignment) bool { return first.IsEqual(tree.NewSlot(a.Slot, first.ValueType)) }); index >= 0 {
		first = q.SortValues[index].Value
	}
	return len(q.Order) > 1 || !first.IsVolatile() || len(first.Inputs) > 0
}

// OrderBound computes the kv.OrderBound of a query's current row. It has the terms of each index in the order of the sort keys.
type OrderBound [][]OrderTerm

type OrderTerm struct {
	PushedCondition
	Index keys.IndexID
}

func (p *planner) newOrderBound(q *tree.Query) (bound OrderBound) {
	locks := collect.Filter(q.Locks, func(lock *tree.RowLock) bool { return lock.Source.IsUnlocked })
	if len(locks) != 1 {
		return nil
	}
	source := locks[0].Source
	for _, index := range p.listIndexes(source) {
		var terms []OrderTerm
		for position, key := range q.Order {
			term, isPushed := newOrderTerm(source, index, key)
			if !isPushed {
				break
			} else if position == len(q.Order)-1 {
				term.Accepted |= row.Equal
			}
			terms = append(terms, OrderTerm{term, index.ID})
		}
		bound = append(bound, terms)
	}
	return bound
}

// newOrderTerm returns the condition that accepts the entries of index that follow the value of key.
func newOrderTerm(source *tree.TableSource, index *boundIndex, key tree.SortKey) (term PushedCondition, isPushed bool) {
	path := accessPath{Index: index}
	term, isPushed = path.locateColumn(source, PushedCondition{Column: source.GetColumn(key.Value), Value: key.Value, Accepted: row.Greater})
	if !isPushed || key.Value.ValueType.Kind != term.Column.Type.Kind {
		return term, false
	}
	if key.IsDescending != term.IsDescending {
		term.Accepted = row.Less
	}
	if !key.NullsFirst {
		term.Accepted |= row.IsNull
	}
	return term, !term.IsInKey || term.Column.NotNull || key.NullsFirst == key.IsDescending // a key has NULL as the greatest value
}
