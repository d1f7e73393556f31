package exec

import (
	"cmp"
	"slices"

	"spate/internal/kv/tuning"
	"spate/internal/sql/plan"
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

// compareSortKeys is compareKeys within the limits of the statement.
func (f *Frame) compareSortKeys(keys []tree.SortKey, left, right []types.Value) (order int, err error) {
	kind, size := types.KindNull, 0
	for index := range keys {
		kind, size = max(kind, left[index].Kind()), size+left[index].GetSize()+right[index].GetSize()
	}
	err = f.runComparison(kind, size, func() { order = compareKeys(keys, left, right) })
	return order, err
}

// sortBuffer is a RowBuffer whose rows can be sorted.
type sortBuffer struct {
	RowBuffer
	order []int
}

func (b *sortBuffer) reset(f *Frame) {
	b.RowBuffer.reset(f)
	b.order = recycleBuffer(b.order)
}

// sort orders the rows, stably, by the values of keys, which start at index offset of each row.
func (b *sortBuffer) sort(f *Frame, keys []tree.SortKey, offset int) (err error) {
	b.order = b.order[:0]
	for index := range b.RowCount {
		b.order = append(b.order, index)
	}
	slices.SortFunc(b.order, func(left, right int) (order int) {
		if err = cmp.Or(err, f.Execution.CheckCancellation()); err != nil {
			return 0 // Sorting equal rows takes linear time.
		}
		order, err = f.compareSortKeys(keys, b.values[left*b.width+offset:], b.values[right*b.width+offset:])
		return cmp.Or(order, left-right)
	})
	return err
}

// getSorted returns the row at index in sorted order.
func (b *sortBuffer) getSorted(index int) []types.Value { return b.GetRow(b.order[index]) }

// emitSorted sorts rows that hold the values of saved and then of keys. It restores each to saved and calls next.
func (b *sortBuffer) emitSorted(f *Frame, keys []tree.SortKey, saved tree.SlotSet, next Step) error {
	err := b.sort(f, keys, len(saved))
	for index := 0; err == nil && index < b.RowCount; index++ {
		f.restoreSlots(saved, b.getSorted(index))
		err = f.emitRow(next)
	}
	return err
}

// keepFirst discards all but the first count rows in sorted order.
func (b *sortBuffer) keepFirst(f *Frame, count int) error {
	var kept RowBuffer
	b.Release(f)
	for index := range count {
		if err := kept.AddRow(f, b.getSorted(index)); err != nil {
			return err
		}
	}
	b.RowBuffer = kept
	return nil
}

// minPrunedRows is the least number of rows that a bounded sort discards at once, unless its rows take more than
// 1/prunedMemoryDivisor of the statement's memory.
const (
	minPrunedRows       = 1024
	prunedMemoryDivisor = 16
)

func (b *Builder) linkSort(o *plan.SortOperator, next Step) Step {
	expressions := tree.GetSortValues(o.Keys)
	key := newState[externalSort](b)
	run := b.Build(o.Input, func(f *Frame) error {
		buffer := key.get(f)
		if err := buffer.addSlots(f, o.Saved, expressions...); err != nil || o.Bound == nil {
			return err
		}
		spareCount := f.getThreshold(tuning.PrunedRows, minPrunedRows)
		if buffer.bytes > f.Execution.MemoryLimit/prunedMemoryDivisor {
			spareCount = 0
		}
		if count := f.getDemand(o.Bound); int64(buffer.RowCount-spareCount)/2 >= count {
			if err := buffer.sort(f, o.Keys, len(o.Saved)); err != nil {
				return err
			}
			if o.Threshold != nil {
				f.slots[o.Threshold.Slot] = buffer.getSorted(int(count) - 1)[len(o.Saved)]
			}
			return buffer.keepFirst(f, int(count))
		}
		return nil
	})
	return func(f *Frame) error {
		buffer := key.get(f)
		if buffer.reset(f); o.Threshold != nil {
			f.slots[o.Threshold.Slot] = types.Null
		}
		if err := run(f); err != nil {
			return err
		}
		return buffer.emitAll(f, o.Keys, o.Saved, next)
	}
}
