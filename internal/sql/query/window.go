package query

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Bits of WindowDef.FrameOptions. An end bit is its start bit shifted left by one.
const (
	frameIsExplicit    = 0x1
	frameRows          = 0x4
	frameGroups        = 0x8
	startUnbounded     = 0x20
	endUnbounded       = 0x100
	startOffsetBefore  = 0x800
	startOffsetAfter   = 0x2000
	frameHasExclusions = 0x38000
)

// window is a call of a window function, or of an aggregate with OVER.
type window struct {
	name string
	// call has a function only for an aggregate.
	call
	compute func(w *windowCursor) (types.Value, error)
	filter  *expression
	// keys holds partitionCount PARTITION BY keys, followed by those of ORDER BY.
	keys           []sortKey
	partitionCount int
	options        int32
	// offsets holds the start and end offsets of a ROWS frame, or 0.
	offsets [2]*expression
	result  *expression
}

func (w *window) listExpressions() []*expression {
	return slices.Concat(getSortValues(w.keys), []*expression{w.filter}, w.arguments)
}

// windowFunction describes a function that exists only with OVER.
type windowFunction struct {
	overloads []*builtin.Function
	compute   func(w *windowCursor) (types.Value, error)
}

func newWindowFunction(result *types.Type, compute func(w *windowCursor) (types.Value, error), overloads ...[]*types.Type) *windowFunction {
	if overloads == nil {
		overloads = [][]*types.Type{nil}
	}
	return &windowFunction{compute: compute, overloads: mapItems(overloads, func(arguments []*types.Type) *builtin.Function {
		return &builtin.Function{Arguments: arguments, Result: result}
	})}
}

func newRankFunction(compute func(w *windowCursor) int) *windowFunction {
	return newWindowFunction(types.Int8, func(w *windowCursor) (types.Value, error) { return types.NewInt(int64(compute(w))), nil })
}

func newFractionFunction(compute func(w *windowCursor) (numerator, denominator int)) *windowFunction {
	return newWindowFunction(types.Float8, func(w *windowCursor) (types.Value, error) {
		numerator, denominator := compute(w)
		return types.NewFloat(float64(numerator) / float64(max(1, denominator))), nil
	})
}

func newShiftFunction(direction int) *windowFunction {
	value := types.AnyCompatible
	return newWindowFunction(value, func(w *windowCursor) (types.Value, error) {
		offset, err := types.NewInt(1), error(nil)
		if len(w.arguments) > 1 {
			offset, err = w.evaluateAt(w.current, w.arguments[1])
		}
		switch target := w.current + direction*int(offset.Int()); {
		case err != nil || offset.IsNull():
			return types.Null, err
		case target >= w.start && target < w.end:
			return w.evaluateAt(target, w.arguments[0])
		case len(w.arguments) > 2:
			return w.evaluateAt(w.current, w.arguments[2])
		}
		return types.Null, nil
	}, []*types.Type{value}, []*types.Type{value, types.Int4}, []*types.Type{value, types.Int4, value})
}

var windowFunctions = map[string]*windowFunction{
	"row_number":   newRankFunction(func(w *windowCursor) int { return w.current - w.start + 1 }),
	"rank":         newRankFunction(func(w *windowCursor) int { return w.peerStart - w.start + 1 }),
	"dense_rank":   newRankFunction(func(w *windowCursor) int { return w.peerGroupCount }),
	"percent_rank": newFractionFunction(func(w *windowCursor) (int, int) { return w.peerStart - w.start, w.end - w.start - 1 }),
	"cume_dist":    newFractionFunction(func(w *windowCursor) (int, int) { return w.peerEnd - w.start, w.end - w.start }),
	"ntile":        newWindowFunction(types.Int4, (*windowCursor).computeTile, []*types.Type{types.Int4}),
	"lag":          newShiftFunction(-1),
	"lead":         newShiftFunction(1),
	"first_value": newWindowFunction(types.AnyElement, func(w *windowCursor) (types.Value, error) {
		return w.getFrameValue(w.frameStart)
	}, []*types.Type{types.AnyElement}),
	"last_value": newWindowFunction(types.AnyElement, func(w *windowCursor) (types.Value, error) {
		return w.getFrameValue(w.frameEnd - 1)
	}, []*types.Type{types.AnyElement}),
	"nth_value": newWindowFunction(types.AnyElement, (*windowCursor).computeNthValue, []*types.Type{types.AnyElement, types.Int4}),
}

