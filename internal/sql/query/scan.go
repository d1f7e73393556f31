package query

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"spate/internal/admission"
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/failure"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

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

// tableScan reads a table along an access path.
type tableScan struct {
	*compiler
	source *tree.TableSource
	path   *accessPath
	demand demand

	options kv.ReadOptions
	decoder *table.Decoder
	// fetchDecoder reads the columns that a secondary index lacks from the primary index. It may be nil.
	fetchDecoder *table.Decoder
	// pushed holds the residual conjuncts that the owner of the data evaluates, and filter the others.
	pushed []pushedCondition
	filter []*tree.Expression
	// lockFilter holds those of filter that the owner evaluates before it locks a row, and fetchFilter before it returns a fetched one.
	lockFilter, fetchFilter []pushedCondition
	tableStatistics         *statistics.Table
	fetchSite               kv.ReadSite
	// decodesTextKey is set if decoded values can alias the key.
	decodesTextKey bool
	// spareCredit is the number of further executions that read spareCandidates.
	spareCredit atomic.Int32
	// With reduced or threshold, which may be nil, the scan returns rows in no particular order.
	reduced   *reducedScan
	threshold *sortThreshold
	// classifier is set if the path can reach several entries of a row. outdatedRows then holds those with a table.OutdatedEntry.
	classifier   *table.EntryClassifier
	outdatedRows stateKey[keyTable]

	// prefixValues holds the values of the path's prefix during a run.
	prefixValues tree.SlotSet
	// fetchState holds the conditions of fetchFilter.
	state, fetchState stateKey[scanState]
}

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
}

func (s *scanState) reset(*frame) {
	s.prefixBuffer, s.fetchBuffer = recycleBuffer(s.prefixBuffer), recycleBuffer(s.fetchBuffer)
	s.prefixes, s.fetchKeys, s.entries = recycleBuffer(s.prefixes), recycleBuffer(s.fetchKeys), recycleBuffer(s.entries)
	s.request = kv.ScanRequest{Conditions: recycleBuffer(s.request.Conditions), KeyConditions: recycleBuffer(s.request.KeyConditions)}
	s.partials, s.operandBuffer = recycleBuffer(s.partials), recycleBuffer(s.operandBuffer)
}

func (c *compiler) newTableScan(source *tree.TableSource, request planRequest) *tableScan {
	return c.newPathScan(source, c.choosePath(source, request), request)
}

func (c *compiler) newPathScan(source *tree.TableSource, path *accessPath, request planRequest) *tableScan {
	if path.list != nil && path.list.prepare != nil {
		path.list.prepare()
	}
	s := &tableScan{
		compiler: c, source: source, path: path, state: newState[scanState](c), tableStatistics: c.getStatistics(source),
		prefixValues: tree.NewSlotRange(c.AllocateSlots(len(path.prefix)), len(path.prefix)),
	}
	if path.isOrdered {
		s.demand = request.demand
	}
	if source.IsUnlocked {
		s.options.Mode = kv.Unlocked
	}
	s.options.Site, s.options.IsForUpdate = c.getReadSite(source, path.index.Index), slices.Contains(c.LockedTables, source.Table)
	for _, conjunct := range path.residual {
		if !c.isEnabled(tuning.OwnerFilters) {
			s.filter = append(s.filter, conjunct)
			continue
		}
		condition, isPushed := path.pushCondition(source, conjunct)
		if !isPushed || path.isPoint {
			s.filter = append(s.filter, conjunct)
			condition, isPushed = path.pushList(source, conjunct)
		}
		if !isPushed || path.isPoint || path.mayRepeatRows() && !condition.isInKey {
			continue
		}
		s.pushed = append(s.pushed, condition)
		if !condition.isInKey {
			s.options.Columns |= row.GetMask(condition.column.ID)
		}
	}
	if path.index.mayHaveStaleEntries {
		s.filter = slices.Clone(request.conjuncts)
	}
	needed := request.needed.Union(tree.GetInputs(s.filter...))
	if path.mayRepeatRows() {
		s.classifier, s.outdatedRows = failure.Must(table.GetEntryClassifier(c.runtime, c.Namespace.Catalog, path.index.Index)), newState[keyTable](c)
		needed = needed.Union(collect.Map(s.classifier.Positions, func(position int) int { return source.Slots[position] }))
	}
	// Rows are locked by their primary keys, so only a fetch skips all the locked rows of a batch at once.
	if !path.covers(source, needed) || source.IsUnlocked && !path.index.IsPrimary() {
		s.fetchDecoder, s.fetchSite = newValueDecoder(source, needed), c.getReadSite(source, source.Table.Primary)
		s.fetchFilter, s.fetchState = c.newRowFilter(source, s.filter), newState[scanState](c)
		needed = source.GetKeySlots()
	}
	positions := source.GetPositions(needed)
	s.decoder = table.NewDecoder(path.index.Index, positions)
	s.options.Columns |= s.decoder.GetMask()
	s.options.HighColumns = s.decoder.GetHighColumns()
	s.decodesTextKey = slices.ContainsFunc(path.index.Elements, func(element tree.SortKey) bool {
		return element.Value.ValueType.Kind == types.KindText && element.Value.Inputs.Overlaps(needed)
	})
	return s
}

