package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckSpanning(t *testing.T) {
	checkCounters := func(nodeCount int, singleNodeCount, multiNodeCount int64) error {
		summary := Summary{Cluster: []ClusterStatus{
			{ComputeNodeCount: nodeCount, PartitionCount: 32, Counters: map[string]int64{"multi_node_commits": 1e6}},
			{Counters: map[string]int64{"single_node_commits": singleNodeCount, "multi_node_commits": 1e6 + multiNodeCount}},
		}}
		return summary.CheckSpanning(1)
	}
	require.NoError(t, checkCounters(4, 2500, 7500))
	require.EqualError(t, checkCounters(4, 7000, 3000), "30.0% of 10000 commits were on several nodes, expected at least 37.5%")
	require.Error(t, checkCounters(1, 10000, 0))
	require.NoError(t, checkCounters(4, 100, 0))
}
