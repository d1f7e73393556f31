package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// measureQueueingNode returns the demand of one node whose requests have waited 50 ms for a second.
func measureQueueingNode(t *testing.T, cores, usedCores float64) Demand {
	tracker, node := NewTracker(resolveConfig(t)), &cluster.Node{Id: 1, Cores: cores}
	for index := range 10 {
		tracker.Observe(time.Unix(0, 0).Add(time.Duration(index)*cluster.HeartbeatInterval), node, &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(usedCores * float64(cluster.HeartbeatInterval)),
			Requests: &cluster.RequestLoad{ArrivalCount: 3000, CompletedCount: 3000, QueueDelayNanos: int64(50 * time.Millisecond)},
		})
	}
	return tracker.MeasureDemand([]*cluster.Node{node})
}

func TestLargeNodeIsSaturatedBeforeItUsesAllCores(t *testing.T) {
	demand := measureQueueingNode(t, 32, 3)
	require.True(t, demand.IsSaturated)
	require.GreaterOrEqual(t, demand.OfferedLoad, 32.0)
}

func TestLockWaitsAreNotLoad(t *testing.T) {
	demand := measureQueueingNode(t, 2, 0.4)
	require.False(t, demand.IsSaturated)
	require.Less(t, demand.OfferedLoad, 0.4)
}
