package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

func TestStatusOmitsUnmeasuredSizeOfHistory(t *testing.T) {
	status := admin.History{PeriodSeconds: 60, Start: time.Now(), BranchCount: 2}
	require.Regexp(t, `^history since \S+; 2 branches$`, describeHistory(status))
	status.SizeBytes, status.ObjectCount, status.BranchPinnedBytes = 2048, 3, 1024
	require.Regexp(t, `^history since \S+ takes 2.0 KiB in 3 objects; 2 branches, with 1.0 KiB of replaced files$`, describeHistory(status))
}

func TestStatusNamesFloorThatPinnedCountOverrides(t *testing.T) {
	floor := admin.NodeFloor{NodeCount: 60}
	require.Contains(t, describeFloor(floor, 4), "OVERRIDDEN by the pinned count of 4")
	require.NotContains(t, describeFloor(floor, 0), "OVERRIDDEN")
	require.NotContains(t, describeFloor(floor, 60), "OVERRIDDEN")
}
