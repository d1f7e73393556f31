package autoscaler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/controller/load"
)

const testCacheBytes = 600 << 20

// listNodeCounts returns the distinct node counts of 50 minutes at requestRate, whose CPU time needs one node.
func listNodeCounts(count int, requestRate float64, indexBytes int64, getMissesPerRequest func(count int) float64) []int {
	start, counts := time.Unix(0, 0), []int{count}
	autoscaler := New(start, testConfig, nil)
	for elapsed := time.Duration(0); elapsed < 50*time.Minute; elapsed += time.Second {
		bounds := autoscaler.Decide(start.Add(elapsed), Demand{
			OfferedLoad: 0.5, RequestRate: requestRate, CompletionRate: requestRate, CoresPerNode: 1, NodeCount: count,
			Cache: load.Cache{
				NodeCount: count, CapacityBytes: int64(count) * testCacheBytes, IndexBytes: indexBytes,
				RequestRate: requestRate, MissRate: requestRate * getMissesPerRequest(count),
			},
		})
		count = min(max(count, bounds.Floor), bounds.Ceiling)
		counts = append(counts, count)
	}
	return slices.Compact(counts)
}

func TestIndexBytesBoundTheNodeCount(t *testing.T) {
	getNoMisses := func(int) float64 { return 0 }
	require.Equal(t, []int{50, 4}, listNodeCounts(50, 3000, testCacheBytes, getNoMisses))
	require.Equal(t, []int{50, 11}, listNodeCounts(50, 3000, 3.5*testCacheBytes, getNoMisses))
	require.Equal(t, []int{4, 11}, listNodeCounts(4, 3000, 3.5*testCacheBytes, getNoMisses))
	require.Equal(t, []int{4, testConfig.MaxNodes}, listNodeCounts(4, 3000, 1000*testCacheBytes, getNoMisses))
}

func TestNodesAreAddedWhileTheyReduceMisses(t *testing.T) {
	getFallingMisses := func(count int) float64 { return 50 / float64(count*count) }
	require.Equal(t, []int{4, 6, 9}, listNodeCounts(4, 3000, 0, getFallingMisses))
	require.Equal(t, []int{4}, listNodeCounts(4, 100, 0, getFallingMisses), "few misses per second")
	require.Equal(t, []int{4, 6, 4}, listNodeCounts(4, 3000, 0, func(int) float64 { return 3 }), "the step has no effect")
}
