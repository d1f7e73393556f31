package lsm

import (
	"sync"
	"sync/atomic"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
)

const slabBytes = 8 << 10

// Read holds the parameters and results of reads, and the blocks fetched for them. One goroutine
// may use it for any number of calls on the partitions of one Store.
type Read struct {
	// Snapshot must be at least the partition's OldestSnapshot.
	Snapshot, ObservedTimestamp hlc.Timestamp
	// Columns lists the columns that the reader uses; 0 means all. The rows that it gets may lack the others.
	Columns row.Mask
	// Filter, if not nil, excludes what the reader does not depend on.
	Filter Filter
	// PrecedesGets says that the caller will probably Get the last rows of a Scan.
	PrecedesGets bool

	// Uncertain is raised to the Commit of each version met that changes one of Columns, with
	// Commit > Snapshot and Proposal <= ObservedTimestamp.
	Uncertain hlc.Timestamp
	// NewestCommit and NewestProposal are raised to at least the timestamps of the visible versions
	// that determined a result, tombstones included. NewestCommit is never raised above Snapshot.
	NewestCommit, NewestProposal hlc.Timestamp

	cache       *cache
	missing     []blockAddress
	pins        map[blockAddress]*pin
	pinnedBytes int
	attempt     int // counts fetches
	// countedBlocks holds the first elements of missing, which IsFetchFull has found to take countedBytes.
	countedBlocks map[blockAddress]struct{}
	countedBytes  int
	// isBackground keeps the read from changing what the cache holds.
	isBackground bool
	// missOrigin is the origin of all blocks in missing.
	missOrigin blockOrigin
	// hasMissedBlob tells ReadAhead that a scan needs blobs.
	hasMissedBlob bool
	// blobReadAhead, if not nil, gets the blobs that the read needs, and the read continues without them.
	blobReadAhead *blobReadAhead
}

// Filter narrows what a read depends on.
type Filter interface {
	// MatchesKey reports whether the versions of key must count towards the timestamps that a Scan reports.
	MatchesKey(key []byte) bool
	// MatchesVersion reports whether version counts as a change for HasChanged. It must not retain its arguments.
	MatchesVersion(key []byte, version *Version) bool
}

// workspace is the scratch memory of one read at a time, which therefore does not allocate.
type workspace struct {
	history history
	sum     accumulator
	// hasInvisible is set if the current key has a version above the snapshot.
	hasInvisible      bool
	stepCount         int
	cursors           []cursor
	slab              []byte
	recent            recentRows
	recentStreams     [4]recentStream
	openedStreamCount int
	// stream unpacks blocks.
	stream         entryStream
	packedReadCost int
	// stripe selects a part of each StripedCounter. A workspace mostly stays on one core.
	stripe uint32
}

var (
	workspaceCount atomic.Uint32
	workspaces     = sync.Pool{New: func() any { return &workspace{stripe: workspaceCount.Add(1)} }}
)

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() { workspaces.Put(w) }

// concatenate returns an immutable copy of first followed by second.
func (w *workspace) concatenate(first, second []byte) []byte {
	length := len(first) + len(second)
	if w.slab == nil || cap(w.slab)-len(w.slab) < length {
		w.slab = make([]byte, 0, max(length, slabBytes))
	}
	w.slab = append(append(w.slab, first...), second...)
	return w.slab[len(w.slab)-length : len(w.slab) : len(w.slab)]
}

func (w *workspace) startKey() {
	w.sum.reset()
	w.hasInvisible = false
}

// addHistory adds the visible versions of w.history to the current key. It returns false if a block is missing.
func (w *workspace) addHistory(read *Read) bool {
	h := &w.history
	for !w.sum.isComplete() && h.next(read) {
		w.stepCount++
		if h.Commit <= read.Snapshot {
			w.sum.addOlder(&h.Version)
			if h.isSummary {
				h.skipSummarized()
			}
		} else if !h.isSummary {
			w.hasInvisible = true
			if h.Proposal <= read.ObservedTimestamp && h.Columns&normalizeColumns(read.Columns) != 0 {
				read.Uncertain = max(read.Uncertain, h.Commit)
			}
		}
		if h.skipProposedAfter(max(read.Snapshot, read.ObservedTimestamp)) {
			w.hasInvisible = true
		}
	}
	return !h.isMissing
}

// finishKey returns the row of the current key, or nil. ok is false if its blob must be fetched.
func (w *workspace) finishKey(read *Read) (value []byte, ok bool) {
	switch {
	case !w.sum.isSet:
		return nil, true
	case w.sum.Kind != Put:
	case w.sum.isBuffered:
		value = w.concatenate(w.sum.Value, nil)
	default:
		value = w.sum.Value
	}
	if w.sum.hasBlob {
		value = read.resolveBlob(value, read.Columns)
		if value == nil {
			return nil, false
		}
	}
	read.observeTimestamps(w.sum.Commit, w.sum.Proposal)
	return value, true
}

