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
	require.GreaterOrEqual(t, len(plan[0].Pieces), 6)
	for _, piece := range plan[0].Pieces {
		require.NotEqualValues(t, 2, piece.Owner)
	}
}
