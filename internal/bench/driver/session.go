package driver

import (
	"context"
	"math/rand/v2"
	"time"

	"spate/internal/bench/pgclient"
	"spate/internal/bench/stats"
	"spate/internal/check"
)

// Session is one connection with its goroutine.
type Session struct {
	// Random is seeded from the run's seed, the shard and the session.
	Random *rand.Rand
	// IsReadOnly exempts the following requests from Options.CommitBarrier.
	IsReadOnly bool

	run   *run
	index int
	conn  *pgclient.Conn // nil in the session that discards arrivals
	// deadline is the I/O deadline of conn, from the start of the run.
	deadline time.Duration
}

// Completion is the end of a request. Times are Unix nanoseconds.
type Completion struct {
	Outcome     check.Outcome
	ScheduledAt int64
	SentAt      int64 // of the last attempt
	DoneAt      int64
	RetryCount  int
}

// GetLatency returns the time from the schedule to the reply, or stats.Infinite for a failure.
func (c Completion) GetLatency() stats.Latency {
	if c.Outcome != check.Committed {
		return stats.Infinite
	}
	return stats.NewLatency(time.Duration(c.DoneAt - c.ScheduledAt))
}

// IsExpired reports whether Execute will record arrival as never sent.
func (s *Session) IsExpired(arrival Arrival) bool {
	return s.conn == nil || time.Since(s.run.start)-arrival.Offset > s.run.options.QueueTimeout
}

// Execute calls attempt, which runs one transaction, until it ends without a retryable error or
// the timeout passes.
func (s *Session) Execute(arrival Arrival, attempt func(*pgclient.Conn) error) Completion {
	start, timeout := s.run.start, s.run.options.Timeout
	var completion Completion
	var err error
	sent := time.Since(start)
	done := sent
	for isSendable := !s.IsExpired(arrival); isSendable; completion.RetryCount++ {
		if s.deadline < sent+timeout {
			// The margin saves a timer update for most requests.
			s.deadline = sent + timeout + timeout/16
			s.conn.SetDeadline(start.Add(s.deadline))
		}
		if err = attempt(s.conn); err == nil && s.run.commitBarrier.SQL != "" && !s.IsReadOnly {
			err = s.conn.Bind(&s.run.commitBarrier).Exec()
		}
		done = time.Since(start)
		completion.Outcome = pgclient.GetOutcome(err)
		if err == nil || !pgclient.IsRetryable(err) || s.conn.IsClosed() || done-arrival.Offset > timeout {
			break
		}
		time.Sleep(pgclient.GetBackoff(completion.RetryCount))
		sent = time.Since(start)
	}
	startNanos := start.UnixNano()
	completion.ScheduledAt = startNanos + int64(arrival.Offset)
	completion.SentAt, completion.DoneAt = startNanos+int64(sent), startNanos+int64(done)
	s.run.monitor.addCompletion(completion.GetLatency(), err)
	return completion
}

// ensureConnected replaces a broken connection. It returns false if ctx ends first.
func (s *Session) ensureConnected(ctx context.Context) bool {
	if !s.conn.IsClosed() {
		return true
	}
	s.run.monitor.addDroppedConnection()
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		if conn, err := s.run.endpoints.Connect(ctx, s.index, s.run.statements...); err == nil {
			s.conn, s.deadline = conn, 0
			return true
		}
		time.Sleep(4 * pgclient.GetBackoff(retryCount+4))
	}
	return false
}
