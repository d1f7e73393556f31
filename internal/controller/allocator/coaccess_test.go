package allocator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

func getFirstNode(int) uint64 { return 1 }

// newTenantCluster returns four nodes with eight tables whose keys begin with a tenant, under different column names as in TPC-C.
// A transaction uses one row of one tenant in each.
func newTenantCluster(t *testing.T, tenantCount int, getOwner func(index int) uint64) *testCluster {
	var groups []keys.GroupID
	for index := range keys.GroupID(8) {
		groups = append(groups, keys.FirstUserID+index)
	}
	c := newTestCluster(t, 4, groups, getOwner)
	c.useCost = 100 * time.Microsecond
	c.drawRoutes = func() (routes [][]byte) {
		tenant := c.random.IntN(tenantCount)
		for _, group := range groups {
			routes = append(routes, getGroupRoute(group, tenant, c.random.IntN(1000)))
		}
		return routes
	}
	return c
}

func TestTablesOfOneTenantAreSplitAndMovedTogether(t *testing.T) {
	for _, tenantCount := range []int{8, 10_000} {
		c := newTenantCluster(t, tenantCount, getFirstNode)
		c.runLoad(2560, 20*time.Second)
		require.Less(t, c.participantCount, 1.05)
		require.Less(t, c.getHighestLoad(), 0.8)
		require.LessOrEqual(t, c.planCount, 2)
	}
}

func TestScatteredTablesAreRegroupedByTenant(t *testing.T) {
	c := newTenantCluster(t, 16, func(index int) uint64 { return uint64(1 + index%4) })
	c.runLoad(2560, 40*time.Second)
	require.Less(t, c.participantCount, 1.05)
	require.Less(t, c.getHighestLoad(), 0.8)
}

func TestScatteredTablesThatFitOneNodeAreJoined(t *testing.T) {
	c := newTenantCluster(t, 16, func(index int) uint64 { return uint64(1 + index%4) })
	c.useCost /= 2
	c.runLoad(640, 20*time.Second)
	require.Len(t, c.loads, 1)
	require.Len(t, c.state.Ranges, 8)
	require.Equal(t, 1, c.planCount)
}

// A transaction updates a random row of one table, and inserts a row with a serial ID into each of two others, which have
// two indexes each in the shard of the row.
func TestShardsOfTableAndIndexesStayTogether(t *testing.T) {
	var groups []keys.GroupID
	for index := range keys.GroupID(7) {
		groups = append(groups, keys.NewShardedGroup(keys.FirstUserID+index, keys.ByIntegerRun, 0))
	}
	c := newTestCluster(t, 12, groups, getFirstNode)
	c.useCost = 80 * time.Microsecond
	serial := keys.FirstSpreadInteger
	c.drawRoutes = func() [][]byte {
		serial += 8
		routes := [][]byte{getGroupRoute(groups[0], c.random.IntN(1000))}
		for index, group := range groups[1:] {
			routes = append(routes, getGroupRoute(group, serial+index/3*serial*618/1000))
		}
		return routes
	}
	c.runLoad(640, 5*time.Second)
	c.runLoad(5120, 40*time.Second)
	require.Less(t, c.participantCount, 3.3, "a random placement has 5.5")
	require.Less(t, c.planCount, 8)
	for _, current := range c.state.Ranges {
		require.False(t, isInSpreadShard(current.Start) && len(current.Start) > keys.GroupLength, "%x lies inside a shard", current.Start)
	}
}

// The samples cover only two runs of serial IDs.
func TestShardedRangeIsDividedIntoEqualShards(t *testing.T) {
	group := keys.NewShardedGroup(keys.FirstUserID, keys.ByIntegerRun, 0)
	plan := planOverload(func(index int) *cluster.Access {
		route := getGroupRoute(group, keys.FirstSpreadInteger+index)
		return &cluster.Access{Low: route, High: route}
	})
	require.Len(t, plan, 1)
	require.InDeltaSlice(t, []float64{0.25, 0.25, 0.25, 0.25}, plan[0].Shares, 1e-9)
	require.Equal(t, keys.AppendGroup(nil, group+5), plan[0].Subranges[1].Start)
}

