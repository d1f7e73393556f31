package lsm

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const documentCount, documentBytes = 2000, 8000

func makeDocumentRow(number int) []byte { return makeRandomRow(number, documentBytes) }

// loadDocuments returns a partition with documentCount wide rows in index 1, from four flushes.
func (h *harness) loadDocuments() *Partition {
	p := h.openEmpty(0, documentCount)
	for number := range documentCount {
		p.Apply(makeKey(1, number), makeVersion(Put, 10, makeDocumentRow(number)))
		if (number+1)%(documentCount/4) == 0 {
			h.flush(10, p)
		}
	}
	return p
}

// countReadBytes returns a function for the bytes that h has read since.
func (h *harness) countReadBytes() func() int64 {
	reliable := objstore.NewReliable(h.objects)
	h.store.objects = reliable
	return func() int64 { return reliable.GetCounters()[objstore.OpGetRange].Bytes }
}

// collectUnreferencedFiles deletes the files of nodes 1 and 2 that p does not refer to, and returns the size of the others.
func (h *harness) collectUnreferencedFiles(t *testing.T, p *Partition) (storedBytes int64) {
	isReferenced := map[FileID]bool{}
	for _, file := range p.GetDescriptor().ListFiles() {
		data, _, err := h.objects.Get(t.Context(), layout.FileName(file.Node, file.Sequence))
		require.NoError(t, err)
		isReferenced[file], storedBytes = true, storedBytes+int64(len(data))
	}
	for number := range uint64(100) {
		if file := (FileID{1 + number%2, number / 2}); !isReferenced[file] {
			require.NoError(t, h.objects.Delete(t.Context(), []string{layout.FileName(file.Node, file.Sequence)}))
		}
	}
	return storedBytes
}

func (h *harness) requireDocuments(p *Partition, expectedCount int) {
	entries := h.scan(p, &Read{Snapshot: hlc.Max}, getKeySpan(1, p.Span()), false, 1000)
	require.Len(h.t, entries, expectedCount)
	for _, found := range entries {
		require.True(h.t, bytes.Equal(makeDocumentRow(parseRoute(keys.GetRoute(found.key))), found.value), "key %x", found.key)
	}
}

func TestCompactionAndNarrowReadsTouchNoBlob(t *testing.T) {
	source := newHarness(t, 0)
	h := source.newPeer(0)
	p, getReadBytes := h.open(source.loadDocuments().Export()), h.countReadBytes()
	require.Less(t, source.store.Counters.WrittenBytes.Load(), int64(documentCount*documentBytes*102/100))
	require.True(t, h.compact(10, p))
	require.InEpsilon(t, documentCount*documentBytes, p.SizeBytes(), 0.02)
	entries := h.scan(p, &Read{Snapshot: 10, Columns: row.GetMask(1)}, makeSpan(1, 0, documentCount), false, documentCount)
	require.Len(t, entries, documentCount)
	require.EqualValues(t, 7, row.FindField(entries[7].value, 1).Integer)
	require.Less(t, getReadBytes()+h.store.Counters.WrittenBytes.Load(), int64(documentCount*100))

	for _, reverse := range []bool{false, true} {
		read := &Read{Snapshot: 10}
		h.storageReads = 0
		require.Len(t, h.scan(p, read, makeSpan(1, 0, documentCount), reverse, 100), documentCount)
		require.Less(t, h.storageReads, 30, "a scan reads blobs ahead")
		require.Less(t, read.pinnedBytes, 2*h.store.limits.pinnedBytes)
	}
	h.collectUnreferencedFiles(t, p)
	h.requireDocuments(p, documentCount)
}

func TestCompactionJoinsSmallBlobFiles(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, documentCount)
	for number := range 200 {
		p.Apply(makeKey(1, number), makeVersion(Put, 10, makeDocumentRow(number)))
		h.flush(10, p)
		h.compact(10, p)
	}
	require.Less(t, len(p.GetDescriptor().ListFiles()), 2*maxRunCount)
	h.requireDocuments(p, 200)
}

