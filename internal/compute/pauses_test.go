package compute

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateTimerIsPauseOnlyWithoutCPUTime(t *testing.T) {
	const lateness = 40 * time.Millisecond
	for usedTime, expectedShare := range map[time.Duration]float64{0: 0.8, lateness + pauseSampleInterval: 0} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var meter pauseMeter
			var cpuTime time.Duration
			meter.takePausedTime(true)
			meter.runSampling(ctx, func() time.Duration {
				time.Sleep(lateness)
				cpuTime += usedTime
				return cpuTime
			})
			require.InDelta(t, expectedShare, meter.takePausedTime(true).Seconds()/10, 0.02)
		})
	}
}