func (s *scope) bindWindowCall(syntax *ast.FuncCall, name string) *expression {
	switch {
	case s.features&allowsWindows == 0 && s.clause == "aggregate function calls":
		panic(newFailure(sqlerr.GroupingError, "aggregate function calls cannot contain window function calls"))
	case s.features&allowsWindows == 0:
		panic(newFailure(sqlerr.WindowingError, "window functions are not allowed in %s", s.clause))
	case syntax.AggDistinct || len(syntax.AggOrder) > 0:
		panic(newUnsupported("DISTINCT or ORDER BY in the arguments of a window function"))
	}
	inner := s.inClause("window function calls", allowsAggregates)
	added := &window{name: name, filter: trueConstant, compute: (*windowCursor).computeAggregate}
	if special := windowFunctions[name]; special != nil {
		arguments, names := inner.bindArguments(syntax)
		if syntax.AggFilter != nil || hasNamedArguments(names) {
			panic(newUnsupported("FILTER or named notation for window function %s", name))
		}
		added.call, added.compute = s.newResolvedCall(must(builtin.ResolveFunction(name, getTypes(arguments), special.overloads...)), arguments), special.compute
	} else {
		if added.call = inner.resolveCall(syntax, false); added.function.NewAggregator == nil {
			panic(newFailure(sqlerr.WrongObjectType, "OVER specified, but %s is not a window function nor an aggregate function", name))
		}
		added.filter = inner.bindAggregateFilter(syntax, added.call)
	}
	inner.bindWindowDefinition(added, syntax.Over)
	for _, earlier := range s.level.windows {
		if earlier.name == name && earlier.options == added.options && earlier.partitionCount == added.partitionCount &&
			slices.EqualFunc(earlier.keys, added.keys, sortKey.isEqual) && slices.EqualFunc(earlier.offsets[:], added.offsets[:], (*expression).isEqual) &&
			slices.EqualFunc(earlier.listExpressions(), added.listExpressions(), (*expression).isEqualArgument) &&
			!slices.ContainsFunc(added.arguments, (*expression).isVolatile) {
			return earlier.result
		}
	}
	added.result = s.addDerivedSlot(added.function.Result, added.listExpressions())
	s.level.windows = append(s.level.windows, added)
	return added.result
}

// resolveWindowName returns the named window among candidates with what it inherits from earlier ones.
func resolveWindowName(name string, candidates []*ast.WindowDef) *ast.WindowDef {
	index := slices.IndexFunc(candidates, func(candidate *ast.WindowDef) bool { return candidate.Name == name })
	if index < 0 {
		panic(newFailure(sqlerr.UndefinedObject, `window "%s" does not exist`, name))
	}
	return inheritWindow(candidates[index], candidates[:index])
}

func inheritWindow(syntax *ast.WindowDef, candidates []*ast.WindowDef) *ast.WindowDef {
	if syntax.Refname == "" {
		return syntax
	}
	base := resolveWindowName(syntax.Refname, candidates)
	if len(syntax.PartitionClause) > 0 || len(syntax.OrderClause) > 0 && len(base.OrderClause) > 0 || base.FrameOptions&frameIsExplicit != 0 {
		panic(newFailure(sqlerr.WindowingError, `cannot override a clause of window "%s", or copy its frame clause`, syntax.Refname))
	}
	return &ast.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: slices.Concat(base.OrderClause, syntax.OrderClause),
		FrameOptions: syntax.FrameOptions, StartOffset: syntax.StartOffset, EndOffset: syntax.EndOffset,
	}
}

