package lsm

import (
	"bytes"

	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
)

// Scan calls visit for each row of span that exists at read.Snapshot, in key order or its reverse.
// span must lie within one index and within p. Keys and values are immutable. visit may use any partition.
// A version that is applied during the scan may or may not be seen.
//
// Scan stops early when visit returns false, after a bounded number of steps, or with ok false when
// Store.Fetch must be called. unread is the part of span that is left; it is empty at the end.
func (p *Partition) Scan(read *Read, span keys.Span, reverse bool, visit func(key, value []byte) bool) (unread keys.Span, ok bool) {
	return p.scan(read, span, reverse, false, visit)
}

// scan is Scan that, with visitsDeleted, also visits deleted keys, with a nil value.
func (p *Partition) scan(read *Read, span keys.Span, reverse, visitsDeleted bool, visit func(key, value []byte) bool) (unread keys.Span, ok bool) {
	read.cache = p.store.cache
	w := acquireWorkspace()
	s := scan{partition: p, unread: span, remainingSteps: p.store.limits.scanSteps, visitsDeleted: visitsDeleted}
	s.merger = merger{read: read, workspace: w, reverse: reverse, prefix: findSpanPrefix(span), cursors: w.cursors}
	s.state, s.versionCount = p.loadStateForScan()
	if read.PrecedesGets && p.store.switches.IsEnabled(tuning.RecentRows) {
		s.remembersRows = true
		w.recent.selectState(s.state, s.versionCount)
	}

	outcome := segmentDone
	for outcome == segmentDone && !s.unread.IsEmpty() {
		outcome = s.scanSegment(visit)
	}
	w.cursors = s.cursors
	p.store.Counters.ScannedVersions.add(w.stripe, int64(p.store.limits.scanSteps-s.remainingSteps))
	w.release()
	if s.hasMissedBlob {
		p.readBlobsAhead(read, s.unread, reverse)
	}
	return s.unread, outcome != scanMissed
}

type scanOutcome uint8

const (
	segmentDone scanOutcome = iota
	scanStopped
	scanMissed
)

// scan is one call of Scan.
type scan struct {
	merger
	partition      *Partition
	state          *partitionState
	versionCount   uint64
	unread         keys.Span
	remainingSteps int
	visitsDeleted  bool
	hasMissedBlob  bool
	remembersRows  bool
	// lastKey is the last key that was read, if unread does not exclude it yet.
	lastKey []byte

	// empty covers the keys without a row that the scan has just passed. Only its bound at which the scan entered is set.
	empty      emptyRange
	emptySteps int
}

// clipSpan restricts span, which holds keys of one index or is a single key, to routes.
func (w *workspace) clipSpan(span, routes keys.Span) keys.Span {
	if span.End == nil {
		return span
	}
	index := span.Start[:keys.IndexLength]
	if bytes.Compare(keys.GetRoute(span.Start), routes.Start) < 0 {
		span.Start = w.concatenate(index, routes.Start)
	}
	if bytes.Compare(keys.GetRoute(span.End), routes.End) > 0 {
		span.End = w.concatenate(index, routes.End)
	}
	return span
}

// scanSegment reads the part of s.unread that lies in its first segment.
func (s *scan) scanSegment(visit func(key, value []byte) bool) scanOutcome {
	segments, w := s.state.segments, s.workspace
	s.span = s.unread
	route := keys.GetRoute(s.getOrigin())
	index := findSegment(segments, route)
	if s.reverse && index > 0 && bytes.Equal(segments[index].routes.Start, route) {
		index--
	}
	current := &segments[index]
	if s.span = w.clipSpan(s.unread, current.routes); s.span.IsEmpty() {
		s.unread.Start = s.unread.End
		return segmentDone
	}
	if s.state.active != nil {
		s.addCursor(s.state.active, nil)
	}
	s.addLayers(current.layers)

	outcome := s.visitRows(visit)
	s.closeCursors()
	switch {
	case outcome == segmentDone && s.reverse:
		s.unread.End = s.span.Start
	case outcome == segmentDone:
		s.unread.Start = s.span.End
	case s.lastKey != nil && s.reverse:
		s.unread.End = s.lastKey
	case s.lastKey != nil:
		s.unread.Start = w.concatenate(s.lastKey, []byte{0})
	}
	s.lastKey = nil
	if s.reverse {
		s.closeEmptyRange(s.unread.End, false)
	} else {
		s.closeEmptyRange(s.unread.Start, false)
	}
	return outcome
}

func (s *scan) visitRows(visit func(key, value []byte) bool) scanOutcome {
	w := s.workspace
	if s.reverse {
		s.empty = emptyRange{end: s.span.End}
	} else {
		s.empty = emptyRange{start: s.span.Start}
		if s.skipEmptyRange(s.span.Start) {
			s.span.Start = s.unread.Start
		}
	}
	if s.span.IsEmpty() {
		return segmentDone
	}
	for ok := s.seek(); ok; {
		key := s.findKey()
		if key == nil {
			return segmentDone
		}
		if s.remainingSteps <= 0 {
			return scanStopped
		}
		value, isResolved := s.resolveFilteredKey(key)
		if !isResolved {
			if !s.hasMissedBlob {
				s.collectHistoryMisses()
			}
			break
		}
		s.lastKey = key
		isVisited := value != nil || s.visitsDeleted && w.sum.isSet
		if isVisited || w.hasInvisible {
			s.closeEmptyRange(key, true)
		} else if s.extendEmptyRange(key) {
			rest := s.span.Intersect(s.unread)
			if rest.IsEmpty() {
				return segmentDone
			}
			ok = s.skipTo(rest)
			continue
		}
		if isVisited && s.remembersRows {
			w.rememberCurrentKey(key, hashKey(key), value)
		}
		if isVisited && (!visit(key, value) || !s.reverse && !s.visitPlainRows(visit)) {
			return scanStopped
		}
		ok = s.advance()
	}
	return scanMissed
}

