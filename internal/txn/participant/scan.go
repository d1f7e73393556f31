package participant

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// Bounds of one scan batch.
const (
	maxScanBytes = 1 << 20
	// On a node with little memory, a batch takes 1/scanDivisor of MaxTransactionBytes.
	scanDivisor = 128
	// maxScanCalls calls of Partition.Scan take about a millisecond.
	maxScanCalls    = 12
	maxPreparedRows = 1024
	busyScanDivisor = 8
)

// scaleBatchBound lowers a bound of a scan batch while long statements wait for a processor. A batch cannot be preempted, and
// each waiting statement keeps one in memory. Their round trips overlap, so more of them cost no throughput.
func (p *participant) scaleBatchBound(op *request, bound int) int {
	if op.IsCoordinatorBusy || p.engine.Scheduler.HasPreemptedTasks() {
		return max(bound/busyScanDivisor, 1)
	}
	return bound
}

// pendingRow holds the uncommitted changes that a scan applies to one stored row. Either of entry and write may be nil.
type pendingRow struct {
	key []byte
	// entry has prepared writes of other transactions, and write is the participant's own.
	entry *locktable.Entry
	write *locktable.Write
}

// scanMode says which versions a scan reads, and how its result is protected.
type scanMode uint8

const (
	snapshotScan scanMode = iota
	// latestScan is validated, and lockingScan takes a range lock. Both include prepared writes.
	latestScan
	lockingScan
	// unlockedScan skips locked rows, and claimingScan also locks the others.
	unlockedScan
	claimingScan
)

func (p *participant) getScanMode(op *request) scanMode {
	switch mode := kv.ReadMode(op.Mode); {
	case mode == kv.Unlocked:
		return unlockedScan
	case mode == kv.Exclusive && kv.WaitPolicy(op.Wait) == kv.Skip:
		return claimingScan
	case mode != kv.Snapshot || op.ImplicitLock != wire.Operation_NO_LOCK:
		return lockingScan
	case p.readsLatest:
		return latestScan
	}
	return snapshotScan
}

// scanner merges uncommitted writes into the stored rows of one batch.
type scanner struct {
	p      *participant
	op     *request
	result *wire.Result
	mode   scanMode
	// read gets its span once the batch is complete.
	read locktable.Read
	// pending holds the unmerged rows, and preparedRows all that have an entry, in scan order.
	pending, preparedRows []pendingRow
	// reducer has a nil Reduction unless the operation has one.
	reducer   kv.Reducer
	limit     int
	byteCount int
	// visitedCount includes the rows that do not match.
	visitedCount int
	// lastKey is set once the batch is full.
	lastKey []byte
	gap     latchGap
}

// keyFilter implements lsm.Filter for a scan.
type keyFilter struct{ *locktable.Predicate }

func (keyFilter) MatchesVersion([]byte, *lsm.Version) bool { return true }

func (s *scanner) isBefore(a, b []byte) bool {
	if s.op.IsReverse {
		a, b = b, a
	}
	return bytes.Compare(a, b) < 0
}

// emitRow returns false once the batch is full.
func (s *scanner) emitRow(key, value []byte) bool {
	s.visitedCount++
	if !s.op.MatchesRow(key, value) {
		return true
	}
	if s.mode != snapshotScan {
		s.closeGap()
	}
	if s.gap.isInvalid {
		s.lastKey = key
		return false
	}
	if s.mode >= unlockedScan {
		if value = s.p.skipIfLocked(s.op, s.p.shard.locks.Find(key), value, s.mode == claimingScan); value == nil {
			s.result.HasSkippedRow = s.result.HasSkippedRow || s.mode == claimingScan
			return true
		}
	}
	s.read.Predicate.AddMatch(key)
	s.read.Predicate.AddHighFields(key, value)
	s.result.Count++
	if s.op.IsCountOnly {
		return true
	}
	var entryCount int
	if s.reducer.Reduction != nil {
		s.reducer.Add(key, value)
		entryCount, s.byteCount = s.reducer.GetSize()
	} else {
		s.result.AddEntry(key, value)
		entryCount = len(s.result.Keys)
		s.byteCount = s.byteCount + len(key) + len(value)
	}
	if entryCount >= s.limit || s.byteCount >= s.p.engine.getScanBytes() {
		s.lastKey = key
	}
	return s.lastKey == nil
}

// readAhead adds to the misses of an unlimited forward scan the blocks that it will need next, also in later partitions.
func (p *participant) readAhead(op *request, owned *nodestate.Owned) {
	if op.Limit > 0 || op.IsReverse {
		return
	}
	span, partitions := keys.Span{Start: op.SpanStart, End: op.SpanEnd}, p.engine.directory.Load().Partitions
	if wider := (keys.Span{Start: op.SpanStart, End: op.ReadAheadEnd}); wire.IsValidSpan(wider) {
		span = wider
	}
	p.engine.Files.ReadAhead(&p.read, span, func(yield func(*lsm.Partition) bool) {
		for _, next := range partitions[slices.Index(partitions, owned):] {
			if !yield(next.Partition) {
				return
			}
		}
	})
}

