package driver

import (
	"math/rand/v2"
	"time"

	"spate/internal/bench/pgclient"
	"spate/internal/bench/stats"
	"spate/internal/check"
)

// Session runs one request at a time. The attempts of a request may use different connections.
type Session struct {
	// Random is seeded from the run's seed, the shard and the session.
	Random *rand.Rand
	// IsReadOnly exempts the following requests from Options.CommitBarrier.
	IsReadOnly bool

	run    *run
	handle func(Arrival)
	conn   *connection // nil if the session discards arrivals, or waits to retry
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
		if s.conn.deadline < sent+timeout {
			// The margin saves a timer update for most requests.
			s.conn.deadline = sent + timeout + timeout/16
			s.conn.SetDeadline(start.Add(s.conn.deadline))
		}
		if err = attempt(s.conn.Conn); err == nil && s.run.commitBarrier.SQL != "" && !s.IsReadOnly {
			err = s.conn.Bind(&s.run.commitBarrier).Exec()
		}
		done = time.Since(start)
		completion.Outcome = pgclient.GetOutcome(err)
		if err == nil || !pgclient.IsRetryable(err) || s.conn.IsClosed() || done-arrival.Offset > timeout {
			break
		}
		if !s.waitForRetry(arrival, pgclient.GetBackoff(completion.RetryCount)) {
			break
		}
		sent = time.Since(start)
	}
	startNanos := start.UnixNano()
	completion.ScheduledAt = startNanos + int64(arrival.Offset)
	completion.SentAt, completion.DoneAt = startNanos+int64(sent), startNanos+int64(done)
	s.run.monitor.addCompletion(completion.GetLatency(), err)
	return completion
}

// waitForRetry reports whether the session has a connection after backoff and before the timeout. In a closed
// loop each connection is a client of its own, so the session keeps it.
func (s *Session) waitForRetry(arrival Arrival, backoff time.Duration) bool {
	if s.run.options.IsClosedLoop {
		time.Sleep(backoff)
		return true
	}
	s.run.pool.releaseConnection(s.conn)
	s.conn = nil
	time.Sleep(backoff)
	s.conn = s.run.pool.acquireConnection()
	return s.conn != nil && time.Since(s.run.start)-arrival.Offset <= s.run.options.Timeout
}
