package txn

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/nodestate"
	"spate/internal/partition"
	"spate/internal/row"
)

// Bounds of one scan batch.
const (
	maxScanEntries = 4096
	maxScanBytes   = 1 << 20
	// On a node with little memory, a batch takes 1/scanDivisor of MaxTransactionBytes.
	scanDivisor = 128
	// maxScanCalls calls of Partition.Scan hold the engine's mutex for about a millisecond.
	maxScanCalls = 12
)

type ownWrite struct {
	key   []byte
	write *pendingWrite
}

// scanner merges a participant's own writes into the stored rows of one batch.
type scanner struct {
	p      *participant
	op     *request
	result *Result
	// own holds the participant's unmerged writes, in scan order.
	own []ownWrite
	// reducer has a nil Reduction unless the operation has one.
	reducer   kv.Reducer
	limit     int
	byteCount int
	// lastKey is set once the batch is full.
	lastKey []byte
}

func (s *scanner) isBefore(a, b []byte) bool {
	if s.op.IsReverse {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

// emit returns false once the batch is full.
func (s *scanner) emit(key, value []byte) bool {
	if value == nil || !kv.MatchesKey(key, s.op.keyConditions) || !row.Matches(value, s.op.conditions) {
		return true
	}
	if kv.ReadMode(s.op.Mode) == kv.Unlocked && s.p.isLockedByOther(s.p.engine.locks[string(key)]) {
		return true
	}
	s.result.Count++
	if s.op.IsCountOnly {
		return true
	}
	var entryCount int
	if s.reducer.Reduction != nil {
		s.reducer.Add(key, value)
		entryCount, s.byteCount = s.reducer.GetSize()
	} else {
		s.addEntry(key, value)
		entryCount, s.byteCount = len(s.result.Keys), s.byteCount+len(key)+len(value)
	}
	if entryCount >= s.limit || s.byteCount >= min(maxScanBytes, int(s.p.engine.MaxTransactionBytes/scanDivisor)) {
		s.lastKey = key
	}
	return s.lastKey == nil
}

func (s *scanner) addEntry(key, value []byte) bool {
	s.result.Keys, s.result.Values = append(s.result.Keys, key), append(s.result.Values, value)
	return true
}

// readAhead adds to the misses of an unlimited forward scan the blocks that it will need next, also in later partitions.
func (p *participant) readAhead(op *request, owned *nodestate.Owned) {
	if op.Limit > 0 || op.IsReverse {
		return
	}
	span, partitions := keys.Span{Start: op.SpanStart, End: op.SpanEnd}, p.engine.state.Partitions
	if wider := (keys.Span{Start: op.SpanStart, End: op.ReadAheadEnd}); isValidSpan(wider) {
		span = wider
	}
	p.engine.Files.ReadAhead(&p.read, span, func(yield func(*partition.Partition) bool) {
		for _, next := range partitions[slices.Index(partitions, owned):] {
			if !yield(next.Partition) {
				return
			}
		}
	})
}

func (s *scanner) emitOwn(stored []byte) bool {
	next := s.own[0]
	s.own = s.own[1:]
	return s.emit(next.key, next.write.applyTo(stored))
}

func (s *scanner) visit(key, value []byte) bool {
	for len(s.own) > 0 && s.isBefore(s.own[0].key, key) {
		if !s.emitOwn(nil) {
			return false
		}
	}
	if len(s.own) > 0 && bytes.Equal(s.own[0].key, key) {
		return s.emitOwn(value)
	}
	return s.emit(key, value)
}

// truncate returns the part of span up to and including key, in scan order.
func (s *scanner) truncate(span keys.Span, key []byte) keys.Span {
	if s.op.IsReverse {
		return keys.Span{Start: key, End: span.End}
	}
	return keys.Span{Start: span.Start, End: keys.Next(key)}
}

// collectOwn fills s.own, and returns the part of span that it covers.
func (s *scanner) collectOwn(span keys.Span) keys.Span {
	p := s.p
	if p.writtenIndexes&(1<<(keys.GetIndex(span.Start)%64)) == 0 {
		return span
	}
	if p.ordered == nil {
		p.ordered, p.orderedCount = &btree.Map[string, *hold]{}, 0
	}
	for ; p.orderedCount < len(p.undo); p.orderedCount++ {
		p.ordered.Set(asString(p.undo[p.orderedCount].entry.key), p.undo[p.orderedCount])
	}
	covered := span
	collect := func(key string, own *hold) bool {
		if !span.Contains(own.entry.key) {
			return key == asString(span.End) && s.op.IsReverse
		}
		if write := own.getVisibleWrite(s.op.Before); write != nil {
			if s.own = append(s.own, ownWrite{own.entry.key, write}); len(s.own) > s.limit+16 {
				covered = s.truncate(span, own.entry.key)
				return false
			}
		}
		return true
	}
	if s.op.IsReverse {
		p.ordered.Descend(asString(span.End), collect)
	} else {
		p.ordered.Ascend(asString(span.Start), collect)
	}
	return covered
}

// subtract returns the part of span that precedes unread, in scan order.
func (s *scanner) subtract(span, unread keys.Span) keys.Span {
	switch {
	case unread.IsEmpty():
	case s.op.IsReverse:
		span.Start = unread.End
	default:
		span.End = unread.Start
	}
	return span
}

// collectSpilled merges spilled rows into s.own, and returns the part of span that it covers.
func (s *scanner) collectSpilled(span keys.Span) (covered keys.Span, ok bool) {
	p, inMemory := s.p, s.own
	s.own = nil
	unread, ok := p.spill.rows.Scan(p.startSpillRead(s.op.Before), span, s.op.IsReverse, func(key, value []byte) bool {
		for len(inMemory) > 0 && s.isBefore(inMemory[0].key, key) {
			s.own, inMemory = append(s.own, inMemory[0]), inMemory[1:]
		}
		if len(inMemory) == 0 || !bytes.Equal(inMemory[0].key, key) {
			s.own = append(s.own, ownWrite{key, newSpilledWrite(value)})
		}
		return len(s.own) <= s.limit
	})
	s.own = append(s.own, inMemory...)
	return s.subtract(span, unread), ok
}

// scan reads one batch from the partition at the leading end of the span.
func (p *participant) scan(op *request, result *Result) blocker {
	e, mode, columns := p.engine, kv.ReadMode(op.Mode), getReadColumns(op)
	var owned *nodestate.Owned
	if end := keys.GetRoute(op.SpanEnd); op.IsReverse {
		owned = p.useOwned(e.state.FindBefore(end), getRouteBefore(end), result)
	} else {
		owned = p.findOwned(op.SpanStart, result)
	}
	if owned == nil {
		return blocker{}
	}
	result.Keys, result.Values, result.Count = result.Keys[:0], result.Values[:0], 0
	s := scanner{p: p, op: op, result: result, limit: maxScanEntries, reducer: kv.Reducer{Reduction: kv.DecodeReduction(op.Reduction)}}
	if op.Limit > 0 {
		s.limit = min(s.limit, int(op.Limit))
	}
	covered := s.collectOwn(owned.ClipSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}))
	if p.spill.overlaps(covered) {
		if p.spill.rows.HasBufferedWrites(p.startSpillRead(op.Before).Snapshot) {
			return blocker{isSpill: true}
		}
		var ok bool
		if covered, ok = s.collectSpilled(covered); !ok {
			return blocker{isMiss: true}
		}
	}
	read := p.startRead(columns)
	if mode == kv.Snapshot {
		p.startSnapshotRead(op, owned, columns)
	}
	unread, ok := owned.Scan(read, covered, op.IsReverse, s.visit)
	for callCount := 1; ok && s.lastKey == nil && !unread.IsEmpty() && op.Limit == 0 && callCount < maxScanCalls; callCount++ {
		unread, ok = owned.Scan(read, unread, op.IsReverse, s.visit)
	}
	if s.lastKey == nil {
		covered = s.subtract(covered, unread)
	}
	for s.lastKey == nil && len(s.own) > 0 && covered.Contains(s.own[0].key) {
		s.emitOwn(nil)
	}
	if s.lastKey != nil {
		covered = s.truncate(covered, s.lastKey)
	} else if !ok && len(result.Keys) == 0 && (op.Limit > 0 && !op.IsCountOnly || covered.IsEmpty()) {
		p.readAhead(op, owned)
		return blocker{isMiss: true}
	}
	if s.reducer.Reduction != nil {
		s.reducer.ListGroups(s.addEntry)
	}
	owned.Load.OperationCount += uint64(result.Count) / 8
	if result.Resume = covered.End; op.IsReverse {
		result.Resume = covered.Start
	}
	return p.protectScan(op, owned, covered, columns, result)
}

