package lsm

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/row"
)

const (
	parallelRouteCount   = 400
	parallelVersionCount = 6000
)

// parallelMachine runs readers beside a writer and rewrites. Its model is complete in advance: version n has commit n+1.
type parallelMachine struct {
	harness
	rows       [parallelRouteCount]modelRow
	numbers    []int // the route of each version
	partitions atomic.Pointer[[]*Partition]
	applied    atomic.Uint64
	readCount  atomic.Int64
	isDone     atomic.Bool
}

func TestParallelReadsMatchModel(t *testing.T) {
	for _, cacheBytes := range []int64{20_000, 1 << 20} {
		m := &parallelMachine{harness: *newHarness(t, cacheBytes)}
		m.store.limits.blockBytes, m.store.limits.pageBytes, m.store.limits.inlineBytes, m.store.limits.emptyRangeSteps = 400, 600, 200, 2
		m.partitions.Store(&[]*Partition{m.openEmpty(0, parallelRouteCount)})
		m.generateVersions()
		var group sync.WaitGroup
		for _, run := range []func(*harness){m.applyVersions, m.rewriteUntilDone, m.readUntilDone, m.readUntilDone, m.readUntilDone} {
			group.Go(func() {
				defer m.isDone.Store(true)
				run(new(m.harness))
			})
		}
		group.Wait()
		require.EqualValues(t, parallelVersionCount, m.applied.Load())
	}
}

func (m *parallelMachine) generateVersions() {
	for commit := hlc.Timestamp(1); commit <= parallelVersionCount; commit++ {
		version := makeVersion(Delete, commit, nil)
		switch rand.IntN(4) {
		case 0:
			version = makeVersion(Put, commit, makeRow(int64(commit), rand.IntN(30)))
		case 1:
			version = makeVersion(Delta, commit, row.AppendInteger(nil, 1, 1))
		}
		number := rand.IntN(parallelRouteCount)
		m.rows[number], m.numbers = append(m.rows[number], version), append(m.numbers, number)
	}
}

func findPartition(partitions []*Partition, number int) int {
	return slices.IndexFunc(partitions, func(p *Partition) bool { return p.Span().Contains(makeRoute(number)) })
}

func (m *parallelMachine) applyVersions(h *harness) {
	var appliedCounts [parallelRouteCount]int
	for count, number := range m.numbers {
		for m.readCount.Load() < int64(count/2) && !m.isDone.Load() {
			runtime.Gosched()
		}
		partitions := *m.partitions.Load()
		index := findPartition(partitions, number)
		p := partitions[index]
		p.Apply(makeKey(1, number), m.rows[number][appliedCounts[number]])
		appliedCounts[number]++
		m.applied.Add(1)

		switch action := rand.IntN(600); {
		case action == 0 && number > parseRoute(p.Span().Start):
			partitions = slices.Concat(partitions[:index], p.Split([][]byte{makeRoute(number)}), partitions[index+1:])
		case action == 1 && index > 0:
			partitions = slices.Concat(partitions[:index-1], []*Partition{Merge(partitions[index-1 : index+1])}, partitions[index+1:])
		case action == 2:
			partitions = slices.Concat(partitions[:index], []*Partition{h.open(p.Export())}, partitions[index+1:])
		}
		m.partitions.Store(&partitions)
	}
}

func (m *parallelMachine) rewriteUntilDone(h *harness) {
	for horizon := hlc.Timestamp(0); !m.isDone.Load(); runtime.Gosched() {
		if m.applied.Load() >= horizon+300 {
			horizon += 200
			partitions := *m.partitions.Load()
			h.flush(horizon, partitions...)
			h.compact(horizon, partitions...)
		}
	}
}

func (m *parallelMachine) readUntilDone(h *harness) {
	for ; !m.isDone.Load(); runtime.Gosched() {
		snapshot, number := m.applied.Load(), rand.IntN(parallelRouteCount)
		partitions := *m.partitions.Load()
		p := partitions[findPartition(partitions, number)]
		end, reverse, after := min(number+rand.IntN(40)+1, parseRoute(p.Span().End)), rand.IntN(2) == 0, max(snapshot, 10)-10

		value := h.get(p, &Read{Snapshot: snapshot}, makeKey(1, number))
		entries := h.scan(p, &Read{Snapshot: snapshot}, makeSpan(1, number, end), reverse, 5)
		changed := h.hasChanged(p, &Read{}, makeSpan(1, number, end), after, snapshot)
		if p.OldestSnapshot() > after {
			continue
		}
		var expected []entry
		for scanned := number; scanned < end; scanned++ {
			if expectedValue := m.rows[scanned].resolve(&Read{Snapshot: snapshot}); expectedValue != nil {
				expected = append(expected, entry{makeKey(1, scanned), expectedValue})
			}
		}
		if reverse {
			slices.Reverse(expected)
		}
		require.Equal(h.t, m.rows[number].resolve(&Read{Snapshot: snapshot}), value)
		require.Equal(h.t, expected, entries)
		require.Equal(h.t, slices.ContainsFunc(m.numbers[after:snapshot], func(written int) bool { return written >= number && written < end }), changed)
		m.readCount.Add(1)
	}
}

func TestRowAppliedDuringAScanIsNotRememberedAsAbsent(t *testing.T) {
	for _, laterCount := range []int{0, 2 * recentRowCount} {
		h := newHarness(t, 1<<20)
		p, span := h.openEmpty(0, 1000), makeSpan(1, 0, 100)
		putRows(p, 0, 1, 10)
		deleteRows(p, 1, 50, 10)
		deleteRows(p, 51, 100, 10)
		p.Freeze()
		putRows(p, 999, 1000, 10)
		p.Scan(&Read{Snapshot: hlc.Max}, span, false, func(_, _ []byte) bool {
			putRows(p, 50, 51, 20)
			putRows(p, 100, 100+laterCount, 20)
			return true
		})
		require.Equal(t, 2, h.countRows(p, span))
	}
}
