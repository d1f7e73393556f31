package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"spate/internal/hlc"
	"spate/internal/kv"
)

// advance moves the snapshot to target, if every read so far still holds there.
func (t *Txn) advance(ctx context.Context, target hlc.Timestamp) error {
	if target <= t.snapshot {
		return nil
	}
	err := t.replaceRevokedCopies(ctx)
	if err == nil && target > t.snapshot {
		err = t.validateReads(ctx, target)
	}
	if err != nil {
		// The caller's locks may already cover versions above the snapshot.
		t.conflict = cmp.Or(t.conflict, error(errConflict))
		return err
	}
	t.snapshot = max(t.snapshot, target)
	for _, r := range t.remotes {
		r.needsConfirm = r.hasServed
	}
	return nil
}

func (t *Txn) validateReads(ctx context.Context, target hlc.Timestamp) error {
	if t.hasLostReads {
		return errSnapshotTooOld
	}
	t.engine.Statistics.SnapshotAdvances.Add(1)
	_, err := t.runOnNodes(ctx, t.listNodes(hasReads), &Operation{Kind: Operation_VALIDATE, Target: target})
	if retry, ok := errors.AsType[*kv.RetryError](err); ok && retry.Cause == kv.Move && t.failure == nil && !t.hasLocks {
		// No partition is unavailable, so the time that the reader has run must not limit its retries (I14).
		t.conflict = &kv.RetryError{Cause: kv.Conflict, Detail: retry.Detail}
		return t.conflict
	}
	return err
}

func hasReads(r *remote) bool { return r.hasReads }

// readsLatest reports whether Snapshot reads return the latest versions, prepared ones included. The commit of a
// transaction that has written, or is about to, is validated against those anyway.
func (t *Txn) readsLatest() bool {
	return t.options.MayTakeOverLocks && (t.statistics.HasWrites || t.hasUpdateLock || t.hasDependencies)
}

// requireSnapshot is advance for a result that is complete already. If validation would cost a round trip under locks,
// or cannot be final yet, it is left to the commit or to resolveDependencies.
func (t *Txn) requireSnapshot(ctx context.Context, target hlc.Timestamp) error {
	if t.readsLatest() && (t.hasDependencies || slices.ContainsFunc(t.remotes, hasReads)) {
		t.requiredSnapshot = max(t.requiredSnapshot, target)
		return nil
	}
	return t.advance(ctx, target)
}

// FixSnapshot implements kv.Txn.
func (t *Txn) FixSnapshot(ctx context.Context) error {
	if t.round != nil || t.hasLocks || t.statistics.HasWrites {
		return nil
	}
	e := t.engine
	round := e.joinClockRound()
	select {
	case <-round.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := t.advance(ctx, round.clock); err != nil {
		return err
	}
	e.runLocked(func() {
		t.round = round
		t.local.snapshot = t.snapshot
	})
	return nil
}

// takeGlobalSnapshot fixes the snapshot of a transaction that has read nothing. A Deferrable one also waits for the nodes
// that did not answer.
func (t *Txn) takeGlobalSnapshot(ctx context.Context) error {
	if err := t.FixSnapshot(ctx); err != nil {
		return err
	}
	if t.options.Deferrable {
		if err := t.runOnAllNodes(ctx, &Operation{Kind: Operation_JOIN}); err != nil {
			return err
		}
		t.isSnapshotGlobal = true
	}
	return t.refreshCatalog(ctx)
}

// resolveUncertainty follows a read that met a version above the snapshot, at target, which may have been acknowledged
// before the transaction began (I10). It advances the snapshot unless it can prove that no such version exists.
func (t *Txn) resolveUncertainty(ctx context.Context, target hlc.Timestamp) error {
	if t.round != nil && !t.isSnapshotGlobal {
		select {
		case <-t.engine.startVerification(t.round):
		case <-ctx.Done():
			t.conflict = cmp.Or(t.conflict, error(errConflict))
			return context.Cause(ctx)
		}
		t.isSnapshotGlobal = t.round.isVerified
		if t.isSnapshotGlobal && !t.hasLocks {
			return nil
		}
	}
	return t.advance(ctx, target)
}

// dropLostReaders lets a reader with a fixed snapshot outlive nodes that have stopped, if their results are confirmed.
func (t *Txn) dropLostReaders() {
	if t.round == nil || t.hasLocks || t.statistics.HasWrites {
		return
	}
	for index, r := range slices.Backward(t.remotes) {
		if !r.needsConfirm && r.conn.Context().Err() != nil {
			t.hasLostReads = t.hasLostReads || r.hasReads
			t.removeRemote(index)
		}
	}
}
