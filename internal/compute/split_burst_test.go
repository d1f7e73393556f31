package compute

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/cluster"
)

// A show that was hot before consists of many ranges, which may all be on one node.
func TestBurstOverManyRangesIsReportedWhole(t *testing.T) {
	const requestRate = 33_000
	for _, rangeCount := range []uint64{10, 30, 100} {
		synctest.Test(t, func(t *testing.T) {
			detector, random := &burstDetector{ranges: map[uint64]*arrivals{}}, rand.New(rand.NewPCG(1, rangeCount))
			for start, isSignaled := time.Now(), false; !isSignaled && time.Since(start) < cluster.HeartbeatInterval; {
				time.Sleep(time.Second / requestRate)
				isSignaled = detector.countArrival(random.Uint64N(rangeCount), nil)
			}
			var reportedRate float64
			for _, burst := range detector.takeBursts() {
				reportedRate += burst.RequestRate
			}
			t.Logf("%d ranges: %.0f requests/s reported", rangeCount, reportedRate)
			assert.InEpsilon(t, requestRate, reportedRate, 0.2)
		})
	}
}
