package lsm

import (
	"bytes"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// changeQuery is one call of HasChanged.
type changeQuery struct {
	read           *Read
	workspace      *workspace
	after, through hlc.Timestamp
	isMissing      bool
}

// HasChanged reports whether a key of span has a version with after < Commit <= through that changes
// one of read.Columns. If span.End is nil, span is the single key span.Start. Versions up to
// OldestSnapshot may have been discarded, so an interval that starts below it counts as changed. If
// ok is false, call Store.Fetch and retry.
func (p *Partition) HasChanged(read *Read, span keys.Span, after, through hlc.Timestamp) (changed, ok bool) {
	if after >= through {
		return false, true
	}
	state := p.state.Load()
	if after < state.view.oldestSnapshot {
		return true, true
	}
	read.cache = p.store.cache
	w := acquireWorkspace()
	defer w.release()
	missingCount := len(read.missing)
	query := changeQuery{read: read, workspace: w, after: after, through: through}
	if state.active != nil && state.active.newestCommit.Load() > after && query.searchLayer(&layer{memory: state.active}, span) {
		return true, true
	}
	segments := state.segments[findSegment(state.segments, keys.GetRoute(span.Start)):]
	for index := range segments {
		current := &segments[index]
		if index > 0 && (span.End == nil || bytes.Compare(current.routes.Start, keys.GetRoute(span.End)) >= 0) {
			break
		}
		for depth := range current.layers {
			if l := &current.layers[depth]; l.newestCommit > after && query.searchLayer(l, w.clipSpan(span, current.routes)) {
				read.missing = read.missing[:missingCount] // The answer does not need them.
				return true, true
			}
		}
	}
	return false, !query.isMissing
}

// searchLayer reports whether l has a matching version within span.
func (q *changeQuery) searchLayer(l *layer, span keys.Span) bool {
	switch {
	case span.End == nil:
		var probe filterProbe
		probe.setHash(hashKey(span.Start))
		result := q.workspace.openKey(q.read, l, span.Start, &probe, q.after+1)
		q.isMissing = q.isMissing || result == presenceUnknown || result == blockMissing
		return result == keyFound && q.searchHistory(span.Start)
	case span.IsEmpty():
		return false
	case l.memory != nil:
		return !l.memory.visitRows(span, func(key []byte, address arenaAddress) bool {
			q.workspace.history.openMemory(l.memory, address)
			return !q.searchHistory(key)
		})
	}
	for index, last := l.findTable(span.Start), l.findTable(span.End); index <= last; index++ {
		if t := &l.tables[index]; t.reference.NewestCommit > q.after && q.searchTable(t, span) {
			return true
		}
	}
	return false
}

func (q *changeQuery) searchTable(t *table, span keys.Span) bool {
	tail := q.read.findTail(t)
	if tail == nil {
		q.isMissing = true
		return false
	}
	for blockIndex, end := tail.findBlocks(span); blockIndex < end; blockIndex++ {
		if t.getNewestCommit(tail, blockIndex) <= q.after {
			continue
		}
		data, _ := q.workspace.findData(q.read, t, tail, blockIndex, unpackCost)
		if data == nil {
			q.isMissing = true
			continue
		}
		for slot := data.search(span.Start); slot < data.getCount(); slot++ {
			key, records := data.getEntry(slot)
			if bytes.Compare(key, span.End) >= 0 {
				break
			}
			q.workspace.history.openRecords(t, records)
			if q.searchHistory(key) {
				return true
			}
		}
	}
	return false
}

func (q *changeQuery) searchHistory(key []byte) bool {
	h := &q.workspace.history
	for h.next(q.read) {
		if h.Commit <= q.after {
			// Only a single delta can be followed by a version with a higher commit.
			if h.isSummary || h.Kind != Delta {
				return false
			}
		} else if !h.isSummary && h.Commit <= q.through && h.Columns&normalizeColumns(q.read.Columns) != 0 {
			if q.read.Filter == nil || q.read.Filter.MatchesVersion(key, &h.Version) {
				return true
			}
		}
	}
	q.isMissing = q.isMissing || h.isMissing
	return false
}
