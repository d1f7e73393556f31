package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testJob runs until the test calls Finish.
type testJob struct {
	Task
	run       func(*testJob)
	isRefused bool
}

func (j *testJob) Run()    { j.run(j) }
func (j *testJob) Refuse() { j.isRefused = true }

// script is a scheduler without workers, in virtual time. It has memory for 256 tasks.
type script struct{ *Scheduler }

func runScript(t *testing.T, test func(*testing.T, script)) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(Config{ReportOverload: func() {}})
		s.workers.RunWorker = func() {}
		test(t, script{s})
	})
}

// submit returns the last of count new jobs, and the credit that its sender needs.
func (s script) submit(key Key, count int) (job *testJob, required Scope) {
	for range count {
		job = &testJob{}
		job.Initialize(context.Background(), s.Scheduler, job)
		required = job.Submit(Ticket{Key: key, Arrival: time.Now()})
	}
	return job, required
}

// start takes up to limit tasks, as workers would.
func (s script) start(limit int) (started []*Task) {
	for len(started) < limit {
		s.mu.Lock()
		if !s.hasReadyTask() {
			s.mu.Unlock()
			break
		}
		task, isAdmitted := s.takeNextTask(&workerState{})
		s.mu.Unlock()
		if isAdmitted {
			started = append(started, task)
		} else if task != nil {
			task.job.Refuse()
		}
	}
	return started
}

func (s script) startAll() (keys []Key) {
	for _, task := range s.start(maxQueuedCount) {
		keys = append(keys, task.ticket.Key)
	}
	return keys
}

func TestBatchCoversTheQueueOfABusyRangeAmongMany(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		for key, length := range []int{30, 10, 10, 10, 10} {
			s.submit(Key(key), length)
		}
		starts := s.startAll()
		assert.Len(t, starts, 70)
		assert.Equal(t, make([]Key, 30), starts[:30])
	})
}

func TestLongQueueDelaysOthersByOneShortBatch(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		for key, length := range []int{1000, 1, 2} {
			s.submit(Key(key), length)
		}
		assert.Equal(t, []Key{0, 1, 2, 2, 0}, s.startAll()[minBatchLength-1:minBatchLength+4])
	})
}

func TestOpenTransactionsStartBeforeRemoteOperationsBeforeNewRequests(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.submit(1, 10)
		s.submit(RemoteKey, 100)
		s.submit(ContinuingKey, 1)
		starts := s.startAll()
		assert.Equal(t, []Key{ContinuingKey, RemoteKey}, starts[:2])
		assert.Equal(t, []Key{RemoteKey, 1, RemoteKey}, starts[remoteWeight:remoteWeight+3], "new requests do not starve")
		load := s.TakeLoad()
		assert.Equal(t, [2]uint64{10, 100}, [2]uint64{load.ArrivalCount, load.RemoteArrivalCount})
	})
}

func TestStalledRangesLeaveMemoryAndTheirQueuesExpire(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.submit(ContinuingKey, 1000)
		var last *testJob
		for key := range Key(4) {
			last, _ = s.submit(key, 500)
		}
		assert.Less(t, len(s.startAll()), 1000+256)
		s.submit(9, 1)
		assert.Equal(t, []Key{9}, s.startAll())
		time.Sleep(MaxDelay + sweepInterval)
		synctest.Wait()
		assert.True(t, last.isRefused, "without any further arrival")
	})
}

func TestLockWaitersHaveTheirOwnBound(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.submit(1, 257)
		var waiters []*Task
		for range 257 {
			started := s.start(1)
			require.Len(t, started, 1, "a waiter takes no memory from its range")
			require.True(t, ReportLockWait(started[0]))
			waiters = append(waiters, started...)
		}
		time.Sleep(MaxDelay)
		assert.True(t, ReportLockWait(waiters[255]))
		assert.False(t, ReportLockWait(waiters[256]))
		waiters[0].Finish(true)
		assert.True(t, ReportLockWait(waiters[256]))
	})
}

