package compute

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestBurstIsReportedEarlyAndSteadyLoadIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := burstDetector{ranges: map[uint64]*arrivals{}}
		// runUntilReport sends requests until the detector asks for a report or one is due.
		runUntilReport := func(rate int) (bursts []*cluster.Burst, elapsed time.Duration) {
			start := time.Now()
			for !detector.countArrival(7, []byte("route")) && time.Since(start) < cluster.HeartbeatInterval {
				time.Sleep(time.Second / time.Duration(rate))
			}
			return detector.takeBursts(), time.Since(start)
		}
		for range 20 {
			bursts, _ := runUntilReport(50)
			require.Empty(t, bursts)
		}
		bursts, elapsed := runUntilReport(20_000)
		require.Len(t, bursts, 1)
		require.InEpsilon(t, 20_000, bursts[0].RequestRate, 0.05)
		require.GreaterOrEqual(t, len(bursts[0].Routes), minBurstRouteCount)
		require.Less(t, elapsed, 12*time.Millisecond)

		for report := range 50 {
			if bursts, _ = runUntilReport(20_000); report >= 20 {
				require.Empty(t, bursts, "the new rate has become the usual one")
			}
		}
		for range 100 {
			detector.takeBursts()
		}
		require.Empty(t, detector.ranges)
	})
}

func TestBacklogOfAllRangesIsNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := burstDetector{ranges: map[uint64]*arrivals{}}
		// Range 0 gets a third of the requests.
		sendRequests := func(count int) []*cluster.Burst {
			for index := range count {
				detector.countArrival(uint64(max(0, index%30-9)), []byte("route"))
				time.Sleep(cluster.HeartbeatInterval / time.Duration(count))
			}
			return detector.takeBursts()
		}
		for range 40 {
			sendRequests(300)
		}
		require.Empty(t, sendRequests(3000))
	})
}

func TestBurstOnLargeClusterIsSampledAcrossPeriodicReport(t *testing.T) {
	for rate, expectedCount := range map[int]int{40_000: 50 * routesPerNode, 5000: 150} {
		synctest.Test(t, func(t *testing.T) {
			detector := burstDetector{ranges: map[uint64]*arrivals{}}
			detector.setNodeCount(50)
			for count := 0; !detector.countArrival(7, []byte("route")); count++ {
				time.Sleep(time.Second / time.Duration(rate))
				if count == 100 {
					require.Empty(t, detector.takeBursts())
				}
			}
			bursts := detector.takeBursts()
			require.Len(t, bursts, 1)
			require.InDelta(t, expectedCount, len(bursts[0].Routes), 1)
			require.InEpsilon(t, rate, bursts[0].RequestRate, 0.05)
		})
	}
}