func (s *scope) bindWindowDefinition(w *window, syntax *ast.WindowDef) {
	if syntax.Name != "" {
		syntax = resolveWindowName(syntax.Name, s.level.namedWindows)
	} else {
		syntax = inheritWindow(syntax, s.level.namedWindows)
	}
	w.options, w.partitionCount = syntax.FrameOptions, len(syntax.PartitionClause)
	if w.options&(frameGroups|frameHasExclusions) != 0 || w.options&frameRows == 0 && (syntax.StartOffset != nil || syntax.EndOffset != nil) {
		panic(newUnsupported("a window frame with GROUPS, EXCLUDE or a RANGE offset"))
	}
	for _, node := range syntax.PartitionClause {
		w.keys = append(w.keys, sortKey{value: s.requireOrdered(s.bind(node), "equality")})
	}
	w.keys = append(w.keys, s.bindSortExpressions(syntax.OrderClause)...)
	for index, node := range []*ast.Node{syntax.StartOffset, syntax.EndOffset} {
		w.offsets[index] = newConstant(types.NewInt(0), types.Int8)
		if node != nil {
			w.offsets[index] = s.coerceArgument(s.inClause("window ROWS", 0).bind(node), types.Int8, "ROWS")
		}
		if inputs := w.offsets[index].inputs; len(inputs) > 0 && inputs[len(inputs)-1] >= s.level.firstSlot {
			panic(newFailure(sqlerr.InvalidColumnReference, "argument of ROWS must not contain variables"))
		}
	}
}

// windowCursor is a position in the sorted rows of a window. Each range is half-open.
type windowCursor struct {
	*window
	frame *frame
	rows  *sortBuffer
	// A row holds the values of saved, and from keyOffset those of the keys.
	saved     slotSet
	keyOffset int
	// inputs holds the results of getAggregateInput, which it computes in scratch.
	inputs  *rowBuffer
	scratch slotSet
	// shifts holds the signed offsets of a ROWS frame.
	shifts [2]int

	current, start, end                int
	peerStart, peerEnd, peerGroupCount int
	frameStart, frameEnd               int

	// aggregator holds the rows from aggregatedStart to aggregatedEnd, and value is its result, or the argument of ntile.
	aggregator                     builtin.Aggregator
	aggregatedStart, aggregatedEnd int
	value                          types.Value
}

// evaluateAt evaluates e for the row at index. As in PostgreSQL, an argument is evaluated only where a result needs it.
func (w *windowCursor) evaluateAt(index int, e *expression) (types.Value, error) {
	w.frame.restoreSlots(w.saved, w.rows.getSorted(index))
	return e.evaluate(w.frame)
}

func (w *windowCursor) getFrameValue(index int) (types.Value, error) {
	if index < w.frameStart || index >= w.frameEnd {
		return types.Null, nil
	}
	return w.evaluateAt(index, w.arguments[0])
}

// getAggregateInput returns the filter and the arguments of the row at index, which it evaluates once. Frames only
// advance, so a row that they have passed over is never needed.
func (w *windowCursor) getAggregateInput(index int) (_ []types.Value, err error) {
	input := w.frame.getRange(w.scratch)
	if w.options&startUnbounded != 0 { // The aggregate takes each row once.
		return input, w.evaluateAggregateInput(index, input)
	}
	for err == nil && w.inputs.rowCount <= index {
		if clear(input); w.inputs.rowCount == index {
			err = w.evaluateAggregateInput(index, input)
		}
		if err == nil {
			err = w.inputs.addRow(w.frame, input)
		}
	}
	if err != nil {
		return nil, err
	}
	return w.inputs.getRow(index), nil
}

func (w *windowCursor) evaluateAggregateInput(index int, input []types.Value) (err error) {
	input[0], err = w.evaluateAt(index, w.filter)
	for position := 0; err == nil && input[0].Bool() && position < len(w.arguments); position++ {
		input[1+position], err = w.arguments[position].evaluate(w.frame)
	}
	return err
}

// findEnd returns the index of the first later row that differs from the current one in keys.
func (w *windowCursor) findEnd(keys []sortKey) int {
	end, current := w.current+1, w.rows.getSorted(w.current)[w.keyOffset:]
	for end < w.rows.rowCount && compareKeys(keys, current, w.rows.getSorted(end)[w.keyOffset:]) == 0 {
		end++
	}
	return end
}

