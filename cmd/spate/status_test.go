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
