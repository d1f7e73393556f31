package lsm

import (
	"bytes"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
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
				read.missing = read.missing[:missingCount] // The result does not need them.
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
		if t := &l.tables[index]; t.reference.NewestCommit > q.after && t.mayHoldKeys(span) && q.searchTable(t, span) {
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
		if tail.isOlderThan(blockIndex, q.after+1) {
			continue
		}
		source, found, ok := q.read.findData(t, tail, blockIndex)
		q.isMissing = q.isMissing || !ok
		if found != nil && q.searchLeaf(t, found, span) || ok && found == nil && q.searchBlock(t, source, span) {
			return true
		}
	}
	return false
}

func (q *changeQuery) searchLeaf(t *table, l *leaf, span keys.Span) bool {
	for position, end := l.findBlocks(span); position < end; position++ {
		if !l.isOlderThan(position, q.after+1) && q.searchBlock(t, l.getBlock(q.read, position), span) {
			return true
		}
	}
	return false
}

func (q *changeQuery) searchBlock(t *table, source blockSource, span keys.Span) bool {
	data := q.workspace.unpackIfDue(q.read, &source, unpackCost)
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
			if q.read.Filter == nil || q.matchesFilter(key, &h.Version) {
				return true
			}
		}
	}
	q.isMissing = q.isMissing || h.isMissing
	return false
}

// matchesFilter shows the filter the whole row of version, which it overwrites.
func (q *changeQuery) matchesFilter(key []byte, version *Version) bool {
	if version.hasBlob {
		version.Value, version.hasBlob = q.read.resolveBlob(version.Value, row.AllColumns), false
		if version.Value == nil {
			q.isMissing = true
			return false
		}
	}
	return q.read.Filter.MatchesVersion(key, version)
}
