package exec

import (
	"cmp"
	"errors"
	"time"
	"unsafe"

	"spate/internal/kv"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Frame is the mutable state of one execution of a program. Frames are pooled.
//
// Every column of every relation in a statement has its own slot. An operator stores a row in its
// slots and calls the next step, so joins and correlated subqueries copy nothing. An operator that
// reorders rows saves and restores the slots that later steps read.
type Frame struct {
	Execution *Execution
	// Program is nil in a frame that evaluates no subquery, default or literal of the session.
	Program    *Program
	Parameters []types.Value
	slots      []types.Value
	// operands is a stack of the arguments of running operations, of which operandCount are in use.
	operands     []types.Value
	operandCount int
	// states holds the buffers of operators, created on first use.
	states []any
	// resettables lists the entries of states that hold data of the current execution.
	resettables []resettable
	// Before hides the statement's own writes from its reads.
	Before kv.Savepoint
	// CallerBefore is Runtime.before of the enclosing statement.
	CallerBefore kv.Savepoint
	Sink         plpgsql.RowSink
	RowCount     int64
	// Batch collects the writes. It is nil if the program has none.
	Batch *table.Batch
	// AwaitedStatistics is set while a query that can start again runs on a plan made without statistics.
	AwaitedStatistics interface{ HasStatistics() bool }
	// LiteralZone is the time zone of the literals of a cursor or loop, between whose rows the setting can change. Otherwise it is nil.
	LiteralZone *time.Location
	// IsCursor is set once the body of a FOR loop has run between two rows.
	IsCursor bool
	// IsFolding is set in the frame that evaluates constants during compilation.
	IsFolding bool
	// isLockedRowTest is set in lockedRowState.testFrame.
	isLockedRowTest bool
}

type (
	// evaluator computes a value from the parameters and slots.
	evaluator = func(f *Frame) (types.Value, error)
	// step runs an operator, or consumes the row in the slots.
	Step = func(f *Frame) error
	// resettable is operator state that is discarded at the end of an execution.
	resettable interface{ reset(f *Frame) }
)

// stateKey locates the state of one operator in a frame.
type stateKey[T any] int

func newState[T any](b *Builder) stateKey[T] {
	return stateKey[T](b.AllocateState())
}

func (k stateKey[T]) get(f *Frame) *T {
	if state, ok := f.states[k].(*T); ok {
		return state
	}
	state := new(T)
	f.states[k] = state
	if state, ok := any(state).(resettable); ok {
		f.resettables = append(f.resettables, state)
	}
	return state
}

// NewStopSignal returns an error with which one operator ends its input early.
func NewStopSignal() error { return stopSignal{errors.New("no more rows are needed")} }

type stopSignal struct{ error }

// IgnoreSignal returns nil if err is signal. A signal is never wrapped.
func IgnoreSignal(err, signal error) error {
	if err == signal { //nolint:errorlint // Identity is intended, and errors.Is is slower.
		return nil
	}
	return err
}

// EvaluateAll stores the value of each evaluator in results.
func (f *Frame) EvaluateAll(expressions []*tree.Expression, results []types.Value) (err error) {
	for index, e := range expressions {
		if results[index], err = f.Evaluate(e); err != nil {
			return err
		}
	}
	return nil
}

// appendKey appends the encoded values of expressions, and reports whether one is NULL.
func (f *Frame) appendKey(buffer []byte, expressions []*tree.Expression) (_ []byte, hasNull bool, _ error) {
	for _, e := range expressions {
		value, err := f.Evaluate(e)
		if err != nil {
			return buffer, false, err
		}
		hasNull = hasNull || value.IsNull()
		err = f.runComparison(value.Kind(), value.GetSize(), func() { buffer = types.AppendKey(buffer, value, false) })
		if err := cmp.Or(err, types.CheckRowSize(len(buffer))); err != nil {
			return buffer, false, err
		}
	}
	return buffer, hasNull, nil
}

func (f *Frame) restoreSlots(slots tree.SlotSet, values []types.Value) {
	for index, slot := range slots {
		f.slots[slot] = values[index]
	}
}

func (f *Frame) clearSlots(slots tree.SlotSet) {
	for _, slot := range slots {
		f.slots[slot] = types.Null
	}
}

// maxRetainedLength bounds the buffers that a pooled frame keeps.
const maxRetainedLength = 1024

// recycleBuffer empties a buffer for reuse, or drops it if it is large.
func recycleBuffer[T any](buffer []T) []T {
	if cap(buffer) > maxRetainedLength {
		return nil
	}
	clear(buffer)
	return buffer[:0]
}

// RowBuffer holds rows of equal width.
type RowBuffer struct {
	memoryAccount
	values   []types.Value
	RowCount int
	width    int
}

func (b *RowBuffer) reset(f *Frame) {
	b.values = recycleBuffer(b.values)
	b.removeRows(f)
}

// removeRows is reset that keeps the capacity, for the next batch of the same execution.
func (b *RowBuffer) removeRows(f *Frame) {
	b.Release(f)
	clear(b.values)
	b.values, b.RowCount = b.values[:0], 0
}

func (b *RowBuffer) GetRow(index int) []types.Value {
	return b.values[index*b.width : (index+1)*b.width]
}

// addSlots adds a row of the current values of slots, followed by the values of expressions.
func (b *RowBuffer) addSlots(f *Frame, slots tree.SlotSet, expressions ...*tree.Expression) error {
	start := len(b.values)
	for _, slot := range slots {
		b.values = append(b.values, f.slots[slot])
	}
	for _, e := range expressions {
		value, err := f.Evaluate(e)
		if err != nil {
			return err
		}
		b.values = append(b.values, value)
	}
	return b.finishRow(f, start)
}

func (b *RowBuffer) AddRow(f *Frame, row []types.Value) error {
	b.values = append(b.values, row...)
	return b.finishRow(f, len(b.values)-len(row))
}

func (b *RowBuffer) finishRow(f *Frame, start int) error {
	b.RowCount++
	b.width = len(b.values) - start
	if err := b.reserve(f, getBufferedRowSize(b.values[start:])); err != nil {
		return err
	}
	types.CloneValues(b.values[start:])
	return nil
}

func getBufferedRowSize(row []types.Value) int { return int(unsafe.Sizeof(0)) + getRowSize(row) }

// deleteRows removes the rows whose element of isDeleted is true, and keeps the order of the others.
func (b *RowBuffer) deleteRows(f *Frame, isDeleted []bool) error {
	keptCount, keptBytes := 0, 0
	for index := range b.RowCount {
		if !isDeleted[index] {
			keptBytes += getBufferedRowSize(b.GetRow(index))
			copy(b.GetRow(keptCount), b.GetRow(index))
			keptCount++
		}
	}
	clear(b.values[keptCount*b.width:])
	b.values, b.RowCount = b.values[:keptCount*b.width], keptCount
	b.Release(f)
	return b.reserve(f, keptBytes)
}

// emitRows restores each row to slots and calls next.
func (b *RowBuffer) emitRows(f *Frame, slots tree.SlotSet, next Step) error {
	for index := range b.RowCount {
		f.restoreSlots(slots, b.GetRow(index))
		if err := f.emitRow(next); err != nil {
			return err
		}
	}
	return nil
}

// emitRow calls next unless the statement is canceled. Every loop over rows uses it.
func (f *Frame) emitRow(next Step) error {
	if err := f.Execution.CheckCancellation(); err != nil {
		return err
	}
	return next(f)
}

func getRowSize(row []types.Value) (size int) {
	for _, value := range row {
		size += value.GetSize()
	}
	return size
}

// keyTable numbers distinct encoded keys in the order of their first appearance.
type keyTable struct {
	memoryAccount
	numbers map[string]int
	// key is the operand of find and add.
	key []byte
}

// keyOverhead estimates the bytes of a map entry besides its key.
const keyOverhead = 48

func (t *keyTable) reset(f *Frame) {
	t.Release(f)
	if len(t.numbers) > maxRetainedLength {
		t.numbers = nil
	}
	clear(t.numbers)
	t.key = recycleBuffer(t.key)
}

// evaluateKey sets t.key, and reports whether one of its values is NULL.
func (t *keyTable) evaluateKey(f *Frame, expressions []*tree.Expression) (hasNull bool, err error) {
	t.key, hasNull, err = f.appendKey(t.key[:0], expressions)
	return hasNull, err
}

// encodeKey is evaluateKey for values.
func (t *keyTable) encodeKey(values []types.Value) (hasNull bool, _ error) {
	if err := types.CheckRowSize(getRowSize(values)); err != nil {
		return false, err
	}
	t.key = t.key[:0]
	for _, value := range values {
		t.key, hasNull = types.AppendKey(t.key, value, false), hasNull || value.IsNull()
	}
	return hasNull, nil
}

func (t *keyTable) find() (number int, found bool) {
	number, found = t.numbers[string(t.key)]
	return number, found
}

func (t *keyTable) add(f *Frame) (number int, isNew bool, err error) {
	if number, found := t.find(); found {
		return number, false, nil
	}
	if t.numbers == nil {
		t.numbers = map[string]int{}
	}
	number = len(t.numbers)
	t.numbers[string(t.key)] = number
	return number, true, t.reserve(f, len(t.key)+keyOverhead)
}

// GetRange returns the values of consecutive slots.
func (f *Frame) GetRange(slots tree.SlotSet) []types.Value {
	if len(slots) == 0 {
		return nil
	}
	return f.slots[slots[0] : slots[0]+len(slots)]
}

// ResetStates discards the data of the current execution.
func (f *Frame) ResetStates() {
	for _, state := range f.resettables {
		state.reset(f)
	}
	clear(f.slots)
}

// GrowTo gives f the slots and states of its program.
func (f *Frame) GrowTo(slotCount, stateCount int) {
	f.slots = append(f.slots, make([]types.Value, slotCount-len(f.slots))...)
	f.states = append(f.states, make([]any, stateCount-len(f.states))...)
}
