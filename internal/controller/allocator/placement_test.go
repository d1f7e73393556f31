package allocator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// reportBusyNodes makes the first nodeCount nodes use 0.63 of their cores. Their first ranges have hotCount more operations than 10.
func (c *testCluster) reportBusyNodes(reportCount, nodeCount int, hotCount uint64) {
	for range reportCount {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		for index, node := range c.state.Nodes[:nodeCount] {
			heartbeat := &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(63 * time.Millisecond)}
			for offset := range 400 {
				heartbeat.Partitions = append(heartbeat.Partitions, &cluster.PartitionLoad{Id: uint64(1 + 400*index + offset), OperationCount: 10})
			}
			heartbeat.Partitions[0].OperationCount += hotCount
			c.tracker.Observe(c.now, node, heartbeat)
		}
	}
}

func TestRangesOfBusyFailedNodesGoToAllSurvivors(t *testing.T) {
	const nodeCount, failedCount = 18, 6
	c := newUniformCluster(t, nodeCount, nodeCount)
	c.reportBusyNodes(10, nodeCount, 1700)
	snapshot := c.tracker.TakeSnapshot(c.now, c.state.State, func(id uint64) bool { return id > failedCount })
	hotSuccessors := map[uint64]bool{}
	for index := range failedCount {
		successors := snapshot.ChooseSuccessors(c.state.Ranges[400*index:][:400])
		hotSuccessors[successors[0]] = true
		slices.Sort(successors)
		require.Len(t, slices.Compact(successors), nodeCount-failedCount)
	}
	require.Len(t, hotSuccessors, failedCount)
}

func TestNewNodeOfBusyClusterGetsItsShareInStages(t *testing.T) {
	const fullShare = 8 * 400 / 9
	c := newUniformCluster(t, 9, 8)
	c.reportBusyNodes(30, 8, 0)
	c.observeNode(8, 0, 0, nil)
	movedCount := len(c.applyPlan())
	require.InDelta(t, fullShare/2, movedCount, fullShare/10)
	require.Empty(t, c.applyPlan())
	c.now = c.now.Add(firstStageTime + rampTime)
	require.Greater(t, movedCount+len(c.applyPlan()), fullShare*3/4)
}

// The failed nodes never report to the new controller.
func TestNewControllerSpreadsOrphansOverAllSurvivors(t *testing.T) {
	const nodeCount, survivorCount = 18, 12
	for _, inheritsLoads := range []bool{false, true} {
		c := newUniformCluster(t, nodeCount, nodeCount)
		c.reportBusyNodes(30, nodeCount, 1700)
		loads := c.tracker.GetRangeLoads(c.now)
		c.tracker = NewTracker(testConfig)
		if inheritsLoads {
			c.tracker.InheritRangeLoads(c.now, loads)
		}
		c.reportBusyNodes(5, survivorCount, 1700)
		snapshot := c.tracker.TakeSnapshot(c.now, c.state.State, func(id uint64) bool { return id <= survivorCount })
		orphanCounts, hotSuccessors := map[uint64]int{}, map[uint64]bool{}
		for index := survivorCount; index < nodeCount; index++ {
			successors := snapshot.ChooseSuccessors(c.state.Ranges[400*index:][:400])
			hotSuccessors[successors[0]] = true
			require.NotEqual(t, successors[1], successors[2], "neighbours")
			for _, successor := range successors {
				orphanCounts[successor]++
			}
		}
		require.Len(t, orphanCounts, survivorCount)
		require.Less(t, slices.Max(slices.Collect(maps.Values(orphanCounts))), 2*400*(nodeCount-survivorCount)/survivorCount)
		if inheritsLoads {
			require.Len(t, hotSuccessors, nodeCount-survivorCount)
		}
	}
}

// Two of six nodes fail, and one replacement is ready. See journal/bugs/cluster/intermittent-queues-block-relief.md.
func TestKnownBugFirstReplacementGetsRangesOfSeveralNodes(t *testing.T) {
	const nodeCount, survivorCount, replacement, usedCount = 6, 4, 7, 5
	c := newUniformCluster(t, nodeCount+1, nodeCount)
	reportLoad := func(reportCount, nodeCount int, utilization float64) {
		for range reportCount {
			c.now = c.now.Add(cluster.HeartbeatInterval)
			for index := range nodeCount {
				c.observeNode(index, usedCount, utilization, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000})
			}
		}
	}
	reportLoad(100, nodeCount, 0.63)
	reportLoad(40, survivorCount, 1) // they work off a backlog
	snapshot := c.tracker.TakeSnapshot(c.now, c.state.State, func(id uint64) bool { return id <= survivorCount || id == replacement })
	rangeCounts := map[uint64]int{}
	for index := survivorCount; index < nodeCount; index++ {
		for _, successor := range snapshot.ChooseSuccessors(c.state.Ranges[400*index:][:usedCount]) {
			rangeCounts[successor]++
		}
	}
	require.GreaterOrEqual(t, rangeCounts[replacement], 8, "an even share is 6")
}
