package workers

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestSpareTakesOverFromBlockedWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		waitingCount, workerCount := 10, 0
		release := make(chan struct{})
		pool := &Pool{Mutex: &mu, MaxIdleCount: 8}
		runLocked := func(action func()) {
			mu.Lock()
			defer mu.Unlock()
			action()
		}
		pool.RunWorker = func() {
			runLocked(func() { workerCount++ })
			defer runLocked(func() { workerCount-- })
			pool.Serve(func() {
				for waitingCount > 0 {
					waitingCount--
					if waitingCount > 0 {
						pool.WakeSpare()
					}
					mu.Unlock()
					<-release
					mu.Lock()
				}
			})
		}
		assertWorkerCount := func(expected int, action func()) {
			runLocked(action)
			synctest.Wait()
			assert.Equal(t, expected, workerCount)
		}
		assertWorkerCount(10, pool.WakeSpare)
		assertWorkerCount(8, func() { close(release) })
		assertWorkerCount(8, func() { pool.StopUnused(2) })
		assertWorkerCount(4, func() { pool.StopUnused(2) })
		assertWorkerCount(0, pool.Close)
	})
}