// locate sets the partition, the peers and the frame of the current row.
func (w *windowCursor) locate() {
	if w.current == w.end {
		w.start, w.end, w.peerGroupCount = w.current, w.findEnd(w.keys[:w.partitionCount]), 0
	}
	if w.current == w.peerEnd {
		w.peerStart, w.peerEnd = w.current, w.findEnd(w.keys)
		w.peerGroupCount++
	}
	w.frameStart, w.frameEnd = w.peerStart, w.peerEnd
	if w.options&frameRows != 0 {
		w.frameStart, w.frameEnd = w.current+w.shifts[0], w.current+w.shifts[1]+1
	}
	if w.options&startUnbounded != 0 || w.frameStart < w.start {
		w.frameStart = w.start
	}
	if w.options&endUnbounded != 0 || w.frameEnd > w.end {
		w.frameEnd = w.end
	}
}

func (w *windowCursor) computeTile() (_ types.Value, err error) {
	if w.current == w.start {
		if w.value, err = w.evaluateAt(w.start, w.arguments[0]); err != nil {
			return types.Null, err
		}
	}
	count := w.value
	if count.IsNull() {
		return count, nil
	}
	if count.Int() <= 0 {
		return types.Null, sqlerr.New(sqlerr.InvalidArgumentForNtileFunction, "argument of ntile must be greater than zero")
	}
	// The first largeCount tiles have one more row than the others.
	position, rowCount := int64(w.current-w.start), int64(w.end-w.start)
	size, largeCount := rowCount/count.Int(), rowCount%count.Int()
	if position < largeCount*(size+1) {
		return types.NewInt(position/(size+1) + 1), nil
	}
	return types.NewInt((position-largeCount)/size + 1), nil
}

func (w *windowCursor) computeNthValue() (types.Value, error) {
	position, err := w.evaluateAt(w.current, w.arguments[1])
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
		w.aggregator, w.aggregatedStart, w.aggregatedEnd = w.function.NewAggregator(), w.frameStart, w.frameStart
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
		if err := cmp.Or(w.accumulate(w.frame, w.aggregator, input[1:]), w.frame.runtime.checkCancellation()); err != nil {
			return types.Null, err
		}
	}
	w.value, err = w.aggregator.GetResult()
	return w.value, err
}

func (w *windowCursor) evaluateShifts() error {
	for index, offset := range w.offsets {
		value, err := offset.evaluate(w.frame)
		switch {
		case err != nil:
			return err
		case value.IsNull():
			return sqlerr.New(sqlerr.NullValueNotAllowed, "frame offset must not be null")
		case value.Int() < 0:
			return sqlerr.New(sqlerr.InvalidPrecedingOrFollowingSize, "frame offset must not be negative")
		}
		if shift := int(min(value.Int(), int64(w.rows.rowCount))); w.options&(startOffsetBefore<<index) != 0 {
			w.shifts[index] = -shift
		} else if w.options&(startOffsetAfter<<index) != 0 {
			w.shifts[index] = shift
		}
	}
	return nil
}

func (c *compiler) planWindow(input *plan, w *window, needed slotSet) *plan {
	saved, evaluators := input.provides.intersect(needed), getEvaluators(getSortValues(w.keys))
	return newPlan("WindowAgg", input.provides.union(w.result.inputs), func(next step) step {
		key, inputs := newState[sortBuffer](c), newState[rowBuffer](c)
		scratch := newSlotRange(c.allocateSlots(1+len(w.arguments)), 1+len(w.arguments))
		run := c.build(input, func(f *frame) error { return key.get(f).addSlots(f, saved, evaluators...) })
		return func(f *frame) (err error) {
			cursor := &windowCursor{window: w, frame: f, rows: key.get(f), saved: saved, keyOffset: len(saved), inputs: inputs.get(f), scratch: scratch}
			cursor.rows.reset(f)
			cursor.inputs.reset(f)
			if err = run(f); err == nil {
				err = cursor.evaluateShifts()
			}
			if err == nil {
				err = cursor.rows.sort(f, w.keys, len(saved))
			}
			for ; err == nil && cursor.current < cursor.rows.rowCount; cursor.current++ {
				cursor.locate()
				if f.slots[w.result.index], err = w.compute(cursor); err == nil {
					f.restoreSlots(saved, cursor.rows.getSorted(cursor.current))
					err = f.emit(next)
				}
			}
			return err
		}
	}, input)
}