func (r *Read) observeTimestamps(commit, proposal hlc.Timestamp) {
	r.NewestCommit, r.NewestProposal = max(r.NewestCommit, commit), max(r.NewestProposal, proposal)
}

// lookupResult is the outcome of a point lookup in one layer.
type lookupResult uint8

const (
	keyAbsent lookupResult = iota
	keyFound
	// Both need a Fetch. With blockMissing, a filter says that the layer has the key.
	presenceUnknown
	blockMissing
)

// openKey opens w.history on key in l. It may treat as absent a key with no commit at or above lowestCommit.
func (w *workspace) openKey(read *Read, l *layer, key []byte, probe *filterProbe, lowestCommit hlc.Timestamp) lookupResult {
	if l.memory != nil {
		address, found := l.memory.findRow(key, probe.hash)
		if !found {
			return keyAbsent
		}
		w.history.openMemory(l.memory, address)
		return keyFound
	}
	t := &l.tables[l.findTable(key)]
	if !t.mayHoldKeys(keys.Span{Start: key}) {
		return keyAbsent
	}
	tail := read.findTail(t)
	if tail == nil {
		return presenceUnknown
	}
	tail.prefetchIndex()
	if len(tail.filter) > 0 && probe.getUnsetBits(tail.filter) != 0 || len(tail.filter) == 0 && tail.excludesElements(key, 1+rangedElementCount) {
		return keyAbsent
	}
	blockIndex := tail.search(key)
	if blockIndex == tail.getBlockCount() || lowestCommit > 0 && (tail.isOlderThan(blockIndex, lowestCommit) || t.reference.NewestCommit < lowestCommit) {
		return keyAbsent
	}
	filter := tail.filter
	if len(filter) == 0 {
		filter = read.findFilter(t, tail, blockIndex)
		if len(filter) > 0 && probe.getUnsetBits(filter) != 0 || len(filter) == 0 && !tail.mayHoldKey(key) {
			return keyAbsent
		}
	}
	source, foundLeaf, ok := read.findData(t, tail, blockIndex)
	switch {
	case foundLeaf != nil:
		source = foundLeaf.getBlock(read, foundLeaf.search(key))
	case ok:
	case len(filter) > 0:
		return blockMissing
	default:
		read.requestFilter(t, tail, blockIndex)
		return presenceUnknown
	}
	records := w.findRecords(read, &source, key, probe.hash)
	if records == nil {
		tail.recordAbsence()
		return keyAbsent
	}
	w.history.openRecords(t, records)
	return keyFound
}

// Get returns the row of key at read.Snapshot: nil if it is absent, otherwise non-nil and immutable.
// The route of key must lie within p. If ok is false, call Store.Fetch and retry.
func (p *Partition) Get(read *Read, key []byte) (value []byte, ok bool) {
	w := acquireWorkspace()
	value, ok = w.get(p, read, key)
	w.release()
	return value, ok
}

func (w *workspace) get(p *Partition, read *Read, key []byte) (value []byte, ok bool) {
	read.cache = p.store.cache
	state, hash := p.state.Load(), hashKey(key)
	var versionCount uint64
	if state.active != nil {
		versionCount = state.active.versionCount.Load()
	}
	w.recent.selectState(state, versionCount)
	if found := w.recent.findRow(key, hash, read.Snapshot); found != nil {
		read.observeTimestamps(found.commit, found.proposal)
		return found.value, true
	}
	layers := state.segments[findSegment(state.segments, keys.GetRoute(key))].layers
	state.prefetchLayers(layers)
	w.startKey()
	if state.active != nil {
		if address, found := state.active.findRow(key, hash); found {
			w.history.openMemory(state.active, address)
			w.addHistory(read)
		}
	}
	if !w.sum.isComplete() {
		ok = w.addLayers(read, layers, key, hash)
		if !ok {
			return nil, false
		}
	}
	value, ok = w.finishKey(read)
	if ok && p.store.switches.IsEnabled(tuning.RecentRows) {
		w.rememberCurrentKey(key, hash, value)
	}
	return value, ok
}

// addLayers adds the versions of key in layers to the current key. It returns false if a block is missing.
func (w *workspace) addLayers(read *Read, layers []layer, key []byte, hash uint64) bool {
	var probe filterProbe
	probe.setHash(hash)
	excluded := read.excludeLayers(layers, &probe)
	ok := true
	for index := 0; index < len(layers) && !w.sum.isComplete(); index++ {
		if excluded.contains(index) {
			continue
		}
		switch w.openKey(read, &layers[index], key, &probe, 0) {
		case keyAbsent:
		case keyFound:
			if ok {
				ok = w.addHistory(read)
			} else if !w.sum.isSet {
				return false
			}
		case presenceUnknown:
			ok = false // The loop continues, so that one Fetch serves all layers.
		case blockMissing:
			// A row with a delta may have more in every layer, so one Fetch loads all their blocks.
			ok = false
			if !w.sum.isSet {
				return false
			}
		}
	}
	return ok
}
