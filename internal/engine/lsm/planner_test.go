package lsm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
)

// addRuns flushes runCount runs of the first rowCount rows.
func (h *harness) addRuns(p *Partition, runCount, rowCount int, commit hlc.Timestamp) {
	start := parseRoute(p.Span().Start)
	for run := range hlc.Timestamp(runCount) {
		putRandomRows(p, start, start+rowCount, commit+run)
		h.flush(commit+run, p)
	}
}

func TestSmallCompactionsRunDuringALargeOne(t *testing.T) {
	const rowCount = 20_000
	h, retention := newHarness(t, 1<<26), Retention{Horizon: 100}
	partitions := []*Partition{h.openEmpty(0, rowCount), h.openEmpty(rowCount, 2*rowCount)}
	planCompaction := func(running *Compaction) *Compaction {
		return h.store.PlanCompaction([]*View{partitions[0].GetView(), partitions[1].GetView()}, retention, running)
	}
	countRuns := func(index int) int { return len(partitions[index].GetView().segments[0].layers) }
	h.addRuns(partitions[0], 4, rowCount, 10)
	large := planCompaction(nil)
	require.True(t, large.IsLarge)
	h.addRuns(partitions[1], 4, rowCount, 10)
	require.Nil(t, planCompaction(large), "one large compaction runs at a time")

	h.addRuns(partitions[0], 6, 10, 20)
	small := planCompaction(large)
	require.False(t, small.IsLarge)
	h.runCompaction(small, retention, partitions)
	require.Equal(t, 5, countRuns(0))
	h.runCompaction(large, retention, partitions)
	require.Equal(t, 2, countRuns(0))
	require.Equal(t, rowCount, h.countRows(partitions[0], makeSpan(1, 0, rowCount)))

	h.runCompaction(planCompaction(nil), retention, partitions)
	require.Equal(t, 1, countRuns(1))
}

// BenchmarkUnchangedPartitions measures the periodic work of a node whose partitions, of three runs each, do not change.
func BenchmarkUnchangedPartitions(b *testing.B) {
	for _, partitionCount := range []int{2500, 25_000} {
		h := newHarness(b, 1<<30)
		var partitions []*Partition
		for number := range partitionCount {
			partitions = append(partitions, h.openEmpty(3*number, 3*number+3))
		}
		for run := range 3 {
			for number, p := range partitions {
				putRows(p, 3*number+run, 3*number+run+1, 10)
			}
			h.flush(10, partitions...)
		}
		var descriptors []*Descriptor
		for _, p := range partitions {
			descriptors = append(descriptors, p.GetDescriptor())
		}
		b.Run(fmt.Sprintf("PlanCompaction/%d", partitionCount), func(b *testing.B) {
			for b.Loop() {
				require.Nil(b, h.planCompaction(10, partitions...))
			}
		})
		b.Run(fmt.Sprintf("WarmCache/%d", partitionCount), func(b *testing.B) {
			for b.Loop() {
				_, err := h.store.WarmCache(b.Context(), descriptors)
				require.NoError(b, err)
			}
		})
	}
}
