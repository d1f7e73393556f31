package txn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spate/internal/kv"
)

// A transaction that only reads outlives the nodes that it has read (I14). See journal/read-only-snapshots.md.

// lostCallTimeout bounds a lost call together with the wait for the next owner (I12).
const lostCallTimeout = unavailableTimeout + 300*time.Millisecond

// hasRowLocks is hasLocks without the pinned locks, under which nothing is read.
func (t *Txn) hasRowLocks() bool { return t.hasLocks && t.hasRequestedRowLock }

// isReader reports whether the participants hold nothing but tracked reads and pinned locks.
func (t *Txn) isReader() bool {
	return !t.hasRowLocks() && !t.statistics.HasWrites && t.statistics.UpdatedIndexes == 0
}

func (t *Txn) isFixedReader() bool { return t.round != nil && t.isReader() }

// dropLostReaders removes the participants of a fixed reader whose connections have closed, if their results are confirmed.
func (t *Txn) dropLostReaders() {
	if !t.isFixedReader() {
		return
	}
	for _, r := range slices.Backward(t.remotes) {
		if !r.needsConfirm && !r.hasLocks && r.conn.Context().Err() != nil {
			t.dropReader(r)
		}
	}
}

func (t *Txn) dropReader(r *remote) {
	t.hasLostReads = t.hasLostReads || r.hasReads
	t.removeRemote(slices.Index(t.remotes, r))
}

// handleLostCall follows a call to r, sent at sentAt, that failed. Its operation may still be running, so the participant
// cannot be used again. If the result is nil, r has been removed and the operation can go to the partition's next owner.
func (t *Txn) handleLostCall(ctx context.Context, r *remote, sentAt time.Time) error {
	err := t.getLossError(r, sentAt)
	if err != errNodeLost && t.round != nil && !r.needsConfirm && ctx.Err() == nil {
		t.dropReader(r)
		t.options.LimitOwnerWait(sentAt.Add(lostCallTimeout))
		return nil
	}
	t.failure = err
	return cmp.Or(context.Cause(ctx), t.failure)
}

// getLossError returns errNodeLost for a reader only if the call has used up the wait for a partition (I12).
func (t *Txn) getLossError(r *remote, sentAt time.Time) *kv.RetryError {
	hasTimedOut := time.Since(sentAt) >= unavailableTimeout-sweepInterval && !t.engine.Cluster.GetView().IsFenced(r.node)
	if t.isReader() && !r.hasLocks && !hasTimedOut {
		// As a conflict, its retries are not limited by the time that the reader has run.
		return &kv.RetryError{Cause: kv.Conflict, Detail: "a node stopped before it confirmed what the transaction had read", WaitStart: sentAt}
	}
	return errNodeLost
}
