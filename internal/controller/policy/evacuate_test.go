package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/keys"
)

func TestSwampedNodeGivesUpHalfOfItsRangesWhole(t *testing.T) {
	const nodeCount, rangeCount, sampledCount = 12, 400, 20
	state := &cluster.State{NextNodeId: nodeCount + 1}
	for id := range uint64(nodeCount) {
		state.Nodes = append(state.Nodes, &cluster.Node{Id: id + 1, Cores: 1})
	}
	for index := range rangeCount {
		state.Ranges = append(state.Ranges, &cluster.Range{Id: uint64(index + 1), Owner: 1, Start: getRoute(index), End: getRoute(index + 1)})
	}
	state.Ranges[0].Start, state.Ranges[rangeCount-1].End = keys.AllRoutes().Start, keys.AllRoutes().End
	tracker, now := NewTracker(resolveConfig(t)), time.Unix(0, 0)
	for range 20 {
		// The node refuses most requests, and those that it serves touch a few of its ranges.
		var loads []*cluster.PartitionLoad
		for index := range uint64(sampledCount) {
			loads = append(loads, &cluster.PartitionLoad{Id: index + 1, OperationCount: 10})
		}
		now = now.Add(cluster.HeartbeatInterval)
		tracker.Observe(now, state.Nodes[0], &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval),
			Requests: &cluster.RequestLoad{CompletedCount: 200, RefusedCount: 2000}, Partitions: loads,
		})
	}
	plan := tracker.TakeSnapshot(now, state, func(uint64) bool { return true }).Plan(true)
	require.Len(t, plan, rangeCount/2)
	targets := map[uint64]bool{}
	for _, reshape := range plan {
		require.Len(t, reshape.Pieces, 1)
		targets[reshape.Pieces[0].Owner] = true
	}
	require.Len(t, targets, nodeCount-1)
}

func TestEndOfLongOutageIsNotExtrapolated(t *testing.T) {
	var recent history
	var slopes slopeHistory
	start := time.Unix(0, 0)
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 200 * time.Millisecond {
		rate := 400_000.0
		if elapsed > 20*time.Second { // an outage of 20 s, then a recovery over 4 s
			rate *= min(max(elapsed.Seconds()-40, 0)/4, 1)
		}
		recent = recent.add(observation{start.Add(elapsed), rate / 10_000, rate})
		_, growth := recent.estimateTrend(&slopes)
		require.Zero(t, growth, elapsed)
	}
}
