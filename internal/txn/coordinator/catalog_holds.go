package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

const (
	// A commit closes the gates for firstGateTimeout, and then for twice as long until the holders end in time. It fails those
	// that outlast maxGateTimeout.
	firstGateTimeout = 250 * time.Millisecond
	maxGateTimeout   = 2 * time.Second
	// maxHolderWaitCount bounds the waits of WaitForHolders, which holders that always overlap would prolong forever.
	maxHolderWaitCount = 4
)

// HoldCatalog implements kv.Txn.
func (t *Txn) HoldCatalog(ctx context.Context, objects []kv.ObjectID) error {
	held := t.catalog.ListHeld()
	// A change fails none of these in a way that the client sees.
	isUnaffected := t.options.IsRerunnable || len(t.schemaChanges.locks) > 0 || t.options.FixesSnapshot && !t.hasLocks && !t.statistics.HasWrites
	if isUnaffected || !slices.ContainsFunc(objects, func(id kv.ObjectID) bool { return !slices.Contains(held, id) }) {
		return nil
	}
	if err := t.local.AcquireHolds(ctx, held, objects, t.hasLocks); err != nil {
		return err
	}
	if !t.catalog.IsStreaming && t.local.HasOutdatedVersion(objects) && t.canAdvanceSnapshot(ctx) {
		t.conflict = wire.ErrSchemaChanged
	}
	return t.conflict
}

// canAdvanceSnapshot returns false for a reader that can only continue at its snapshot, and so needs the catalog of that snapshot.
func (t *Txn) canAdvanceSnapshot(ctx context.Context) bool {
	if t.conflict != nil {
		return false
	} else if t.statistics.HasWrites {
		return true
	}
	// The statements that are not complete would run again.
	used := t.catalog.Used
	t.catalog.Used = used[:t.catalog.CompletedCount]
	t.recheckCatalogResults(ctx)
	err := t.validateReads(ctx, t.db.Clock.Now())
	t.catalog.Used, t.conflict = used, nil
	return err == nil
}

// WaitForHolders implements kv.Txn.
func (t *Txn) WaitForHolders(ctx context.Context, object kv.ObjectID) error {
	if slices.Contains(t.schemaChanges.awaited, object) {
		return nil
	}
	t.schemaChanges.awaited = append(t.schemaChanges.awaited, object)
	if t.options.HolderAttempt > 0 {
		return t.waitForEarlierHolders(ctx, []kv.ObjectID{object})
	}
	// Commit would await the holders that began during a long wait with the catalog locked.
	for range maxHolderWaitCount {
		start := time.Now()
		if err := t.waitForEarlierHolders(ctx, []kv.ObjectID{object}); err != nil || time.Since(start) < firstGateTimeout {
			return err
		}
	}
	return nil
}

func (t *Txn) waitForEarlierHolders(ctx context.Context, objects []kv.ObjectID) error {
	child, err := t.beginWaitingChild(ctx)
	if err != nil {
		return err
	}
	defer child.Rollback()
	child.SetLockTimeout(t.lockTimeout)
	if err := child.waitForHoldersOnAllNodes(ctx, objects, 0, false); !isDeadlock(err) {
		return err
	}
	return nil
}

// isDeadlock reports whether a holder waits for the schema change, whose commit then fails it.
func isDeadlock(err error) bool {
	retry, isRetry := errors.AsType[*kv.RetryError](err)
	return isRetry && retry.Cause == kv.Deadlock
}

func (t *Txn) waitForHoldersOnAllNodes(ctx context.Context, objects []kv.ObjectID, gateTimeout time.Duration, admitsLockHolders bool) error {
	wait := &wire.CatalogChange{IsWait: true, WaitStart: t.db.Clock.Now(), GateNanos: int64(gateTimeout), AdmitsLockHolders: admitsLockHolders}
	for _, id := range objects {
		wait.HeldObjects = append(wait.HeldObjects, uint32(id))
	}
	return t.runOnAllNodes(ctx, &wire.Operation{Kind: wire.Operation_CHANGE_CATALOG, CatalogChanges: []*wire.CatalogChange{wait}})
}

// excludeHolders waits until no transaction holds an awaited object that t has changed. New holders wait until openGates is called.
func (t *Txn) excludeHolders(ctx context.Context) (openGates func(), err error) {
	objects := slices.DeleteFunc(t.schemaChanges.awaited, func(id kv.ObjectID) bool {
		return !slices.ContainsFunc(t.catalog.Changes, func(change *wire.CatalogChange) bool { return change.Entry == uint64(id) })
	})
	if len(objects) == 0 {
		return func() {}, nil
	}
	t.takeDeferralPermission() // the gates must stay closed until the outcome
	for timeout := firstGateTimeout << max(t.options.HolderAttempt-1, 0); ; timeout *= 2 {
		child, err := t.beginWaitingChild(ctx)
		if err != nil {
			return nil, err
		}
		if timeout > firstGateTimeout { // A holder may have waited for a lock of a transaction at a gate.
			err = child.waitForHoldersOnAllNodes(ctx, objects, timeout, true)
		}
		if err == nil {
			err = child.waitForHoldersOnAllNodes(ctx, objects, timeout, false)
		}
		hasHolders := errors.Is(err, kv.ErrLockUnavailable) || isDeadlock(err)
		if err == nil || hasHolders && timeout >= maxGateTimeout {
			child.local.DetachFromParent() // from now on t waits itself
			return child.Rollback, nil
		}
		child.Rollback()
		if hasHolders && t.options.HolderAttempt > 0 {
			err = &kv.RetryError{Cause: kv.SchemaChange, Reason: kv.CatalogHeld, Detail: "open transactions hold a changed object"}
		} else if hasHolders {
			err = t.waitForEarlierHolders(ctx, objects)
		}
		if err != nil {
			return nil, err
		}
	}
}
