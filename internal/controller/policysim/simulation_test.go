package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPolicyOnEveryTrace(t *testing.T) {
	for _, source := range listTraces() {
		t.Run(source.name, func(t *testing.T) {
			t.Parallel()
			if source.startsAtPeak {
				source.duration = 90 * time.Second
			}
			outcome, err := simulate(setup{peakNodeCount: 12, partitionCount: 128, startDelay: 10 * time.Second, seed: 1}, source)
			require.NoError(t, err)
			require.LessOrEqual(t, 100*outcome.returnCount, int(outcome.counters.Moves))
			if source.maxNodeRatio == 0 {
				require.Less(t, outcome.delayedShare, 0.01)
			}
			if source.machineShare == 0 {
				require.LessOrEqual(t, outcome.maxNodeCount, 18)
			}
			switch source.name {
			case "steady", "hot-row", "stalls", "overload", "small-tables":
				require.Zero(t, outcome.counters.Moves+outcome.counters.Splits)
				require.Zero(t, outcome.startCount)
			case "spike", "false-start":
				require.Equal(t, minNodeCount, outcome.finalNodeCount)
			case "short-rise":
				require.Equal(t, minNodeCount, outcome.maxNodeCount)
			case "shared-machine":
				require.LessOrEqual(t, outcome.maxNodeCount, 24)
			}
		})
	}
}

// The ramp starts in second 20 at about 3,000 requests/s, and adds 4,400 each second.
func TestNodesAreRequestedAndLoadedWithinHalfSecond(t *testing.T) {
	outcome, err := simulate(setup{peakNodeCount: 30, partitionCount: 1024, startDelay: 10 * time.Second, seed: 1}, newRampTrace())
	require.NoError(t, err)
	require.InDelta(t, 20.25, outcome.firstStart.Seconds(), 0.25)
	require.LessOrEqual(t, outcome.maxShareDelay, 500*time.Millisecond)
}
