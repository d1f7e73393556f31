package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// newSteadyCluster returns nodes that have used half of their core for 5 s.
func newSteadyCluster(t *testing.T, nodeCount int) *testCluster {
	c := newUniformCluster(t, nodeCount, nodeCount)
	c.reportQueues(50, 0, 0)
	return c
}

// reportQueues makes the first queuedCount nodes report a queue and completedCount of 300 arrivals, with unchanged CPU time.
func (c *testCluster) reportQueues(reportCount, queuedCount int, completedCount uint64) {
	for range reportCount {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index := range c.state.Nodes {
			requests, usedCount := &cluster.RequestLoad{ArrivalCount: 300, CompletedCount: 300}, 400
			if index < queuedCount {
				requests.CompletedCount, requests.QueueDelayNanos, usedCount = completedCount, int64(200*time.Millisecond), 100
			}
			c.observeNode(index, usedCount, 0.5, requests)
		}
	}
}

func (c *testCluster) startMove(rangeIndex int, target uint64) *cluster.Intent {
	move := Reshape{Inputs: []*cluster.Range{c.state.Ranges[rangeIndex]}, Pieces: []draft.Piece{{Owner: target}}, Reason: ReasonNewNode}
	intent, err := c.state.AddIntent(move.Inputs, move.Pieces)
	require.NoError(c.t, err)
	c.tracker.RecordIntent(c.now, intent, move)
	return intent
}

func TestSlowNodeShedsHottestRangesWithMoveInTransit(t *testing.T) {
	c := newSteadyCluster(t, 4)
	c.startMove(399, 2)
	c.reportQueues(3, 1, 200)
	plan := c.applyPlan()
	require.Len(t, plan, maxShedCount)
	for _, reshape := range plan {
		require.Equal(t, ReasonSlowNode, reshape.Reason)
		require.LessOrEqual(t, reshape.Inputs[0].Id, uint64(100))
	}
	require.Empty(t, c.applyPlan(), "the next moves need new reports")
}

func TestShrinkingOrSharedQueueMovesNothing(t *testing.T) {
	c := newSteadyCluster(t, 4)
	c.reportQueues(12, 1, 400)
	require.Empty(t, c.applyPlan())
	c.reportQueues(12, 2, 200)
	require.Empty(t, c.applyPlan())
}
