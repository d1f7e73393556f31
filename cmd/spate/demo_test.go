package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemoGrowsAndShrinksAtMeasuredLoads(t *testing.T) {
	for _, measured := range []struct {
		coreCount          int
		peakLoad, tailLoad float64
	}{{2, 0.031, 0.005}, {4, 0.071, 0.007}, {8, 0.125, 0.011}, {16, 0.371, 0.026}} {
		policy := newDemo(io.Discard, "", measured.coreCount).flags.scaling.policy
		capacity := policy.TargetUtilization * float64(policy.MinNodes)
		require.Greater(t, measured.peakLoad, 1.5*capacity, "%d cores", measured.coreCount)
		require.Less(t, 1.5*measured.tailLoad, capacity, "%d cores", measured.coreCount)
	}
}
