package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Clients connect one by one, and then start a load that the minimum of four nodes can serve.
func TestStepIsNotExtrapolatedAsRamp(t *testing.T) {
	start := time.Unix(0, 0)
	autoscaler := NewAutoscaler(start, resolveConfig(t))
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 200 * time.Millisecond {
		demand := Demand{OfferedLoad: 0.45, RequestRate: 10 * max(0, elapsed.Seconds()-18.4), CoresPerNode: 2, NodeCount: 4, StartTime: 10 * time.Second}
		if elapsed > 20*time.Second {
			demand.RequestRate = 500
		}
		require.Equal(t, 4, autoscaler.Decide(start.Add(elapsed), demand).Floor, elapsed)
	}
}
