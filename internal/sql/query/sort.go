package query

import (
	"cmp"
	"slices"

	"spate/internal/kv/tuning"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// compareKeys orders two rows that start with the values of keys.
func compareKeys(keys []tree.SortKey, left, right []types.Value) int {
	for index, key := range keys {
		result := types.Compare(left[index], right[index])
		if result == 0 {
			continue
		}
		isReversed := key.IsDescending
		if left[index].IsNull() || right[index].IsNull() {
			isReversed = key.NullsFirst
		}
		if isReversed {
			return -result
		}
		return result
	}
	return 0
}

// sortBuffer is a rowBuffer whose rows can be sorted.
type sortBuffer struct {
	rowBuffer
	order []int
}

func (b *sortBuffer) reset(f *frame) {
	b.rowBuffer.reset(f)
	b.order = recycleBuffer(b.order)
}

// sort orders the rows, stably, by the values of keys, which start at index offset of each row.
func (b *sortBuffer) sort(f *frame, keys []tree.SortKey, offset int) (err error) {
	b.order = b.order[:0]
	for index := range b.rowCount {
		b.order = append(b.order, index)
	}
	slices.SortFunc(b.order, func(left, right int) (order int) {
		if err = cmp.Or(err, f.runtime.checkCancellation()); err != nil {
			return 0 // Sorting equal rows takes linear time.
		}
		leftKeys, rightKeys := b.values[left*b.width+offset:][:len(keys)], b.values[right*b.width+offset:][:len(keys)]
		kind, size := types.KindNull, 0
		for index := range keys {
			kind, size = max(kind, leftKeys[index].Kind()), size+leftKeys[index].GetSize()+rightKeys[index].GetSize()
		}
		err = f.runComparison(kind, size, func() { order = compareKeys(keys, leftKeys, rightKeys) })
		return cmp.Or(order, left-right)
	})
	return err
}

// getSorted returns the row at index in sorted order.
func (b *sortBuffer) getSorted(index int) []types.Value { return b.getRow(b.order[index]) }

// emitSorted sorts rows that hold the values of saved and then of keys. It restores each to saved and calls next.
func (b *sortBuffer) emitSorted(f *frame, keys []tree.SortKey, saved tree.SlotSet, next step) error {
	err := b.sort(f, keys, len(saved))
	for index := 0; err == nil && index < b.rowCount; index++ {
		f.restoreSlots(saved, b.getSorted(index))
		err = f.emit(next)
	}
	return err
}

// keepFirst discards all but the first count rows in sorted order.
func (b *sortBuffer) keepFirst(f *frame, count int) error {
	var kept rowBuffer
	b.release(f)
	for index := range count {
		if err := kept.addRow(f, b.getSorted(index)); err != nil {
			return err
		}
	}
	b.rowBuffer = kept
	return nil
}

// minPrunedRows is the least number of rows that a bounded sort discards at once.
const minPrunedRows = 1024

// planSort sorts input. If bound is not nil, the consumer reads at most that many rows.
func (c *compiler) planSort(input *plan, keys []tree.SortKey, needed tree.SlotSet, bound demand) *plan {
	saved, expressions := input.provides.Intersect(needed), tree.GetSortValues(keys)
	var threshold *sortThreshold
	if bound != nil && input.scan != nil && len(keys) > 0 && !slices.ContainsFunc(tree.GetSortValues(keys), (*tree.Expression).IsVolatile) {
		threshold = input.scan.pushThreshold(keys[0])
	}
	result := newPlan("Sort", input.provides, func(next step) step {
		key := newState[sortBuffer](c)
		run := c.build(input, func(f *frame) error {
			buffer := key.get(f)
			if err := buffer.addSlots(f, saved, expressions...); err != nil || bound == nil {
				return err
			}
			if count := bound(f); int64(buffer.rowCount-f.getThreshold(tuning.PrunedRows, minPrunedRows))/2 >= count {
				if err := buffer.sort(f, keys, len(saved)); err != nil {
					return err
				}
				if threshold != nil {
					f.slots[threshold.slot] = buffer.getSorted(int(count) - 1)[len(saved)]
				}
				return buffer.keepFirst(f, int(count))
			}
			return nil
		})
		return func(f *frame) error {
			buffer := key.get(f)
			if buffer.reset(f); threshold != nil {
				f.slots[threshold.slot] = types.Null
			}
			if err := run(f); err != nil {
				return err
			}
			return buffer.emitSorted(f, keys, saved, next)
		}
	}, input)
	result.isOrdered = true
	return result
}

// planLeadingRows is planFrom for a consumer that sorts if necessary, and then reads bound rows. If an index gives only the first
// keys of the order, the result ends with the last row that ties with row number bound in those.
func (c *compiler) planLeadingRows(from *tree.FromNode, request planRequest, bound demand) *plan {
	whole := c.planFrom(from, request)
	if whole.isOrdered || !from.HasOnlyTables() { // Planning nested queries twice would take exponential time.
		return whole
	}
	_, conditions := from.Flatten()
	restrictions := tree.ListRestrictions(conditions, from.Provides)
	first := slices.IndexFunc(request.order, func(key tree.SortKey) bool { return findEquality(restrictions, key.Value) == nil })
	request.order = request.order[:first+1]
	input := c.planFrom(from, request)
	if !input.isOrdered {
		return whole
	}
	tieKeys, isFull := tree.GetSortValues(request.order), newStopSignal()
	return newPlan("Limit with Ties", input.provides, func(next step) step {
		key := newState[limitState](c)
		run := c.build(input, func(f *frame) error {
			state := key.get(f)
			if state.toReturn <= 1 {
				return state.passTie(f, tieKeys, isFull, next)
			}
			state.toReturn--
			return next(f)
		})
		return func(f *frame) error {
			key.get(f).toReturn = bound(f)
			return ignoreSignal(run(f), isFull)
		}
	}, input)
}