// newValueDecoder returns a decoder of the primary index that needs no key: it omits the columns
// that only the key holds.
func newValueDecoder(s *tree.TableSource, needed tree.SlotSet) *table.Decoder {
	inKey := collect.Filter(s.GetKeySlots(), func(slot int) bool { return s.Table.Columns[slot-s.Slots[0]].Type.IsKeyDecodable() })
	return table.NewDecoder(s.Table.Primary, s.GetPositions(needed.Subtract(inKey)))
}

func (s *tableScan) plan() *plan {
	s.reduced = s.planReduction(s.reductions[s.source])
	result := s.describe(func(next step) step {
		consume := s.newRowConsumer(next)
		s.recordPrefetchable()
		switch {
		case s.path.isSingleKey() && s.fetchDecoder == nil:
			return func(f *frame) error { return s.readSingleKey(f, consume) }
		case s.path.isPoint:
			return s.resetOutdatedRows(func(f *frame) error { return s.readKeys(f, consume) })
		}
		return s.resetOutdatedRows(func(f *frame) error { return s.readSpans(f, s.state.get(f), consume) })
	})
	result.isOrdered, result.isSingleRow, result.scan = s.path.isOrdered, s.path.isSingleKey(), s
	if s.reduced != nil {
		result.provides = result.provides.Union(s.reductions[s.source].slots)
	}
	return result
}

// planCount stores the number of matching rows in a slot.
func (s *tableScan) planCount(slot int) *plan {
	result := s.describe(func(next step) step {
		return func(f *frame) error {
			state := s.state.get(f)
			state.request.CountOnly, state.request.Count = true, 0
			if err := s.readSpans(f, state, nil); err != nil {
				return err
			}
			f.slots[slot] = types.NewInt(state.request.Count)
			return next(f)
		}
	})
	result.label, result.provides = "Count by "+result.label, tree.SlotSet{slot}
	return result
}

func (s *tableScan) describe(link func(next step) step) *plan {
	path, label := s.path, "Index Scan"
	switch {
	case path.isPoint:
		label = "Index Lookup"
	case path.isReverse:
		label = "Index Scan Backward"
	case path.index.IsPrimary() && path.prefix == nil && path.lower == nil && path.upper == nil:
		label = "Seq Scan"
	}
	if label != "Seq Scan" {
		label += " using " + path.index.Name
	}
	result := newPlan(label+" on "+s.source.Table.Name, s.source.Slots, link)
	result.describe = s.listDetails
	if path.list != nil && path.list.input != nil {
		result.children = []*plan{path.list.input}
	}
	return result
}

