package autoscaler

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Clients connect one by one, and then start a load that the minimum of four nodes can serve.
func TestStepIsNotExtrapolatedAsRamp(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler := New(start, testConfig, nil)
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 200 * time.Millisecond {
		demand := Demand{OfferedLoad: 0.45, RequestRate: 10 * max(0, elapsed.Seconds()-18.4), CoresPerNode: 2, NodeCount: 4, StartTime: 10 * time.Second}
		if elapsed > 20*time.Second {
			demand.RequestRate = 500
		}
		require.Equal(t, 4, autoscaler.Decide(start.Add(elapsed), demand).Floor, elapsed)
	}
}

// Clients prepare their statements and fill the caches, so their rate takes a second to arrive.
func TestStartOfLoadOnIdleClusterIsNotExtrapolated(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler := New(start, testConfig, nil)
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += DecisionInterval {
		rate := 3000 * min(max(elapsed.Seconds()-20, 0), 1)
		demand := Demand{OfferedLoad: 0.05 + rate/5000, RequestRate: rate, CoresPerNode: 1, NodeCount: 4, StartTime: 10 * time.Second}
		require.Equal(t, 4, autoscaler.Decide(start.Add(elapsed), demand).Floor, elapsed)
	}
}

func TestScalingOutStopsWhileGoodputFallsDuringRamp(t *testing.T) {
	start, count := time.Unix(0, 0), 4
	autoscaler := New(start, testConfig, nil)
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += DecisionInterval {
		rate := 10_000 * (1 + elapsed.Seconds()/2)
		demand := Demand{
			OfferedLoad: rate / 10_000, RequestRate: rate, CompletionRate: 10_000 - 100*elapsed.Seconds(),
			CoresPerNode: 2, NodeCount: count, StartTime: 10 * time.Second,
		}
		floor := autoscaler.Decide(start.Add(elapsed), demand).Floor
		if elapsed > 15*time.Second {
			require.LessOrEqual(t, floor, count, elapsed)
		}
		count = max(count, floor)
	}
}

// Arrivals follow a ramp, stay level while the nodes are saturated, and then make up for that.
func TestDrainingBacklogIsNotTakenForSteeperRamp(t *testing.T) {
	getRamp := func(second float64) float64 { return 0.3 + 0.44*max(0, second-20) }
	counts := runAutoscaler(37, func(second float64) float64 {
		if second > 31 && second < 35 {
			return getRamp(31) + 3*max(0, second-33.5)
		}
		return getRamp(second)
	})
	require.LessOrEqual(t, slices.Max(counts), slices.Max(runAutoscaler(37, getRamp))*3/2)
}

// On separate machines, the load of a request was 44 µs up to 18,000 requests/s, and 110 µs at 38,000.
func TestCostOfRampOnNearlyIdleNodesIsNotUnderestimated(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler, count := New(start, defaultConfig, nil), 4
	for elapsed := time.Duration(0); elapsed <= 10500*time.Millisecond; elapsed += DecisionInterval {
		rate := 3000 + 4400*max(0, elapsed.Seconds()-10)
		count = autoscaler.Decide(start.Add(elapsed), Demand{
			OfferedLoad: 44e-6 * rate, RequestRate: rate, CompletionRate: rate,
			CoresPerNode: 2, NodeCount: count, StartingCount: count - 4, StartTime: 10 * time.Second,
		}).Floor
	}
	require.InDelta(t, 12, count, 1)
}

// Clients start just after a bulk load, whose few requests took most of a core.
func TestRiseIsNotPricedAtCostOfEarlierBulkLoad(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler := New(start, defaultConfig, nil)
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += DecisionInterval {
		rate := min(40*math.Pow(4, max(0, 10*(elapsed.Seconds()-7))), 3000)
		demand := Demand{OfferedLoad: 0.7, RequestRate: rate, CoresPerNode: 1, NodeCount: 4, StartTime: 200 * time.Millisecond}
		require.Equal(t, 4, autoscaler.Decide(start.Add(elapsed), demand).Floor, elapsed)
	}
}

// 900 clients log in, and then reach their rate within a second. Nodes that start at once cannot be cancelled.
func TestShortRiseIsNotExtrapolatedFarIfNodesStartQuickly(t *testing.T) {
	start, count := time.Unix(0, 0), 4
	autoscaler := New(start, defaultConfig, nil)
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += DecisionInterval {
		rate := min(1400+12_000*max(elapsed.Seconds()-10, 0), 10_000)
		count = autoscaler.Decide(start.Add(elapsed), Demand{
			OfferedLoad: 30e-6 * rate, RequestRate: rate, CompletionRate: rate, CoresPerNode: 1, NodeCount: count, StartTime: 300 * time.Millisecond,
		}).Floor
		require.LessOrEqual(t, count, 5, elapsed)
	}
}
