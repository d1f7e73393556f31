package exec

import (
	"cmp"
	"container/heap"

	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
)

// externalSort is a sortBuffer that can move its rows to a temporary file, as sorted runs.
type externalSort struct {
	sortBuffer
	file rowFile
	// runs holds those that have unread rows.
	runs []*sortedRun
}

// sortedRun is the rows of a file from index nextRow to before endRow.
type sortedRun struct {
	reader          rowFileReader
	nextRow, endRow int
}

func (s *externalSort) reset(f *Frame) {
	s.sortBuffer.reset(f)
	s.file.reset(f)
	for _, run := range s.runs {
		run.reader.Release(f)
	}
	s.runs = nil
}

// addRun moves the rows in memory to the file. The values of keys start at index offset of each row.
func (s *externalSort) addRun(f *Frame, keys []tree.SortKey, offset int) error {
	if err := s.sort(f, keys, offset); err != nil || s.RowCount == 0 {
		return err
	}
	defer s.sortBuffer.reset(f)
	s.runs = append(s.runs, &sortedRun{nextRow: s.file.rowCount, endRow: s.file.rowCount + s.RowCount})
	return s.file.addRows(f, &s.RowBuffer, s.getSorted)
}

// maxCursorSortBytes bounds the sorted rows that a suspended cursor keeps in memory.
const maxCursorSortBytes = 1 << 20

// emitAll is emitSorted for the rows in memory and in the file.
func (s *externalSort) emitAll(f *Frame, keys []tree.SortKey, saved tree.SlotSet, next Step) error {
	e := f.Execution
	isClientCursor := e.CursorPosition != 0 && f.Before == e.CursorPosition
	if s.runs == nil && (!isClientCursor || s.bytes <= min(maxCursorSortBytes, e.MemoryLimit/prunedMemoryDivisor) || !f.canSpill(&s.RowBuffer)) {
		return s.emitSorted(f, keys, saved, next)
	}
	if err := s.addRun(f, keys, len(saved)); err != nil {
		return err
	}
	for _, run := range s.runs {
		if err := run.reader.readRow(f, &s.file, run.nextRow); err != nil {
			return err
		}
	}
	if isClientCursor {
		e.Host.ShrinkReservation()
	}
	merge := &runMerge{externalSort: s, frame: f, keys: keys, offset: len(saved)}
	for heap.Init(merge); merge.err == nil && len(s.runs) > 0; {
		first := s.runs[0]
		f.restoreSlots(saved, first.reader.row)
		if err := f.emitRow(next); err != nil {
			return err
		}
		if first.nextRow++; first.nextRow == first.endRow {
			first.reader.Release(f)
			heap.Pop(merge)
		} else if merge.err = first.reader.readRow(f, &s.file, first.nextRow); merge.err == nil {
			heap.Fix(merge, 0)
		}
	}
	return merge.err
}

// runMerge implements heap.Interface for the runs, by their current rows. Equal rows keep the order of the input.
type runMerge struct {
	*externalSort
	frame  *Frame
	keys   []tree.SortKey
	offset int
	err    error
}

func (m *runMerge) Len() int             { return len(m.runs) }
func (m *runMerge) Swap(left, right int) { m.runs[left], m.runs[right] = m.runs[right], m.runs[left] }
func (m *runMerge) Push(run any)         { m.runs = append(m.runs, run.(*sortedRun)) }

func (m *runMerge) Pop() (last any) {
	last, m.runs = m.runs[len(m.runs)-1], m.runs[:len(m.runs)-1]
	return last
}

func (m *runMerge) Less(left, right int) bool {
	order, err := m.frame.compareSortKeys(m.keys, m.runs[left].reader.row[m.offset:], m.runs[right].reader.row[m.offset:])
	m.err = cmp.Or(m.err, err)
	return cmp.Or(order, m.runs[left].nextRow-m.runs[right].nextRow) < 0
}

func (b *Builder) linkExternalSort(o *plan.ExternalSortOperator, next Step) Step {
	expressions, key := tree.GetSortValues(o.Keys), newState[externalSort](b)
	run := b.Build(o.Input, func(f *Frame) error {
		state := key.get(f)
		if err := state.addSlots(f, o.Saved, expressions...); err != nil || state.bytes < f.Execution.MemoryLimit/passMemoryDivisor || !f.canSpill(&state.RowBuffer) {
			return err
		}
		return state.addRun(f, o.Keys, len(o.Saved))
	})
	return func(f *Frame) error {
		state := key.get(f)
		state.reset(f)
		if err := run(f); err != nil {
			return err
		}
		return state.emitAll(f, o.Keys, o.Saved, next)
	}
}
