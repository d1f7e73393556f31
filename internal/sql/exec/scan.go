package exec

import (
	"bytes"
	"slices"
	"sync/atomic"

	"spate/internal/admission"
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// scanner runs a table scan.
type scanner struct {
	*plan.TableScan
	// listTuples returns the concatenated tuples of the list of the path, if that has one.
	listTuples func(f *Frame) ([]types.Value, error)
	// spareCredit is the number of further executions that read spareCandidates.
	spareCredit atomic.Int32
	// outdatedRows holds the rows with a table.OutdatedEntry, and emittedRows all rows of a scan with OmitsRepeatedRows.
	outdatedRows, emittedRows stateKey[keySet]
	// prefixValues holds the values of the path's prefix during a run.
	prefixValues tree.SlotSet
	// fetchState holds the conditions of the fetch.
	state, fetchState stateKey[scanState]
}

func (b *Builder) newScanner(scan *plan.TableScan) *scanner {
	if scan.Options.Mode == kv.Shared || scan.Options.Mode == kv.Exclusive {
		b.lockerCount++
	}
	width := len(scan.Path.Prefix)
	s := &scanner{
		TableScan: scan, prefixValues: tree.NewSlotRange(b.AllocateSlots(width), width),
		outdatedRows: newState[keySet](b), emittedRows: newState[keySet](b),
		state: newState[scanState](b), fetchState: newState[scanState](b),
	}
	if list := scan.Path.List; list != nil && list.Input != nil {
		s.listTuples = b.collectRows(list.Input, list.Results)
	} else if list != nil {
		s.listTuples = func(f *Frame) ([]types.Value, error) {
			array, err := f.Evaluate(list.Tuples)
			return array.Elements(), err
		}
	}
	return s
}

func (b *Builder) linkScan(o *plan.ScanOperator, next Step) Step {
	s := b.newScanner(o.Scan)
	if s.Path.IsKnownKey() {
		b.result.knownKeyScans = append(b.result.knownKeyScans, s)
	}
	run := s.buildStep(next)
	if s.CursorScan == nil {
		return run
	}
	runInCursor := (&scanner{TableScan: s.CursorScan, listTuples: s.listTuples, prefixValues: s.prefixValues, state: s.state}).buildStep(next)
	return func(f *Frame) error {
		if f.isCursorAt(f.Before) {
			return runInCursor(f)
		}
		return run(f)
	}
}

func (s *scanner) buildStep(next Step) Step {
	consume := s.newRowConsumer(s.omitRepeatedRows(next))
	switch {
	case s.Path.GetTokenSearch() != nil:
		return func(f *Frame) error { return s.readSearchedRows(f, consume) }
	case s.Path.IsSingleKey() && s.FetchDecoder == nil:
		return func(f *Frame) error { return s.readSingleKey(f, consume) }
	case s.Path.IsPoint:
		return s.resetRowSets(func(f *Frame) error { return s.readKeys(f, consume) })
	}
	return s.resetRowSets(func(f *Frame) error { return s.readSpans(f, s.state.get(f), consume) })
}

func (b *Builder) linkCount(o *plan.CountOperator, next Step) Step {
	s := b.newScanner(o.Scan)
	return func(f *Frame) error {
		state := s.state.get(f)
		state.request.CountOnly, state.request.Count = true, 0
		if err := s.readSpans(f, state, nil); err != nil {
			return err
		}
		f.slots[o.Slot] = types.NewInt(state.request.Count)
		return next(f)
	}
}

// Bounds of one read.
const (
	maxBatchRows  = 1000
	maxBatchSpans = 32
	maxBatchBytes = 4 << 20
)

// A surplus candidate of SKIP LOCKED conflicts with nothing, and costs far less than a round trip. So once a filter has
// rejected too many, the batch grows by candidateGrowthFactor, and the next spareExecutions start with spareCandidates more.
const (
	candidateGrowthFactor = 8
	spareCandidates       = 12
	spareExecutions       = 64
)

type scanState struct {
	// prefixes point into prefixBuffer, and fetchKeys into fetchBuffer.
	prefixBuffer, spanBuffer, fetchBuffer []byte
	prefixes, fetchKeys                   [][]byte
	spans                                 []keys.Span
	request                               kv.ScanRequest
	entries                               []kv.Entry
	partials                              []kv.Partial
	progress                              reductionProgress
	// operandBuffer holds the operands of request.KeyConditions.
	operandBuffer []byte
	// longListValueCount is the used part of longListBudget.
	longListValueCount int
}

func (s *scanState) reset(*Frame) {
	s.prefixBuffer, s.fetchBuffer = recycleBuffer(s.prefixBuffer), recycleBuffer(s.fetchBuffer)
	s.prefixes, s.fetchKeys, s.entries = recycleBuffer(s.prefixes), recycleBuffer(s.fetchKeys), recycleBuffer(s.entries)
	s.request = kv.ScanRequest{Conditions: recycleBuffer(s.request.Conditions), KeyConditions: recycleBuffer(s.request.KeyConditions)}
	s.partials, s.operandBuffer, s.longListValueCount = recycleBuffer(s.partials), recycleBuffer(s.operandBuffer), 0
}

// evaluatePrefix sets the prefix values that are not from a list. isEmpty is set if no row can match.
func (s *scanner) evaluatePrefix(f *Frame) (values []types.Value, isEmpty bool, err error) {
	values = f.GetRange(s.prefixValues)
	for index, element := range s.Path.Prefix {
		if element.Value != nil {
			if values[index], err = f.Evaluate(element.Value); err != nil || values[index].IsNull() {
				return nil, true, err
			}
		}
	}
	return values, false, nil
}

func (s *scanner) appendPrefix(buffer []byte, values []types.Value) []byte {
	start := len(buffer)
	buffer = table.AppendPrefix(buffer, s.Path.Index.Index)
	for index, value := range values {
		buffer = types.AppendKey(buffer, value, s.Path.Index.Elements[index].IsDescending)
	}
	keys.SetShard(keys.GetRoute(buffer[start:]))
	return buffer
}

// appendSingleKey appends the prefix of a path without a list, or nothing if no row can match.
func (s *scanner) appendSingleKey(f *Frame, buffer []byte) ([]byte, error) {
	values, isEmpty, err := s.evaluatePrefix(f)
	if isEmpty {
		return buffer, err
	}
	return s.appendPrefix(buffer, values), nil
}

// listPrefixes returns the distinct key prefixes of the path, in the order of the scan.
func (s *scanner) listPrefixes(f *Frame, state *scanState) ([][]byte, error) {
	values, isEmpty, err := s.evaluatePrefix(f)
	if isEmpty {
		return nil, err
	}
	state.prefixes, state.prefixBuffer = state.prefixes[:0], state.prefixBuffer[:0]
	list := s.Path.List
	if list == nil {
		state.prefixBuffer = s.appendPrefix(state.prefixBuffer, values)
		state.prefixes = append(state.prefixes, state.prefixBuffer)
		return state.prefixes, nil
	}
	tuples, err := s.listTuples(f)
	for ; err == nil && len(tuples) > 0; tuples = tuples[len(list.Operands):] {
		hasNull := false
		for index, element := range s.Path.Prefix {
			if element.Value == nil && !element.IsNull {
				values[index] = tuples[element.ListField]
				hasNull = hasNull || values[index].IsNull()
			}
		}
		if start := len(state.prefixBuffer); !hasNull {
			state.prefixBuffer = s.appendPrefix(state.prefixBuffer, values)
			state.prefixes = append(state.prefixes, slices.Clip(state.prefixBuffer[start:]))
		}
	}
	slices.SortFunc(state.prefixes, keys.CompareTuples)
	state.prefixes = slices.CompactFunc(state.prefixes, bytes.Equal)
	if s.Path.IsReverse {
		slices.Reverse(state.prefixes)
	}
	return state.prefixes, err
}

func (s *scanner) getOptions(f *Frame) kv.ReadOptions {
	options := s.Options
	options.Before = f.Before
	return options
}

// retainKey returns a key that decoded values may alias.
func (s *scanner) retainKey(key []byte) []byte {
	if s.DecodesTextKey {
		return bytes.Clone(key)
	}
	return key
}

func (s *scanner) readSingleKey(f *Frame, next Step) (err error) {
	if f.isCursorLock(s.getOptions(f)) {
		return s.readKeys(f, next)
	}
	state := s.state.get(f)
	if state.prefixBuffer, err = s.appendSingleKey(f, state.prefixBuffer[:0]); err != nil || len(state.prefixBuffer) == 0 {
		return err
	}
	value, err := f.Execution.Txn.Get(f.Execution.Context, state.prefixBuffer, s.getPointOptions(f, state))
	if err != nil || value == nil {
		return err
	}
	if err := s.Decoder.Decode(s.retainKey(state.prefixBuffer), value, f.GetRange(s.Source.Slots)); err != nil {
		return err
	}
	return s.emitRow(f, value, next)
}

// getBatchSize returns the rows of the next read, given those of the previous one. It starts with the
// consumer's demand and doubles, so that a filter that rejects many rows costs few round trips.
func (s *scanner) getBatchSize(f *Frame, previous int) int {
	if s.LocksEachRow || f.isCursorLock(s.getOptions(f)) {
		return 1
	}
	maxSize := f.getThreshold(tuning.BatchRows, maxBatchRows)
	if s.Demand == nil {
		return maxSize
	}
	size := int(min(f.getDemand(s.Demand), int64(maxSize)))
	switch {
	case s.IsClaiming(): // A surplus entry would be hidden from other claimers.
	case s.Options.Mode != kv.Unlocked || s.Filter == nil && s.Options.Scope == kv.AnyKey:
		size = max(size, 2*previous)
	case previous > 0:
		s.spareCredit.Store(spareExecutions)
		size = max(size, candidateGrowthFactor*previous)
	case s.spareCredit.Load() > 0:
		s.spareCredit.Add(-1)
		size += spareCandidates
	}
	return min(size, maxSize)
}

func (s *scanner) readKeys(f *Frame, next Step) error {
	state := s.state.get(f)
	rowKeys, err := s.listPrefixes(f, state)
	if err != nil {
		return err
	}
	return s.readListedKeys(f, state, rowKeys, next)
}

func (s *scanner) readSearchedRows(f *Frame, next Step) (err error) {
	search, state := s.Path.GetTokenSearch(), s.state.get(f)
	scan := table.TokenScan{Index: search.Index, Position: search.Position, Before: f.Before, BatchSize: f.getThreshold(tuning.BatchRows, maxBatchRows)}
	if scan.Search, err = search.Evaluate(f); err != nil {
		return err
	}
	rowCount := 0
	defer func() { s.CorrectSearchEstimate(scan.Search, float64(rowCount)) }()
	return scan.Run(f.Execution.Context, f.Execution.Txn, func(rowKeys [][]byte) error {
		rowCount += len(rowKeys)
		return s.readListedKeys(f, state, rowKeys, next)
	})
}

func (s *scanner) readListedKeys(f *Frame, state *scanState, remaining [][]byte, next Step) (err error) {
	for count := 0; err == nil && len(remaining) > 0; remaining = remaining[count:] {
		count = min(s.getBatchSize(f, count), len(remaining))
		state.entries = state.entries[:0]
		byteCount := 0
		err = f.readBatch(remaining[:count], s.getPointOptions(f, state), func(index int, value []byte) error {
			if value != nil {
				state.entries = append(state.entries, kv.Entry{Key: s.retainKey(remaining[index]), Value: value})
			}
			if byteCount += len(value); byteCount < maxBatchBytes {
				return nil
			}
			err := s.emitEntries(f, state, next)
			state.entries, byteCount = state.entries[:0], 0
			return err
		})
		if err == nil {
			err = s.emitEntries(f, state, next)
		}
	}
	return err
}

// emitEntries decodes the entries of state, fetches their rows if necessary and calls next for each.
func (s *scanner) emitEntries(f *Frame, state *scanState, next Step) (err error) {
	values := f.GetRange(s.Source.Slots)
	state.fetchKeys, state.fetchBuffer = state.fetchKeys[:0], state.fetchBuffer[:0]
	for _, entry := range state.entries {
		if s.Reduced != nil {
			if entry.Value, err = decodeGroup(s.Reduced, f, state, entry.Value); err != nil {
				return err
			}
		}
		if err := s.Decoder.Decode(entry.Key, entry.Value, values); err != nil {
			return err
		}
		if start := len(state.fetchBuffer); s.FetchDecoder != nil {
			state.fetchBuffer = table.AppendPrimaryKey(state.fetchBuffer, s.Source.Table, values)
			state.fetchKeys = append(state.fetchKeys, slices.Clip(state.fetchBuffer[start:]))
		} else if err := s.emitRow(f, entry.Value, next); err != nil {
			return err
		}
	}
	if s.FetchDecoder == nil {
		return nil
	}
	options := s.getOptions(f)
	options.Columns, options.HighColumns, options.Site = s.FetchDecoder.GetMask(), s.FetchDecoder.GetHighColumns(), s.FetchSite
	if options.Scope == kv.LockedEntries {
		options.Scope = kv.LockedRows
	}
	if s.FetchFilter != nil {
		options.Filter = s.fetchState.get(f).evaluateRowFilter(f, s.FetchFilter)
	}
	return f.readBatch(state.fetchKeys, options, func(index int, value []byte) error {
		if value == nil && s.IsClaiming() {
			return f.Execution.Txn.Unlock(f.Execution.Context, [][]byte{state.entries[index].Key}, kv.Exclusive)
		} else if value == nil {
			return nil
		}
		if err := s.Decoder.Decode(state.entries[index].Key, state.entries[index].Value, values); err != nil {
			return err
		}
		if err := s.FetchDecoder.Decode(nil, value, values); err != nil {
			return err
		}
		if isCurrent, err := s.hasEntryOrder(f, state.entries[index].Key); !isCurrent {
			return err
		}
		if s.Classifier != nil {
			if isAccepted, err := s.acceptEntry(f, state.entries[index].Key, state.fetchKeys[index]); !isAccepted || err != nil {
				return err
			}
		}
		return s.emitRow(f, value, next)
	})
}

// emitRow calls next for the decoded row, whose stored form is value.
func (s *scanner) emitRow(f *Frame, value []byte, next Step) error {
	if s.LockStamp != nil {
		f.slots[s.LockStamp[0]] = types.NewInt(int64(kv.GetLockStamp(value)))
	}
	return f.emitRow(next)
}

func (s *scanner) readSpans(f *Frame, state *scanState, next Step) error {
	if f.canRestartWithStatistics() {
		return ErrStatisticsLoaded
	}
	prefixes, err := s.listPrefixes(f, state)
	if err != nil {
		return err
	}
	request := &state.request
	request.ReadOptions, request.Reverse, request.Limit = s.getOptions(f), s.Path.IsReverse, 0
	if isEmpty, err := state.evaluateConditions(f, s.Pushed); isEmpty {
		return err
	}
	s.addSampleConditions(f, request)
	batchSize := f.getThreshold(tuning.BatchSpans, maxBatchSpans)
	if s.Demand != nil {
		batchSize = 1
	}
	for ; err == nil && len(prefixes) > 0; prefixes = prefixes[min(batchSize, len(prefixes)):] {
		err = s.readPrefixes(f, state, prefixes[:min(batchSize, len(prefixes))], next)
	}
	return err
}

// readPrefixes runs state.request on the span of each of prefixes.
func (s *scanner) readPrefixes(f *Frame, state *scanState, prefixes [][]byte, next Step) error {
	state.spans, state.spanBuffer = state.spans[:0], state.spanBuffer[:0]
	for _, prefix := range prefixes {
		span, err := s.Path.BuildSpan(f, &state.spanBuffer, prefix)
		if err != nil {
			return err
		}
		state.spans = append(state.spans, span)
	}
	request := &state.request
	if request.CountOnly || s.Reduced != nil || s.Threshold != nil || s.SortKeys != nil || s.IsSampled {
		return s.scanUnordered(f, state, next)
	}
	if s.Demand != nil {
		request.Limit = max(request.Limit, s.getBatchSize(f, 0))
	}
	var scanner table.Scanner
	entryCount := 0
	err := scanner.Start(f.Execution.Context, f.Execution.Txn, request, s.Path.Index.Index, state.spans...)
	for err == nil && !scanner.IsDone() {
		state.entries, err = scanner.Next(f.Execution.Context, f.Execution.Txn, state.entries[:0])
		if err == nil {
			entryCount += len(state.entries)
			s.CorrectEstimate(f, float64(entryCount))
			err = s.emitEntries(f, state, next)
		}
		if err == nil {
			err = admission.Yield(f.Execution.Context) // the owner has examined a whole batch
		}
		if err == nil && s.Demand != nil {
			request.Limit = s.getBatchSize(f, request.Limit)
		}
	}
	return err
}

// scanUnordered reads state.spans on all their owners at once.
func (s *scanner) scanUnordered(f *Frame, state *scanState, next Step) error {
	state.progress = reductionProgress{}
	choose := func() *kv.Reduction { return chooseReduction(s.Reduced, f, &state.progress) }
	if s.SortKeys != nil {
		choose = func() *kv.Reduction { return s.newFirstRowsReduction(f) }
	}
	request := &state.request
	return table.ScanParallel(f.Execution.Context, f.Execution.Txn, request, choose, s.Path.Index.Index, state.spans, func(entries []kv.Entry) error {
		state.entries = append(state.entries[:0], entries...)
		if err := s.emitEntries(f, state, next); err != nil {
			return err
		}
		if t := s.Threshold; t != nil && !f.slots[t.Slot].IsNull() {
			condition := row.Condition{Operand: t.Column.Type.EncodeField(t.Column.ID, f.slots[t.Slot]), Accepted: t.Accepted}
			request.Conditions = append(request.Conditions[:len(collect.Filter(s.Pushed, isFieldCondition))], condition)
		}
		return admission.Yield(f.Execution.Context)
	})
}

// resetRowSets returns a step that empties s.outdatedRows and s.emittedRows, if the scan has them, and calls run.
func (s *scanner) resetRowSets(run Step) Step {
	if s.Classifier == nil && !s.OmitsRepeatedRows {
		return run
	}
	return func(f *Frame) error {
		s.outdatedRows.get(f).reset(f)
		s.emittedRows.get(f).reset(f)
		return run(f)
	}
}

// acceptEntry reports whether the scan returns the fetched row, which has primaryKey, for its entry at key.
func (s *scanner) acceptEntry(f *Frame, key, primaryKey []byte) (bool, error) {
	status, err := s.Classifier.ClassifyEntry(f.Execution.Host, key, f.GetRange(s.Source.Slots), f.Before)
	if err != nil || status != table.OutdatedEntry {
		return status == table.CurrentEntry, err
	}
	rows := s.outdatedRows.get(f)
	rows.key = append(rows.key[:0], primaryKey...)
	return rows.addKey(f)
}

// readBatch reads keys together, and passes each row, or nil, to consume.
func (f *Frame) readBatch(keys [][]byte, options kv.ReadOptions, consume func(index int, value []byte) error) error {
	if f.isCursorLock(options) {
		return f.lockCursorRows(keys, options, consume)
	}
	switch len(keys) {
	case 0:
		return nil
	case 1:
		value, err := f.Execution.Txn.Get(f.Execution.Context, keys[0], options)
		if err != nil {
			return err
		}
		return consume(0, value)
	}
	return kv.VisitRows(f.Execution.Context, f.Execution.Txn, keys, options, consume)
}

// ErrStatisticsLoaded stops a query that has not waited for the first statistics of its tables. Its plan may take
// quadratic time, whereas a restart loses only the time that the sampling took.
var ErrStatisticsLoaded = NewStopSignal()

func (f *Frame) canRestartWithStatistics() bool {
	return f.AwaitedStatistics != nil && f.RowCount == 0 && f.AwaitedStatistics.HasStatistics()
}
