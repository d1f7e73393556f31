package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// reportSteal makes the first affectedCount nodes report stolenShare and queueDelay, and returns the intents of the plans.
func (c *testCluster) reportSteal(reportCount, affectedCount int, stolenShare float32, queueDelay time.Duration) []Reshape {
	return c.reportOwnedRanges(reportCount, affectedCount, cluster.HeartbeatInterval, func(heartbeat *cluster.Heartbeat) {
		heartbeat.StolenShare, heartbeat.Requests.QueueDelayNanos = stolenShare, int64(queueDelay)
	})
}

func newWarmCluster(t *testing.T, nodeCount int) *testCluster {
	c := newUniformCluster(t, nodeCount, nodeCount)
	require.Empty(t, c.reportSteal(30, 0, 0, 0))
	return c
}

func TestNodeWithStolenCoresShedsLoadBeforeItQueues(t *testing.T) {
	c := newWarmCluster(t, 4)
	reshapes := c.reportSteal(40, 1, 0.7, 0)
	require.InDelta(t, 300, len(reshapes), 90)
	for _, reshape := range reshapes {
		require.EqualValues(t, 1, reshape.Inputs[0].Owner)
	}
	require.Empty(t, c.reportSteal(20, 0, 0, 0), "the load does not return at once")
}

func TestQueueWithLittleStealShedsLoadWithinThreeReports(t *testing.T) {
	c := newWarmCluster(t, 4)
	require.Empty(t, c.reportSteal(30, 1, 0.2, 0))
	require.Greater(t, len(c.reportSteal(3, 1, 0.2, 50*time.Millisecond)), 80)
}

func TestStealOnAllNodesMovesNothing(t *testing.T) {
	require.Empty(t, newWarmCluster(t, 4).reportSteal(40, 4, 0.7, 0))
}

func TestBurstAvoidsNodesWithStolenCores(t *testing.T) {
	c := newWarmCluster(t, 8)
	c.reportSteal(30, 2, 0.4, 0)
	c.reportEarlyBurst(0)
	plan := c.applyPlan()
	require.GreaterOrEqual(t, len(plan[0].Subranges), 6)
	for _, subrange := range plan[0].Subranges {
		require.NotEqualValues(t, 2, subrange.Owner)
	}
}

// reportRoundTrips gives the first affectedCount nodes roundTrip. The others report none.
func (c *testCluster) reportRoundTrips(reportCount, affectedCount int, roundTrip time.Duration) []Reshape {
	return c.reportOwnedRanges(reportCount, affectedCount, cluster.HeartbeatInterval, func(heartbeat *cluster.Heartbeat) {
		heartbeat.RoundTripNanos = int64(roundTrip)
	})
}

func TestNodeWhoseRoundTripsGrowShedsLoad(t *testing.T) {
	c := newWarmCluster(t, 4)
	require.Empty(t, c.reportRoundTrips(50, 1, 20*time.Millisecond), "the node is only distant")
	require.Empty(t, c.reportRoundTrips(1, 1, 400*time.Millisecond), "one retransmission")
	reshapes := c.reportRoundTrips(50, 1, 40*time.Millisecond)
	require.Greater(t, len(reshapes), 60)
	for _, reshape := range reshapes {
		require.EqualValues(t, 1, reshape.Inputs[0].Owner)
	}
}

func TestGrowingRoundTripsOfAllNodesMoveNothing(t *testing.T) {
	c := newWarmCluster(t, 4)
	c.reportRoundTrips(10, 4, time.Millisecond)
	require.Empty(t, c.reportRoundTrips(50, 4, 30*time.Millisecond))
}

// A garbage collection delays requests and heartbeats for some tenths of a second.
func TestShortRecurringBacklogsMoveNothing(t *testing.T) {
	c := newWarmCluster(t, 8)
	for range 3 {
		require.Empty(t, c.reportRoundTrips(70, 8, 3*time.Millisecond))
		require.Empty(t, c.reportOwnedRanges(6, 1, cluster.HeartbeatInterval, func(heartbeat *cluster.Heartbeat) {
			heartbeat.RoundTripNanos, heartbeat.Requests.QueueDelayNanos = int64(50*time.Millisecond), int64(100*time.Millisecond)
		}))
	}
}
