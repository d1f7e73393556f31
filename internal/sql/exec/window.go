package exec

import (
	"cmp"
	"math"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// windowFunction computes the result for the current row.
type windowFunction = func(w *windowCursor) (types.Value, error)

func newRankFunction(compute func(w *windowCursor) int) windowFunction {
	return func(w *windowCursor) (types.Value, error) { return types.NewInt(int64(compute(w))), nil }
}

func newFractionFunction(compute func(w *windowCursor) (numerator, denominator int)) windowFunction {
	return func(w *windowCursor) (types.Value, error) {
		numerator, denominator := compute(w)
		return types.NewFloat(float64(numerator) / float64(max(1, denominator))), nil
	}
}

func newShiftFunction(direction int) windowFunction {
	return func(w *windowCursor) (types.Value, error) {
		offset, err := types.NewInt(1), error(nil)
		if len(w.Arguments) > 1 {
			offset, err = w.evaluateOffset()
		}
		switch target := w.current + direction*int(offset.Int()); {
		case err != nil || offset.IsNull():
			return types.Null, err
		case target >= w.start && target < w.end:
			return w.evaluateAt(target, w.Arguments[0])
		case len(w.Arguments) > 2:
			return w.evaluateAt(w.current, w.Arguments[2])
		}
		return types.Null, nil
	}
}

// windowImplementations has an entry for each function that exists only with OVER.
var windowImplementations = map[string]windowFunction{
	"row_number":   newRankFunction(func(w *windowCursor) int { return w.current - w.start + 1 }),
	"rank":         newRankFunction(func(w *windowCursor) int { return w.peerStart - w.start + 1 }),
	"dense_rank":   newRankFunction(func(w *windowCursor) int { return w.peerGroupCount }),
	"percent_rank": newFractionFunction(func(w *windowCursor) (int, int) { return w.peerStart - w.start, w.end - w.start - 1 }),
	"cume_dist":    newFractionFunction(func(w *windowCursor) (int, int) { return w.peerEnd - w.start, w.end - w.start }),
	"ntile":        (*windowCursor).computeTile,
	"lag":          newShiftFunction(-1),
	"lead":         newShiftFunction(1),
	"first_value": func(w *windowCursor) (types.Value, error) {
		return w.getFrameValue(w.frameStart)
	},
	"last_value": func(w *windowCursor) (types.Value, error) {
		return w.getFrameValue(w.frameEnd - 1)
	},
	"nth_value": (*windowCursor).computeNthValue,
}

// windowCursor is a position in the sorted rows of a window. Each range is half-open.
type windowCursor struct {
	*tree.Window
	compute windowFunction
	frame   *Frame
	rows    *sortBuffer
	// A row holds the values of saved, and from keyOffset those of the keys.
	saved     tree.SlotSet
	keyOffset int
	// inputs holds the results of getAggregateInput, which it computes in scratch.
	inputs  *RowBuffer
	scratch tree.SlotSet
	// shifts holds the signed offsets of a ROWS frame.
	shifts [2]int
	// offset is the second argument at the row before offsetEnd.
	offset    types.Value
	offsetEnd int

	current, start, end                int
	peerStart, peerEnd, peerGroupCount int
	frameStart, frameEnd               int

	// firstTileStart is the first row of the partition in which the argument of ntile is not NULL.
	firstTileStart int
	// aggregator holds the rows from aggregatedStart to aggregatedEnd, and value is its result, or the argument of ntile.
	aggregator                     builtin.Aggregator
	aggregatedStart, aggregatedEnd int
	value                          types.Value
}

// evaluateAt evaluates e for the row at index. As in PostgreSQL, an argument is evaluated only where a result needs it.
func (w *windowCursor) evaluateAt(index int, e *tree.Expression) (types.Value, error) {
	w.frame.restoreSlots(w.saved, w.rows.getSorted(index))
	return w.frame.Evaluate(e)
}

// evaluateOffset returns the second argument of lag, lead or nth_value, which it evaluates once for the current row.
func (w *windowCursor) evaluateOffset() (_ types.Value, err error) {
	if w.offsetEnd <= w.current {
		w.offset, err = w.evaluateAt(w.current, w.Arguments[1])
		w.offsetEnd = w.current + 1
	}
	return w.offset, err
}

func (w *windowCursor) getFrameValue(index int) (types.Value, error) {
	if index < w.frameStart || index >= w.frameEnd {
		return types.Null, nil
	}
	return w.evaluateAt(index, w.Arguments[0])
}

// getAggregateInput returns the filter and the arguments of the row at index, which it evaluates once. Frames only
// advance, so a row that they have passed over is never needed.
func (w *windowCursor) getAggregateInput(index int) (_ []types.Value, err error) {
	input := w.frame.GetRange(w.scratch)
	if w.Options&tree.StartUnbounded != 0 { // The aggregate takes each row once.
		return input, w.evaluateAggregateInput(index, input)
	}
	for err == nil && w.inputs.RowCount <= index {
		if clear(input); w.inputs.RowCount == index {
			err = w.evaluateAggregateInput(index, input)
		}
		if err == nil {
			err = w.inputs.AddRow(w.frame, input)
		}
	}
	if err != nil {
		return nil, err
	}
	return w.inputs.GetRow(index), nil
}

func (w *windowCursor) evaluateAggregateInput(index int, input []types.Value) (err error) {
	input[0], err = w.evaluateAt(index, w.Filter)
	for position := 0; err == nil && input[0].Bool() && position < len(w.Arguments); position++ {
		input[1+position], err = w.frame.Evaluate(w.Arguments[position])
	}
	return err
}

// findEnd returns the index of the first later row that differs from the current one in keys.
func (w *windowCursor) findEnd(keys []tree.SortKey) int {
	end, current := w.current+1, w.rows.getSorted(w.current)[w.keyOffset:]
	for end < w.rows.RowCount && compareKeys(keys, current, w.rows.getSorted(end)[w.keyOffset:]) == 0 {
		end++
	}
	return end
}

// locateFrame sets the partition, the peers and the frame of the current row.
func (w *windowCursor) locateFrame() {
	if w.current == w.end {
		w.start, w.end, w.peerGroupCount = w.current, w.findEnd(w.Keys[:w.PartitionCount]), 0
	}
	if w.current == w.peerEnd {
		w.peerStart, w.peerEnd = w.current, w.findEnd(w.Keys)
		w.peerGroupCount++
	}
	w.frameStart, w.frameEnd = w.peerStart, w.peerEnd
	if w.Options&tree.FrameRows != 0 {
		w.frameStart, w.frameEnd = w.current+w.shifts[0], w.current+w.shifts[1]+1
	}
	if w.Options&tree.StartUnbounded != 0 || w.frameStart < w.start {
		w.frameStart = w.start
	}
	if w.Options&tree.EndUnbounded != 0 || w.frameEnd > w.end {
		w.frameEnd = w.end
	}
}

func (w *windowCursor) computeTile() (_ types.Value, err error) {
	if w.current == w.start || w.value.IsNull() {
		if w.value, err = w.evaluateAt(w.current, w.Arguments[0]); err != nil {
			return types.Null, err
		}
		w.firstTileStart = w.current
	}
	count := w.value
	if count.IsNull() {
		return count, nil
	}
	if count.Int() <= 0 {
		return types.Null, sqlerr.New(sqlerr.InvalidArgumentForNtileFunction, "argument of ntile must be greater than zero")
	}
	// The first largeCount tiles have one more row than the others.
	position, rowCount := int64(w.current-w.firstTileStart), int64(w.end-w.start)
	size, largeCount := rowCount/count.Int(), rowCount%count.Int()
	if position < largeCount*(size+1) {
		return types.NewInt(position/(size+1) + 1), nil
	}
	return types.NewInt((position-largeCount)/size + 1), nil
}

func (w *windowCursor) computeNthValue() (types.Value, error) {
	position, err := w.evaluateOffset()
	if err != nil || position.IsNull() {
		return types.Null, err
	}
	if position.Int() <= 0 {
		return types.Null, sqlerr.New(sqlerr.InvalidArgumentForNthValueFunction, "argument of nth_value must be greater than zero")
	}
	return w.getFrameValue(w.frameStart + int(position.Int()) - 1)
}

func (w *windowCursor) computeAggregate() (_ types.Value, err error) {
	if w.aggregator == nil || w.aggregatedStart != w.frameStart {
		w.aggregator, w.aggregatedStart, w.aggregatedEnd = w.Function.NewAggregator(), w.frameStart, w.frameStart
	} else if w.aggregatedEnd >= w.frameEnd {
		return w.value, nil
	}
	for ; w.aggregatedEnd < w.frameEnd; w.aggregatedEnd++ {
		input, err := w.getAggregateInput(w.aggregatedEnd)
		if err != nil {
			return types.Null, err
		}
		if isIncluded := input[0].Bool(); !isIncluded {
			continue
		}
		if err := cmp.Or(accumulateRow(w.Call, w.frame, w.aggregator, input[1:]), w.frame.Execution.CheckCancellation()); err != nil {
			return types.Null, err
		}
	}
	w.value, err = w.aggregator.GetResult()
	return w.value, err
}

func (w *windowCursor) evaluateShifts() error {
	for index, offset := range w.Offsets {
		value, err := w.frame.Evaluate(offset)
		switch {
		case err != nil:
			return err
		case value.IsNull():
			return sqlerr.New(sqlerr.NullValueNotAllowed, "frame offset must not be null")
		case value.Int() < 0:
			return sqlerr.New(sqlerr.InvalidPrecedingOrFollowingSize, "frame offset must not be negative")
		}
		if shift := int(min(value.Int(), math.MaxInt32)); w.Options&(tree.StartOffsetBefore<<index) != 0 {
			w.shifts[index] = -shift
		} else if w.Options&(tree.StartOffsetAfter<<index) != 0 {
			w.shifts[index] = shift
		}
	}
	return nil
}

// findLastNeededRow returns the highest index that the result of the current row can depend on. The window must have no keys.
func (w *windowCursor) findLastNeededRow() (_ int, err error) {
	frameStart, frameLast, offset := 0, math.MaxInt, types.NewInt(1)
	if w.Options&tree.FrameRows != 0 && w.Options&tree.StartUnbounded == 0 {
		frameStart = max(0, w.current+w.shifts[0])
	}
	if w.Options&tree.FrameRows != 0 && w.Options&tree.EndUnbounded == 0 {
		frameLast = w.current + w.shifts[1]
	}
	if windowImplementations[w.Name] != nil && len(w.Arguments) > 1 {
		if offset, err = w.evaluateOffset(); err != nil || offset.IsNull() {
			return w.current, err
		}
	}
	switch w.Name {
	case "row_number", "rank", "dense_rank":
		return w.current, nil
	case "ntile", "percent_rank", "cume_dist":
		return math.MaxInt, nil
	case "lag":
		return w.current - int(offset.Int()), nil
	case "lead":
		return w.current + int(offset.Int()), nil
	case "first_value", "nth_value":
		return min(frameLast, frameStart+int(offset.Int())-1), nil
	}
	return frameLast, nil
}

// windowState is a run of a plan.WindowOperator. Its cursors share their rows and their current one.
type windowState struct {
	cursors []windowCursor
	// isStreaming makes each row of an SQL cursor leave as soon as its results are known, so that no later row is locked.
	isStreaming bool
}

// hasNeededRows reports whether the rows so far determine the results of the current row.
func (s *windowState) hasNeededRows() (bool, error) {
	for index := range s.cursors {
		cursor := &s.cursors[index]
		if last, err := cursor.findLastNeededRow(); err != nil || last >= cursor.rows.RowCount {
			return false, err
		}
	}
	return true, nil
}

// emitRows calls next for the rows that it has not emitted yet. Unless isComplete, it stops at one that needs a later row.
func (s *windowState) emitRows(f *Frame, isComplete bool, next Step) (err error) {
	for first := &s.cursors[0]; first.current < first.rows.RowCount; {
		if !isComplete {
			if isReady, err := s.hasNeededRows(); !isReady {
				return err
			}
		}
		for index := range s.cursors {
			cursor := &s.cursors[index]
			cursor.locateFrame()
			if f.slots[cursor.Result.Index], err = cursor.compute(cursor); err != nil {
				return err
			}
			cursor.current++
		}
		f.restoreSlots(first.saved, first.rows.getSorted(first.current-1))
		if err := f.emitRow(next); err != nil {
			return err
		}
	}
	return nil
}

// streamLastRow follows the addition of a row to a window without keys, all of whose rows are peers.
func (s *windowState) streamLastRow(f *Frame, next Step) error {
	rows := s.cursors[0].rows
	rows.order = append(rows.order, rows.RowCount-1)
	for index := range s.cursors {
		cursor := &s.cursors[index]
		cursor.end, cursor.peerEnd, cursor.peerGroupCount = rows.RowCount, rows.RowCount, 1
	}
	err := s.emitRows(f, false, next)
	f.restoreSlots(s.cursors[0].saved, rows.getSorted(rows.RowCount-1)) // a join below still needs its outer row
	return err
}

func (s *windowState) evaluateShifts() (err error) {
	for index := 0; err == nil && index < len(s.cursors); index++ {
		err = s.cursors[index].evaluateShifts()
	}
	return err
}

func (b *Builder) linkWindow(o *plan.WindowOperator, next Step) Step {
	keys := o.Windows[0].Keys
	expressions, buffers, states := tree.GetSortValues(keys), newState[sortBuffer](b), newState[windowState](b)
	inputs := collect.Map(o.Windows, func(*tree.Window) stateKey[RowBuffer] { return newState[RowBuffer](b) })
	initialCursors := collect.Map(o.Windows, func(w *tree.Window) windowCursor {
		scratch := tree.NewSlotRange(b.AllocateSlots(1+len(w.Arguments)), 1+len(w.Arguments))
		cursor := windowCursor{Window: w, compute: windowImplementations[w.Name], saved: o.Saved, keyOffset: len(o.Saved), scratch: scratch}
		if cursor.compute == nil {
			cursor.compute = (*windowCursor).computeAggregate
		}
		return cursor
	})
	run := b.Build(o.Input, func(f *Frame) error {
		if err := buffers.get(f).addSlots(f, o.Saved, expressions...); err != nil || !states.get(f).isStreaming {
			return err
		}
		return states.get(f).streamLastRow(f, next)
	})
	return func(f *Frame) (err error) {
		state, rows := states.get(f), buffers.get(f)
		state.cursors, state.isStreaming = append(state.cursors[:0], initialCursors...), len(keys) == 0 && f.isCursorAt(f.Before)
		defer clear(state.cursors) // the frame is reused
		rows.reset(f)
		for index := range state.cursors {
			cursor := &state.cursors[index]
			cursor.frame, cursor.rows, cursor.inputs = f, rows, inputs[index].get(f)
			cursor.inputs.reset(f)
		}
		if state.isStreaming {
			if err = state.evaluateShifts(); err == nil {
				err = run(f)
			}
		} else if err = run(f); err == nil {
			if err = state.evaluateShifts(); err == nil {
				err = rows.sort(f, keys, len(o.Saved))
			}
		}
		if err != nil {
			return err
		}
		return state.emitRows(f, true, next)
	}
}
