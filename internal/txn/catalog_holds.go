package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/kv"
)

// A hold only decides when a schema change commits. Validation alone keeps the holder serializable, so a lost hold or gate costs a 40001.

const (
	// A commit closes the gates for firstGateTimeout, and then for twice as long until the holders end in time. It fails those
	// that outlast maxGateTimeout.
	firstGateTimeout = 250 * time.Millisecond
	maxGateTimeout   = 2 * time.Second
	// gateCommitTimeout is the further time for which a gate stays closed for the commit itself.
	gateCommitTimeout = time.Second
)

// catalogGate delays the new holders of objects on one node. Deadlock probes do not follow that wait, so it has a timeout.
type catalogGate struct {
	objects []kv.ObjectID
	// holderDeadline ends the wait for the earlier holders.
	holderDeadline    time.Time
	admitsLockHolders bool
	opened            <-chan struct{}
	open              context.CancelFunc
}

func containsAny(objects, candidates []kv.ObjectID) bool {
	return slices.ContainsFunc(candidates, func(id kv.ObjectID) bool { return slices.Contains(objects, id) })
}

func (u *catalogUse) listHeld() []kv.ObjectID {
	if held := u.held.Load(); held != nil {
		return *held
	}
	return nil
}

// HoldCatalog implements kv.Txn.
func (t *Txn) HoldCatalog(ctx context.Context, objects []kv.ObjectID) error {
	held := t.catalog.listHeld()
	// A change fails none of these in a way that the client sees.
	isUnaffected := t.options.IsRerunnable || t.catalog.isLocked || t.options.FixesSnapshot && !t.hasLocks && !t.statistics.HasWrites
	if isUnaffected || !slices.ContainsFunc(objects, func(id kv.ObjectID) bool { return !slices.Contains(held, id) }) {
		return nil
	}
	if err := t.acquireHolds(ctx, held, objects); err != nil {
		return err
	}
	if !t.catalog.isStreaming && t.hasOutdatedVersion(objects) && t.canAdvanceSnapshot(ctx) {
		t.conflict = errSchemaChanged
	}
	return t.conflict
}

// acquireHolds publishes the holds before it reads the gate, and runCatalogWait does the opposite, so one sees the other.
func (t *Txn) acquireHolds(ctx context.Context, held, objects []kv.ObjectID) error {
	for {
		t.catalog.held.Store(new(slices.Concat(held, objects)))
		gate := t.engine.catalogGate.Load()
		if gate == nil || !containsAny(gate.objects, objects) || containsAny(gate.objects, held) || gate.admitsLockHolders && t.hasLocks {
			return nil
		}
		t.catalog.held.Store(&held)
		select {
		case <-gate.opened:
			t.engine.catalogGate.CompareAndSwap(gate, nil)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(queuedProbeDelay):
			if !admission.ReportLockWait(ctx) {
				return errTooManyWaiters
			}
		}
	}
}

// hasOutdatedVersion reports whether one of objects has changed since the transaction read the catalog, or is about to.
func (t *Txn) hasOutdatedVersion(objects []kv.ObjectID) (isOutdated bool) {
	e := t.engine
	if e.catalogUnchangedSince.Load() <= t.catalog.stamp {
		return false
	}
	e.runLocked(func() {
		isOutdated = slices.ContainsFunc(objects, func(id kv.ObjectID) bool {
			isChange := func(change *CatalogChange) bool { return change.Entry == uint64(id) }
			writer := e.catalog.writer
			return e.catalog.changedAt[uint64(id)] > t.catalog.stamp || writer != nil && writer.isPrepared() && slices.ContainsFunc(writer.catalogChanges, isChange)
		})
	})
	return isOutdated
}

// canAdvanceSnapshot returns false for a reader that can only continue at its snapshot, and so needs the catalog of that snapshot.
func (t *Txn) canAdvanceSnapshot(ctx context.Context) bool {
	if t.conflict != nil {
		return false
	} else if t.statistics.HasWrites {
		return true
	}
	// The statements that are not complete would run again.
	used := t.catalog.used
	t.catalog.used = used[:t.catalog.completedCount]
	t.recheckCatalogResults(ctx)
	err := t.validateReads(ctx, t.engine.Clock.Now())
	t.catalog.used, t.conflict = used, nil
	return err == nil
}

// WaitForHolders implements kv.Txn.
func (t *Txn) WaitForHolders(ctx context.Context, object kv.ObjectID) error {
	if slices.Contains(t.catalog.awaited, object) {
		return nil
	}
	t.catalog.awaited = append(t.catalog.awaited, object)
	return t.waitForEarlierHolders(ctx, []kv.ObjectID{object})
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
	wait := &CatalogChange{IsWait: true, WaitStart: t.engine.Clock.Now(), GateNanos: int64(gateTimeout), AdmitsLockHolders: admitsLockHolders}
	for _, id := range objects {
		wait.HeldObjects = append(wait.HeldObjects, uint32(id))
	}
	return t.runOnAllNodes(ctx, &Operation{Kind: Operation_CHANGE_CATALOG, CatalogChanges: []*CatalogChange{wait}})
}

// excludeHolders waits until no transaction holds an awaited object that t has changed. New holders wait until openGates is called.
func (t *Txn) excludeHolders(ctx context.Context) (openGates func(), err error) {
	objects := slices.DeleteFunc(t.catalog.awaited, func(id kv.ObjectID) bool {
		return !slices.ContainsFunc(t.catalog.changes, func(change *CatalogChange) bool { return change.Entry == uint64(id) })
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
			t.engine.runLocked(func() { t.engine.removeChild(&child.local) }) // from now on t waits itself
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

func listHeldObjects(wait *CatalogChange) (objects []kv.ObjectID) {
	for _, id := range wait.HeldObjects {
		objects = append(objects, kv.ObjectID(id))
	}
	return objects
}

// closeCatalogGate does nothing if p has closed the gate of wait already.
func (p *participant) closeCatalogGate(wait *CatalogChange) {
	e, gateTimeout := p.engine, time.Duration(wait.GateNanos)
	if previous := p.catalogGate; previous == nil || previous.admitsLockHolders != wait.AdmitsLockHolders {
		closed, open := context.WithTimeout(e.ctx, gateTimeout+gateCommitTimeout)
		p.catalogGate = &catalogGate{
			objects: listHeldObjects(wait), holderDeadline: time.Now().Add(gateTimeout), admitsLockHolders: wait.AdmitsLockHolders, opened: closed.Done(), open: open,
		}
		e.catalogGate.Store(p.catalogGate)
		if previous != nil {
			previous.open()
		}
	}
}

func (p *participant) listAwaitedHolders(wait *CatalogChange) []*participant {
	objects, awaitsAll := listHeldObjects(wait), wait.GateNanos > 0 && !wait.AdmitsLockHolders
	return p.engine.filterActive(func(other *participant) bool {
		return other.txn != nil && (awaitsAll || other.id.Start < wait.WaitStart) && other.owner.Priority != p.owner.Priority &&
			containsAny(other.txn.catalog.listHeld(), objects)
	})
}