// Each transaction inserts 20 consecutive rows into the second table, which all coordinators share.
func TestRowsOfSingleTransactionsAreNotSplitOff(t *testing.T) {
	const shared = keys.FirstUserID + 2
	c := newTestCluster(t, 3, []keys.GroupID{shared - 2, shared - 1, shared}, func(index int) uint64 { return uint64(1 + index) })
	c.useCost = 25 * time.Microsecond
	c.drawRoutes = func() (routes [][]byte) {
		table, order := shared-1-keys.GroupID(c.random.IntN(2)), c.random.Int()
		for line := range 20 {
			routes = append(routes, getGroupRoute(table, line), getGroupRoute(shared, 1, order, line))
		}
		return routes
	}
	c.runLoad(640, 10*time.Second)
	require.Len(t, c.state.Ranges, 3)
}

// The draft refuses an intent with unordered boundaries, or a second one for a range.
func TestRandomWorkloadsGiveValidIntents(t *testing.T) {
	planCount := 0
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		groups := []keys.GroupID{keys.FirstUserID, keys.FirstUserID + 1, keys.FirstUserID + 2, keys.NewShardedGroup(keys.FirstUserID+3, keys.ByIntegerRun, 0)}
		c := newTestCluster(t, 6, groups, func(int) uint64 { return 1 + random.Uint64N(3) })
		for phase := range 4 {
			tenantCount, strayPeriod := 1<<random.IntN(20), 2+random.IntN(50)
			c.useCost = time.Duration(20+random.IntN(300)) * time.Microsecond
			c.drawRoutes = func() (routes [][]byte) {
				tenant := random.IntN(tenantCount)
				for range 1 + random.IntN(6) {
					if random.IntN(strayPeriod) == 0 {
						tenant = random.IntN(tenantCount)
					}
					routes = append(routes, getGroupRoute(groups[random.IntN(len(groups))], []int{tenant, random.IntN(10)}[:1+random.IntN(2)]...))
				}
				return routes
			}
			if phase == 3 {
				c.state.SetLiveState(1, cluster.NodeState_DRAINING)
			}
			c.runLoad(640*float64(1+random.IntN(8)), 3*time.Second)
			c.now = c.now.Add(returnDelay)
		}
		planCount += c.planCount
	}
	require.Greater(t, planCount, 24)
}

// As in sysbench, each transaction uses 18 rows of random tables, so the first table to leave adds the most exchanges.
func TestOverloadedNodeIsOffloadedAlthoughEveryMoveAddsExchanges(t *testing.T) {
	c := newTenantCluster(t, 1, getFirstNode)
	c.useCost = 25 * time.Microsecond
	c.drawRoutes = func() (routes [][]byte) {
		for range 18 {
			routes = append(routes, getGroupRoute(keys.FirstUserID+keys.GroupID(c.random.IntN(8)), c.random.Int()))
		}
		return routes
	}
	c.runLoad(1920, 20*time.Second)
	require.Len(t, c.loads, 4)
	require.Less(t, c.getHighestLoad(), 0.6, "one node has 0.86")
	require.LessOrEqual(t, c.planCount, 4)
}

// While transactions wait in a lock queue, none ends, so no sample arrives.
func TestContentionIsRememberedUntilOtherSamplesReplaceIt(t *testing.T) {
	c := newTestCluster(t, 2, []keys.GroupID{keys.FirstUserID, keys.FirstUserID + 1}, getFirstNode)
	// runFor returns the rate of the exchanges under a contended lock that a move of the second table would add.
	runFor := func(duration time.Duration, useCount int) float64 {
		for index := range int(duration / cluster.HeartbeatInterval) {
			c.now = c.now.Add(cluster.HeartbeatInterval)
			heartbeat := &cluster.Heartbeat{
				IntervalNanos: int64(cluster.HeartbeatInterval), Requests: &cluster.RequestLoad{ArrivalCount: 100},
			}
			if useCount > 0 {
				uses := []*cluster.RouteUse{{Route: getRoute(0), IsLock: true}, {Route: getGroupRoute(keys.FirstUserID+1, index), IsLock: true}}
				heartbeat.Transactions = []*cluster.TransactionSample{{Uses: uses[:useCount]}}
			}
			c.tracker.Observe(c.now, c.state.Nodes[0], heartbeat)
		}
		p := &planner{Snapshot: c.tracker.TakeSnapshot(c.now, c.state.State, func(uint64) bool { return true })}
		p.roundTrip = 3 * time.Millisecond
		p.indexTransactions()
		_, blockingRate := p.estimateExchanges([]*segment{p.Ranges[1].getWhole()}, p.Nodes[1])
		return blockingRate
	}
	require.InEpsilon(t, 1000, runFor(time.Second, 2), 0.05)
	require.InEpsilon(t, 1000, runFor(10*time.Second, 0), 0.05)
	require.Zero(t, runFor(time.Minute, 1))
}