// changesColumns reports whether own, which may be nil, is a delta of one of columns.
func changesColumns(own *locktable.Write, columns row.Mask) bool {
	return own != nil && !own.IsComplete() && own.Columns&columns != 0
}

func (s *scanner) emitPending(stored []byte) bool {
	next := s.pending[0]
	s.pending = s.pending[1:]
	value := next.write.ApplyTo(next.entry.ApplyPrepared(stored, s.read.Columns))
	isSkipping := s.mode >= unlockedScan // its order also decides what is a conflict
	if (isSkipping && changesColumns(next.write, s.read.Columns) || changesColumns(next.write, s.op.GetConditionColumns()) && !s.op.MatchesRow(next.key, value)) &&
		s.read.Predicate.MatchesKey(next.key) {
		s.read.Predicate.AddRowWithOwnDelta(next.key)
	}
	return s.emitRow(next.key, value)
}

func (s *scanner) visitRow(key, value []byte) bool {
	for len(s.pending) > 0 && s.isBefore(s.pending[0].key, key) {
		if !s.emitPending(nil) {
			return false
		}
	}
	if len(s.pending) > 0 && bytes.Equal(s.pending[0].key, key) {
		return s.emitPending(value)
	}
	return s.emitRow(key, value)
}

// truncateSpan returns the part of span up to and including key, in scan order.
func (s *scanner) truncateSpan(span keys.Span, key []byte) keys.Span {
	if s.op.IsReverse {
		return keys.Span{Start: key, End: span.End}
	}
	return keys.Span{Start: span.Start, End: keys.Next(key)}
}

// collectOwn fills s.pending, and returns the part of span that it covers.
func (s *scanner) collectOwn(span keys.Span) keys.Span {
	p := s.p
	if !p.writtenIndexes.Contains(keys.GetIndex(span.Start)) {
		return span
	}
	if p.ordered == nil {
		p.ordered = &btree.Map[string, *locktable.Lock]{}
		p.orderedCount = 0
	}
	for ; p.orderedCount < len(p.undo); p.orderedCount++ {
		p.ordered.Set(string(p.undo[p.orderedCount].GetKey()), p.undo[p.orderedCount])
	}
	covered := span
	collect := func(key string, own *locktable.Lock) bool {
		if !span.Contains(own.GetKey()) {
			return key == string(span.End) && s.op.IsReverse
		}
		if write := own.GetWriteBefore(s.op.Before); write != nil {
			s.pending = append(s.pending, pendingRow{key: own.GetKey(), write: write})
			if len(s.pending) > s.limit+16 {
				covered = s.truncateSpan(span, own.GetKey())
				return false
			}
		}
		return true
	}
	if s.op.IsReverse {
		p.ordered.Descend(string(span.End), collect)
	} else {
		p.ordered.Ascend(string(span.Start), collect)
	}
	return covered
}

// subtractSpan returns the part of span that precedes unread, in scan order.
func (s *scanner) subtractSpan(span, unread keys.Span) keys.Span {
	switch {
	case unread.IsEmpty():
	case s.op.IsReverse:
		span.Start = unread.End
	default:
		span.End = unread.Start
	}
	return span
}

func (e *Engine) getScanBytes() int { return min(maxScanBytes, int(e.MaxTransactionBytes/scanDivisor)) }

// collectSpilled merges spilled rows into s.pending, and returns the part of span that it covers.
func (s *scanner) collectSpilled(span keys.Span) (covered keys.Span, ok bool) {
	p, inMemory, byteCount := s.p, s.pending, 0
	s.pending = nil
	unread, ok := p.spill.rows.Scan(p.startSpillRead(s.op.Before), span, s.op.IsReverse, func(key, value []byte) bool {
		for len(inMemory) > 0 && s.isBefore(inMemory[0].key, key) {
			s.pending = append(s.pending, inMemory[0])
			inMemory = inMemory[1:]
		}
		if len(inMemory) == 0 || !bytes.Equal(inMemory[0].key, key) {
			s.pending = append(s.pending, pendingRow{key: key, write: newSpilledWrite(value)})
		}
		byteCount += len(value)
		return len(s.pending) <= s.limit && byteCount < p.engine.getScanBytes()
	})
	s.pending = append(s.pending, inMemory...)
	return s.subtractSpan(span, unread), ok
}

func (s *scanner) includesPreparedWrites() bool {
	return (s.mode == latestScan || s.mode == lockingScan) && s.p.rankLimit != 0
}

