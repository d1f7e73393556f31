package allocator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

// testCluster runs the allocator in a closed loop on one-core nodes. Each table is a partition group, and the first route of a
// transaction selects its coordinator.
type testCluster struct {
	t       *testing.T
	state   *draft.Draft
	tracker *Tracker
	random  *rand.Rand
	now     time.Time
	// drawRoutes returns those of one transaction. Each costs its owner useCost.
	drawRoutes func() [][]byte
	useCost    time.Duration
	// participantCount is the mean number of nodes of a transaction, and loads holds that of each node, in the last report.
	participantCount float64
	loads            map[uint64]float64
	planCount        int
}

func newTestCluster(t *testing.T, nodeCount int, groups []keys.GroupID, getOwner func(index int) uint64) *testCluster {
	state := draft.New(&cluster.State{NextNodeId: 1, NextEpoch: 100, Counters: &cluster.Counters{}})
	for token := range byte(nodeCount) {
		state.Register(&cluster.RegisterRequest{Cores: 1, Token: []byte{token}})
	}
	for index, group := range groups {
		added := &cluster.Range{Id: uint64(index + 1), Owner: getOwner(index), Start: keys.AppendGroup(nil, group), End: keys.AllRoutes().End}
		if index > 0 {
			state.Ranges[index-1].End = added.Start
		}
		state.Ranges = append(state.Ranges, added)
	}
	state.Ranges[0].Start = keys.AllRoutes().Start
	return &testCluster{t: t, state: state, tracker: NewTracker(testConfig), random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(0, 0)}
}

func getGroupRoute(group keys.GroupID, elements ...int) []byte {
	route := append(keys.AppendGroup(nil, group), getRoute(elements...)[keys.GroupLength:]...)
	keys.SetShard(route)
	return route
}

// reportLoad draws a few transactions, which stand for all of one heartbeat interval.
func (c *testCluster) reportLoad(rate float64) {
	const drawCount = 64
	count := uint64(rate * cluster.HeartbeatInterval.Seconds() / drawCount)
	heartbeats, partitions := map[uint64]*cluster.Heartbeat{}, map[uint64]*cluster.PartitionLoad{}
	for _, node := range c.state.Nodes {
		heartbeats[node.Id] = &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), RoundTripNanos: int64(3 * time.Millisecond), Requests: &cluster.RequestLoad{},
		}
	}
	c.loads, c.participantCount = map[uint64]float64{}, 0
	for range drawCount {
		routes, sampled, isParticipant := c.drawRoutes(), &cluster.TransactionSample{}, map[uint64]bool{}
		coordinator := c.state.Ranges[c.state.FindRangeIndex(routes[0])].Owner
		for _, route := range routes {
			used := c.state.Ranges[c.state.FindRangeIndex(route)]
			if partitions[used.Id] == nil {
				partitions[used.Id] = &cluster.PartitionLoad{Id: used.Id}
				heartbeats[used.Owner].Partitions = append(heartbeats[used.Owner].Partitions, partitions[used.Id])
			}
			partitions[used.Id].OperationCount += count
			partitions[used.Id].Samples = append(partitions[used.Id].Samples, &cluster.Access{Low: route, High: route})
			sampled.Uses = append(sampled.Uses, &cluster.RouteUse{Route: route, IsLock: true})
			c.loads[used.Owner] += c.useCost.Seconds() * rate / drawCount
			if used.Owner != coordinator && !isParticipant[used.Owner] {
				c.loads[used.Owner] += 80e-6 * rate / drawCount
				c.loads[coordinator] += 80e-6 * rate / drawCount
			}
			isParticipant[used.Owner] = true
		}
		c.participantCount += float64(len(isParticipant)) / drawCount
		heartbeats[coordinator].Transactions = append(heartbeats[coordinator].Transactions, sampled)
		heartbeats[coordinator].Requests.ArrivalCount += count
	}
	for _, node := range c.state.Nodes {
		heartbeat, offered := heartbeats[node.Id], c.loads[node.Id]
		heartbeat.CpuNanos = int64(min(1, 2*offered/(1+offered)) * float64(cluster.HeartbeatInterval))
		heartbeat.Requests.CompletedCount = uint64(float64(heartbeat.Requests.ArrivalCount) / max(offered, 1))
		heartbeat.Requests.RefusedCount = heartbeat.Requests.ArrivalCount - heartbeat.Requests.CompletedCount
		c.tracker.Observe(c.now, node, heartbeat)
	}
}

// applyPlan completes the intents of one plan at once, and returns them.
func (c *testCluster) applyPlan() []Reshape {
	plan := c.tracker.TakeSnapshot(c.now, c.state.State, func(uint64) bool { return true }).Plan()
	for _, reshape := range plan {
		intent, err := c.state.AddIntent(reshape.Inputs, reshape.Subranges)
		require.NoError(c.t, err)
		c.tracker.RecordIntent(c.now, intent, reshape)
		var acquired []uint64
		for _, output := range intent.Outputs {
			acquired = append(acquired, output.Id)
		}
		c.state.AcceptIntent(intent.Id, acquired)
	}
	return plan
}

func (c *testCluster) runLoad(rate float64, duration time.Duration) {
	for index := range duration / cluster.HeartbeatInterval {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		c.reportLoad(rate)
		if index%2 == 1 {
			continue
		}
		if plan := c.applyPlan(); len(plan) > 0 {
			c.t.Logf("%s: %d intents for %s, at %.2f participants and loads %.2v", c.now.UTC().Format("04:05.0"), len(plan), plan[0].Reason, c.participantCount, c.loads)
			c.planCount++
		}
	}
	c.t.Logf("%d ranges, %.2f participants, loads %.2v", len(c.state.Ranges), c.participantCount, c.loads)
}

func (c *testCluster) getHighestLoad() float64 {
	return slices.Max(slices.Collect(maps.Values(c.loads)))
}
