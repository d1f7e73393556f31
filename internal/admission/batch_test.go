package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func (s script) takeKeys(workers ...*workerState) (keys []Key) {
	for _, worker := range workers {
		task, _ := s.takeNextTask(worker)
		keys = append(keys, task.ticket.Key)
	}
	return keys
}

func TestWorkersShareARangeOnlyIfNoOtherIsReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.coreCount = 2
		s.submit(1, 6)
		s.submit(2, 2)
		s.submit(3, 1)
		first, second := &workerState{}, &workerState{}
		assert.Equal(t, []Key{1, 2, 1, 2, 1, 3, 1, 1}, s.takeKeys(first, second, first, second, first, second, first, second))
	})
}

func TestBatchOfABlockedWorkerIsContinued(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.coreCount = 2
		for key := range Key(5) {
			s.submit(key, 2)
		}
		blocked, other := &workerState{}, &workerState{}
		assert.Equal(t, []Key{0, 1, 1, 2, 2, 0, 3}, s.takeKeys(blocked, other, other, other, other, other, other))
	})
}

func TestOnlyReadyQueueIsPausedDuringALongTask(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.submit(1, 2)
		s.start(1)
		s.SetPaused(1, true)
		time.Sleep(2 * quantum)
		assert.Empty(t, s.startAll())
		s.SetPaused(1, false)
		assert.Equal(t, []Key{1}, s.startAll())
	})
}
