package coordinator

import (
	"context"
	"errors"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/txn/clockround"
)

// The statement after a lock request sees every commit of the lock's earlier holders (I16). Such a commit has a proposal on each of
// its nodes before the lock is granted. So each participant takes a new observed timestamp, and the rule of I10 advances the snapshot if
// a read meets such a version. A transaction that follows a prepared holder is validated above that one's commit instead.
// See journal/bugs/locks/stale-read-after-lock.md and spec/lock_handoff.pml.

// lockEpoch counts the statements that have followed a lock request.
type lockEpoch struct {
	number     uint32
	hasNewLock bool
	// hasBypassedLock is set if a statement since the last Confirm has started while a lock request may have been buffered.
	hasBypassedLock bool
	// clock is wire.Operation.LockClock. It is 0 with needsProofs, which makes the participants prove freshness after each lock instead.
	// A session-level lock needs that, and provisional reads leave those proofs to the commit anyway.
	clock       hlc.Timestamp
	needsProofs bool
}

// RecordSessionLock implements kv.Txn.
func (t *Txn) RecordSessionLock() {
	t.recordLockRequest()
	t.lockEpoch.needsProofs = true
}

func (t *Txn) recordLockRequest() {
	t.lockEpoch.hasNewLock = true
	t.lockRequestCount++
}

// SetKeepsSnapshot implements kv.Txn.
func (t *Txn) SetKeepsSnapshot(keepsSnapshot bool) { t.options.KeepsSnapshot = keepsSnapshot }

// SyncWithLockHolders implements kv.Txn.
func (t *Txn) SyncWithLockHolders(ctx context.Context) error {
	if err := t.ValidateOverdueReads(ctx); err != nil {
		return err
	}
	epoch := &t.lockEpoch
	if !epoch.hasNewLock || t.options.KeepsSnapshot {
		return nil
	}
	*epoch = lockEpoch{
		number: epoch.number + 1, hasBypassedLock: epoch.hasBypassedLock || t.interceptors.HasBuffered(),
		needsProofs: epoch.needsProofs || t.options.ReadsProvisionally || !t.db.Switches.IsEnabled(tuning.LockClocks),
	}
	if !epoch.needsProofs {
		epoch.clock = t.db.Clock.GetLatest()
	}
	t.joinedIndex = 0
	if t.round == nil {
		return nil
	}
	return t.renewFixedSnapshot(ctx)
}

// renewFixedSnapshot fixes a later snapshot. If an earlier read prevents that, only a read of another changed row is a conflict.
func (t *Txn) renewFixedSnapshot(ctx context.Context) error {
	t.setRound(clockround.NewEmptyRound(false))
	t.isSnapshotGlobal, t.hasAwaitedVerification = false, false
	if !t.isReader() || t.conflict != nil {
		return t.conflict
	}
	t.dropLostReaders()
	err := t.advanceToNewRound(ctx)
	if _, isRetry := errors.AsType[*kv.RetryError](err); isRetry && t.failure == nil {
		t.conflict, t.statistics.NeedsLatestVersions = nil, true
		err = nil
	}
	return err
}
