package proxy

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPacerDelaysOnlyManySlowRequestsThatHoldNoLocks(t *testing.T) {
	for name, c := range map[string]struct {
		rate, awaitingCount, openPercent, nodeCount int64
		expected                                    time.Duration
	}{
		"busy":                          {40_000, 1000, 0, 4, batchInterval},
		"many nodes":                    {40_000, 1000, 0, 40, 2 * batchInterval},
		"most nodes":                    {40_000, 2000, 0, 400, maxBatchInterval},
		"many nodes and short requests": {40_000, 400, 0, 400, batchInterval},
		"low rate":                      {2000, 1000, 0, 4, 0},
		"fast requests":                 {40_000, 40, 0, 4, 0},
		"open transactions":             {40_000, 1000, 50, 4, 0},
	} {
		var p pacer
		var interval time.Duration
		p.awaitingCount.Store(c.awaitingCount)
		for now, index := time.Now(), 0; index < 100; now, index = now.Add(time.Millisecond), index+1 {
			p.openCount.Add(c.rate / 1000 * c.openPercent / 100)
			interval = p.recordBatch(now, int(c.rate/1000), int(c.nodeCount))
		}
		assert.Equal(t, c.expected, interval, name)
	}
}

type funcTask func()

func (f funcTask) run() { f() }

func TestBlockedTasksDoNotDelayLaterOnes(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		const taskCount = 2 * maxIdleWorkers
		pool := newTaskQueue()
		defer pool.close()
		for range 2 {
			var started sync.WaitGroup
			started.Add(taskCount)
			for range taskCount {
				pool.submit(funcTask(func() {
					started.Done()
					started.Wait()
				}))
			}
			started.Wait()
			synctest.Wait()
		}
	})
}
