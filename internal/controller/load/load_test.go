package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// measureQueueingNode returns a node whose requests have waited 50 ms for a second.
func measureQueueingNode(cores, usedCores float64) *Node {
	node := &Node{Cores: cores}
	for index := range 10 {
		node.Observe(time.Unix(0, 0).Add(time.Duration(index)*cluster.HeartbeatInterval), &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(usedCores * float64(cluster.HeartbeatInterval)),
			Requests: &cluster.RequestLoad{ArrivalCount: 3000, CompletedCount: 3000, QueueDelayNanos: int64(50 * time.Millisecond)},
		})
	}
	return node
}

func TestLargeNodeIsSaturatedBeforeItUsesAllCores(t *testing.T) {
	node := measureQueueingNode(32, 3)
	require.True(t, node.IsSaturated)
	require.GreaterOrEqual(t, node.Served+node.Waiting, 32.0)
}

func TestLockWaitsAreNotLoad(t *testing.T) {
	node := measureQueueingNode(2, 0.4)
	require.False(t, node.IsSaturated)
	require.Less(t, node.Served+node.Waiting, 0.4)
}

func TestRemoveOverheadDiscountsOnlyCheapRequestsOnNodesWithIdleTime(t *testing.T) {
	require.InDelta(t, 0.25, RemoveOverhead(0.5, 1, 2000), 0.001)
	require.InDelta(t, 0.4, RemoveOverhead(0.5, 1, 50), 0.001)
	require.InDelta(t, 2, RemoveOverhead(2, 2, 30_000), 0.001)
	require.Less(t, RemoveOverhead(0.05, 1, 0), 0.003)
}

// Otherwise the first requests after a bulk load look like an overload, and their range is split.
func TestBulkLoadDoesNotRaiseCostOfLaterRequests(t *testing.T) {
	node := &Node{Cores: 1}
	for index := range 50 {
		node.Observe(time.Unix(0, 0).Add(time.Duration(index)*cluster.HeartbeatInterval), &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval), Requests: &cluster.RequestLoad{ArrivalCount: 1},
		})
	}
	require.InEpsilon(t, AssumedRequestCost.Seconds(), node.GetArrivalCost(), 0.25)
}
