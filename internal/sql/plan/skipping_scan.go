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
