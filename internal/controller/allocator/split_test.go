package allocator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

func getRoute(elements ...int) []byte {
	route := keys.AppendGroup(nil, keys.FirstUserID)
	for _, element := range elements {
		route = keys.AppendInteger(route, int64(element))
	}
	return route
}

var testConfig = Config{TargetUtilization: 0.5, MergeDelay: 5 * time.Minute, MaxPartitionBytes: 256 << 20}

// planOverload returns the plan for one range that saturates the first of four nodes.
func planOverload(drawAccess func(index int) *cluster.Access) []Reshape {
	state := &cluster.State{NextNodeId: 5, Ranges: []*cluster.Range{{Id: 1, Owner: 1, Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}}}
	for id := range uint64(4) {
		state.Nodes = append(state.Nodes, &cluster.Node{Id: id + 1, Cores: 1})
	}
	tracker, now := NewTracker(testConfig), time.Unix(0, 0)
	for report := range 6 {
		load := &cluster.PartitionLoad{Id: 1, OperationCount: 10_000}
		for index := range 64 {
			load.Samples = append(load.Samples, drawAccess(report*64+index))
		}
		now = now.Add(cluster.HeartbeatInterval)
		tracker.Observe(now, state.Nodes[0], &cluster.Heartbeat{
			IntervalNanos: int64(cluster.HeartbeatInterval), CpuNanos: int64(cluster.HeartbeatInterval),
			Requests: &cluster.RequestLoad{ArrivalCount: 1500, CompletedCount: 1000, RefusedCount: 500}, Partitions: []*cluster.PartitionLoad{load},
		})
	}
	return tracker.TakeSnapshot(now, state, func(uint64) bool { return true }).Plan()
}

func TestHotRangeIsSplitBetweenSectionsAndSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	plan := planOverload(func(int) *cluster.Access {
		section, seat := random.IntN(20), random.IntN(1000)
		return &cluster.Access{Low: getRoute(7, section, seat), High: getRoute(7, section, seat+5)}
	})
	require.Len(t, plan, 1)
	var owners []uint64
	for index, subrange := range plan[0].Subranges {
		owners = append(owners, subrange.Owner)
		require.InDelta(t, 0.25, plan[0].Shares[index], 0.08)
		if elements, _ := keys.SplitRoute(subrange.Start); index > 0 {
			require.Len(t, elements, 2)
		}
	}
	require.ElementsMatch(t, []uint64{1, 2, 3, 4}, owners)
}

func TestIndivisibleLoadIsLeftInPlace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, drawAccess := range map[string]func(int) *cluster.Access{
		"one row":         func(int) *cluster.Access { return &cluster.Access{Low: getRoute(7), High: getRoute(7)} },
		"increasing keys": func(index int) *cluster.Access { return &cluster.Access{Low: getRoute(index), High: getRoute(index)} },
		"wide transactions": func(int) *cluster.Access {
			return &cluster.Access{Low: getRoute(7), High: getRoute(7, 50+random.IntN(2))}
		},
	} {
		require.Empty(t, planOverload(drawAccess), name)
	}
}

func TestMalformedSamplesGiveValidBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		routes := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 8), 1, 30).Draw(t, "routes")
		plan := planOverload(func(index int) *cluster.Access {
			return &cluster.Access{Low: routes[index%len(routes)], High: routes[index/2%len(routes)]}
		})
		for _, reshape := range plan {
			previous := keys.AllRoutes().Start
			for _, subrange := range reshape.Subranges[1:] {
				require.Less(t, string(previous), string(subrange.Start))
				previous = subrange.Start
			}
		}
	})
}
