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
			require.Less(t, outcome.refusedShare, 0.02)
			require.LessOrEqual(t, 100*outcome.returnCount, int(outcome.counters.Moves))
			require.LessOrEqual(t, outcome.peakNodeCount, 18)
			if source.name == "steady" || source.isSingleRow {
				require.Zero(t, outcome.counters.Moves)
			}
			if !source.startsAtPeak {
				require.Equal(t, minNodeCount, outcome.finalNodeCount)
			}
		})
	}
}
