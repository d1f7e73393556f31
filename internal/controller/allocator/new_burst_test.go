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
	move := Reshape{Inputs: []*cluster.Range{c.state.Ranges[rangeIndex]}, Subranges: []draft.Subrange{{Owner: target}}, Reason: ReasonNewNode}
	intent, err := c.state.AddIntent(move.Inputs, move.Subranges)
	require.NoError(c.t, err)
	c.tracker.RecordIntent(c.now, intent, move)
	return intent
}

// reportEarlyBurst reports 48 requests in 8 ms for the first range.
func (c *testCluster) reportEarlyBurst(nodeIndex int) {
	burst := &cluster.Burst{RangeId: 1, RequestRate: 6000}
	for range minBurstRouteCount {
		burst.Routes = append(burst.Routes, getRoute(7, c.random.IntN(1000)))
	}
	c.now = c.now.Add(cluster.HeartbeatInterval)
	c.tracker.Observe(c.now, c.state.Nodes[nodeIndex], &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval), Bursts: []*cluster.Burst{burst}})
}

func TestNewHotRangeIsSplitOverMostNodesWithoutBacklog(t *testing.T) {
	c := newSteadyCluster(t, 32)
	c.reportQueues(4, 4, 400)
	c.reportEarlyBurst(0)
	plan := c.applyPlan()
	require.Len(t, plan, 1)
	require.GreaterOrEqual(t, len(plan[0].Subranges), 24)
	for index, subrange := range plan[0].Subranges {
		require.NotContains(t, []uint64{2, 3, 4}, subrange.Owner)
		require.Less(t, plan[0].Shares[index], 0.1)
	}
}

func TestBurstIsSplitAfterScalingInAdvance(t *testing.T) {
	c := newUniformCluster(t, 32, 1)
	for range 20 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index := range c.state.Nodes {
			c.observeNode(index, 0, 0, &cluster.RequestLoad{ArrivalCount: uint64(index % 2)})
		}
		require.Empty(t, c.applyPlan())
	}
	c.reportEarlyBurst(0)
	require.Len(t, c.applyPlan(), 1)
}

func TestBurstAfterMoveIsSplitAtSecondReport(t *testing.T) {
	c := newUniformCluster(t, 8, 1)
	for range 50 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		c.observeNode(0, 10, 0.5, &cluster.RequestLoad{ArrivalCount: 300, CompletedCount: 300})
	}
	c.observeNode(1, 0, 0, nil)
	require.True(t, c.tracker.TakeUrgency(), "the target has joined")
	c.state.AcceptIntent(c.startMove(0, 2).Id, []uint64{1})
	c.reportEarlyBurst(1)
	require.False(t, c.tracker.TakeUrgency(), "one report may be the backlog of the move")
	c.reportEarlyBurst(1)
	require.True(t, c.tracker.TakeUrgency())
	require.GreaterOrEqual(t, len(c.applyPlan()[0].Subranges), 7)
}

func TestOtherMovesWaitForBurstInTransit(t *testing.T) {
	c := newSteadyCluster(t, 8)
	c.reportEarlyBurst(0)
	require.Len(t, c.applyPlan(), 1)
	c.state.SetLiveState(8, cluster.NodeState_DRAINING)
	c.reportQueues(2, 0, 0)
	require.Empty(t, c.applyPlan())
	c.reportQueues(3, 0, 0)
	require.NotEmpty(t, c.applyPlan())
}