func (s *tableScan) listDetails() (details []string) {
	addDetail := func(title string, names []string) {
		if len(names) > 0 {
			details = append(details, title+": "+strings.Join(names, ", "))
		}
	}
	getNames := func(slots tree.SlotSet) []string {
		return collect.Map(s.source.GetPositions(slots), func(position int) string { return s.source.Table.Columns[position].Name })
	}
	elements := tree.GetSortValues(s.path.index.Elements)
	addDetail("Key Prefix", getNames(tree.GetInputs(elements[:len(s.path.prefix)]...)))
	if s.path.lower != nil || s.path.upper != nil {
		addDetail("Key Range", getNames(elements[len(s.path.prefix)].Inputs))
	}
	addDetail("Filter at Owner", collect.Map(s.pushed, func(condition pushedCondition) string { return condition.column.Name }))
	if s.threshold != nil {
		addDetail("Sort Limit at Owner", []string{s.threshold.column.Name})
	}
	if s.reduced != nil {
		addDetail("Mode", []string{"partial aggregation at owner"})
	}
	addDetail("Filter", getNames(tree.GetInputs(s.filter...)))
	if s.fetchDecoder != nil {
		addDetail("Fetch", []string{"primary index"})
	}
	if s.options.Mode != kv.Snapshot {
		addDetail("Mode", []string{modeNames[s.options.Mode]})
	}
	return details
}

var modeNames = map[kv.ReadMode]string{kv.Shared: "shared", kv.Exclusive: "exclusive", kv.Unlocked: "unlocked rows only"}

// evaluatePrefix sets the prefix values that are not from a list. isEmpty is set if no row can match.
func (s *tableScan) evaluatePrefix(f *frame) (values []types.Value, isEmpty bool, err error) {
	values = f.getRange(s.prefixValues)
	for index, element := range s.path.prefix {
		if element.value != nil {
			if values[index], err = f.evaluate(element.value); err != nil || values[index].IsNull() {
				return nil, true, err
			}
		}
	}
	return values, false, nil
}

func (s *tableScan) appendPrefix(buffer []byte, values []types.Value) []byte {
	start := len(buffer)
	buffer = table.AppendPrefix(buffer, s.path.index.Index)
	for index, value := range values {
		buffer = types.AppendKey(buffer, value, s.path.index.Elements[index].IsDescending)
	}
	keys.SetShard(keys.GetRoute(buffer[start:]))
	return buffer
}

// appendSingleKey appends the prefix of a path without a list, or nothing if no row can match.
func (s *tableScan) appendSingleKey(f *frame, buffer []byte) ([]byte, error) {
	values, isEmpty, err := s.evaluatePrefix(f)
	if isEmpty {
		return buffer, err
	}
	return s.appendPrefix(buffer, values), nil
}