func TestLargeValuesLimitTheStartsOfTheirRange(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.submit(1, 100)
		var running []*Task
		for started := s.start(1); len(started) > 0; started = s.start(1) {
			ChargeBytes(started[0], 1<<20)
			running = append(running, started...)
		}
		assert.Len(t, running, maxChargeDivisor*shareRatio/(shareRatio+1))
		s.submit(2, 1)
		assert.Equal(t, []Key{2}, s.startAll())
		running[0].Finish(true)
		assert.Len(t, s.start(1), 1)
	})
}

func TestLateChargesDoNotStopOtherTasks(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		var hasFreeMemory atomic.Bool
		s.config.HasFreeMemory = hasFreeMemory.Load
		stallReaders := func(key Key) {
			s.submit(key, 16)
			started := s.start(16)
			require.Len(t, started, 16)
			for _, task := range started {
				ChargeBytes(task, 3<<20)
			}
		}
		stallReaders(1)
		stallReaders(2)
		s.submit(1, 2*minSmallTaskCount)
		assert.Empty(t, s.startAll())
		hasFreeMemory.Store(true)
		time.Sleep(2 * sweepInterval)
		started := s.start(100)
		require.Len(t, started, minSmallTaskCount)
		started[0].Finish(true)
		assert.Len(t, s.startAll(), 1)
	})
}

func TestCongestionThrottlesItsCause(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		getRequired := func(key Key) Scope {
			_, required := s.submit(key, 1)
			return required
		}
		s.submit(1, 100)
		assert.Equal(t, NoCredit, getRequired(1))
		time.Sleep(2 * TargetDelay)
		s.start(minBatchLength)
		assert.Equal(t, KeyCredit, getRequired(1))
		assert.Equal(t, NoCredit, getRequired(2), "one hot range")
		time.Sleep(2 * TargetDelay)
		assert.Equal(t, NodeCredit, getRequired(3), "every range waits")
		assert.Equal(t, NoCredit, getRequired(DescribeKey))
	})
}

func TestPausedRangeStartsNothing(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.submit(1, 1)
		s.SetPaused(1, true)
		_, required := s.submit(1, 1)
		assert.Equal(t, KeyCredit, required)
		assert.Empty(t, s.startAll())
		s.SetPaused(1, false)
		assert.Len(t, s.startAll(), 2)
	})
}

func TestLongTasksRunOneQuantumPerIdleProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := make(chan struct{})
		s := NewScheduler(Config{WaitForIdle: func() { <-idle }})
		defer s.Close()
		ctx, cancel := context.WithCancel(t.Context())
		var mu sync.Mutex
		checkCounts := map[Key]int{}
		submitLoop := func(key Key) {
			job := &testJob{run: func(j *testJob) {
				for time.Sleep(maxCheckGap); Yield(j) == nil; time.Sleep(maxCheckGap) {
					mu.Lock()
					checkCounts[key]++
					mu.Unlock()
				}
			}}
			job.Initialize(ctx, s, job)
			job.Submit(Ticket{Key: key, Arrival: time.Now()})
			time.Sleep(2 * quantum)
		}
		runQuanta := func(count int) map[Key]int {
			synctest.Wait()
			clear(checkCounts)
			for range count {
				idle <- struct{}{}
				time.Sleep(quantum + 1)
			}
			synctest.Wait()
			return checkCounts
		}
		submitLoop(1)
		assert.Equal(t, map[Key]int{1: 40}, runQuanta(10))
		submitLoop(2)
		assert.Equal(t, map[Key]int{2: 20}, runQuanta(5), "the shorter task goes first")
		assert.Len(t, runQuanta(20), 2, "neither starves")
		cancel()
		close(idle)
		time.Sleep(time.Second)
	})
}

func TestStandingBacklogOfPreemptedTasksStopsTheirQueue(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		idle := make(chan struct{})
		s.config.WaitForIdle = func() { <-idle }
		startLongTasks := func(count int) int {
			s.submit(1, count)
			started := s.start(count)
			for _, task := range started {
				go task.YieldAfter(quantum)
			}
			synctest.Wait()
			return len(started)
		}
		assert.Equal(t, 100, startLongTasks(50)+startLongTasks(50), "a burst")
		time.Sleep(backlogDuration)
		assert.Equal(t, 1, startLongTasks(1))
		assert.Zero(t, startLongTasks(1))
		close(idle)
		synctest.Wait()
		assert.Len(t, s.start(1), 1)
	})
}
