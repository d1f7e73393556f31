package witness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGapBetweenChecksFollowsLoadAndClusterSize(t *testing.T) {
	for _, c := range []struct {
		utilization, transactionRate float64
		nodeCount                    int
		expected                     time.Duration
	}{{0.1, 1000, 4, 0}, {0.5, 5000, 4, busyGap}, {0.5, 20, 4, 0}, {0.1, 1000, 24, 20 * gapPerNode}} {
		synctest.Test(t, func(t *testing.T) {
			const checkCount = 100
			client := NewClient(t.Context(), nil, 1, nil)
			for range 100 {
				client.ObserveLoad(c.utilization, c.transactionRate, c.nodeCount)
			}
			start := time.Now()
			for range 1 + burstCount + checkCount {
				client.WaitForRateLimit()
			}
			require.Equal(t, checkCount*c.expected, time.Since(start))
		})
	}
}
