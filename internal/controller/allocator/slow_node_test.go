package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// reportPauses makes the first pausedCount nodes report a pause in each heartbeat, and returns the intents of the plans.
func (c *testCluster) reportPauses(reportCount, pausedCount int, pause time.Duration) []Reshape {
	return c.reportOwnedRanges(reportCount, pausedCount, max(cluster.HeartbeatInterval, pause), func(heartbeat *cluster.Heartbeat) {
		heartbeat.PausedNanos = int64(pause)
	})
}

// reportOwnedRanges reports one request for each range. modify changes the heartbeats of the first modifiedCount nodes.
func (c *testCluster) reportOwnedRanges(reportCount, modifiedCount int, interval time.Duration, modify func(*cluster.Heartbeat)) (reshapes []Reshape) {
	for range reportCount {
		c.now = c.now.Add(interval)
		for index, node := range c.state.Nodes {
			heartbeat := &cluster.Heartbeat{IntervalNanos: int64(interval), Requests: &cluster.RequestLoad{}}
			for _, owned := range c.state.Ranges {
				if owned.Owner == node.Id {
					heartbeat.Partitions = append(heartbeat.Partitions, &cluster.PartitionLoad{Id: owned.Id, OperationCount: 1})
					heartbeat.Requests.CompletedCount++
					heartbeat.Requests.ArrivalCount++
					heartbeat.CpuNanos += int64(150 * time.Microsecond)
				}
			}
			if index < modifiedCount {
				modify(heartbeat)
			}
			c.tracker.Observe(c.now, node, heartbeat)
		}
		reshapes = append(reshapes, c.applyPlan()...)
	}
	return reshapes
}

func TestRepeatedlyPausedNodeShedsItsLoadOnce(t *testing.T) {
	c := newUniformCluster(t, 4, 4)
	require.Empty(t, c.reportPauses(30, 0, 0))
	reshapes := c.reportPauses(6, 1, 40*time.Millisecond)
	require.Greater(t, len(reshapes), len(c.state.Ranges)/4*9/10)
	for _, reshape := range reshapes {
		require.Equal(t, ReasonSlowNode, reshape.Reason)
		require.EqualValues(t, 1, reshape.Inputs[0].Owner)
	}
	require.Empty(t, c.reportPauses(30, 1, 40*time.Millisecond))
}

func TestSingleOrSharedPauseMovesNothing(t *testing.T) {
	c := newUniformCluster(t, 4, 4)
	c.reportPauses(30, 0, 0)
	require.Empty(t, c.reportPauses(1, 1, 500*time.Millisecond))
	require.Empty(t, c.reportPauses(20, 0, 0))
	require.Empty(t, c.reportPauses(20, 2, 40*time.Millisecond))
}
