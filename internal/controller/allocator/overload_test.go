package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

// newUniformCluster returns nodes of which the first ownerCount have 400 ranges each.
func newUniformCluster(t *testing.T, nodeCount, ownerCount int) *testCluster {
	groups := make([]keys.GroupID, 400*ownerCount)
	for index := range groups {
		groups[index] = keys.FirstUserID + keys.GroupID(index)
	}
	c := newTestCluster(t, nodeCount, groups, func(index int) uint64 { return uint64(1 + index/400) })
	c.state.NextEpoch += uint64(len(groups))
	return c
}

// observeNode reports 10 operations on each of the first usedCount ranges of a node.
func (c *testCluster) observeNode(index, usedCount int, utilization float64, requests *cluster.RequestLoad) {
	heartbeat := &cluster.Heartbeat{
		IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(utilization * float64(cluster.HeartbeatInterval)), Requests: requests,
	}
	for offset := range usedCount {
		heartbeat.Partitions = append(heartbeat.Partitions, &cluster.PartitionLoad{Id: uint64(1 + 400*index + offset), OperationCount: 10})
	}
	c.tracker.Observe(c.now, c.state.Nodes[index], heartbeat)
}

// The node refuses most requests, and those that it serves touch a few of its ranges.
func TestOverloadedNodeShedsMostRangesWholeInOnePlan(t *testing.T) {
	c := newUniformCluster(t, 12, 1)
	for range 20 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		c.observeNode(0, 20, 1, &cluster.RequestLoad{ArrivalCount: 2200, CompletedCount: 200, RefusedCount: 2000})
	}
	plan := c.applyPlan()
	require.GreaterOrEqual(t, len(plan), 200)
	require.Less(t, len(plan), 400)
	targets := map[uint64]bool{}
	for _, reshape := range plan {
		require.Len(t, reshape.Subranges, 1)
		targets[reshape.Subranges[0].Owner] = true
	}
	require.Len(t, targets, 11)
}

// runWithBusyNode returns the number of moves while the first of four equal nodes has a queue and no idle time.
func runWithBusyNode(t *testing.T, busyTime time.Duration) (moveCount int) {
	c := newUniformCluster(t, 4, 4)
	for elapsed := -10 * time.Second; elapsed < 10*time.Second && moveCount == 0; elapsed += cluster.HeartbeatInterval {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index := range 4 {
			requests, utilization := &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000}, 0.65
			if index == 0 && elapsed >= 0 && elapsed < busyTime {
				requests.QueueDelayNanos, utilization = int64(100*time.Millisecond), 1
			}
			c.observeNode(index, 400, utilization, requests)
		}
		moveCount = len(c.applyPlan())
	}
	return moveCount
}

func TestOnlyLastingSaturationMovesRanges(t *testing.T) {
	require.Zero(t, runWithBusyNode(t, 700*time.Millisecond))
	require.Positive(t, runWithBusyNode(t, 5*time.Second))
}

func TestNewControllerKnowsRangeLoadsAfterOneReport(t *testing.T) {
	c := newUniformCluster(t, 1, 1)
	c.observeNode(0, 400, 0.8, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000})
	require.InDelta(t, 0.64, c.tracker.TakeSnapshot(c.now, c.state.State, func(uint64) bool { return true }).Nodes[0].Load, 0.01)
}

func TestReplacementWaitsForRangesOfFailedNode(t *testing.T) {
	c := newUniformCluster(t, 5, 4)
	c.state.SetLiveState(4, cluster.NodeState_SEALING)
	for range 20 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index := range 3 {
			c.observeNode(index, 400, 0.6, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000})
		}
		c.observeNode(4, 0, 0, nil)
		require.Empty(t, c.applyPlan())
	}
	for _, orphan := range c.state.Ranges[1200:] {
		orphan.Owner = 1
	}
	require.NotEmpty(t, c.applyPlan(), "the replacement got no orphan, and takes its share")
}

// The first node has all the data. Its load differs from another's by more than the mean, but is below the target.
func TestUnevenSizesMoveNothingInBusyCluster(t *testing.T) {
	c := newUniformCluster(t, 3, 3)
	for _, pinned := range c.state.Ranges[:400] {
		pinned.IsPinned = true
	}
	for range 50 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index, utilization := range []float64{0.7, 0.7, 0.35} {
			c.observeNode(index, 400, utilization, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000})
		}
		require.Empty(t, c.applyPlan())
	}
}

// The first node has 1.3 times the target load, long after the last node has joined.
func TestLastingModerateExcessIsLevelled(t *testing.T) {
	c := newUniformCluster(t, 4, 4)
	report := func(reportCount int, firstUtilization float64) (moveCount int) {
		for range reportCount {
			c.now = c.now.Add(cluster.HeartbeatInterval)
			for index, utilization := range []float64{firstUtilization, 0.6, 0.6, 0.6} {
				c.observeNode(index, 400, utilization, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000})
			}
			if moveCount = len(c.applyPlan()); moveCount > 0 {
				break
			}
		}
		return moveCount
	}
	require.Zero(t, report(1, 0.6))
	c.now = c.now.Add(2 * returnDelay)
	require.Zero(t, report(100, 0.6))
	require.Zero(t, report(10, 0.85), "a collection")
	require.Zero(t, report(50, 0.6))
	require.Greater(t, report(80, 0.81), 40)
}
