package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainingBacklogIsNotTakenForSteeperRamp(t *testing.T) {
	var slopes slopeHistory
	start := time.Unix(0, 0)
	require.InDelta(t, 1000, slopes.limit(start, 1000, 5000), 0)
	require.InDelta(t, 4000, slopes.limit(start.Add(time.Second), 4000, 9000), 0, "the first estimates of a ramp are too low")
	require.InDelta(t, maxSlopeRatio*4000, slopes.limit(start.Add(12*time.Second), 50_000, 110_000), 0)
	require.InDelta(t, 50_000, slopes.limit(start.Add(time.Minute), 50_000, 110_000), 0, "a later ramp is not bounded")
}

func TestDriftDoesNotBoundLaterRamp(t *testing.T) {
	var slopes slopeHistory
	start := time.Unix(0, 0)
	slopes.limit(start, 30, 3000)
	require.InDelta(t, 4000, slopes.limit(start.Add(10*time.Second), 4000, 9000), 0)
}

func TestStepDoesNotBoundLaterRamp(t *testing.T) {
	var slopes slopeHistory
	start := time.Unix(0, 0)
	slopes.limit(start, 400, 3000)
	slopes.limit(start.Add(2*time.Second), 0, 3000)
	require.InDelta(t, 4000, slopes.limit(start.Add(10*time.Second), 4000, 9000), 0)
}
