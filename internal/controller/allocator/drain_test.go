package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

// Four one-core nodes. Node 1 has 2,048 evenly loaded ranges, is saturated, and is told to drain.
func TestPlanWithSaturatedDrainingNode(t *testing.T) {
	const nodeCount, rangeCount = 4, 2048
	state := &cluster.State{NextNodeId: nodeCount + 1}
	for id := range uint64(nodeCount) {
		state.Nodes = append(state.Nodes, &cluster.Node{Id: id + 1, Cores: 1})
	}
	for index := range rangeCount {
		state.Ranges = append(state.Ranges, &cluster.Range{Id: uint64(index + 1), Owner: 1, Start: getRoute(index), End: getRoute(index + 1)})
	}
	state.Ranges[0].Start, state.Ranges[rangeCount-1].End = keys.AllRoutes().Start, keys.AllRoutes().End
	tracker, now := NewTracker(testConfig), time.Unix(1000, 0)
	for range 50 {
		var loads []*cluster.PartitionLoad
		for index := range uint64(rangeCount) {
			loads = append(loads, &cluster.PartitionLoad{Id: index + 1, OperationCount: 2})
		}
		now = now.Add(cluster.HeartbeatInterval)
		tracker.Observe(now, state.Nodes[0], &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval),
			Requests: &cluster.RequestLoad{CompletedCount: 1000, QueueDelayNanos: int64(20 * time.Millisecond)}, Partitions: loads,
		})
	}
	state.Nodes[0].State = cluster.NodeState_DRAINING
	require.NotEmpty(t, tracker.TakeSnapshot(now, state, func(uint64) bool { return true }).Plan())
}
