package autoscaler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	testConfig    = Config{MinNodes: 4, MaxNodes: 100, TargetUtilization: 0.5, ScaleInDelay: 5 * time.Minute}
	defaultConfig = Config{MinNodes: 4, MaxNodes: 1000, TargetUtilization: 0.4, ScaleInDelay: 5 * time.Minute}
)

// runAutoscaler returns the node count in each second, if nodes start and stop at once.
func runAutoscaler(seconds int, getLoad func(second float64) float64) (counts []int) {
	start, count := time.Unix(0, 0), 4
	autoscaler := New(start, testConfig, nil)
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
	for second, count := range runAutoscaler(45, getLoad)[6:] {
		require.GreaterOrEqual(t, hysteresisRatio*float64(count), getLoad(float64(second+6+10)))
	}
}

func TestAutoscalerDoesNotExtrapolateStepAndShrinksAfterDelay(t *testing.T) {
	counts := runAutoscaler(450, func(second float64) float64 {
		if second > 20.7 && second < 60 {
			return 20
		}
		return 2
	})
	require.InDelta(t, 20, slices.Max(counts), 4)
	require.Equal(t, slices.Max(counts), counts[60+int(testConfig.ScaleInDelay.Seconds())])
	require.Equal(t, 4, counts[len(counts)-1])
}

func TestAutoscalerKeepsNodesWhileLoadRises(t *testing.T) {
	counts := runAutoscaler(600, func(second float64) float64 {
		if second < 10 {
			return 40
		}
		return 2 + second/100
	})
	require.True(t, slices.IsSorted(counts))
}

func TestAutoscalerIgnoresShortRiseOfLoadWithoutMoreRequests(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler := New(start, testConfig, nil)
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

func TestAutoscalerExtrapolatesSteepRampWithinThreeSeconds(t *testing.T) {
	counts := runAutoscaler(24, func(second float64) float64 { return 1 + 1.5*max(0, second-20) })
	require.GreaterOrEqual(t, counts[23], 18)
}

func TestAutoscalerDoesNotExtrapolateEndOfOutage(t *testing.T) {
	for _, recoveryTime := range []float64{2, 6} {
		counts := runAutoscaler(40, func(second float64) float64 {
			if second < 20 {
				return 4
			}
			return 4 * min(1, (second-20)/recoveryTime)
		})
		require.Equal(t, 4, slices.Max(counts))
	}
}

func TestEndOfLongOutageIsNotExtrapolated(t *testing.T) {
	counts := runAutoscaler(60, func(second float64) float64 {
		if second < 20 {
			return 40
		}
		return 40 * min(max(second-40, 0)/4, 1)
	})
	require.Equal(t, 40, slices.Max(counts))
}

// This is the spike of e2e.TestAutoscalerGrowsAndShrinks with a fixed cost of a request, so both bounds can be exact.
func TestSpikeGrowsClusterInProportionAndShrinksIt(t *testing.T) {
	const requestCost, baseRate, peakRate = 80e-6, 300, 12_000
	start, count, peakCount := time.Unix(0, 0), 4, 0
	autoscaler := New(start, Config{MinNodes: 4, MaxNodes: 100, TargetUtilization: 0.08, ScaleInDelay: 8 * time.Second}, nil)
	for elapsed := time.Duration(0); elapsed < 50*time.Second; elapsed += DecisionInterval {
		rate := float64(baseRate)
		if elapsed < 38*time.Second {
			rate += (peakRate - baseRate) * min(max(elapsed.Seconds()-3, 0)/15, 1)
		}
		bounds := autoscaler.Decide(start.Add(elapsed), Demand{
			OfferedLoad: rate * requestCost, RequestRate: rate, CompletionRate: rate, CoresPerNode: 1, NodeCount: count, StartTime: 200 * time.Millisecond,
		})
		count = min(max(count, bounds.Floor), bounds.Ceiling)
		peakCount = max(peakCount, count)
	}
	require.InDelta(t, 14, peakCount, 2)
	require.Equal(t, 4, count)
}

func TestReasonHasSignificantDigitsOfSmallLoad(t *testing.T) {
	start, config := time.Unix(0, 0), Config{MinNodes: 1, MaxNodes: 6, TargetUtilization: 0.002, ScaleInDelay: time.Minute}
	bounds := New(start, config, nil).Decide(start, Demand{OfferedLoad: 0.0123, RequestRate: 100, CompletionRate: 100, CoresPerNode: 1, NodeCount: 1})
	require.Contains(t, bounds.FloorReason, "offered load is 0.012 cores")
}
