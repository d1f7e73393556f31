package onsale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/stats"
)

func TestMeasureHotShiftsFindsRecovery(t *testing.T) {
	const fast, slow stats.Latency = 40_000, 300_000
	var requests []timedLatency
	for offset := time.Duration(0); offset < 20*time.Second; offset += time.Millisecond {
		request := timedLatency{offset, fast}
		switch {
		case offset >= 5*time.Second && offset < 5400*time.Millisecond:
			request.latency = slow
		case offset >= 15*time.Second:
			request.latency = stats.Infinite
		}
		requests = append(requests, request)
	}
	require.Equal(t, []HotShift{
		{StartSeconds: 5, FirstSecondP99: slow, Recovery: 390_000}, // 1% of a window may be slow
		{StartSeconds: 10, FirstSecondP99: fast, Recovery: 0},
		{StartSeconds: 15, FirstSecondP99: stats.Infinite, Recovery: stats.Infinite},
	}, measureHotShifts(requests, 5*time.Second))
	require.Empty(t, measureHotShifts(nil, time.Second))
}
