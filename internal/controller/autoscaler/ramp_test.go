package autoscaler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

const rampStart = 4 * time.Second

func getRampRate(elapsed time.Duration) float64 {
	return 3000 + 4400*max(0, (elapsed-rampStart).Seconds())
}

// findFirstRequest returns the time from rampStart to the first request for nodes, or timeout. Four nodes report random
// arrivals, each with its own phase.
func findFirstRequest(seed uint64, requestCost, timeout time.Duration, getRate func(time.Duration) float64) time.Duration {
	random, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0)
	autoscaler := New(start, defaultConfig, nil)
	var reportTimes [4]time.Duration
	var rates [4]float64
	for index := range reportTimes {
		reportTimes[index] = time.Duration(random.Int64N(int64(cluster.HeartbeatInterval)))
	}
	for elapsed := time.Duration(random.Int64N(int64(DecisionInterval))); elapsed < rampStart+timeout; elapsed += DecisionInterval {
		var rate float64
		for index := range rates {
			if reportTimes[index] <= elapsed {
				count := getRate(reportTimes[index]-cluster.HeartbeatInterval/2) / 4 * cluster.HeartbeatInterval.Seconds()
				rates[index] = (count + math.Sqrt(count)*random.NormFloat64()) / cluster.HeartbeatInterval.Seconds()
				reportTimes[index] += cluster.HeartbeatInterval
			}
			rate += rates[index]
		}
		if autoscaler.Decide(start.Add(elapsed), newDemand(rate, requestCost)).Floor > 4 {
			return elapsed - rampStart
		}
	}
	return timeout
}

func newDemand(rate float64, requestCost time.Duration) Demand {
	return Demand{OfferedLoad: rate * requestCost.Seconds(), RequestRate: rate, CompletionRate: rate, CoresPerNode: 2, NodeCount: 4, StartTime: 10 * time.Second}
}

func TestNodesAreRequestedWithinHalfSecondAtAnyMeasuredCost(t *testing.T) {
	lateCount := 0
	for seed := range uint64(600) {
		delay := findFirstRequest(seed, time.Microsecond<<(seed%8), 5*time.Second, getRampRate)
		require.Positive(t, delay, seed)
		require.Less(t, delay, 600*time.Millisecond, seed)
		if delay > 500*time.Millisecond {
			lateCount++
		}
	}
	t.Logf("%d of 600 ramps took longer than 0.5 s", lateCount)
	require.LessOrEqual(t, lateCount, 12)
}

func TestRandomArrivalsRequestNoNodes(t *testing.T) {
	require.Equal(t, 10*time.Minute, findFirstRequest(1, 100*time.Microsecond, 10*time.Minute, func(time.Duration) float64 { return 3000 }))
}

func TestStandbyContinuesForecastOfItsPredecessor(t *testing.T) {
	const cost, failure = 100 * time.Microsecond, rampStart + 7*time.Second
	start := time.Unix(0, 0)
	active := New(start, defaultConfig, nil)
	var growth float64
	for elapsed := time.Duration(0); elapsed < failure; elapsed += DecisionInterval {
		growth = active.Decide(start.Add(elapsed), newDemand(getRampRate(elapsed), cost)).ExpectedGrowth
	}
	standbyStart := start.Add(time.Hour) // its clock differs
	inherited := DecodeHistory(standbyStart.Add(failure), active.GetHistory().Encode(start.Add(failure)))
	takeover := standbyStart.Add(failure + 800*time.Millisecond)
	bounds := New(takeover, defaultConfig, inherited).Decide(takeover, newDemand(0, cost)) // no node has reported yet
	require.InDelta(t, growth, bounds.ExpectedGrowth, 0.01)
	require.Greater(t, bounds.Floor, 8)
}

// Clients start on an idle cluster, and their ramp begins 10 s later. Noise, an outage or a pinned count can prevent a start at the ramp's onset.
func TestEarlierStepDoesNotBoundSlopeOfRamp(t *testing.T) {
	const stepTime, rampTime = 10 * time.Second, 20 * time.Second
	for name, editDemand := range map[string]func(*Demand, time.Duration){
		"none":   func(*Demand, time.Duration) {},
		"outage": func(demand *Demand, elapsed time.Duration) { demand.HasOutage = elapsed == stepTime+5*time.Second },
		"pinned": func(demand *Demand, elapsed time.Duration) {
			if elapsed < rampTime+900*time.Millisecond {
				demand.PinnedCount = 4
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var delays []time.Duration
			for seed := range uint64(20) {
				random, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0)
				autoscaler, count := New(start, defaultConfig, nil), 4
				var elapsed time.Duration
				for count < 10 && elapsed < 2*rampTime {
					elapsed += DecisionInterval
					var rate float64
					if elapsed >= stepTime {
						rate = getRampRate(elapsed - rampTime + rampStart)
					}
					demand := newDemand(rate+math.Sqrt(10*rate)*random.NormFloat64(), 75*time.Microsecond)
					demand.NodeCount, demand.StartingCount = count, count-4
					editDemand(&demand, elapsed)
					count = autoscaler.Decide(start.Add(elapsed), demand).Floor
				}
				delays = append(delays, elapsed-rampTime)
			}
			t.Logf("10 nodes were requested after %s to %s", slices.Min(delays), slices.Max(delays))
			require.Positive(t, slices.Min(delays))
			require.Less(t, slices.Max(delays), 1500*time.Millisecond)
		})
	}
}
