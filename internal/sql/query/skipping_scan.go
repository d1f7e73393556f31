package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// planSkippingScan lets the transaction validate the reads of input, which skips the locked rows of q. readsAhead is false if input
// reads nothing beyond the last row that it returns.
func (c *compiler) planSkippingScan(q *tree.Query, input *plan, readsAhead bool) *plan {
	isOrdered := hasDefiniteOrder(q)
	var bound orderBound
	if isOrdered && readsAhead {
		bound = c.newOrderBound(q)
	}
	return input.wrap("", func(next step) step {
		run := c.build(input, bound.newRecorder(next))
		return func(f *frame) error {
			f.runtime.txn.StartSkippingScan(isOrdered)
			err := run(f)
			if errors.Is(err, context.Canceled) { // the transaction of a cursor may have ended
				return err
			}
			finishErr := f.runtime.txn.FinishSkippingScan(f.runtime.ctx, err == nil)
			if _, isStopped := errors.AsType[stopSignal](err); isStopped {
				return cmp.Or(finishErr, err)
			}
			return cmp.Or(err, finishErr)
		}
	})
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

// orderBound computes the kv.OrderBound of a query's current row. It has the terms of each index in the order of the sort keys.
type orderBound [][]orderTerm

type orderTerm struct {
	pushedCondition
	index keys.IndexID
}

func (c *compiler) newOrderBound(q *tree.Query) (bound orderBound) {
	locks := collect.Filter(q.Locks, func(lock *tree.RowLock) bool { return lock.Source.IsUnlocked })
	if len(locks) != 1 {
		return nil
	}
	source := locks[0].Source
	for _, index := range c.listIndexes(source) {
		var terms []orderTerm
		for position, key := range q.Order {
			term, isPushed := newOrderTerm(source, index, key)
			if !isPushed {
				break
			} else if position == len(q.Order)-1 {
				term.accepted |= row.Equal
			}
			terms = append(terms, orderTerm{term, index.ID})
		}
		bound = append(bound, terms)
	}
	return bound
}

// newOrderTerm returns the condition that accepts the entries of index that follow the value of key.
func newOrderTerm(source *tree.TableSource, index *boundIndex, key tree.SortKey) (term pushedCondition, isPushed bool) {
	path := accessPath{index: index}
	term, isPushed = path.locateColumn(source, pushedCondition{column: source.GetColumn(key.Value), value: key.Value, accepted: row.Greater})
	if !isPushed || key.Value.ValueType.Kind != term.column.Type.Kind {
		return term, false
	}
	if key.IsDescending != term.isDescending {
		term.accepted = row.Less
	}
	if !key.NullsFirst {
		term.accepted |= row.IsNull
	}
	return term, !term.isInKey || term.column.NotNull || key.NullsFirst == key.IsDescending // a key has NULL as the greatest value
}

// newRecorder returns a step that bounds the running skipping scan at each row.
func (b orderBound) newRecorder(next step) step {
	if b == nil {
		return next
	}
	return func(f *frame) error {
		var bound kv.OrderBound
		for _, terms := range b {
			bound = appendOrderTerms(bound, f, terms)
		}
		f.runtime.txn.BoundSkippingScan(bound)
		return next(f)
	}
}

func appendOrderTerms(bound kv.OrderBound, f *frame, terms []orderTerm) kv.OrderBound {
	for _, term := range terms {
		encoded := kv.OrderTerm{Index: term.index}
		switch value, err := f.evaluate(term.value); {
		case err != nil || value.IsNull() && !term.isInKey:
			return bound
		case term.isInKey:
			encoded.Key = kv.KeyCondition{Element: term.element, Operand: types.AppendKey(nil, value, term.isDescending), Accepted: term.accepted}
		default:
			encoded.Field = table.EncodeCondition(term.column, value, term.accepted)
		}
		bound = append(bound, encoded)
	}
	return bound
}
