package lsm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// newLayeredPartition returns a memtable above five cached runs. The oldest run has the rows
// [0, rowCount), and each newer layer updates a quarter as many as the one below it.
func newLayeredPartition(t testing.TB, rowCount int) (*harness, *Partition) {
	h := newHarness(t, 1<<30)
	p := h.openEmpty(0, 2*rowCount)
	for depth := range 6 {
		if depth > 0 {
			h.flush(100, p)
		}
		for number := 0; number < rowCount; number += 1 << (2 * depth) {
			putRows(p, number, number+1, hlc.Timestamp(10+depth))
		}
	}
	return h, p
}

// makeRandomKeys returns keys of index 1 in [start, end). count is a power of two.
func makeRandomKeys(count, start, end int) [][]byte {
	random, result := rand.New(rand.NewPCG(1, 2)), make([][]byte, count)
	for index := range result {
		result[index] = makeKey(1, start+random.IntN(end-start))
	}
	return result
}

func BenchmarkReadSixLayers(b *testing.B) {
	for _, rowCount := range []int{5000, 200_000} {
		_, p := newLayeredPartition(b, rowCount)
		read, end := &Read{Snapshot: hlc.Max}, makeKey(1, rowCount)
		present, absent := makeRandomKeys(1<<14, 0, rowCount), makeRandomKeys(1<<14, rowCount, 2*rowCount)
		for _, benchmark := range []struct {
			name string
			keys [][]byte
			run  func(key []byte)
		}{
			{"Get", present, func(key []byte) { p.Get(read, key) }},
			{"GetAbsent", absent, func(key []byte) { p.Get(read, key) }},
			{"HasChanged", present, func(key []byte) { p.HasChanged(read, keys.Span{Start: key}, 50, 60) }},
			{"ScanFiveRows", present, func(key []byte) { scanRows(p, read, keys.Span{Start: key, End: end}, 5) }},
			{"Scan1000Rows", present, func(key []byte) { scanRows(p, read, keys.Span{Start: key, End: end}, 1000) }},
		} {
			b.Run(fmt.Sprintf("%s/rows=%d", benchmark.name, rowCount), func(b *testing.B) {
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					benchmark.run(benchmark.keys[index&(len(benchmark.keys)-1)])
				}
			})
		}
	}
}

func scanRows(p *Partition, read *Read, span keys.Span, limit int) {
	p.Scan(read, span, false, func(_, _ []byte) bool {
		limit--
		return limit > 0
	})
}

func BenchmarkApply(b *testing.B) {
	h, value := newHarness(b, 0), makeRow(1, 60)
	randomKeys := makeRandomKeys(1<<15, 0, 1<<30)
	p := h.openEmpty(0, 1<<30)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if index%len(randomKeys) == 0 {
			p.Freeze()
			p.setView(h.openEmpty(0, 1<<30).GetView())
		}
		p.Apply(randomKeys[index%len(randomKeys)], makeVersion(Put, 10, value))
	}
}

func BenchmarkHotRowApplyAndGet(b *testing.B) {
	h := newHarness(b, 0)
	key, delta, read := makeKey(1, 1), row.AppendInteger(nil, 1, -1), &Read{Snapshot: hlc.Max}
	var p *Partition
	for index := uint64(0); b.Loop(); index++ {
		if index%300_000 == 0 {
			p = h.openEmpty(0, 10)
			putRows(p, 1, 2, index)
		}
		p.Apply(key, makeVersion(Delta, index^15, delta))
		p.Get(read, key)
	}
}

// BenchmarkQueue takes three rows from the head of an index and deletes them.
func BenchmarkQueue(b *testing.B) {
	const rowCount = 1500
	for name, steps := range map[string]int{"EmptyRanges": defaultLimits.emptyRangeSteps, "NoEmptyRanges": 1 << 30} {
		b.Run(name, func(b *testing.B) {
			h, full := newLayeredPartition(b, rowCount)
			h.store.limits.emptyRangeSteps = steps
			image, span, read := full.Export(), makeSpan(1, 0, rowCount), &Read{Snapshot: hlc.Max}
			var p *Partition
			var taken [][]byte
			for index := 0; b.Loop(); index++ {
				if index%(rowCount/3) == 0 {
					p = h.open(image)
				}
				taken = taken[:0]
				p.Scan(read, span, false, func(key, _ []byte) bool {
					taken = append(taken, key)
					return len(taken) < 3
				})
				for _, key := range taken {
					p.Apply(key, makeVersion(Delete, 100, nil))
				}
			}
		})
	}
}

