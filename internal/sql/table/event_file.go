package table

import (
	"slices"

	"spate/internal/base/spill"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxEventFileBytes bounds the file of an eventFile. Further segments stay in memory, in encoded form.
const maxEventFileBytes = 8 << 30

// eventColumn is the column ID of all fields of an encoded event.
const eventColumn = 1

// SpillOptions tells when and where pending checks, actions and AFTER triggers are written to a file.
type SpillOptions struct {
	// Directories lists the locations in order of preference. Without one, everything stays in memory.
	Directories    []string
	ThresholdBytes int64
}

// NewPool returns a pool that keeps in memory only what its file cannot take.
func (o SpillOptions) NewPool() *spill.Pool {
	return &spill.Pool{Directories: o.Directories, MaxFileBytes: maxEventFileBytes}
}

// NewSpillError reports the failure of a temporary file to the client.
func NewSpillError(cause error) *sqlerr.Error {
	return sqlerr.New(sqlerr.IOError, "could not access a temporary file: %v", cause)
}

// eventSegment holds consecutive events. Each list is ordered by row number.
type eventSegment struct {
	checks  []referenceCheck
	changes []parentChange
	calls   []TriggerCall
	// postponed is as in referenceQueue, and precedes checks.
	postponed []referenceCheck
}

// eventSource is the part of an event that stays in memory. Many events share it.
type eventSource struct {
	// reference is set for a check or an action, and trigger for a call.
	reference      *reference
	isParentChange bool
	action         catalog.Action

	table       *catalog.Table
	trigger     *catalog.RowTrigger
	event       catalog.TriggerEvents
	runsAsOwner bool
}

type segmentHeader struct {
	postponedCount, checkCount, changeCount, byteCount int
	// lastRow is the highest row number that the segment can contain.
	lastRow int64
	// firstCallRow is the row number of the first trigger call, or 0.
	firstCallRow int64
}

// eventFile is a queue of segments in a temporary file. The garbage collector closes the file of an abandoned one.
type eventFile struct {
	pool          *spill.Pool
	records       spill.Queue
	headers       []segmentHeader
	sources       []eventSource
	sourceIndexes map[eventSource]int64
	// filtered has one segment for each of the first segments, and replaces their checks.
	filtered *eventFile
}

func newEventFile(options SpillOptions) *eventFile {
	return &eventFile{pool: options.NewPool(), sourceIndexes: map[eventSource]int64{}}
}

// isEmpty, hasChanges, getMemoryBytes and close accept a nil f.
func (f *eventFile) isEmpty() bool { return f == nil || len(f.headers) == 0 }

func (f *eventFile) hasChanges() bool {
	return f != nil && slices.ContainsFunc(f.headers, func(header segmentHeader) bool { return header.changeCount > 0 })
}

// getMemoryBytes returns the size of the records that the file could not take.
func (f *eventFile) getMemoryBytes() int64 {
	if f == nil {
		return 0
	}
	return int64(f.pool.GetMemoryBytes()) + f.filtered.getMemoryBytes()
}

func (f *eventFile) close() {
	if f != nil {
		f.records.Clear(f.pool)
		f.filtered.close()
		f.headers = nil
	}
}

func (f *eventFile) appendSegment(segment eventSegment, lastRow int64) {
	start := f.records.Len()
	var record []byte
	appendEvent := func(source eventSource, rowNumber int64, oldValues, newValues []types.Value) {
		index, found := f.sourceIndexes[source]
		if !found {
			index, f.sources = int64(len(f.sources)), append(f.sources, source)
			f.sourceIndexes[source] = index
		}
		record = row.AppendInteger(row.AppendInteger(record[:0], eventColumn, index), eventColumn, rowNumber)
		record = source.appendValues(source.appendValues(record, oldValues), newValues)
		f.records.Append(f.pool, record)
	}
	for _, checks := range [][]referenceCheck{segment.postponed, segment.checks} {
		for _, check := range checks {
			appendEvent(eventSource{reference: check.reference, isParentChange: check.isParentChange}, check.rowNumber, check.tuple, nil)
		}
	}
	for _, change := range segment.changes {
		appendEvent(eventSource{reference: change.reference, isParentChange: true, action: change.action}, change.rowNumber, change.oldTuple, change.newTuple)
	}
	for _, call := range segment.calls {
		source := eventSource{table: call.Table, trigger: call.Trigger, event: call.Event, runsAsOwner: call.runsAsOwner}
		appendEvent(source, call.rowNumber, call.Old.Elements(), call.New.Elements())
	}
	header := segmentHeader{len(segment.postponed), len(segment.checks), len(segment.changes), f.records.Len() - start, lastRow, 0}
	if len(segment.calls) > 0 {
		header.firstCallRow = segment.calls[0].rowNumber
	}
	f.headers = append(f.headers, header)
}

// filterNewChecks passes filter the checks of each segment that was appended since the last call. It postpones the result, and drops the others.
func (f *eventFile) filterNewChecks(filter func([]referenceCheck) ([]referenceCheck, error)) error {
	if f.filtered == nil {
		f.filtered = newEventFile(SpillOptions{Directories: f.pool.Directories})
	}
	for index := len(f.filtered.headers); index < len(f.headers); index++ {
		var kept eventSegment
		if header := f.headers[index]; header.postponedCount+header.checkCount > 0 {
			segment, err := f.readSegment(index)
			if err == nil {
				segment.checks, err = filter(segment.checks)
			}
			if err != nil {
				return err
			}
			kept.postponed = slices.Concat(segment.postponed, segment.checks)
		}
		f.filtered.appendSegment(kept, 0)
	}
	return nil
}

// readSegment decodes the segment with index.
func (f *eventFile) readSegment(index int) (segment eventSegment, _ error) {
	header, offset := f.headers[index], 0
	for _, earlier := range f.headers[:index] {
		offset += earlier.byteCount
	}
	checkCount := header.postponedCount + header.checkCount
	segment.checks, segment.changes = make([]referenceCheck, 0, checkCount), make([]parentChange, 0, header.changeCount)
	err := f.records.VisitRange(offset, header.byteCount, func(records []byte) (err error) {
		for err == nil && len(records) > 0 {
			records, err = f.decodeEvent(records, &segment, len(segment.checks) < checkCount)
		}
		return err
	})
	if err == nil {
		segment.postponed, segment.checks = slices.Clip(segment.checks[:header.postponedCount]), segment.checks[header.postponedCount:]
	}
	return segment, err
}

// takeSegment removes and returns the first segment.
func (f *eventFile) takeSegment() (_ eventSegment, lastRow int64, _ error) {
	header := f.headers[0]
	segment, err := f.readSegment(0)
	f.records.Discard(f.pool, header.byteCount)
	f.headers = f.headers[1:]
	if err == nil && !f.filtered.isEmpty() {
		var kept eventSegment
		kept, _, err = f.filtered.takeSegment()
		segment.checks, segment.postponed = nil, kept.postponed
	}
	return segment, header.lastRow, err
}

// decodeEvent appends the first of records to segment, and returns the others.
func (f *eventFile) decodeEvent(records []byte, segment *eventSegment, isCheck bool) (_ []byte, err error) {
	var index, rowNumber row.Field
	records = rowNumber.Decode(index.Decode(records))
	source := &f.sources[index.Integer]
	var oldValues, newValues []types.Value
	if oldValues, records, err = source.decodeValues(records); err != nil {
		return nil, err
	}
	if newValues, records, err = source.decodeValues(records); err != nil {
		return nil, err
	}
	switch r := source.reference; {
	case isCheck:
		segment.checks = append(segment.checks, referenceCheck{r, oldValues, r.appendParentKey(nil, oldValues), source.isParentChange, rowNumber.Integer})
	case r != nil:
		segment.changes = append(segment.changes, parentChange{r, source.action, oldValues, newValues, rowNumber.Integer})
	default:
		segment.calls = append(segment.calls, TriggerCall{
			Table: source.table, Trigger: source.trigger, Event: source.event, runsAsOwner: source.runsAsOwner, rowNumber: rowNumber.Integer,
			Old: newRowRecord(source.table, oldValues), New: newRowRecord(source.table, newValues),
		})
	}
	return records, nil
}

func (s *eventSource) getValueType(index int) *types.Type {
	switch r := s.reference; {
	case r == nil:
		return s.table.Columns[index].Type
	case s.isParentChange:
		return r.parent.Columns[r.parentPositions[index]].Type
	default:
		return r.Table.Columns[r.childPositions[index]].Type
	}
}

// appendValues encodes the length of values, or NULL for nil, and then each of them.
func (s *eventSource) appendValues(record []byte, values []types.Value) []byte {
	if values == nil {
		return row.AppendNull(record, eventColumn)
	}
	record = row.AppendInteger(record, eventColumn, int64(len(values)))
	for index, value := range values {
		if value.IsNull() {
			record = row.AppendNull(record, eventColumn)
		}
		record = s.getValueType(index).AppendField(record, eventColumn, value)
	}
	return record
}

func (s *eventSource) decodeValues(records []byte) (values []types.Value, rest []byte, err error) {
	field, records := row.DecodeField(records)
	if field.Kind == row.Integer {
		values = make([]types.Value, field.Integer)
	}
	for index := 0; err == nil && index < len(values); index++ {
		field, records = row.DecodeField(records)
		values[index], err = s.getValueType(index).DecodeField(&field)
	}
	return values, records, err
}