// collectHistoryMisses follows a miss of the current key's history, and adds those of the next keys. An old snapshot would
// otherwise wait for storage once per row.
func (s *scan) collectHistoryMisses() {
	const maxKeyCount = 64
	read := s.read
	uncertain, commit, proposal := read.Uncertain, read.NewestCommit, read.NewestProposal
	for count := 0; count < maxKeyCount && !s.partition.store.IsFetchFull(read) && s.advance() && s.findKey() != nil; count++ {
		s.resolveKey()
	}
	read.Uncertain, read.NewestCommit, read.NewestProposal = uncertain, commit, proposal
}

// visitPlainRows continues a forward scan within the block of the current key, without merging, while no other layer
// has a key and the newest version is a visible put without a blob. It returns false if visit does.
func (s *scan) visitPlainRows(visit func(key, value []byte) bool) bool {
	var c *cursor
	end := s.span.End
	for index := range s.cursors {
		switch other := &s.cursors[index]; {
		case other.isCurrent && (c != nil || other.memory != nil):
			return true
		case other.isCurrent:
			c = other
		case other.key != nil && bytes.Compare(other.key, end) < 0:
			end = other.key
		}
	}
	reference := c.layer.tables[c.tableIndex].reference
	for s.remainingSteps > 0 {
		key := s.loadNextEntry(c)
		if key == nil {
			break
		}
		var version Version
		if c.records[0]&flagIngested != 0 {
			version.Commit, version.Proposal = reference.NewestCommit, reference.IngestProposal
		}
		decodeRecord(c.records, &version)
		if version.Kind != Put || version.hasBlob || version.Commit > s.read.Snapshot || bytes.Compare(key, end) >= 0 {
			s.setKey(c, key)
			c.isCurrent = false // It has already advanced.
			break
		}
		s.read.observeTimestamps(version.Commit, version.Proposal)
		s.lastKey, s.remainingSteps = key, s.remainingSteps-1
		if s.remembersRows {
			s.workspace.recent.addRow(key, hashKey(key), version.Value, &version)
		}
		if !visit(key, version.Value) {
			return false
		}
	}
	return true
}

// resolveFilteredKey is resolveKey that leaves the read's timestamps unchanged if its filter rejects key.
func (s *scan) resolveFilteredKey(key []byte) (value []byte, ok bool) {
	read := s.read
	if read.Filter == nil || read.Filter.MatchesKey(key) {
		return s.resolveKey()
	}
	uncertain, commit, proposal := read.Uncertain, read.NewestCommit, read.NewestProposal
	value, ok = s.resolveKey()
	read.Uncertain, read.NewestCommit, read.NewestProposal = uncertain, commit, proposal
	return value, ok
}

// resolveKey returns the row of the merger's current key. ok is false if a block is missing.
func (s *scan) resolveKey() (value []byte, ok bool) {
	w := s.workspace
	w.startKey()
	w.stepCount = 0
	for index := 0; index < len(s.cursors) && !w.sum.isComplete(); index++ {
		if c := &s.cursors[index]; c.isCurrent {
			if c.openHistory(&w.history); !w.addHistory(s.read) {
				return nil, false
			}
		}
	}
	s.remainingSteps -= w.stepCount
	value, ok = w.finishKey(s.read)
	s.hasMissedBlob = !ok
	return value, ok
}

// extendEmptyRange records that key, just resolved, has no row at or above the snapshot. It reports
// whether s.unread has skipped further keys.
func (s *scan) extendEmptyRange(key []byte) bool {
	if s.reverse && s.empty.end == nil {
		s.empty = emptyRange{end: s.workspace.concatenate(key, []byte{0})}
	} else if !s.reverse && s.empty.start == nil {
		s.empty = emptyRange{start: key}
	}
	sum := &s.workspace.sum
	s.empty.commit, s.empty.proposal = max(s.empty.commit, sum.Commit), max(s.empty.proposal, sum.Proposal)
	s.emptySteps++
	if !s.skipEmptyRange(key) {
		return false
	}
	s.emptySteps += s.partition.store.limits.emptyRangeSteps // The seek is worth saving next time.
	return true
}

// skipEmptyRange moves s.unread past the known empty range that contains key, if there is one. A range can contain deleted keys, so
// a scan with visitsDeleted skips none.
func (s *scan) skipEmptyRange(key []byte) bool {
	known := s.state.emptyRanges.find(key)
	if known == nil || s.visitsDeleted || known.commit > s.read.Snapshot {
		return false
	}
	s.read.observeTimestamps(known.commit, known.proposal)
	s.empty.commit, s.empty.proposal = max(s.empty.commit, known.commit), max(s.empty.proposal, known.proposal)
	skipped := s.span.Intersect(keys.Span{Start: known.start, End: known.end})
	if s.reverse {
		s.unread.End = skipped.Start
	} else {
		s.unread.Start = skipped.End
	}
	s.lastKey = nil
	return true
}

// closeEmptyRange remembers the keys just passed, if that saves later scans enough steps. They reach to limit, which is
// the key of a row if isRow, and otherwise a bound of s.unread.
func (s *scan) closeEmptyRange(limit []byte, isRow bool) {
	if s.emptySteps >= s.partition.store.limits.emptyRangeSteps {
		switch {
		case !s.reverse:
			s.empty.end = limit
		case isRow:
			s.empty.start = keys.Next(limit)
		default:
			s.empty.start = limit
		}
		s.partition.addEmptyRange(s.empty, s.state, s.versionCount)
	}
	s.empty.start, s.empty.end, s.emptySteps = nil, nil, 0
}