func BenchmarkSplitSixteenWays(b *testing.B) {
	_, p := newLayeredPartition(b, 100_000)
	putRows(p, 0, 100_000, 200)
	var routes [][]byte
	for number := 6250; number < 100_000; number += 6250 {
		routes = append(routes, makeRoute(number))
	}
	for b.Loop() {
		p.Split(routes)
	}
}

// BenchmarkTrickle is one checkpoint interval of 8,192 partitions that each received four rows.
func BenchmarkTrickle(b *testing.B) {
	h := newHarness(b, 1<<30)
	partitions := make([]*Partition, 8192)
	for index := range partitions {
		partitions[index] = h.openEmpty(index<<20, (index+1)<<20)
	}
	for round := 0; b.Loop(); round++ {
		for index, p := range partitions {
			putRows(p, index<<20+4*round, index<<20+4*round+4, hlc.Timestamp(10+round))
		}
		h.flush(0, partitions...)
		h.compact(0, partitions...)
	}
	descriptorBytes := 0
	for _, p := range partitions {
		descriptorBytes += p.GetDescriptor().SizeVT()
	}
	b.ReportMetric(float64(descriptorBytes)/float64(len(partitions)), "descriptor-bytes")
}

func BenchmarkCompact(b *testing.B) {
	h, p := newLayeredPartition(b, 200_000)
	b.SetBytes(p.SizeBytes())
	for b.Loop() {
		planned := &Compaction{jobs: []*job{p.GetView().planUnion(p.GetView().segments)}}
		h.runCompaction(planned, Retention{Horizon: 100}, nil)
	}
}

func BenchmarkWriteBulk(b *testing.B) {
	h, value := newHarness(b, 0), makeRow(1, 60)
	_, err := h.store.WriteBulk(context.Background(), func(yield func(key, value []byte) bool) {
		for number := 0; b.Loop(); number++ {
			yield(makeKey(1, number), value)
		}
	})
	require.NoError(b, err)
}

// BenchmarkScan reads a flushed run below a memtable that has every hundredth row.
func BenchmarkScan(b *testing.B) {
	const rowCount = 100_000
	h := newHarness(b, 256<<20)
	p := h.openEmpty(0, rowCount)
	putRows(p, 0, rowCount, 10)
	h.flush(10, p)
	for number := 0; number < rowCount; number += 100 {
		putRows(p, number, number+1, 20)
	}
	for b.Loop() {
		for span := makeSpan(1, 0, rowCount); !span.IsEmpty(); {
			var ok bool
			span, ok = p.Scan(&Read{Snapshot: 20}, span, false, func(_, _ []byte) bool { return true })
			require.True(b, ok)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/rowCount, "ns/row")
}

// BenchmarkGetFromPage reads rows whose pages are cached, and whose blocks are not.
func BenchmarkGetFromPage(b *testing.B) {
	for _, paddingBytes := range []int{0, 60} {
		b.Run(fmt.Sprintf("padding=%d", paddingBytes), func(b *testing.B) {
			const rowCount = 1 << 20
			h := newHarness(b, 0)
			p := h.openEmpty(0, rowCount)
			for number := range rowCount {
				p.Apply(makeKey(1, number), makeVersion(Put, 10, makeRow(0, paddingBytes)))
			}
			h.store.SetCacheCapacity(h.store.limits.preloadBytes / 2)
			h.flush(10, p)
			randomKeys := makeRandomKeys(1<<16, 0, rowCount)
			for index := 0; b.Loop(); index++ {
				_, ok := p.Get(&Read{Snapshot: 10}, randomKeys[index%len(randomKeys)])
				if !ok {
					b.Fatal("a page is not cached")
				}
			}
		})
	}
}
