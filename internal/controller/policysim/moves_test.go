package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnSaleRampMovesEachPartitionAtMostOneAndHalfTimes(t *testing.T) {
	base := setup{peakNodeCount: 24, partitionCount: 2048, startDelay: 10 * time.Second, seed: 1, duration: 2 * time.Minute}
	outcome, err := simulate(base, newOnSaleTrace("on-sale", false))
	require.NoError(t, err)
	require.LessOrEqual(t, int(outcome.counters.Moves), base.partitionCount*3/2)
}