// collectPrepared merges the rows that prepared transactions write into s.pending, and returns the part of span that it covers.
func (s *scanner) collectPrepared(span keys.Span) keys.Span {
	s.p.shard.locks.VisitPreparedEntries(span, s.op.IsReverse, func(entry *locktable.Entry) bool {
		if entry.HasPreparedWrite(s.read.Columns) && s.read.Predicate.MatchesKey(entry.GetKey()) {
			s.preparedRows = append(s.preparedRows, pendingRow{key: entry.GetKey(), entry: entry})
		}
		return len(s.preparedRows) < maxPreparedRows
	})
	if len(s.preparedRows) == 0 {
		return span
	}
	own := s.pending
	s.pending = make([]pendingRow, 0, len(own)+len(s.preparedRows))
	for _, next := range s.preparedRows {
		for ; len(own) > 0 && s.isBefore(own[0].key, next.key); own = own[1:] {
			s.pending = append(s.pending, own[0])
		}
		if len(own) > 0 && bytes.Equal(own[0].key, next.key) {
			next.write = own[0].write
			own = own[1:]
		}
		s.pending = append(s.pending, next)
	}
	s.pending = append(s.pending, own...)
	if len(s.preparedRows) == maxPreparedRows {
		return s.truncateSpan(span, s.preparedRows[maxPreparedRows-1].key)
	}
	return span
}

// scanBatch reads one batch from the partition at the leading end of the span.
func (p *participant) scanBatch(op *request, result *wire.Result) blocker {
	mode, columns := p.getScanMode(op), op.GetReadColumns()
	if mode == lockingScan && p.isLatchOnly {
		return blocker{needsCentral: true}
	}
	var owned *nodestate.Owned
	var next blocker
	if end := keys.GetRoute(op.SpanEnd); op.IsReverse {
		owned, next = p.useOwned(p.engine.directory.Load().FindBefore(end), p.engine.GetRouteBefore(end), result)
	} else {
		owned, next = p.findOwned(op.SpanStart, result)
	}
	if owned == nil {
		return next
	}
	result.Keys = result.Keys[:0]
	result.Values = result.Values[:0]
	result.Count, result.HasSkippedRow = 0, false
	s := scanner{p: p, op: op, result: result, limit: p.scaleBatchBound(op, p.engine.GetMaxScanEntries()), reducer: kv.Reducer{Reduction: kv.DecodeReduction(op.Reduction)}}
	s.mode = mode
	s.read.Columns = columns
	if mode >= unlockedScan {
		s.read.Predicate = p.startSkippingRead(op)
	} else {
		s.read.Predicate = locktable.NewPredicate(op.RowConditions, op.ElementConditions)
		if len(op.HighColumns) > 0 && len(op.Reduction) == 0 {
			s.read.SetHighColumns(op.HighColumns, op.RowConditions)
		}
	}
	if op.Limit > 0 {
		s.limit = min(s.limit, int(op.Limit))
	}
	covered := s.collectOwn(owned.ClipSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}))
	if p.spill.mayWriteSpan(covered, row.AllColumns) {
		if p.spill.rows.HasBufferedWrites(p.startSpillRead(op.Before).Snapshot) {
			return blocker{isSpill: true}
		}
		var ok bool
		covered, ok = s.collectSpilled(covered)
		if !ok {
			return blocker{isMiss: true}
		}
	}
	if s.includesPreparedWrites() {
		covered = s.collectPrepared(covered)
	}
	read := p.startRead(columns &^ op.UnusedColumns)
	if mode == snapshotScan {
		p.startSnapshotRead(op, owned, columns)
	}
	if len(op.ElementConditions) > 0 && mode < unlockedScan {
		read.Filter = keyFilter{s.read.Predicate}
	}
	read.PrecedesGets = mode == unlockedScan
	s.openGap(covered)
	unread, ok := owned.Scan(read, covered, op.IsReverse, s.visitRow)
	for callCount := 1; ok && s.lastKey == nil && !unread.IsEmpty() && op.Limit == 0 && callCount < p.scaleBatchBound(op, maxScanCalls); callCount++ {
		unread, ok = owned.Scan(read, unread, op.IsReverse, s.visitRow)
	}
	s.closeGap()
	if s.gap.isInvalid {
		return blocker{hasChangedLatch: true}
	}
	if s.lastKey == nil {
		covered = s.subtractSpan(covered, unread)
	}
	for s.lastKey == nil && len(s.pending) > 0 && covered.Contains(s.pending[0].key) {
		s.emitPending(nil)
	}
	if s.lastKey != nil {
		covered = s.truncateSpan(covered, s.lastKey)
	} else if !ok && len(result.Keys) == 0 && (op.Limit > 0 && !op.IsCountOnly || covered.IsEmpty()) {
		p.readAhead(op, owned)
		return blocker{isMiss: true}
	}
	if s.reducer.Reduction != nil {
		s.reducer.ListGroups(s.result.AddEntry)
	}
	p.countScannedRows(owned, op.SpanStart, s.visitedCount)
	result.Resume = covered.End
	if op.IsReverse {
		result.Resume = covered.Start
	}
	s.read.Span = covered
	return s.protectBatch(owned)
}
