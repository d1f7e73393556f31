package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// newSaturatedCluster returns eight nodes that refuse requests, of which two lose some CPU time, and one that has not reported yet.
func newSaturatedCluster(t *testing.T) *testCluster {
	c := newUniformCluster(t, 9, 8)
	for reportIndex := range 60 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index, node := range c.state.Nodes[:8] {
			heartbeat := &cluster.Heartbeat{
				IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(95 * time.Millisecond),
				Requests: &cluster.RequestLoad{ArrivalCount: 1500, CompletedCount: 1000, RefusedCount: 500, QueueDelayNanos: int64(400 * time.Millisecond)},
			}
			if index < 2 && reportIndex > 20 {
				heartbeat.StolenShare = 0.2
			}
			for offset := range 400 {
				heartbeat.Partitions = append(heartbeat.Partitions, &cluster.PartitionLoad{Id: uint64(1 + 400*index + offset), OperationCount: 10})
			}
			c.tracker.Observe(c.now, node, heartbeat)
		}
		c.tracker.TakeSnapshot(c.now, c.state.State, func(id uint64) bool { return id <= 8 })
	}
	return c
}

func TestQueuesOfSaturatedClusterLimitNoNode(t *testing.T) {
	c := newSaturatedCluster(t)
	for _, node := range c.tracker.TakeSnapshot(c.now, c.state.State, func(id uint64) bool { return id <= 8 }).Nodes {
		require.False(t, node.isLimited())
	}
}

func TestNewNodeOfSaturatedClusterGetsOnlyItsFirstStage(t *testing.T) {
	c := newSaturatedCluster(t)
	c.observeNode(8, 0, 0, nil)
	var movedLoad float64
	for _, reshape := range c.applyPlan() {
		movedLoad += reshape.Load
	}
	require.InEpsilon(t, firstStageShare*testConfig.TargetUtilization, movedLoad, 0.2)
}

func TestSaturatedClusterSplitsOnlyNewHotRanges(t *testing.T) {
	c := newSaturatedCluster(t)
	backlog := &cluster.Burst{RangeId: 2, RequestRate: 6000, Routes: [][]byte{getRoute(7, 1), getRoute(7, 2)}}
	require.False(t, c.tracker.observeBursts(c.now, c.state.Nodes[0].Id, []*cluster.Burst{backlog}))
	c.reportEarlyBurst(0)
	require.Equal(t, c.now, c.tracker.ranges[1].burstAt)
}

// The first node completes as much as half of the others, but also has a backlog of retries.
func TestNodeThatRefusesRetriesAtTargetLoadShedsRanges(t *testing.T) {
	c := newUniformCluster(t, 8, 8)
	var plan []Reshape
	for reportIndex := 0; reportIndex < 60 && len(plan) == 0; reportIndex++ {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index := range c.state.Nodes {
			requests := &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000}
			if index == 0 && reportIndex >= 40 {
				requests.RefusedCount, requests.QueueDelayNanos = 10_000, int64(400*time.Millisecond)
			}
			c.observeNode(index, 400, 0.65-0.15*float64(index%2), requests)
		}
		plan = c.applyPlan()
	}
	require.InDelta(t, 160, len(plan), 80)
	for _, reshape := range plan {
		require.EqualValues(t, 1, reshape.Inputs[0].Owner)
	}
}

func TestSaturatedNodeShedsRangesToNodesWithIntermittentQueues(t *testing.T) {
	c := newUniformCluster(t, 8, 8)
	var plan []Reshape
	for reportIndex := 0; reportIndex < 80 && len(plan) == 0; reportIndex++ {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index := range c.state.Nodes {
			utilization, requests := 0.5, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000}
			if reportIndex%10 < 6 {
				requests.QueueDelayNanos = int64(25 * time.Millisecond)
			}
			if index == 0 && reportIndex >= 40 {
				utilization, requests.RefusedCount, requests.QueueDelayNanos = 0.95, 1000, int64(400*time.Millisecond)
			}
			c.observeNode(index, 400, utilization, requests)
		}
		plan = c.applyPlan()
	}
	require.NotEmpty(t, plan)
	for _, reshape := range plan {
		require.EqualValues(t, 1, reshape.Inputs[0].Owner)
	}
}
