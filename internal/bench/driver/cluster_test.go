package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/stats"
)

func TestNodeBelowAThirdOfTheMeanIsNotLoaded(t *testing.T) {
	var status ClusterStatus
	status.SetNodeLoads([]float64{2.5, 1, 0.375, 0.125})
	require.Equal(t, ClusterStatus{ComputeNodeCount: 4, LoadedNodeCount: 3, Load: 4}, status)
}

func TestClusterFigures(t *testing.T) {
	var samples []ClusterStatus
	putCounts := []int64{0, 100, 200, 1200, 50, 1050} // another controller takes over before the fifth sample
	for second, nodeCount := range []int{4, 4, 120, 230, 230, 4} {
		samples = append(samples, ClusterStatus{
			Offset: time.Duration(second) * time.Second, ComputeNodeCount: nodeCount, LoadedNodeCount: nodeCount,
			Counters: map[string]int64{"storage_requests_put": putCounts[second]}, StorageDollars: float64(putCounts[second]) * 5e-6,
		})
	}
	text := formatClusterChange(samples)
	require.Contains(t, text, "nodes 4 -> 230 -> 4 (588 node-seconds)")
	require.Contains(t, text, "storage_requests_put +2200")
	require.Contains(t, text, "$0.011")
	require.Contains(t, text, "100 at 2 s, 200 at 3 s, 230 at 3 s\n")
	text = formatPhases(samples, Profile{Lead: 2 * time.Second, Hold: 2 * time.Second})
	require.Contains(t, text, "lead, from 0 s: 4.0 nodes, load 0.000 cores, 100 PUT/s")
	require.Contains(t, text, "peak, from 2 s: 230.0 nodes, load 0.000 cores, 1000 PUT/s")

	timeline := []stats.Second{{Max: stats.Infinite}, {Offered: 9}, {Offered: 5, Goodput: 5, P99: 7000}, {Offered: 5, Goodput: 4, Max: stats.Infinite}}
	profile := Profile{Hold: 2 * time.Second, Tail: time.Minute}
	require.Equal(t, "after the peak: back to 4 nodes after 3 s; 1 of 10 requests failed or took over 1 s; 1 seconds had a failure; highest p99 of a second 7.0 ms\n",
		formatTail(samples, timeline, profile))
	require.Contains(t, formatTail(samples[:5], timeline, profile), "still 230 nodes after 2 s")
	require.Empty(t, formatTail(samples[:2], timeline, profile))
}
