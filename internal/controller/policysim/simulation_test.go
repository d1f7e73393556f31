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
			if source.poolTime > 0 { // a step overloads the first nodes until one scale-out has arrived
				require.Less(t, outcome.overloadTime, 20*time.Second)
			} else if source.maxNodeRatio == 0 {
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
			case "steal":
				require.Less(t, outcome.delayedShare, 0.02)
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

// Until a ramp has made up for the missing requests of a dip, it looks like their backlog.
func TestRampAfterDipGetsItsNodesEarly(t *testing.T) {
	maxDelays := map[string]float64{"short-dip": 0.8, "deep-dip": 1.2, "long-dip": 1.5, "periodic-dips": 0.8}
	for _, source := range listDipTraces() {
		outcome, err := simulate(setup{peakNodeCount: 30, partitionCount: 128, startDelay: 10 * time.Second, seed: 1, duration: time.Minute}, source)
		require.NoError(t, err)
		require.LessOrEqual(t, (outcome.firstStart - 20*time.Second).Abs().Seconds(), maxDelays[source.name], source.name)
		require.GreaterOrEqual(t, outcome.maxNodeCount, 30, source.name)
	}
}

func TestStepBehindFullClientPoolsNeedsOneScaleOut(t *testing.T) {
	base := setup{peakNodeCount: 60, partitionCount: 256, startDelay: 10 * time.Second, seed: 1, duration: 50 * time.Second}
	outcome, err := simulate(base, newFullPoolTrace("step", quietRate, 0.1))
	require.NoError(t, err)
	require.Less(t, outcome.overloadTime, 2*base.startDelay)
	require.LessOrEqual(t, outcome.startCount, base.peakNodeCount*3/2)
}
