package exec

import (
	"cmp"
	"math"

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
			offset, err = w.evaluateAt(w.current, w.Arguments[1])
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
	frame *Frame
	rows  *sortBuffer
	// A row holds the values of saved, and from keyOffset those of the keys.
	saved     tree.SlotSet
	keyOffset int
	// inputs holds the results of getAggregateInput, which it computes in scratch.
	inputs  *RowBuffer
	scratch tree.SlotSet
	// shifts holds the signed offsets of a ROWS frame.
	shifts [2]int
	// isStreaming makes each row of a cursor leave before the next is read, and so locked.
	isStreaming bool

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
	position, err := w.evaluateAt(w.current, w.Arguments[1])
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

func (b *Builder) linkWindow(o *plan.WindowOperator, next Step) Step {
	w := o.Window
	expressions, compute := tree.GetSortValues(w.Keys), windowImplementations[w.Name]
	if compute == nil {
		compute = (*windowCursor).computeAggregate
	}
	key, inputs, cursors := newState[sortBuffer](b), newState[RowBuffer](b), newState[windowCursor](b)
	scratch := tree.NewSlotRange(b.AllocateSlots(1+len(w.Arguments)), 1+len(w.Arguments))
	emitRows := func(f *Frame, cursor *windowCursor) (err error) {
		for ; err == nil && cursor.current < cursor.rows.RowCount; cursor.current++ {
			cursor.locateFrame()
			if f.slots[w.Result.Index], err = compute(cursor); err == nil {
				f.restoreSlots(o.Saved, cursor.rows.getSorted(cursor.current))
				err = f.emitRow(next)
			}
		}
		return err
	}
	run := b.Build(o.Input, func(f *Frame) error {
		cursor := cursors.get(f)
		if err := cursor.rows.addSlots(f, o.Saved, expressions...); err != nil || !cursor.isStreaming {
			return err
		}
		cursor.rows.order = append(cursor.rows.order, cursor.current)
		if cursor.current > 0 { // All rows are peers.
			cursor.end, cursor.peerEnd = cursor.rows.RowCount, cursor.rows.RowCount
		}
		return emitRows(f, cursor)
	})
	isIncremental := needsNoLaterRow(w)
	return func(f *Frame) (err error) {
		cursor := cursors.get(f)
		*cursor = windowCursor{Window: w, frame: f, rows: key.get(f), saved: o.Saved, keyOffset: len(o.Saved), inputs: inputs.get(f), scratch: scratch}
		defer func() { *cursor = windowCursor{} }() // the frame is reused
		cursor.rows.reset(f)
		cursor.inputs.reset(f)
		if cursor.isStreaming = isIncremental && f.isCursorAt(f.Before); cursor.isStreaming {
			if err := cursor.evaluateShifts(); err != nil {
				return err
			}
			return run(f)
		}
		if err = run(f); err == nil {
			err = cursor.evaluateShifts()
		}
		if err == nil {
			err = cursor.rows.sort(f, w.Keys, len(o.Saved))
		}
		if err != nil {
			return err
		}
		return emitRows(f, cursor)
	}
}

// needsNoLaterRow reports whether w keeps the order of its input, and computes each result from the rows up to the current one.
func needsNoLaterRow(w *tree.Window) bool {
	if len(w.Keys) > 0 {
		return false
	}
	switch w.Name {
	case "row_number", "rank", "dense_rank":
		return true
	case "lag":
		return len(w.Arguments) == 1
	case "lead", "ntile", "percent_rank", "cume_dist":
		return false
	}
	return w.Options&tree.FrameRows != 0 && w.Options&(tree.EndUnbounded|tree.StartOffsetAfter|tree.StartOffsetAfter<<1) == 0
}
