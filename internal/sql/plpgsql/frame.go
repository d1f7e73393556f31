package plpgsql

import (
	"math"
	"slices"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// action runs one statement. It returns a *jump to leave the enclosing statements.
type action = func(f *frame) error

// jump is the target of EXIT, CONTINUE or RETURN. It travels up as an error and is never wrapped.
type jump struct{ statement string }

func (j *jump) Error() string { return j.statement + " outside of its target" }

func (j *jump) matches(err error) bool { return err == error(j) } //nolint:errorlint // A jump is never wrapped.

var returnJump = &jump{"RETURN"}

// location identifies a statement in the context of an error.
type location struct {
	line        int
	description string
}

// frame is the state of one call.
type frame struct {
	routine *Routine
	host    Host
	stack   *CallStack
	// callerBytes is stack.heldBytes at the start of the call.
	callerBytes int
	variables   []types.Value
	// alteredTypes holds the row types that differ, in catalogVersion, from those with which their variables were declared.
	alteredTypes   map[*variable]*types.Type
	catalogVersion any
	// hasChangedVersion is set once catalogVersion has differed from that at the start of the call.
	hasChangedVersion bool
	// addedFields holds, for a row variable, the columns that its table has gained since its last assignment.
	addedFields map[*variable][]types.Field
	// iterationCount wraps around when a loop should yield.
	iterationCount uint8
	// parameters holds the variables that the running SQL statement or expression reads.
	parameters []types.Value
	// rows holds the results of the running statement, above those of the enclosing FOR loops.
	rows rowBuffer
	// cursor is the state of the FOR loop whose query is running.
	cursor loopCursor
	// cursors holds the states of cursor variables, and openCount counts how often one was opened.
	cursors   map[*variable]*cursorState
	openCount int
	// output holds the rows of RETURN NEXT and RETURN QUERY.
	output rowBuffer
	// result is the value of RETURN as resultSource has produced it, in resultType.
	result       types.Value
	resultType   *types.Type
	resultSource *expression
	rowCount     int64
	location     *location
	// handled is the error whose handler is running, or nil.
	handled *sqlerr.Error
}

// maxRetainedValues bounds the capacity of the buffers that a frame keeps between calls.
const maxRetainedValues = 1024

func (s *CallStack) pushFrame(routine *Routine, host Host) *frame {
	if s.depth == len(s.frames) {
		s.frames = append(s.frames, new(frame))
	}
	f := s.frames[s.depth]
	s.depth++
	f.routine, f.host, f.callerBytes = routine, host, s.heldBytes
	f.stack, f.rows.stack, f.output.stack = s, s, s
	f.variables = slices.Grow(f.variables, routine.slotCount)[:routine.slotCount]
	return f
}

func (s *CallStack) popFrame() {
	f := s.frames[s.depth-1]
	f.closeCursorsSince(0)
	s.depth--
	s.heldBytes = f.callerBytes
	*f = frame{variables: recycleValues(f.variables), parameters: recycleValues(f.parameters), rows: rowBuffer{values: recycleValues(f.rows.values)}}
}

// countBytes fails if the node has no memory left for the values that the calls hold, which have grown by byteCount.
func (s *CallStack) countBytes(byteCount int) error {
	s.checkedBytes = min(s.checkedBytes, s.heldBytes)
	if s.heldBytes += byteCount; s.heldBytes-s.checkedBytes < types.LargeValueSize {
		return nil
	}
	s.checkedBytes = s.heldBytes
	return types.CheckHeap(types.LargeValueSize)
}

// recycleValues returns an empty buffer whose whole capacity holds NULL.
func recycleValues(values []types.Value) []types.Value {
	if cap(values) > maxRetainedValues {
		return nil
	}
	clear(values[:cap(values)])
	return values[:0]
}

// storeValue stores value in the slot of v, and counts its memory.
func (f *frame) storeValue(v *variable, value types.Value) error {
	growth := value.GetSize() - f.variables[v.slot].GetSize()
	f.variables[v.slot] = value
	return f.stack.countBytes(growth)
}

func (f *frame) setFound(isFound bool) { f.variables[f.routine.foundSlot] = types.NewBool(isFound) }

// getOutputValue returns the current value of the output arguments.
func (f *frame) getOutputValue() (_ types.Value, err error) {
	r := f.routine
	if !r.hasOutputRecord() {
		return f.getOutputArgument(r.outputSlots[0])
	}
	fields := make([]types.Value, len(r.outputSlots))
	for index, slot := range r.outputSlots {
		if fields[index], err = f.getOutputArgument(slot); err != nil {
			return types.Null, err
		}
	}
	return types.NewRecord(r.result, fields), nil
}

// rowBuffer is a RowSink that concatenates rows.
type rowBuffer struct {
	stack  *CallStack
	values []types.Value
	size   int
	// remainingCount is the number of rows that are still kept.
	remainingCount int64
}

const unlimitedRows = math.MaxInt64

func (b *rowBuffer) AddRow(row []types.Value) (hasCapacity bool, err error) {
	if b.remainingCount == 0 {
		return false, nil
	}
	b.remainingCount--
	return b.remainingCount > 0, b.appendValues(row)
}

func (b *rowBuffer) appendValues(values []types.Value) error {
	previousSize := b.size
	b.values = append(b.values, values...)
	for _, value := range values {
		b.size += value.GetSize()
	}
	if err := b.stack.countBytes(b.size - previousSize); err != nil {
		return err
	}
	if limit := 2 * types.GetMaxValueSize(); b.size > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "rows held by a PL/pgSQL function exceed the limit of %d bytes", limit)
	}
	if start := len(b.values) - len(values); start > 0 { // The first row pins no more than a variable does.
		types.CloneValues(b.values[start:])
	}
	return nil
}

// bufferMark is an earlier extent of a rowBuffer.
type bufferMark struct{ length, size int }

func (b *rowBuffer) getMark() bufferMark { return bufferMark{len(b.values), b.size} }

func (b *rowBuffer) truncate(mark bufferMark) {
	b.stack.heldBytes -= b.size - mark.size
	b.values, b.size = b.values[:mark.length], mark.size
}

// discardingSink is the RowSink of a statement whose rows are only counted.
type discardingSink struct{}

func (discardingSink) AddRow([]types.Value) (hasCapacity bool, err error) { return true, nil }
