package admission

import "time"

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

// wakeSpare ensures that a worker will look for a task, if one can start. It requires s.mu.
func (s *Scheduler) wakeSpare() {
	if s.hasReadyTask() {
		s.workers.WakeSpare()
	}
}

func (s *Scheduler) runWorker() {
	// The garbage collector halves a stack of which less than a quarter is in use, as that of an idle worker is,
	// and the next statement then pays for copying it. This frame keeps the stack at four times its size.
	var stackReserve [stackReserveBytes]byte
	defer retainFrame(&stackReserve)
	s.workers.Serve(s.runTasks)
}

//go:noinline
func retainFrame(*[stackReserveBytes]byte) {}

// runTasks returns when no task is ready, or the burst is over and another worker will continue. It requires s.mu, and
// releases it meanwhile, as the remaining functions of this file do.
func (s *Scheduler) runTasks() {
	var worker workerState
	for {
		switch {
		case !s.hasReadyTask():
			s.burstCount = 0
			return
		case s.burstCount < startsPerCore*s.coreCount:
			s.burstCount++
			s.runNextTask(&worker)
		case s.workers.HasSpare():
			return
		default:
			s.endBurst()
		}
	}
}

func (s *Scheduler) runNextTask(worker *workerState) {
	t, isAdmitted := s.takeNextTask(worker)
	if t == nil {
		return
	}
	if isAdmitted && s.config.SimulateWork != nil {
		s.simulateWork()
	}
	s.wakeSpare()
	s.mu.Unlock()
	if isAdmitted {
		t.job.Run()
	} else {
		t.job.Refuse()
	}
	s.mu.Lock()
}

func (s *Scheduler) endBurst() {
	start := time.Now()
	s.burstCount = 0
	for index := range s.batches {
		s.batches[index].lastStartAt = time.Time{}
	}
	s.preempted.resumeFirst(start, busyResumeInterval)
	s.workers.YieldAsSpare()
	s.burstCount += int(time.Duration(startsPerCore*s.coreCount) * time.Since(start) / maxRunQueueDelay)
}

func (s *Scheduler) simulateWork() {
	s.isSimulatingWork = true
	s.mu.Unlock()
	s.config.SimulateWork()
	s.mu.Lock()
	s.isSimulatingWork = false
}