// protectScan makes the batch that was just read from covered valid under the operation's read mode.
func (p *participant) protectScan(op *request, owned *nodestate.Owned, covered keys.Span, columns row.Mask, result *Result) blocker {
	e := p.engine
	switch kv.ReadMode(op.Mode) {
	case kv.Snapshot:
		if writer := e.findPreparedWriter(covered, columns, max(p.read.Snapshot, p.read.Reading)); writer != nil {
			return blocker{other: writer}
		}
		if p.acceptSnapshotRead(owned, result) {
			p.trackRead(op, covered, columns)
		}
	case kv.Unlocked:
		p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	case kv.Shared, kv.Exclusive:
		if p.mustYieldRangeToRelease(covered) {
			return blocker{isStall: true}
		}
		// The lock comes first, so that no further writer can prepare while this one waits.
		p.addRangeLock(covered, columns)
		if writer := e.findPreparedWriter(covered, columns, hlc.Max); writer != nil {
			return blocker{other: writer}
		}
		p.acceptLatestRead(owned, result)
	}
	return blocker{}
}

// getRouteBefore returns a route so close below end that, for routing, no boundary lies between them.
func getRouteBefore(end []byte) []byte {
	last := len(end) - 1
	if end[last] == 0 {
		return end[:last]
	}
	return append(append(end[:last:last], end[last]-1), bytes.Repeat([]byte{0xff}, 64)...)
}
