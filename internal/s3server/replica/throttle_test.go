package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleFollowsCommitLatency(t *testing.T) {
	limiter := throttle{limit: 8 * minBytesPerTick}
	runSaturated := func(isCommitSlow bool) float64 {
		for range 1000 {
			for len(limiter.waiters) == 0 {
				limiter.reserve(time.Time{}, throttleChunkSize)
			}
			limiter.tick(isCommitSlow)
		}
		return limiter.limit
	}
	require.Equal(t, minBytesPerTick, runSaturated(true))
	require.Equal(t, maxBytesPerTick, runSaturated(false))
}

func TestThrottleServesTheOldestTransferFirst(t *testing.T) {
	const size = 2 * int(minBytesPerTick)
	limiter := throttle{limit: minBytesPerTick}
	require.Nil(t, limiter.reserve(time.Unix(3, 0), size))
	later, earlier := limiter.reserve(time.Unix(2, 0), size), limiter.reserve(time.Unix(1, 0), size)
	for len(limiter.waiters) == 2 {
		limiter.tick(true)
	}
	<-earlier
	select {
	case <-later:
		t.Fatal("the later transfer must still wait")
	default:
	}
}
