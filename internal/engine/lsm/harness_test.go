package lsm

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// maxFetchCount fails a read that makes no progress.
const maxFetchCount = 1000

// harness plays the node: it retries reads after Fetch and installs rewrites.
type harness struct {
	t       require.TestingT
	objects *memstore.Store
	store   *Store
	// storageReads sums the results of Fetch.
	storageReads int
}

func newHarness(t require.TestingT, cacheBytes int64) *harness {
	objects := memstore.New(memstore.Options{})
	return &harness{t: t, objects: objects, store: NewStore(objects, 1, cacheBytes)}
}

// newPeer returns another node on the same storage, with an empty cache.
func (h *harness) newPeer(cacheBytes int64) *harness {
	return &harness{t: h.t, objects: h.objects, store: NewStore(h.objects, h.store.node+1, cacheBytes)}
}

func makeRoute(number int) []byte {
	return binary.BigEndian.AppendUint64(keys.AppendGroup(nil, 1), uint64(number))
}

func parseRoute(route []byte) int { return int(binary.BigEndian.Uint64(route[keys.GroupLength:])) }

func makeKey(index keys.IndexID, number int) []byte { return keys.Join(index, makeRoute(number)) }

func makeSpan(index keys.IndexID, start, end int) keys.Span {
	return keys.Span{Start: makeKey(index, start), End: makeKey(index, end)}
}

func makeRow(counter int64, paddingBytes int) []byte {
	return row.AppendBytes(row.AppendInteger(nil, 1, counter), 3, make([]byte, paddingBytes))
}

func makeVersion(kind Kind, commit hlc.Timestamp, value []byte) Version {
	return Version{Commit: commit, Proposal: commit, Kind: kind, Value: value}
}

func (h *harness) open(image *Image) *Partition {
	p, err := h.store.Open(image)
	require.NoError(h.t, err)
	return p
}

func (h *harness) openEmpty(start, end int) *Partition {
	return h.open(&Image{Layout: &Descriptor{Start: makeRoute(start), End: makeRoute(end)}})
}

// putRows writes the rows [start, end) of index 1, whose counters equal their numbers.
func putRows(p *Partition, start, end int, commit hlc.Timestamp) {
	for number := start; number < end; number++ {
		p.Apply(makeKey(1, number), makeVersion(Put, commit, makeRow(int64(number), 60)))
	}
}

// makeRandomRow is makeRow with padding that cannot be compressed.
func makeRandomRow(number, paddingBytes int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(number))
	padding := make([]byte, paddingBytes)
	_, _ = rand.NewChaCha8(seed).Read(padding) // never fails
	return row.AppendBytes(row.AppendInteger(nil, 1, int64(number)), 3, padding)
}

// putRandomRows is putRows with makeRandomRow.
func putRandomRows(p *Partition, start, end int, commit hlc.Timestamp) {
	for number := start; number < end; number++ {
		p.Apply(makeKey(1, number), makeVersion(Put, commit, makeRandomRow(number, 60)))
	}
}

func deleteRows(p *Partition, start, end int, commit hlc.Timestamp) {
	for number := start; number < end; number++ {
		p.Apply(makeKey(1, number), makeVersion(Delete, commit, nil))
	}
}

func (h *harness) retryRead(read *Read, attempt func() bool) {
	for fetchCount := 0; !attempt(); fetchCount++ {
		require.Less(h.t, fetchCount, maxFetchCount)
		storageReads, err := h.store.Fetch(context.Background(), read)
		require.NoError(h.t, err)
		h.storageReads += storageReads
	}
}

func (h *harness) get(p *Partition, read *Read, key []byte) (value []byte) {
	h.retryRead(read, func() (ok bool) {
		value, ok = p.Get(read, key)
		return ok
	})
	return value
}

func (h *harness) hasChanged(p *Partition, read *Read, span keys.Span, after, through hlc.Timestamp) (changed bool) {
	h.retryRead(read, func() (ok bool) {
		changed, ok = p.HasChanged(read, span, after, through)
		return ok
	})
	return changed
}

type entry struct{ key, value []byte }

// scan returns the rows of span, and resumes after every batchSize rows.
func (h *harness) scan(p *Partition, read *Read, span keys.Span, reverse bool, batchSize int) (entries []entry) {
	for !span.IsEmpty() {
		previous := len(entries)
		h.retryRead(read, func() (ok bool) {
			span, ok = p.Scan(read, span, reverse, func(key, value []byte) bool {
				entries = append(entries, entry{key, value})
				return len(entries)-previous < batchSize
			})
			return ok
		})
	}
	return entries
}

func (h *harness) countRows(p *Partition, span keys.Span) int {
	return len(h.scan(p, &Read{Snapshot: hlc.Max}, span, false, 1000))
}

func install(rewrite *Rewrite, partitions []*Partition) {
	for _, p := range partitions {
		p.Install(rewrite)
	}
	rewrite.Finish()
}

func (h *harness) flush(horizon hlc.Timestamp, partitions ...*Partition) {
	views := make([]*View, len(partitions))
	for index, p := range partitions {
		views[index] = p.Freeze()
	}
	rewrite, err := h.store.Flush(context.Background(), views, Retention{Horizon: horizon})
	require.NoError(h.t, err)
	install(rewrite, partitions)
}

func (h *harness) planCompaction(horizon hlc.Timestamp, partitions ...*Partition) *Compaction {
	var views []*View
	for _, p := range partitions {
		views = append(views, p.GetView())
	}
	return h.store.PlanCompaction(views, Retention{Horizon: horizon}, nil)
}

// compact runs the planned compaction and reports whether there was one.
func (h *harness) compact(horizon hlc.Timestamp, partitions ...*Partition) bool {
	planned := h.planCompaction(horizon, partitions...)
	if planned != nil {
		h.runCompaction(planned, Retention{Horizon: horizon}, partitions)
	}
	return planned != nil
}

// compactFully merges all runs of p into one.
func (h *harness) compactFully(retention Retention, p *Partition) {
	planned := &Compaction{jobs: []*job{p.GetView().planUnion(p.GetView().segments)}}
	h.runCompaction(planned, retention, []*Partition{p})
}

func (h *harness) runCompaction(planned *Compaction, retention Retention, partitions []*Partition) {
	rewrite, err := h.store.Compact(context.Background(), planned, retention)
	require.NoError(h.t, err)
	install(rewrite, partitions)
}

func (h *harness) countRequests(operation objstore.Operation) int64 {
	return h.objects.GetStats().Requests[operation]
}

func (h *harness) loadTails(partitions ...*Partition) {
	for _, p := range partitions {
		require.NoError(h.t, h.store.visitTails(context.Background(), &Read{cache: h.store.cache}, p.GetView().segments, func(keys.Span, *table, *tableTail) {}))
	}
}
