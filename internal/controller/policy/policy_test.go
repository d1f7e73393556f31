package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/cluster"
	"spate/internal/keys"
)

func getRoute(elements ...int) []byte {
	route := keys.AppendGroup(nil, keys.FirstUserID)
	for _, element := range elements {
		route = keys.AppendInteger(route, int64(element))
	}
	return route
}

func resolveConfig(t require.TestingT) Config {
	config, err := Config{MinNodes: 4, MaxNodes: 100, TargetUtilization: 0.5}.Resolve()
	require.NoError(t, err)
	return config
}

// planOverload returns the plan for one range that saturates the first of four nodes.
func planOverload(t require.TestingT, drawAccess func(index int) *cluster.Access) []Reshape {
	state := &cluster.State{NextNodeId: 5, Ranges: []*cluster.Range{{Id: 1, Owner: 1, Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}}}
	for id := range uint64(4) {
		state.Nodes = append(state.Nodes, &cluster.Node{Id: id + 1, Cores: 1})
	}
	tracker, now := NewTracker(resolveConfig(t)), time.Unix(0, 0)
	for report := range 5 {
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
	plan := planOverload(t, func(int) *cluster.Access {
		section, seat := random.IntN(20), random.IntN(1000)
		return &cluster.Access{Low: getRoute(7, section, seat), High: getRoute(7, section, seat+5)}
	})
	require.Len(t, plan, 1)
	var owners []uint64
	for index, piece := range plan[0].Pieces {
		owners = append(owners, piece.Owner)
		require.InDelta(t, 0.25, plan[0].Shares[index], 0.08)
		if elements, _ := keys.SplitRoute(piece.Start); index > 0 {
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
		require.Empty(t, planOverload(t, drawAccess), name)
	}
}

func TestMalformedSamplesGiveValidBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		routes := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 8), 1, 30).Draw(t, "routes")
		plan := planOverload(t, func(index int) *cluster.Access {
			return &cluster.Access{Low: routes[index%len(routes)], High: routes[index/2%len(routes)]}
		})
		for _, reshape := range plan {
			previous := keys.AllRoutes().Start
			for _, piece := range reshape.Pieces[1:] {
				require.Less(t, string(previous), string(piece.Start))
				previous = piece.Start
			}
		}
	})
}

// runAutoscaler returns the node count in each second, if nodes start and stop at once.
func runAutoscaler(t *testing.T, seconds int, getLoad func(second float64) float64) (counts []int) {
	start, count := time.Unix(0, 0), 4
	autoscaler := NewAutoscaler(start, resolveConfig(t))
	for step := range 5 * seconds {
		elapsed := time.Duration(step) * time.Second / 5
		load := getLoad(elapsed.Seconds())
		bounds := autoscaler.Decide(start.Add(elapsed), Demand{OfferedLoad: load, RequestRate: 10_000 * load, CoresPerNode: 2, NodeCount: count, StartTime: 10 * time.Second})
		if count = min(max(count, bounds.Floor), bounds.Ceiling); step%5 == 0 {
			counts = append(counts, count)
		}
	}
	return counts
}

func TestAutoscalerStaysOneStartTimeAheadOfSteepRamp(t *testing.T) {
	getLoad := func(second float64) float64 { return 1 + second/2 }
	for second, count := range runAutoscaler(t, 45, getLoad)[6:] {
		require.GreaterOrEqual(t, scaleOutRatio*float64(count), getLoad(float64(second+6+10)))
	}
}

func TestAutoscalerDoesNotExtrapolateStepAndShrinksAfterDelay(t *testing.T) {
	counts := runAutoscaler(t, 450, func(second float64) float64 {
		if second > 20.7 && second < 60 {
			return 20
		}
		return 2
	})
	require.InDelta(t, 20, slices.Max(counts), 4)
	require.Equal(t, slices.Max(counts), counts[60+int(DefaultScaleInDelay.Seconds())])
	require.Equal(t, 4, counts[len(counts)-1])
}

func TestAutoscalerKeepsNodesWhileLoadRises(t *testing.T) {
	counts := runAutoscaler(t, 600, func(second float64) float64 {
		if second < 10 {
			return 40
		}
		return 2 + second/100
	})
	require.True(t, slices.IsSorted(counts))
}

func TestAutoscalerIgnoresShortRiseOfLoadWithoutMoreRequests(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler := NewAutoscaler(start, resolveConfig(t))
	for step := range 75 {
		elapsed := time.Duration(step) * time.Second / 5
		demand := Demand{OfferedLoad: 2, RequestRate: 30_000, CoresPerNode: 1, NodeCount: 4, StartTime: 10 * time.Second}
		if elapsed >= 10*time.Second {
			demand.OfferedLoad = 5
		}
		if floor := autoscaler.Decide(start.Add(elapsed), demand).Floor; elapsed < 12500*time.Millisecond {
			require.Equal(t, 4, floor)
		} else if elapsed > 14*time.Second {
			require.Equal(t, 10, floor)
		}
	}
}

func TestRemoveOverheadDiscountsOnlyCheapRequestsOnNodesWithIdleTime(t *testing.T) {
	require.InDelta(t, 0.25, RemoveOverhead(0.5, 1, 2000), 0.001)
	require.InDelta(t, 0.4, RemoveOverhead(0.5, 1, 50), 0.001)
	require.InDelta(t, 2, RemoveOverhead(2, 2, 30_000), 0.001)
	require.Less(t, RemoveOverhead(0.05, 1, 0), 0.003)
}

func TestAutoscalerExtrapolatesSteepRampWithinThreeSeconds(t *testing.T) {
	counts := runAutoscaler(t, 24, func(second float64) float64 { return 1 + 1.5*max(0, second-20) })
	require.GreaterOrEqual(t, counts[23], 18)
}

func TestAutoscalerDoesNotExtrapolateEndOfOutage(t *testing.T) {
	for _, recoveryTime := range []float64{2, 6} {
		counts := runAutoscaler(t, 40, func(second float64) float64 {
			if second < 20 {
				return 4
			}
			return 4 * min(1, (second-20)/recoveryTime)
		})
		require.Equal(t, 4, slices.Max(counts))
	}
}

func TestEndOfLongOutageIsNotExtrapolated(t *testing.T) {
	counts := runAutoscaler(t, 60, func(second float64) float64 {
		if second < 20 {
			return 40
		}
		return 40 * min(max(second-40, 0)/4, 1)
	})
	require.Equal(t, 40, slices.Max(counts))
}
