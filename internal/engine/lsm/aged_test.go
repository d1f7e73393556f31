package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// An aged partition is one show.
const (
	agedSectionCount = 24
	agedSeatCount    = 500
	agedFlushCount   = 110
	agedHoldsPerShow = 3 // in each flush
	seatIndex        = 1
	holdIndex        = 2
	sectionIndex     = 3
)

func appendSaleKey(buffer []byte, index keys.IndexID, elements ...int) []byte {
	buffer = keys.AppendPrefix(buffer, index, 1)
	for _, element := range elements {
		buffer = keys.AppendInteger(buffer, int64(element))
	}
	return buffer
}

func (h *harness) loadShow(t testing.TB, show int) *Partition {
	start, end := appendSaleKey(nil, seatIndex, show), appendSaleKey(nil, seatIndex, show+1)
	p := h.open(&Image{Layout: &Descriptor{Start: keys.GetRoute(start), End: keys.GetRoute(end)}})
	bulk, err := h.store.WriteBulk(t.Context(), func(yield func(key, value []byte) bool) {
		var key []byte
		for number := range agedSectionCount * agedSeatCount {
			key = appendSaleKey(key[:0], seatIndex, show, number/agedSeatCount, number%agedSeatCount)
			yield(key, []byte{})
		}
		for section := range agedSectionCount {
			yield(appendSaleKey(nil, sectionIndex, show, section), makeRow(agedSeatCount, 4))
		}
	})
	require.NoError(t, err)
	p.Ingest(bulk.Files, 1, 1)
	bulk.Finish()
	return p
}

type hold struct{ show, section, id int }

// runSale loads shows and applies the holds of five minutes, with a flush for every three seconds.
func (h *harness) runSale(t testing.TB, showCount int) ([]*Partition, []hold) {
	random := rand.New(rand.NewPCG(1, 2))
	partitions := make([]*Partition, showCount)
	for show := range partitions {
		partitions[show] = h.loadShow(t, show)
	}
	var holds []hold
	commit := hlc.Timestamp(1 << 60)
	for flushCount := range agedFlushCount + 1 {
		if flushCount > 0 {
			h.flush(commit, partitions...)
			h.compact(commit, partitions...)
		}
		for range showCount * agedHoldsPerShow {
			added, seat := hold{random.IntN(showCount), random.IntN(agedSectionCount), 1<<40 + len(holds)}, random.IntN(agedSeatCount-2)
			holds, commit = append(holds, added), commit+1+random.Uint64N(1e6)
			p := partitions[added.show]
			p.Apply(appendSaleKey(nil, holdIndex, added.show, added.section, added.id), makeVersion(Put, commit, makeRandomRow(added.id, 16)))
			p.Apply(appendSaleKey(nil, sectionIndex, added.show, added.section), makeVersion(Delta, commit, row.AppendInteger(nil, 1, -3)))
			for offset := range 3 {
				p.Apply(appendSaleKey(nil, seatIndex, added.show, added.section, seat+offset), makeVersion(Put, commit, row.AppendInteger(nil, 1, int64(added.id))))
			}
		}
	}
	return partitions, holds
}

func TestGetsPerReadGrowGraduallyAsTheCacheShrinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 2000
		source, random := newHarness(t, 0), rand.New(rand.NewPCG(1, 2))
		written, holds := source.runSale(t, 32)
		var storedBytes int64
		var descriptors []*Descriptor
		source.flush(0, written...)
		for _, p := range written {
			descriptors = append(descriptors, p.GetDescriptor())
			for _, reference := range p.GetDescriptor().Files {
				storedBytes += reference.getStoredBytes()
			}
		}
		for _, cachePercent := range []int64{200, 100, 50} {
			h := source.newPeer(storedBytes * cachePercent / 100)
			var partitions []*Partition
			for _, descriptor := range descriptors {
				partitions = append(partitions, h.open(&Image{Layout: descriptor}))
			}
			_, err := h.store.WarmCache(t.Context(), descriptors)
			require.NoError(t, err)
			for range readCount {
				target := holds[random.IntN(len(holds))]
				require.NotNil(t, h.get(partitions[target.show], &Read{Snapshot: hlc.Max}, appendSaleKey(nil, holdIndex, target.show, target.section, target.id)))
			}
			require.LessOrEqual(t, int64(h.storageReads), readCount*max(125-cachePercent, 0)/100, "the cache has %d%% of the files' size", cachePercent)
		}
	})
}

// BenchmarkAgedSale reads 12 million seats, with a cache that holds a tenth of them unpacked. With many targets, nearly every
// read misses the processor's cache.
func BenchmarkAgedSale(b *testing.B) {
	const showCount = 1024
	h, random := newHarness(b, 128<<20), rand.New(rand.NewPCG(3, 4))
	partitions, holds := h.runSale(b, showCount)
	runCount := 0
	for _, p := range partitions {
		runCount += len(p.GetView().segments[0].layers)
	}

	read := &Read{Snapshot: hlc.Max}
	var key, end []byte
	get := func(index keys.IndexID, elements ...int) bool {
		key = appendSaleKey(key[:0], index, elements...)
		_, ok := partitions[elements[0]].Get(read, key)
		return ok
	}
	scanSeats := func(show, section, count int) bool {
		key, end = appendSaleKey(key[:0], seatIndex, show, section, random.IntN(agedSeatCount-count)), appendSaleKey(end[:0], seatIndex, show, section+1)
		_, ok := partitions[show].Scan(read, keys.Span{Start: key, End: end}, false, func(_, _ []byte) bool {
			count--
			return count > 0
		})
		return ok
	}
	for _, benchmark := range []struct {
		name string
		run  func(target hold) bool
	}{
		{"GetCounter", func(target hold) bool { return get(sectionIndex, target.show, target.section) }},
		{"GetSeat", func(target hold) bool { return get(seatIndex, target.show, target.section, random.IntN(agedSeatCount)) }},
		{"GetHold", func(target hold) bool { return get(holdIndex, target.show, target.section, target.id) }},
		{"GetAbsent", func(target hold) bool { return get(holdIndex, target.show, target.section, target.id+1<<30) }},
		{"Claim3", func(target hold) bool { return scanSeats(target.show, target.section, 3) }},
		{"Map100", func(target hold) bool { return scanSeats(target.show, target.section, 100) }},
	} {
		for _, targetCount := range []int{len(holds), 16} {
			b.Run(fmt.Sprintf("%s/targets=%d", benchmark.name, targetCount), func(b *testing.B) {
				b.ReportAllocs()
				unpackCount := h.store.GetUnpackCount()
				for index := 0; b.Loop(); index++ {
					if !benchmark.run(holds[index%targetCount]) {
						b.Fatal("a page is not cached")
					}
				}
				b.ReportMetric(float64(h.store.GetUnpackCount()-unpackCount)/float64(b.N), "unpacks/op")
				b.ReportMetric(float64(runCount)/showCount, "runs")
			})
		}
	}
}
