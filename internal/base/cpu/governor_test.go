package cpu

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestGovernorFollowsLoad(t *testing.T) {
	g := &governor{Limits: Limits{MinCount: 1, MaxCount: 16, MaxUtilization: 0.9}, current: 1}
	run := func(intervalCount int, demand float64, runDelay time.Duration) int {
		for range intervalCount {
			g.updateProcessorCount(min(demand, float64(g.current)), runDelay)
		}
		return g.current
	}
	assert.Equal(t, 1, run(100, 0.8, 0))
	assert.Equal(t, 9, run(5, 6, 0), "it grows within a few intervals")
	assert.Equal(t, 7, run(100, 6, 0))
	assert.Equal(t, 16, run(3, 1, 2*maxRunDelay), "waiting goroutines count even if the CPU time is low")
	assert.Equal(t, 1, run(200, 0.1, 0))
}

func TestSurgeRaisesProcessorsAtOnce(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		surges := make(chan struct{})
		go RunGovernor(ctx, Limits{MinCount: 1, MaxCount: 4, MaxUtilization: 0.7}, surges)
		synctest.Wait()
		assert.Equal(t, 1, runtime.GOMAXPROCS(0))
		surges <- struct{}{}
		synctest.Wait()
		assert.Equal(t, 4, runtime.GOMAXPROCS(0))
	})
}
