package query

import (
	"cmp"
	"errors"
	"unsafe"

	"spate/internal/kv"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// frame is the mutable state of one execution of a Program. Frames are pooled.
//
// Every column of every relation in a statement has its own slot. An operator stores a row in its
// slots and calls the next step, so joins and correlated subqueries copy nothing. An operator that
// reorders rows saves and restores the slots that later steps read.
type frame struct {
	runtime *Runtime
	// program is nil in a frame that evaluates no subquery, default or literal of the session.
	program    *Program
	parameters []types.Value
	slots      []types.Value
	// operands is a stack of the arguments of running operations, of which operandCount are in use.
	operands     []types.Value
	operandCount int
	// states holds the buffers of operators, created on first use.
	states []any
	// resettables lists the entries of states that hold data of the current execution.
	resettables []resettable
	// before hides the statement's own writes from its reads.
	before kv.Savepoint
	// callerBefore is Runtime.before of the enclosing statement.
	callerBefore kv.Savepoint
	sink         plpgsql.RowSink
	rowCount     int64
	// batch collects the writes. It is nil if the program has none.
	batch *table.Batch
	// awaitedVariants is set while a query that can start again runs on a plan made without statistics.
	awaitedVariants *variantSet
	// isCursor is set once the body of a FOR loop has run between two rows.
	isCursor bool
	// isFolding is set in the frame that evaluates constants during compilation.
	isFolding bool
}

type (
	// evaluator computes a value from the parameters and slots.
	evaluator = func(f *frame) (types.Value, error)
	// step runs an operator, or consumes the row in the slots.
	step = func(f *frame) error
	// resettable is operator state that is discarded at the end of an execution.
	resettable interface{ reset(f *frame) }
)

// stateKey locates the state of one operator in a frame.
type stateKey[T any] int

func newState[T any](c *compiler) stateKey[T] {
	return stateKey[T](c.AllocateState())
}

func (k stateKey[T]) get(f *frame) *T {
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

// newStopSignal returns an error with which one operator ends its input early.
func newStopSignal() error { return stopSignal{errors.New("no more rows are needed")} }

type stopSignal struct{ error }

// ignoreSignal returns nil if err is signal. A signal is never wrapped.
func ignoreSignal(err, signal error) error {
	if err == signal { //nolint:errorlint // Identity is intended, and errors.Is is slower.
		return nil
	}
	return err
}

// evaluateAll stores the value of each evaluator in results.
func (f *frame) evaluateAll(expressions []*tree.Expression, results []types.Value) (err error) {
	for index, e := range expressions {
		if results[index], err = f.evaluate(e); err != nil {
			return err
		}
	}
	return nil
}

// appendKey appends the encoded values of expressions, and reports whether one is NULL.
func (f *frame) appendKey(buffer []byte, expressions []*tree.Expression) (_ []byte, hasNull bool, _ error) {
	for _, e := range expressions {
		value, err := f.evaluate(e)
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

func (f *frame) restoreSlots(slots tree.SlotSet, values []types.Value) {
	for index, slot := range slots {
		f.slots[slot] = values[index]
	}
}

func (f *frame) clearSlots(slots tree.SlotSet) {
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

// rowBuffer holds rows of equal width.
type rowBuffer struct {
	memoryAccount
	values   []types.Value
	rowCount int
	width    int
}

func (b *rowBuffer) reset(f *frame) {
	b.values = recycleBuffer(b.values)
	b.removeRows(f)
}

// removeRows is reset that keeps the capacity, for the next batch of the same execution.
func (b *rowBuffer) removeRows(f *frame) {
	b.release(f)
	clear(b.values)
	b.values, b.rowCount = b.values[:0], 0
}

func (b *rowBuffer) getRow(index int) []types.Value {
	return b.values[index*b.width : (index+1)*b.width]
}

// addSlots adds a row of the current values of slots, followed by the values of expressions.
func (b *rowBuffer) addSlots(f *frame, slots tree.SlotSet, expressions ...*tree.Expression) error {
	start := len(b.values)
	for _, slot := range slots {
		b.values = append(b.values, f.slots[slot])
	}
	for _, e := range expressions {
		value, err := f.evaluate(e)
		if err != nil {
			return err
		}
		b.values = append(b.values, value)
	}
	return b.finishRow(f, start)
}

func (b *rowBuffer) addRow(f *frame, row []types.Value) error {
	b.values = append(b.values, row...)
	return b.finishRow(f, len(b.values)-len(row))
}

func (b *rowBuffer) finishRow(f *frame, start int) error {
	b.rowCount++
	b.width = len(b.values) - start
	if err := b.reserve(f, int(unsafe.Sizeof(0))+getRowSize(b.values[start:])); err != nil {
		return err
	}
	types.CloneValues(b.values[start:])
	return nil
}

// emitRows restores each row to slots and calls next.
func (b *rowBuffer) emitRows(f *frame, slots tree.SlotSet, next step) error {
	for index := range b.rowCount {
		f.restoreSlots(slots, b.getRow(index))
		if err := f.emit(next); err != nil {
			return err
		}
	}
	return nil
}

// emit calls next unless the statement is canceled. Every loop over rows uses it.
func (f *frame) emit(next step) error {
	if err := f.runtime.checkCancellation(); err != nil {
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

func (t *keyTable) reset(f *frame) {
	t.release(f)
	if len(t.numbers) > maxRetainedLength {
		t.numbers = nil
	}
	clear(t.numbers)
	t.key = recycleBuffer(t.key)
}

// evaluateKey sets t.key, and reports whether one of its values is NULL.
func (t *keyTable) evaluateKey(f *frame, expressions []*tree.Expression) (hasNull bool, err error) {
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

func (t *keyTable) add(f *frame) (number int, isNew bool, err error) {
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

// getRange returns the values of consecutive slots.
func (f *frame) getRange(slots tree.SlotSet) []types.Value {
	if len(slots) == 0 {
		return nil
	}
	return f.slots[slots[0] : slots[0]+len(slots)]
}
