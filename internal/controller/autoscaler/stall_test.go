package autoscaler

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stalledClients send a share of their requests during a stall, and then their backlog at a rate that rises linearly.
type stalledClients struct {
	start, duration, recoveryTime, sentShare float64
	backlog                                  float64
}

func drawStalledClients(random *rand.Rand, start float64) *stalledClients {
	return &stalledClients{start: start, duration: 0.2 + random.Float64(), recoveryTime: 0.1 + random.Float64()/2, sentShare: 0.4 * random.Float64()}
}

func (c *stalledClients) sendRequests(second, rate float64) (sentRate float64) {
	sentRate = rate + c.backlog/DecisionInterval.Seconds()
	if second >= c.start {
		sentRate = min(sentRate, rate*(c.sentShare+max(0, second-c.start-c.duration)/c.recoveryTime))
	}
	c.backlog += (rate - sentRate) * DecisionInterval.Seconds()
	return sentRate
}

// runWithStall returns the second of the first start after the stall has begun, or 0. No started node arrives.
func runWithStall(random *rand.Rand, clients *stalledClients, endSecond float64, getRate func(second float64) float64) float64 {
	start, count := time.Unix(0, 0), 4
	autoscaler := New(start, defaultConfig, nil)
	for elapsed := time.Duration(0); elapsed.Seconds() < endSecond; elapsed += DecisionInterval {
		rate := clients.sendRequests(elapsed.Seconds(), getRate(elapsed.Seconds()))
		demand := newDemand(max(0, rate+math.Sqrt(10*rate)*random.NormFloat64()), 100*time.Microsecond)
		demand.NodeCount, demand.StartingCount = count, count-4
		count = autoscaler.Decide(start.Add(elapsed), demand).Floor
		if count > demand.NodeCount && elapsed.Seconds() > clients.start {
			return elapsed.Seconds()
		}
	}
	return 0
}

func TestEndOfStallRarelyStartsNodes(t *testing.T) {
	for _, earlierRate := range []float64{600, 5000, 6000} {
		falseStartCount := 0
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 0))
			firstStart := runWithStall(random, drawStalledClients(random, 17+6*random.Float64()), 28, func(second float64) float64 {
				return earlierRate + (6000-earlierRate)*min(max(20*(second-15), 0), 1)
			})
			if firstStart > 0 {
				falseStartCount++
			}
		}
		assert.LessOrEqual(t, falseStartCount, 1, "after a step from %.0f to 6,000 requests/s", earlierRate)
	}
}

func TestRampSoonAfterStallStartsNodesWithinSecond(t *testing.T) {
	var meanDelay, maxDelay float64
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		firstStart := runWithStall(random, drawStalledClients(random, 8+4*random.Float64()), 18, func(second float64) float64 {
			return 3000 + 4400*max(0, second-15)
		})
		meanDelay += math.Abs(firstStart-15) / 40
		maxDelay = max(maxDelay, math.Abs(firstStart-15))
	}
	t.Logf("mean delay %.2f s, longest %.2f s", meanDelay, maxDelay)
	require.Less(t, maxDelay, 1.0)
}

func TestNodesThatNeverArriveDoNotBlockScaleOut(t *testing.T) {
	start, count := time.Unix(0, 0), 4
	autoscaler := New(start, defaultConfig, nil)
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 4 * DecisionInterval {
		demand := newDemand(getRampRate(elapsed), 100*time.Microsecond)
		demand.CompletionRate, demand.NodeCount, demand.StartingCount = min(demand.RequestRate, 80_000), count, count-4
		count = autoscaler.Decide(start.Add(elapsed), demand).Floor
		require.GreaterOrEqual(t, float64(count)*demand.CoresPerNode*defaultConfig.TargetUtilization, demand.OfferedLoad, elapsed)
	}
}

func TestRampCancelsNoStart(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		start, count := time.Unix(0, 0), 4
		autoscaler := New(start, defaultConfig, nil)
		for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += DecisionInterval {
			rate := 3000 + 4400*max(elapsed.Seconds()-15, 0)
			demand := newDemand(rate+math.Sqrt(20*rate)*random.NormFloat64(), 120*time.Microsecond)
			demand.NodeCount, demand.StartingCount = count, count-4
			bounds := autoscaler.Decide(start.Add(elapsed), demand)
			require.Zero(t, bounds.CancelCount, "seed %d after %v", seed, elapsed)
			count = bounds.Floor
		}
		require.Greater(t, count, 4)
	}
}
