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
	operator := &SkippingScanOperator{Input: input, IsOrdered: isOrdered, Bound: bound}
	p.planDistinctRows(q, operator)
	return input.wrap("", operator)
}

// getRowIdentity returns the slots that tell the rows of from apart, or nil if it has a relation without a primary key.
func getRowIdentity(from *tree.FromNode) (identity tree.SlotSet) {
	if from.HasOnlyTables() {
		from.VisitLeaves(func(leaf *tree.FromNode) { identity = identity.Union(leaf.Table.GetKeySlots()) })
	}
	return identity
}

// planDistinctRows makes operator omit the rows that one of the scans of q has reached again. It needs memory only for the
// locked rows, unless those have no identity. The scans must then remember all their candidates.
func (p *planner) planDistinctRows(q *tree.Query, operator *SkippingScanOperator) {
	var own []*TableScan
	own, p.movableScans = collect.Partition(p.movableScans, func(s *TableScan) bool {
		return slices.ContainsFunc(q.Locks, func(lock *tree.RowLock) bool { return lock.Source == s.Source })
	})
	if identity := getRowIdentity(q.From); len(own) > 0 && identity != nil {
		operator.HasMovableEntries, operator.RowIdentity = true, NewUntypedSlots(identity)
		return
	}
	for _, scan := range own {
		scan.OmitsRepeatedRows = true
	}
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