// listPrefixes returns the distinct key prefixes of the path, in the order of the scan.
func (s *tableScan) listPrefixes(f *frame, state *scanState) ([][]byte, error) {
	values, isEmpty, err := s.evaluatePrefix(f)
	if isEmpty {
		return nil, err
	}
	state.prefixes, state.prefixBuffer = state.prefixes[:0], state.prefixBuffer[:0]
	list := s.path.list
	if list == nil {
		state.prefixBuffer = s.appendPrefix(state.prefixBuffer, values)
		state.prefixes = append(state.prefixes, state.prefixBuffer)
		return state.prefixes, nil
	}
	tuples, err := list.list(f)
	for ; err == nil && len(tuples) > 0; tuples = tuples[len(list.operands):] {
		hasNull := false
		for index, element := range s.path.prefix {
			if element.value == nil && !element.isNull {
				values[index] = tuples[element.listField]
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
	if s.path.isReverse {
		slices.Reverse(state.prefixes)
	}
	return state.prefixes, err
}

func (s *tableScan) getOptions(f *frame) kv.ReadOptions {
	options := s.options
	options.Before = f.before
	return options
}

// retainKey returns a key that decoded values may alias.
func (s *tableScan) retainKey(key []byte) []byte {
	if s.decodesTextKey {
		return bytes.Clone(key)
	}
	return key
}

func (s *tableScan) readSingleKey(f *frame, next step) (err error) {
	if f.isCursorLock(s.getOptions(f)) {
		return s.readKeys(f, next)
	}
	state := s.state.get(f)
	if state.prefixBuffer, err = s.appendSingleKey(f, state.prefixBuffer[:0]); err != nil || len(state.prefixBuffer) == 0 {
		return err
	}
	value, err := f.runtime.txn.Get(f.runtime.ctx, state.prefixBuffer, s.getPointOptions(f, state))
	if err != nil || value == nil {
		return err
	}
	if err := s.decoder.Decode(s.retainKey(state.prefixBuffer), value, f.getRange(s.source.Slots)); err != nil {
		return err
	}
	return next(f)
}

// getBatchSize returns the rows of the next read, given those of the previous one. It starts with the
// consumer's demand and doubles, so that a filter that rejects many rows costs few round trips.
func (s *tableScan) getBatchSize(f *frame, previous int) int {
	if f.isCursorLock(s.getOptions(f)) {
		return 1
	}
	maxSize := f.getThreshold(tuning.BatchRows, maxBatchRows)
	if s.demand == nil {
		return maxSize
	}
	size := int(min(s.demand(f), int64(maxSize)))
	switch {
	case s.isClaiming(): // A surplus entry would be hidden from other claimers.
	case s.options.Mode != kv.Unlocked || s.filter == nil:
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

func (s *tableScan) readKeys(f *frame, next step) error {
	state := s.state.get(f)
	remaining, err := s.listPrefixes(f, state)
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

// readBatch reads keys together, and passes each row, or nil, to consume.
func (f *frame) readBatch(keys [][]byte, options kv.ReadOptions, consume func(index int, value []byte) error) error {
	if f.isCursorLock(options) {
		return f.lockCursorRows(keys, options, consume)
	}
	switch len(keys) {
	case 0:
		return nil
	case 1:
		value, err := f.runtime.txn.Get(f.runtime.ctx, keys[0], options)
		if err != nil {
			return err
		}
		return consume(0, value)
	}
	return kv.VisitRows(f.runtime.ctx, f.runtime.txn, keys, options, consume)
}

// emitEntries decodes the entries of state, fetches their rows if necessary and calls next for each.
func (s *tableScan) emitEntries(f *frame, state *scanState, next step) (err error) {
	values := f.getRange(s.source.Slots)
	state.fetchKeys, state.fetchBuffer = state.fetchKeys[:0], state.fetchBuffer[:0]
	for _, entry := range state.entries {
		if s.reduced != nil {
			if entry.Value, err = s.reduced.decodeGroup(f, state, entry.Value); err != nil {
				return err
			}
		}
		if err := s.decoder.Decode(entry.Key, entry.Value, values); err != nil {
			return err
		}
		if start := len(state.fetchBuffer); s.fetchDecoder != nil {
			state.fetchBuffer = table.AppendPrimaryKey(state.fetchBuffer, s.source.Table, values)
			state.fetchKeys = append(state.fetchKeys, slices.Clip(state.fetchBuffer[start:]))
		} else if err := f.emit(next); err != nil {
			return err
		}
	}
	if s.fetchDecoder == nil {
		return nil
	}
	options := s.getOptions(f)
	options.Columns, options.HighColumns, options.Site = s.fetchDecoder.GetMask(), s.fetchDecoder.GetHighColumns(), s.fetchSite
	if s.fetchFilter != nil {
		options.Filter = s.fetchState.get(f).evaluateRowFilter(f, s.fetchFilter)
	}
	return f.readBatch(state.fetchKeys, options, func(index int, value []byte) error {
		if value == nil && s.isClaiming() {
			return f.runtime.txn.Unlock(f.runtime.ctx, [][]byte{state.entries[index].Key})
		} else if value == nil {
			return nil
		}
		if err := s.decoder.Decode(state.entries[index].Key, state.entries[index].Value, values); err != nil {
			return err
		}
		if err := s.fetchDecoder.Decode(nil, value, values); err != nil {
			return err
		}
		if s.classifier != nil {
			if isAccepted, err := s.acceptEntry(f, state.entries[index].Key, state.fetchKeys[index]); !isAccepted || err != nil {
				return err
			}
		}
		return f.emit(next)
	})
}

func (s *tableScan) readSpans(f *frame, state *scanState, next step) error {
	if f.canRestartWithStatistics() {
		return errStatisticsLoaded
	}
	prefixes, err := s.listPrefixes(f, state)
	if err != nil {
		return err
	}
	request := &state.request
	request.ReadOptions, request.Reverse, request.Limit = s.getOptions(f), s.path.isReverse, 0
	if isEmpty, err := state.evaluateConditions(f, s.pushed); isEmpty {
		return err
	}
	batchSize := f.getThreshold(tuning.BatchSpans, maxBatchSpans)
	if s.demand != nil {
		batchSize = 1
	}
	for ; err == nil && len(prefixes) > 0; prefixes = prefixes[min(batchSize, len(prefixes)):] {
		err = s.readPrefixes(f, state, prefixes[:min(batchSize, len(prefixes))], next)
	}
	return err
}

// readPrefixes runs state.request on the span of each of prefixes.
func (s *tableScan) readPrefixes(f *frame, state *scanState, prefixes [][]byte, next step) error {
	state.spans, state.spanBuffer = state.spans[:0], state.spanBuffer[:0]
	for _, prefix := range prefixes {
		span, err := s.path.buildSpan(f, state, prefix)
		if err != nil {
			return err
		}
		state.spans = append(state.spans, span)
	}
	request := &state.request
	if request.CountOnly || s.reduced != nil || s.threshold != nil {
		return s.scanUnordered(f, state, next)
	}
	if s.demand != nil {
		request.Limit = max(request.Limit, s.getBatchSize(f, 0))
	}
	var scanner table.Scanner
	entryCount := 0
	err := scanner.Start(f.runtime.ctx, f.runtime.txn, request, s.path.index.Index, state.spans...)
	for err == nil && !scanner.IsDone() {
		state.entries, err = scanner.Next(f.runtime.ctx, f.runtime.txn, state.entries[:0])
		if err == nil {
			entryCount += len(state.entries)
			s.correctEstimate(f, float64(entryCount))
			err = s.emitEntries(f, state, next)
		}
		if err == nil {
			err = admission.Yield(f.runtime.ctx) // the owner has examined a whole batch
		}
		if err == nil && s.demand != nil {
			request.Limit = s.getBatchSize(f, request.Limit)
		}
	}
	return err
}

// buildSpan returns the keys that start with prefix and lie within the bounds of the path. It appends to state.spanBuffer.
func (p *accessPath) buildSpan(f *frame, state *scanState, prefix []byte) (span keys.Span, err error) {
	first, last := p.lower, p.upper
	isBounded := first != nil || last != nil
	isDescending := isBounded && p.index.Elements[len(p.prefix)].IsDescending
	if isDescending {
		first, last = last, first
	}
	buffer, offset, isEmpty := state.spanBuffer, len(state.spanBuffer), false
	buffer = append(buffer, prefix...)
	switch {
	case first != nil:
		if buffer, isEmpty, err = appendBound(f, buffer, first, isDescending); isEmpty {
			return span, err
		}
		if !first.isInclusive {
			buffer = incrementKey(buffer)
		}
	case isDescending: // NULL sorts first, and satisfies no bound.
		buffer = incrementKey(types.AppendKey(buffer, types.Null, true))
	}
	startLength := len(buffer)
	buffer = append(buffer, prefix...)
	switch {
	case last != nil:
		if buffer, isEmpty, err = appendBound(f, buffer, last, isDescending); isEmpty {
			return span, err
		}
		if last.isInclusive {
			buffer = incrementKey(buffer)
		}
	case isBounded && !isDescending: // NULL sorts last.
		buffer = types.AppendKey(buffer, types.Null, false)
	case len(prefix) == keys.PrefixLength:
		buffer = keys.AppendPrefix(buffer[:startLength], p.index.ID, keys.GetGroup(keys.GetRoute(prefix))+1)
	default:
		buffer = incrementKey(buffer)
	}
	state.spanBuffer = buffer
	return keys.Span{Start: slices.Clip(buffer[offset:startLength]), End: slices.Clip(buffer[startLength:])}, nil
}

// appendBound appends the values of bound up to the first NULL. isEmpty is set if no row can match.
func appendBound(f *frame, buffer []byte, bound *keyBound, isDescending bool) (_ []byte, isEmpty bool, _ error) {
	for index, e := range bound.values {
		value, err := f.evaluate(e)
		if err != nil || value.IsNull() {
			return buffer, err != nil || index == 0, err
		}
		buffer = types.AppendKey(buffer, value, isDescending)
	}
	return buffer, false, nil
}

// incrementKey is keys.PrefixEnd in place, for the key that ends buffer. That key must have an element, or the
// result could be shorter than keys.PrefixLength.
func incrementKey(buffer []byte) []byte {
	for buffer[len(buffer)-1] == 0xff {
		buffer = buffer[:len(buffer)-1]
	}
	buffer[len(buffer)-1]++
	return buffer
}
