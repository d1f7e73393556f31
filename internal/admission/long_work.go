package admission

import (
	"bytes"
	"time"
)

// maxLongRouteCount bounds LongWork.Routes.
const maxLongRouteCount = 16

// LongWork describes the preempted tasks of one range, whose load their few operations on keys do not show.
type LongWork struct {
	// RunTime is a lower bound, because a gap between two calls of Yield may have been a wait.
	RunTime time.Duration
	// Routes holds the routes of requests that were preempted for the first time.
	Routes [][]byte
}

// recordLongWork charges the last quantum of t to the range of its transaction's first request. It requires s.mu.
func (s *Scheduler) recordLongWork(t *Task, isFirstPreemption bool) {
	runTime := t.unreportedTime
	t.unreportedTime = 0
	if t.rangeKey == 0 {
		return
	}
	work := s.longWork[t.rangeKey]
	work.RunTime += runTime
	if isFirstPreemption && t.queue != nil && len(t.ticket.Route) > 0 && len(work.Routes) < maxLongRouteCount {
		work.Routes = append(work.Routes, bytes.Clone(t.ticket.Route))
	}
	if s.longWork == nil {
		s.longWork = map[Key]LongWork{}
	}
	s.longWork[t.rangeKey] = work
}

// TakeLongWork returns the work since the previous call, by range ID.
func (s *Scheduler) TakeLongWork() map[Key]LongWork {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.longWork
	s.longWork = nil
	return taken
}
