package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWokenLockWaitersDelayARequestByOneShortBatch(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		const waiterCount = 2 * manyLockWaiters
		s.config.LockWaiterBytes = waiterCount * taskBytes
		var waiters []*Task
		for range waiterCount {
			s.submit(1, 1)
			waiters = append(waiters, s.start(1)...)
			require.True(t, ReportLockWait(waiters[len(waiters)-1]))
		}
		var resumedCount atomic.Int64
		for _, waiter := range waiters {
			go func() {
				YieldAfterLockWait(waiter)
				resumedCount.Add(1)
			}()
		}
		time.Sleep(2 * MaxDelay)
		assert.Zero(t, resumedCount.Load())

		request, _ := s.submit(2, 1)
		request.run = func(*testJob) {
			synctest.Wait()
			assert.EqualValues(t, minBatchLength, resumedCount.Load())
		}
		started := s.start(maxQueuedCount)
		require.Contains(t, started, &request.Task)
		for _, task := range started {
			task.job.Run()
		}
		synctest.Wait()
		assert.EqualValues(t, waiterCount, resumedCount.Load())
		assert.Zero(t, s.TakeLoad().RefusedCount)
	})
}
