package exec

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// After a batch of maxBatchRows, a lookup of narrow rows reads up to maxLookupRows at once, of about lookupBytes in all.
const (
	maxLookupRows = 8192
	lookupBytes   = 1 << 20
)

// batchLookup reads one key of a primary index for each input row, for many rows in one round trip.
// It keeps the order of its input.
type batchLookup struct {
	// saved holds the input's slots that later steps read.
	saved tree.SlotSet
	// appendKey appends the key for the current row, or nothing if it has none.
	appendKey  func(f *Frame, buffer []byte) ([]byte, error)
	options    kv.ReadOptions
	lockFilter []plan.PushedCondition
	// demand bounds the rows of a batch, so that no row beyond a LIMIT is locked.
	demand *plan.Demand
	// preload, if not nil, receives each batch before its rows are emitted.
	preload func(f *Frame, rows *RowBuffer) error
	state   stateKey[lookupState]
}

type lookupState struct {
	rows RowBuffer
	// keys points into buffer. rowIndexes has the row of each key.
	buffer     []byte
	keys       [][]byte
	rowIndexes []int
	// current is the entry for the row being emitted. Its value is nil if there is none.
	current kv.Entry
	filter  scanState
	// extraRowCount is the number of rows by which the next batch may exceed maxBatchRows.
	extraRowCount int
}

// startBatch keeps the buffers, however large.
func (s *lookupState) startBatch(f *Frame) {
	s.rows.removeRows(f)
	s.buffer, s.keys, s.rowIndexes = s.buffer[:0], s.keys[:0], s.rowIndexes[:0]
}

func (s *lookupState) reset(f *Frame) {
	s.rows.reset(f)
	s.filter.reset(f)
	s.extraRowCount = 0
	s.buffer, s.keys, s.rowIndexes, s.current = recycleBuffer(s.buffer), recycleBuffer(s.keys), recycleBuffer(s.rowIndexes), kv.Entry{}
}

// buildStep returns the step that runs input and calls next for each of its rows, found or not.
func (l *batchLookup) buildStep(b *Builder, input *plan.Node, next Step) Step {
	earlierLockerCount, hasLockingInput := b.lockerCount, false
	run := b.Build(input, func(f *Frame) (err error) {
		state := l.state.get(f)
		start := len(state.buffer)
		if state.buffer, err = l.appendKey(f, state.buffer); err != nil {
			return err
		}
		if len(state.buffer) > start {
			state.keys, state.rowIndexes = append(state.keys, slices.Clip(state.buffer[start:])), append(state.rowIndexes, state.rows.RowCount)
		}
		if err := state.rows.addSlots(f, l.saved); err != nil {
			return err
		}
		if count := state.rows.RowCount; count >= f.getThreshold(tuning.BatchRows, maxBatchRows)+state.extraRowCount ||
			state.rows.bytes >= lookupBytes ||
			hasLockingInput && f.isCursorAt(f.Before) || // a cursor locks each row at its fetch
			!f.Execution.Switches.IsEnabled(tuning.BatchedLookups) || l.demand != nil && int64(count) >= f.getDemand(l.demand) {
			return l.flush(f, state, next)
		}
		return nil
	})
	hasLockingInput = b.lockerCount > earlierLockerCount
	return func(f *Frame) error {
		state := l.state.get(f)
		state.reset(f)
		if err := run(f); err != nil {
			return err
		}
		return l.flush(f, state, next)
	}
}

// flush emits the buffered rows. The last one is the input's current row, so its slots end up unchanged.
func (l *batchLookup) flush(f *Frame, state *lookupState, next Step) error {
	if l.preload != nil {
		if err := l.preload(f, &state.rows); err != nil {
			return err
		}
	}
	options := l.options
	if l.lockFilter != nil {
		options.Filter = state.filter.evaluateRowFilter(f, l.lockFilter)
	}
	options.Before = f.Before
	emitted, byteCount := 0, int(state.rows.bytes)
	emitRow := func(entry kv.Entry) error {
		f.restoreSlots(l.saved, state.rows.GetRow(emitted))
		state.current, emitted = entry, emitted+1
		return f.emitRow(next)
	}
	emitUpTo := func(end int) (err error) {
		for err == nil && emitted < end {
			err = emitRow(kv.Entry{})
		}
		return err
	}
	err := f.readBatch(state.keys, options, func(index int, value []byte) error {
		if err := emitUpTo(state.rowIndexes[index]); err != nil {
			return err
		}
		byteCount += len(value)
		return emitRow(kv.Entry{Key: state.keys[index], Value: value})
	})
	if err == nil {
		err = emitUpTo(state.rows.RowCount)
	}
	if batchRows := f.getThreshold(tuning.BatchRows, maxBatchRows); emitted >= batchRows && options.Mode == kv.Snapshot {
		state.extraRowCount = max(min(lookupBytes*emitted/byteCount, f.getThreshold(tuning.LookupRows, maxLookupRows))-batchRows, 0)
	}
	state.startBatch(f)
	return err
}

// newDecoder returns a step that stores the row that was found, if any, in source and calls next.
// copiesKey must be set if decoded values can alias the key.
func (l *batchLookup) newDecoder(source *tree.TableSource, decoder *table.Decoder, copiesKey bool, next Step) Step {
	return func(f *Frame) error {
		entry := l.state.get(f).current
		if entry.Value == nil {
			return nil
		}
		if copiesKey {
			entry.Key = bytes.Clone(entry.Key)
		}
		if err := decoder.Decode(entry.Key, entry.Value, f.GetRange(source.Slots)); err != nil {
			return err
		}
		return next(f)
	}
}
