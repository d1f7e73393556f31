package onsale

import (
	"sync"
	"time"

	"spate/internal/check/sales"
)

// The rules and background jobs of SchemaORM.
const (
	// ticketLimit is the number of seats that a customer may have for one show.
	ticketLimit  = 12
	holdLifetime = 5 * time.Second
	// Each generator process starts a sweep every sweepInterval, unless sweepWorkerCount are running.
	sweepInterval    = 25 * time.Millisecond
	sweepWorkerCount = 4
	holdsPerSweep    = 100
)

// jobScheduler decides which arrivals run a background job. It is safe for concurrent use.
type jobScheduler struct {
	// runsReports is set in one shard of a run.
	runsReports bool

	mutex                 sync.Mutex
	nextSweep, nextReport time.Duration
	runningSweepCount     int
}

// takeJob returns the job that is due at offset, or fallback. A Sweep must be followed by finishSweep.
func (s *jobScheduler) takeJob(offset time.Duration, fallback sales.Kind) sales.Kind {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.runsReports && offset >= s.nextReport:
		s.nextReport = offset.Truncate(sales.ReportPeriod) + sales.ReportPeriod
		return sales.Report
	case offset >= s.nextSweep && s.runningSweepCount < sweepWorkerCount:
		s.nextSweep = offset + sweepInterval
		s.runningSweepCount++
		return sales.Sweep
	}
	return fallback
}

func (s *jobScheduler) finishSweep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningSweepCount--
}
