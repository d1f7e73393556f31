package admission

import (
	"runtime"
	"time"
)

const (
	// startsPerCore is the number of tasks that start before the workers yield to other goroutines.
	startsPerCore = 16
	// Fewer start the longer that takes, and none from maxRunQueueDelay on, which keeps heartbeats in time among statements
	// that cannot be preempted.
	maxRunQueueDelay  = 120 * time.Millisecond
	stackReserveBytes = 8 << 10
	// idleWorkerDecay is the inverse of the share of unused workers that each TakeLoad stops.
	idleWorkerDecay = 32
)

// workerPool holds the goroutines that run jobs. Scheduler.mu guards it.
//
// A worker takes one task after another, so that its stack stays in the CPU's cache. While tasks wait, one spare worker
// is runnable, which takes over if the others block, or runs beside them on a free core. Go's run queue thus stays short,
// and the backlog stays in the scheduler's queues, where its delay is measured.
type workerPool struct {
	// burstCount counts the starts since a worker last yielded or found no task.
	burstCount, burstLimit int
	// hasSpare is set while a worker is runnable and will then look for a task.
	hasSpare                   bool
	isClosed, isSimulatingWork bool
	// idle is a stack, so that the workers in use have warm stacks. minIdleCount is its lowest height since TakeLoad.
	idle         []chan struct{}
	minIdleCount int
}

// wakeSpare ensures that a worker will look for a task, if one can start. It requires s.mu.
func (s *Scheduler) wakeSpare() {
	pool := &s.workers
	if pool.hasSpare || !s.hasReadyTask() {
		return
	}
	pool.hasSpare = true
	last := len(pool.idle) - 1
	if last < 0 {
		go s.runWorker()
		return
	}
	pool.idle[last] <- struct{}{}
	pool.idle, pool.minIdleCount = pool.idle[:last], min(pool.minIdleCount, last)
}

func (s *Scheduler) runWorker() {
	// The garbage collector halves a stack of which less than a quarter is in use, as that of an idle worker is,
	// and the next statement then pays for copying it. This frame keeps the stack at four times its size.
	var stackReserve [stackReserveBytes]byte
	defer retainFrame(&stackReserve)
	wake := make(chan struct{}, 1)
	for isSpare := true; ; isSpare = false {
		t, isAdmitted := s.waitForTask(wake, isSpare)
		switch {
		case t == nil:
			return
		case isAdmitted:
			t.job.Run()
		default:
			t.job.Refuse()
		}
	}
}

//go:noinline
func retainFrame(*[stackReserveBytes]byte) {}

// waitForTask returns nil if the worker must stop.
func (s *Scheduler) waitForTask(wake chan struct{}, isSpare bool) (_ *Task, isAdmitted bool) {
	pool := &s.workers
	for runQueueDelay := time.Duration(0); ; isSpare = true {
		s.mu.Lock()
		pool.burstCount += int(time.Duration(pool.burstLimit) * runQueueDelay / maxRunQueueDelay)
		runQueueDelay = 0
		if isSpare {
			pool.hasSpare = false
		}
		s.blockUnstartable()
		switch {
		case !s.hasReadyTask():
			pool.burstCount = 0
		case pool.burstCount < pool.burstLimit:
			pool.burstCount++
			t, isAdmitted := s.takeNextTask()
			if isAdmitted && s.config.SimulateWork != nil {
				s.simulateWork()
			}
			s.wakeSpare()
			s.mu.Unlock()
			return t, isAdmitted
		case !pool.hasSpare:
			pool.hasSpare, pool.burstCount = true, 0
			start := time.Now()
			s.lastStartAt = time.Time{}
			s.preempted.resumeFirst(start, busyResumeInterval)
			s.mu.Unlock()
			runtime.Gosched()
			runQueueDelay = time.Since(start)
			continue
		}
		if pool.isClosed {
			s.mu.Unlock()
			return nil, false
		}
		pool.idle = append(pool.idle, wake)
		s.mu.Unlock()
		if _, isWoken := <-wake; !isWoken {
			return nil, false
		}
	}
}

// simulateWork requires s.mu, and releases it meanwhile.
func (s *Scheduler) simulateWork() {
	s.workers.isSimulatingWork = true
	s.mu.Unlock()
	s.config.SimulateWork()
	s.mu.Lock()
	s.workers.isSimulatingWork = false
}

// stopIdleWorkers stops the count workers that have been idle longest.
func (p *workerPool) stopIdleWorkers(count int) {
	for _, wake := range p.idle[:count] {
		close(wake)
	}
	p.idle = p.idle[count:]
	p.minIdleCount = len(p.idle)
}

// Close stops each worker once it is idle. Later tasks still run.
func (s *Scheduler) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.workers.isClosed = true
	s.workers.stopIdleWorkers(len(s.workers.idle))
}