func TestBlobsOfDeadRowsAreReclaimed(t *testing.T) {
	for name, test := range map[string]struct {
		keptEnd int // of the child of a split that remains
		isDead  func(number int) bool
	}{
		"every other row":        {documentCount, func(number int) bool { return number%2 == 0 }},
		"the start of each file": {documentCount, func(number int) bool { return number%500 < 450 }},
		"the sibling's rows":     {550, func(int) bool { return false }},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := newHarness(t, 1<<26)
			p := source.loadDocuments()
			source.compactFully(Retention{Horizon: 10}, p)
			if test.keptEnd < documentCount {
				p = p.Split([][]byte{makeRoute(test.keptEnd)})[0]
			}
			h, liveCount := source.newPeer(1<<26), test.keptEnd
			p = h.open(p.Export())
			h.loadTails(p)
			for number := range test.keptEnd {
				if test.isDead(number) {
					deleteRows(p, number, number+1, 20)
					liveCount--
				}
			}
			h.flush(20, p)
			for range 3 {
				h.reclaim(p, Retention{Horizon: 20})
				time.Sleep(reclaimDelay)
			}
			require.Zero(t, h.reclaim(p, Retention{Horizon: 20}), name)
			require.InEpsilon(t, liveCount*documentBytes, h.collectUnreferencedFiles(t, p), 0.05, name)
			require.Less(t, h.store.Counters.WrittenBytes.Load(), int64(liveCount*documentBytes*11/10), name)
			h = h.newPeer(0)
			h.requireDocuments(h.open(p.Export()), liveCount)
		})
	}
}

func TestMergedBulkKeepsTheBlobFilesOfItsInputs(t *testing.T) {
	const inputCount = 4
	h := newHarness(t, 0)
	var inputs []*Bulk
	for first := range inputCount {
		bulk, err := h.store.WriteBulk(t.Context(), func(yield func(key, value []byte) bool) {
			for number := first; number < documentCount; number += inputCount {
				yield(makeKey(1, number), makeDocumentRow(number))
			}
		})
		require.NoError(t, err)
		bulk.MarkPending()
		inputs = append(inputs, bulk)
	}
	merged, err := h.store.MergeBulks(t.Context(), inputs)
	require.NoError(t, err)
	merged.MarkPending()
	merged.ReplaceInputs(inputs)
	require.Len(t, merged.Files, 1)
	require.Less(t, h.store.Counters.WrittenBytes.Load(), int64(documentCount*documentBytes*102/100))

	p := h.openEmpty(0, documentCount)
	p.Ingest(merged.Files, 10, 10)
	require.Equal(t, p.GetDescriptor().ListFiles(), h.store.ListPendingFiles())
	h.collectUnreferencedFiles(t, p)
	h.requireDocuments(p, documentCount)
}

func TestFewLargeBlobsCanBeSplitBySize(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 1000)
	for number := range 20 {
		p.Apply(makeKey(1, number), makeVersion(Put, 10, makeRow(0, 200_000)))
	}
	h.flush(10, p)
	routes, err := h.store.SuggestSplit(t.Context(), p.GetDescriptor(), 2)
	require.NoError(t, err)
	require.Len(t, routes, 1)
	require.InDelta(t, 10, parseRoute(routes[0]), 3)
}

// valueFilter matches the versions that have its value.
type valueFilter []byte

func (valueFilter) MatchesKey([]byte) bool { return true }

func (f valueFilter) MatchesVersion(_ []byte, version *Version) bool {
	return bytes.Equal(f, version.Value)
}

func TestFilterOfHasChangedSeesWideFields(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 10)
	p.Apply(makeKey(1, 1), makeVersion(Put, 10, makeDocumentRow(1)))
	h.flush(0, p)
	for number := range 2 {
		require.Equal(t, number == 1, h.hasChanged(p, &Read{Filter: valueFilter(makeDocumentRow(number))}, makeSpan(1, 0, 10), 5, 15))
	}
}

func TestBlobRecordWithDeltaEqualsWholeRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var value, delta []byte
		for _, column := range []row.ColumnID{1, 2, 3, 20, 63, 64, 3000} {
			switch rapid.IntRange(0, 3).Draw(t, "kind") {
			case 0:
				value = row.AppendBytes(value, column, rapid.SliceOfN(rapid.Byte(), 0, 60).Draw(t, "bytes"))
			case 1:
				value = row.AppendInteger(value, column, rapid.Int64().Draw(t, "integer"))
			case 2:
				value = row.AppendNull(value, column)
			}
			if rapid.Bool().Draw(t, "hasDelta") {
				delta = row.AppendInteger(delta, column, rapid.Int64Range(-1000, 1000).Draw(t, "amount"))
			}
		}
		if rapid.Bool().Draw(t, "isArbitrary") {
			value, delta = append(value, rapid.SliceOf(rapid.Byte()).Draw(t, "suffix")...), nil
		}
		h := newHarness(t, 0)
		h.store.limits.blobBytes = 8
		p, key := h.openEmpty(0, 1), makeKey(1, 0)
		p.Apply(key, makeVersion(Put, 10, value))
		h.flush(10, p)
		if delta != nil {
			p.Apply(key, makeVersion(Delta, 20, delta))
			h.flush(20, p)
		}
		h.compactFully(Retention{Horizon: 20}, p)
		require.Equal(t, string(row.AppendSum(nil, value, delta)), string(h.get(p, &Read{Snapshot: 20}, key)))
	})
}
