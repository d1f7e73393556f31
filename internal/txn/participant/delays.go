package participant

import (
	"context"
	"time"

	"spate/internal/cluster/activity"
	"spate/internal/engine/wal"
	"spate/internal/txn/wire"
)

// waitAndRecordDelay is waitFor, and adds its duration to result.
func (p *participant) waitAndRecordDelay(ctx context.Context, next blocker, op *request, result *wire.Result, wait *waitState) error {
	delayNanos, start := p.selectDelayField(next, result), time.Now()
	err := p.waitFor(ctx, next, op, result, wait)
	*delayNanos += int64(time.Since(start))
	if isLongLockWait(result) {
		p.engine.longWaiters[p] = true
	}
	return err
}

// selectDelayField returns the field of result that counts a wait for next. It requires the central mutex.
func (p *participant) selectDelayField(next blocker, result *wire.Result) *int64 {
	switch {
	case next.isMiss || next.isSpill:
		return &result.MissNanos
	case next.isStall && p.engine.isFlushOverdue.Load():
		return &result.AdmissionNanos
	case next.isStall:
		return &result.MoveNanos
	case next.other != nil && next.other.isPrepared():
		return &result.WriterNanos
	}
	return &result.LockNanos
}

// sendResultWhenDurable is replyWhenDurable for the result of an operation, which reports the wait.
func (e *Engine) sendResultWhenDurable(finished remoteOperation, barrier wal.Barrier) {
	e.Log.Notify(barrier, func(err error) {
		finished.result.LogNanos = finished.getUnassignedNanos()
		finished.result.DurableSlot = e.Log.GetDurableSlot()
		replyOrFail(finished.call, finished.result, err)
	})
}

func (r remoteOperation) getUnassignedNanos() int64 { return r.result.GetUnassignedNanos(r.arrival) }

func isLongLockWait(result *wire.Result) bool {
	return result.LockNanos >= int64(activity.LongLockWait)
}
