package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/delay"
	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/txn/clockround"
	"spate/internal/txn/wire"
)

// advanceSnapshot moves the snapshot to target, if every read so far still holds there.
func (t *Txn) advanceSnapshot(ctx context.Context, target hlc.Timestamp) error {
	if target <= t.snapshot {
		return nil
	}
	err := t.replaceRevokedCopies(ctx)
	if err == nil && target > t.snapshot {
		err = t.validateReads(ctx, target)
	}
	if err != nil {
		// The caller's locks may already cover versions above the snapshot.
		t.conflict = cmp.Or(t.conflict, error(wire.ErrConflict))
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
		return wire.ErrSnapshotTooOld
	}
	t.db.Clock.Observe(target) // a schema change that is announced from now on commits above it
	if t.hasNothingToValidate() {
		return cmp.Or(t.failure, t.conflict)
	}
	t.db.Statistics.SnapshotAdvances.Add(1)
	_, err := t.runOnNodes(ctx, t.listNodes(hasReads), &wire.Operation{Kind: wire.Operation_VALIDATE, Target: target})
	if retry, ok := errors.AsType[*kv.RetryError](err); ok && retry.Cause == kv.Move && t.failure == nil && !t.hasRowLocks() {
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
	t.skippingScans.newestCommit = max(t.skippingScans.newestCommit, target)
	if t.readsLatest() && (t.hasDependencies || slices.ContainsFunc(t.remotes, hasReads)) {
		t.requiredSnapshot = max(t.requiredSnapshot, target)
		if t.validationDeferredAt.IsZero() && (t.hasDependencies || target > t.snapshot) {
			t.validationDeferredAt = time.Now()
		}
		return nil
	}
	return t.advanceSnapshot(ctx, target)
}

// maxValidationDelay bounds the time for which a transaction runs statements on reads that may be inconsistent.
const maxValidationDelay = time.Second

// ValidateOverdueReads implements kv.Txn. It ends a computation that terminates only in a consistent state, and so never reaches its commit.
func (t *Txn) ValidateOverdueReads(ctx context.Context) error {
	if t.validationDeferredAt.IsZero() || time.Since(t.validationDeferredAt) < maxValidationDelay {
		return nil
	}
	t.validationDeferredAt = time.Time{}
	if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	} else if t.options.ReadsProvisionally {
		return t.validateProvisionalReads(ctx)
	}
	return t.resolveDependencies(ctx, false)
}

// FixSnapshot implements kv.Txn.
func (t *Txn) FixSnapshot(ctx context.Context) error {
	if t.round != nil || t.hasRowLocks() || t.statistics.HasWrites {
		return nil
	}
	return t.advanceToNewRound(ctx)
}

// TryFixSnapshot implements kv.Txn.
func (t *Txn) TryFixSnapshot(ctx context.Context) error {
	if t.round != nil || t.hasFailedToFixSnapshot || !t.db.Switches.IsEnabled(tuning.FixedSnapshots) {
		return nil
	} else if t.conflict != nil {
		return t.conflict
	}
	err := t.FixSnapshot(ctx)
	if retry, ok := errors.AsType[*kv.RetryError](err); ok && retry.Cause == kv.Conflict && t.failure == nil {
		err, t.conflict, t.hasFailedToFixSnapshot = nil, nil, true // the transaction has read nothing above its snapshot
	}
	return err
}

func (t *Txn) advanceToNewRound(ctx context.Context) error {
	round, wait := t.db.rounds.JoinRound(), delay.StartSpan(ctx)
	select {
	case <-round.Done:
		wait.End(delay.RemoteNetwork)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := t.advanceSnapshot(ctx, round.Clock); err != nil {
		return err
	}
	t.setRound(round)
	return nil
}

func (t *Txn) setRound(round *clockround.Round) {
	t.round = round
	t.local.FixSnapshot(t.snapshot, round)
}

// takeGlobalSnapshot fixes the snapshot of a transaction that has read nothing.
func (t *Txn) takeGlobalSnapshot(ctx context.Context) error {
	fixSnapshot := t.FixSnapshot
	if t.options.Deferrable {
		fixSnapshot = t.fixVerifiedSnapshot
	}
	if err := fixSnapshot(ctx); err != nil {
		return err
	}
	if err := t.refreshCatalog(ctx); err != nil || !t.options.Deferrable {
		return err
	}
	return t.joinNodes(ctx, t.round.RespondingNodes) // the snapshot has advanced, and no node may commit below it from now on
}

// verificationRetryDelay prevents a busy loop while verifications fail at once.
const verificationRetryDelay = 5 * time.Millisecond

// fixVerifiedSnapshot repeats FixSnapshot until the round is verified. Each node then keeps the snapshot's versions for a
// participant, so also if its clock jumps before the first Retention.
func (t *Txn) fixVerifiedSnapshot(ctx context.Context) error {
	for deadline := time.Now().Add(wire.UnavailableTimeout); !t.isSnapshotGlobal; {
		if time.Now().After(deadline) || t.db.Context.Err() != nil {
			return wire.ErrUnavailable
		}
		t.setRound(nil)
		if err := t.FixSnapshot(ctx); err != nil {
			return err
		}
		if err := t.waitForVerification(ctx, min(2*clockround.Timeout, time.Until(deadline))); err != nil {
			return err
		} else if !t.isSnapshotGlobal && !ctxtime.Sleep(ctx, verificationRetryDelay) {
			return context.Cause(ctx)
		}
	}
	return t.joinNodes(ctx, t.round.RespondingNodes)
}

// waitForVerification sets t.isSnapshotGlobal if t.round is verified within timeout.
func (t *Txn) waitForVerification(ctx context.Context, timeout time.Duration) error {
	defer delay.StartSpan(ctx).End(delay.Log)
	select {
	case <-t.round.StartVerification():
		t.isSnapshotGlobal = t.round.IsVerified
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// resolveUncertainty follows a read on node that met a version above the snapshot, at target, which may have been acknowledged
// before the transaction began (I10). It advances the snapshot unless it can prove that no such version exists.
func (t *Txn) resolveUncertainty(ctx context.Context, node uint64, target hlc.Timestamp) error {
	if t.round != nil && !t.isSnapshotGlobal && !t.hasAwaitedVerification && !slices.Contains(t.round.MissingNodes, node) {
		t.hasAwaitedVerification = true
		if err := t.waitForVerification(ctx, wire.UnavailableTimeout); err != nil {
			t.conflict = cmp.Or(t.conflict, error(wire.ErrConflict))
			return err
		}
		if t.isSnapshotGlobal && !t.hasRowLocks() {
			return nil
		}
	}
	return t.advanceSnapshot(ctx, target)
}

// hasNothingToValidate reports whether every participant would pass validate at any timestamp so far. It needs no lock.
func (t *Txn) hasNothingToValidate() bool {
	return !t.isFinished && t.local.HasNothingToValidate() && !slices.ContainsFunc(t.remotes, hasReads)
}

// ReadClock implements kv.Txn.
func (t *Txn) ReadClock() uint64 { return t.db.Clock.Now() }
