package autoscaler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogAfterUnobservedOutageIsNoRamp(t *testing.T) {
	now := time.Unix(0, 0)
	autoscaler := New(now, Config{MinNodes: 4, MaxNodes: 24, TargetUtilization: 0.4, ScaleInDelay: 5 * time.Minute}, nil)
	reportRate := func(rate float64, duration time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(DecisionInterval) {
			bounds := autoscaler.Decide(now, Demand{OfferedLoad: rate * 70e-6, RequestRate: rate, CompletionRate: rate, CoresPerNode: 1, NodeCount: 4})
			require.Equal(t, 4, bounds.Floor, bounds.FloorReason)
		}
	}
	reportRate(3000, 5*time.Second)
	now = now.Add(10 * time.Second) // The controller is paused while a node is down.
	for _, rate := range []float64{500, 4000, 8000, 12_000, 16_000, 16_000} {
		reportRate(rate, 100*time.Millisecond)
	}
	reportRate(3000, 10*time.Second)
}
