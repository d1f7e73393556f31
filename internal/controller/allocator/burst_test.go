package allocator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

// planBurst returns the plan for the range with a burst on the first of eight nodes, which has been using half of its core.
func planBurst(t *testing.T, requestRate float64, drawRoute func(index int) []byte) []Reshape {
	all := keys.AllRoutes()
	state := &cluster.State{NextNodeId: 9, Ranges: []*cluster.Range{
		{Id: 1, Owner: 1, Start: all.Start, End: getRoute(7)}, {Id: 2, Owner: 1, Start: getRoute(7), End: all.End},
	}}
	for id := range uint64(8) {
		state.Nodes = append(state.Nodes, &cluster.Node{Id: id + 1, Cores: 1})
	}
	tracker, now := NewTracker(testConfig), time.Unix(0, 0)
	heartbeat := &cluster.Heartbeat{
		IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval / 2),
		Requests: &cluster.RequestLoad{ArrivalCount: 250, CompletedCount: 250}, Partitions: []*cluster.PartitionLoad{{Id: 1, OperationCount: 1000}},
	}
	for range 100 {
		now = now.Add(cluster.HeartbeatInterval)
		require.False(t, tracker.Observe(now, state.Nodes[0], heartbeat))
	}
	heartbeat.Bursts = []*cluster.Burst{{RangeId: 2, RequestRate: requestRate}}
	for index := range 200 {
		heartbeat.Bursts[0].Routes = append(heartbeat.Bursts[0].Routes, drawRoute(index))
	}
	tracker.Observe(now, state.Nodes[0], heartbeat)
	plan := tracker.TakeSnapshot(now, state, func(uint64) bool { return true }).Plan()
	return slices.DeleteFunc(plan, func(reshape Reshape) bool { return reshape.Inputs[0].Id != 2 })
}

func TestBurstIsSplitBeforeItsOwnerQueues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawSection := func(int) []byte { return getRoute(7, random.IntN(1000)) }
	plan := planBurst(t, 30_000, drawSection)
	require.Len(t, plan, 1)
	require.EqualValues(t, 2, plan[0].Inputs[0].Id)
	require.GreaterOrEqual(t, len(plan[0].Subranges), 7)

	require.Empty(t, planBurst(t, 1000, drawSection), "the owner can serve it")
	require.Empty(t, planBurst(t, 30_000, func(int) []byte { return getRoute(7, 1) }), "one row, or the head of one index")
	require.Empty(t, planBurst(t, 30_000, func(index int) []byte { return getRoute(7, index) }), "increasing keys")
}

// A show that was hot before consists of many ranges, which a scale-in has brought to one node.
func TestSmallBurstsThatTogetherOverloadNodeAreSpread(t *testing.T) {
	c := newUniformCluster(t, 8, 1)
	heartbeat := &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval)}
	for id := range uint64(16) {
		heartbeat.Bursts = append(heartbeat.Bursts, &cluster.Burst{RangeId: id + 1, RequestRate: 1000})
	}
	c.tracker.Observe(c.now, c.state.Nodes[0], heartbeat)
	targets := map[uint64]int{}
	for _, reshape := range c.applyPlan() {
		targets[reshape.Subranges[0].Owner]++
	}
	require.Len(t, targets, 7)
}

func TestBurstOfMovingRangeIsSplitWhenItArrives(t *testing.T) {
	c := newUniformCluster(t, 8, 1)
	move := Reshape{Inputs: c.state.Ranges[:1], Subranges: []draft.Subrange{{Owner: 2}}, Reason: ReasonNewNode}
	intent, err := c.state.AddIntent(move.Inputs, move.Subranges)
	require.NoError(t, err)
	c.tracker.RecordIntent(c.now, intent, move)
	burst := &cluster.Burst{RangeId: 1, RequestRate: 30_000}
	for range 200 {
		burst.Routes = append(burst.Routes, getRoute(7, c.random.IntN(1000)))
	}
	c.tracker.Observe(c.now, c.state.Nodes[0], &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval), Bursts: []*cluster.Burst{burst}})
	for range 5 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		require.True(t, c.tracker.TakeUrgency())
		require.Empty(t, c.applyPlan())
	}
	c.state.AcceptIntent(intent.Id, []uint64{1})
	plan := c.applyPlan()
	require.Len(t, plan, 1)
	require.GreaterOrEqual(t, len(plan[0].Subranges), 7)
}

// An early report shows only a small part of the rate that a burst reaches.
func TestEarlyReportOfBurstIsDividedWidely(t *testing.T) {
	c := newUniformCluster(t, 16, 1)
	burst := &cluster.Burst{RangeId: 1, RequestRate: 3000}
	for range 48 {
		burst.Routes = append(burst.Routes, getRoute(7, c.random.IntN(1000)))
	}
	c.tracker.Observe(c.now, c.state.Nodes[0], &cluster.Heartbeat{
		IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval), Bursts: []*cluster.Burst{burst},
	})
	plan := c.applyPlan()
	require.Len(t, plan, 1)
	require.GreaterOrEqual(t, len(plan[0].Subranges), 14)
}

func TestFirstRequestsOnIdleClusterAreNoBurst(t *testing.T) {
	c := newUniformCluster(t, 4, 1)
	for range 20 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		c.observeNode(0, 0, 0, nil)
		require.Empty(t, c.applyPlan())
	}
	burst := &cluster.Burst{RangeId: 1, RequestRate: 6000}
	for range 48 {
		burst.Routes = append(burst.Routes, getRoute(7, c.random.IntN(1000)))
	}
	c.tracker.Observe(c.now, c.state.Nodes[0], &cluster.Heartbeat{IntervalNanos: int64(cluster.HeartbeatInterval), Bursts: []*cluster.Burst{burst}})
	require.Empty(t, c.applyPlan())
}

// A show lies in two ranges of one node, which reports the burst of only the first.
func TestRangeThatSaturatesSourceOfBurstIsSplitWithinCooldown(t *testing.T) {
	c := newUniformCluster(t, 16, 1)
	c.reportQueues(50, 0, 0)
	hotRange := c.state.Ranges[1]
	c.reportEarlyBurst(0)
	require.Len(t, c.applyPlan(), 1)
	for range 5 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		partition := &cluster.PartitionLoad{Id: hotRange.Id, OperationCount: 8000}
		for range 16 {
			route := getGroupRoute(keys.GetGroup(hotRange.Start), 7, c.random.IntN(1000))
			partition.Samples = append(partition.Samples, &cluster.Access{Low: route, High: route})
		}
		c.tracker.Observe(c.now, c.state.Nodes[0], &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval), Partitions: []*cluster.PartitionLoad{partition},
			Requests: &cluster.RequestLoad{ArrivalCount: 3000, CompletedCount: 600, QueueDelayNanos: int64(200 * time.Millisecond)},
		})
		for _, reshape := range c.applyPlan() {
			if reshape.Inputs[0].Id == hotRange.Id {
				require.GreaterOrEqual(t, len(reshape.Subranges), 10)
				return
			}
		}
	}
	t.Fatalf("range %d was not split within 5 heartbeats", hotRange.Id)
}
