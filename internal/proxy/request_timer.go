package proxy

import (
	"errors"
	"maps"
	"slices"
	"time"

	"spate/internal/base/delay"
	"spate/internal/cluster"
	"spate/internal/protocol"
)

// requestTimer divides the time until a request's first reply by cause. Only the worker that runs the client uses it.
type requestTimer struct {
	breakdown delay.Breakdown
	// node is that of the longest call, so that the wait for a paused node is not charged to its successor.
	node                uint64
	longestCallDuration time.Duration
	// intervalStart ends the time that breakdown covers. It is zero between two requests.
	intervalStart time.Time
	// runQueueDelay is how long the client has waited for its worker. It is cleared once a request has counted it.
	runQueueDelay time.Duration
}

func (t *requestTimer) startRequest(now time.Time) {
	t.breakdown, t.node, t.longestCallDuration, t.intervalStart = delay.Breakdown{}, 0, 0, now
	t.breakdown.Durations[delay.Proxy], t.runQueueDelay = t.runQueueDelay, 0
}

func (t *requestTimer) takeInterval() time.Duration {
	elapsed := time.Since(t.intervalStart)
	t.intervalStart = t.intervalStart.Add(elapsed)
	return elapsed
}

// endInterval assigns the time since the previous interval to cause.
func (t *requestTimer) endInterval(cause delay.Cause) {
	if !t.intervalStart.IsZero() {
		t.breakdown.Durations[cause] += t.takeInterval()
	}
}

// endCall ends the interval of a call to node that has waited creditDelay for a credit. reply is valid if err is nil.
func (t *requestTimer) endCall(node uint64, creditDelay time.Duration, reply *protocol.Reply, err error) {
	if t.intervalStart.IsZero() {
		return
	}
	var call delay.Breakdown
	remainder := delay.Network
	switch {
	case err == nil:
		call = delay.DecodeBreakdown(reply.Delays)
		if reply.State == protocol.Reply_REDIRECTED && reply.MayWrite {
			remainder = delay.Retry
		} else if reply.State == protocol.Reply_REDIRECTED {
			remainder = delay.Move
		}
	case !errors.As(err, new(unsentError)):
		remainder = delay.Retry
	case errors.Is(err, unsentError{errRerouted}):
		remainder = delay.Move
	default:
		remainder = delay.Credit
	}
	call.Durations[delay.Credit], call.Durations[delay.Proxy] = creditDelay, t.runQueueDelay
	duration := t.takeInterval()
	call.FitTo(duration, remainder)
	t.breakdown.Add(&call)
	t.runQueueDelay = 0
	if duration >= t.longestCallDuration {
		t.node, t.longestCallDuration = node, duration
	}
}

func (t *requestTimer) endRequest(totals *delay.Totals) {
	totals.Record(&t.breakdown, t.node)
	t.intervalStart = time.Time{}
}

// slowTimeReporter holds, by node, the totals that heartbeats have covered.
type slowTimeReporter struct{ reported map[uint64]*cluster.SlowTime }

// takeIncreases returns cluster.ProxyHeartbeat.SlowTimes.
func (r *slowTimeReporter) takeIncreases(totals *delay.Totals) (increases []*cluster.SlowTime) {
	_, sums := totals.GetSums()
	current := make(map[uint64]*cluster.SlowTime, len(sums))
	for _, node := range slices.Sorted(maps.Keys(sums)) {
		sum, increase := sums[node], &cluster.SlowTime{Node: node}
		current[node] = &cluster.SlowTime{RequestCount: sum.RequestCount, Microseconds: sum.Microseconds[:]}
		increase.AddIncrease(r.reported[node], current[node])
		if increase.RequestCount > 0 || increase.SumMicroseconds() > 0 {
			increases = append(increases, increase)
		}
	}
	r.reported = current
	return increases
}
