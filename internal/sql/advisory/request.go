package advisory

import (
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
)

// Request is one call of a lock function.
type Request struct {
	Target
	// Owner must not have the lock at session level.
	Owner Owner
	DB    kv.DB
	// Txn is the client's transaction.
	Txn kv.Txn
	// Position is the savepoint of Txn to which a transaction-level lock belongs.
	Position kv.Savepoint
	// Wait is kv.Block or kv.NoWait.
	Wait kv.WaitPolicy
	// Timeout bounds the wait for each other session. 0 is no bound.
	Timeout time.Duration
}

// convertOutcome reports whether a request that ended with err was granted.
func (r Request) convertOutcome(err error) (bool, error) {
	if r.Wait == kv.NoWait && errors.Is(err, kv.ErrLockUnavailable) {
		return false, nil
	}
	return err == nil, err
}

// LockForTransaction takes the lock in r.Txn. It reports false if r.Wait is kv.NoWait and another session has it.
func (r Request) LockForTransaction(ctx context.Context) (bool, error) {
	if r.Wait == kv.NoWait {
		return r.tryLockForTransaction(ctx)
	}
	for isLocked := false; ; {
		if !isLocked {
			if _, err := r.Txn.Get(ctx, r.getKey(lockIndex), r.getLockOptions(r.Txn)); err != nil {
				return false, err
			}
		}
		conflicts, err := r.listConflicts(ctx)
		if len(conflicts) == 0 {
			return err == nil, err
		}
		if isLocked, err = r.waitInChild(ctx); isChildDeadlock(err) {
			err = r.waitWithoutKey(ctx)
		}
		if err != nil {
			return false, err
		}
	}
}

// tryLockForTransaction unlocks the key if a conflicting grant appears before it is locked.
func (r Request) tryLockForTransaction(ctx context.Context) (bool, error) {
	if err := r.lockKey(ctx, r.Txn); err != nil {
		return r.convertOutcome(err)
	}
	isGranted, err := r.convertOutcome(r.waitForGrants(ctx))
	if !isGranted && err == nil {
		err = r.Txn.Unlock(ctx, [][]byte{r.getKey(lockIndex)}, r.getLockOptions(r.Txn).Mode)
	}
	return isGranted, err
}

// waitInChild is waitForGrants while a child of r.Txn has its lock on the key, which then is not pinned. It reports whether r.Txn has the
// lock again; a move aborts the child.
func (r Request) waitInChild(ctx context.Context) (isLocked bool, err error) {
	child, err := beginChild(ctx, r.DB, r.Txn)
	if err != nil {
		return false, err
	}
	defer child.Rollback()
	if _, err := r.inheritLock(ctx, child); err != nil {
		return false, err
	}
	// This read lets r.Txn drop its participant on the key's node, which may then leave the cluster.
	if _, err := r.Txn.Get(ctx, r.getKey(lockIndex), kv.ReadOptions{Mode: kv.Unlocked, IsPinned: true}); err != nil {
		return false, err
	}
	if err := r.waitForGrants(ctx); err != nil {
		return false, err
	}
	return r.inheritLock(ctx, r.Txn)
}

// inheritLock does not wait, because deadlock detection assumes that only the innermost child does.
func (r Request) inheritLock(ctx context.Context, txn kv.Txn) (isLocked bool, err error) {
	r.Wait = kv.NoWait
	options := r.getLockOptions(txn)
	options.InheritsLock = true
	_, err = txn.Get(ctx, r.getKey(lockIndex), options)
	return r.convertOutcome(err)
}

func (r Request) getLockOptions(txn kv.Txn) kv.ReadOptions {
	options := kv.ReadOptions{Mode: kv.Exclusive, Wait: r.Wait, IsPinned: txn == r.Txn, Before: r.Position}
	if r.IsShared {
		options.Mode = kv.Shared
	}
	return options
}

// lockForSession returns the holder of a new grant, or nil.
func (r Request) lockForSession(ctx context.Context) (*Holder, error) {
	token := r.Owner.getToken(r.Tuple)
	addGrant := func(txn kv.Txn) error {
		txn.SetLockTimeout(r.Timeout)
		if err := r.lock(ctx, txn); err != nil {
			return err
		}
		txn.SetLockTimeout(0)
		return r.updateGrants(ctx, txn, func(grants []grant) []grant {
			return append(slices.DeleteFunc(grants, r.isOwn), grant{Token: token, IsShared: r.IsShared})
		})
	}
	err := runTransaction(ctx, r.DB, r.Txn, addGrant)
	if isChildDeadlock(err) {
		if err = r.waitWithoutKey(ctx); err == nil {
			err = runTransaction(ctx, r.DB, r.Txn, addGrant)
		}
	}
	isGranted, err := r.convertOutcome(err)
	if !isGranted {
		return nil, err
	}
	return StartHolder(r.DB, Lock{Target: r.Target, Token: token}), nil
}

func isChildDeadlock(err error) bool {
	retry, isRetry := errors.AsType[*kv.RetryError](err)
	return isRetry && retry.Reason == kv.ChildDeadlock
}

// waitWithoutKey waits for the present grants. The first waiter for the key is in every deadlock of the later ones, whereas
// only the locks of r.Txn and its session can close a cycle through this wait.
func (r Request) waitWithoutKey(ctx context.Context) error {
	conflicts, err := r.listConflicts(ctx)
	if len(conflicts) > 0 {
		_, err = r.waitForHolder(ctx, conflicts[0].Token)
	}
	return err
}

func (r Request) isOwn(g grant) bool { return r.Owner.isOwnToken(r.Tuple, g.Token) }

// lock locks the key in txn, which excludes new conflicting grants, and waits for the existing ones.
func (r Request) lock(ctx context.Context, txn kv.Txn) error {
	if err := r.lockKey(ctx, txn); err != nil {
		return err
	}
	return r.waitForGrants(ctx)
}

func (r Request) lockKey(ctx context.Context, txn kv.Txn) error {
	if r.Wait == kv.NoWait {
		// A request that will fail must not lock the key, because that makes compatible requests fail too.
		if err := r.waitForGrants(ctx); err != nil {
			return err
		}
	}
	_, err := txn.Get(ctx, r.getKey(lockIndex), r.getLockOptions(txn))
	return err
}

// waitForGrants returns when no other grant conflicts with r. Deadlock detection also follows the holders that it has not reached yet.
func (r Request) waitForGrants(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		conflicts, err := r.listConflicts(ctx)
		if len(conflicts) == 0 {
			return err
		}
		isDeleted, err := r.waitForHolder(ctx, conflicts[0].Token)
		switch {
		case err != nil:
			return err
		case isDeleted:
		case r.Wait == kv.NoWait || r.Timeout > 0 && time.Since(startedAt) >= r.Timeout:
			return kv.ErrLockUnavailable
		case !ctxtime.Sleep(ctx, retryDelay):
			return context.Cause(ctx)
		}
	}
}

// listConflicts needs no Confirm: the row has the owner at which the caller's transaction locks the key.
func (r Request) listConflicts(ctx context.Context) ([]grant, error) {
	txn, err := beginChild(ctx, r.DB, r.Txn)
	if err != nil {
		return nil, err
	}
	defer txn.Rollback()
	grants, err := r.readGrants(ctx, txn, kv.Shared)
	return slices.DeleteFunc(grants, func(g grant) bool { return r.isOwn(g) || g.IsShared && r.IsShared }), err
}

// waitForHolder waits until the grant with token has no holder, and then marks or deletes it. The age of a mark alone
// proves nothing, because storage may have stalled meanwhile and clocks differ. So a deletion follows finalCheckCount
// further checks, each of which needs storage and leaves a holder time to return.
func (r Request) waitForHolder(ctx context.Context, token uint64) (isDeleted bool, err error) {
	var markedAt int64
	for checkCount := 0; ; checkCount++ {
		isExpiring := false
		err = runTransaction(ctx, r.DB, r.Txn, func(txn kv.Txn) error {
			txn.SetLockTimeout(r.Timeout)
			if _, err := txn.Get(ctx, r.getLivenessKey(token), kv.ReadOptions{Mode: kv.Shared, Wait: r.Wait}); err != nil {
				return err
			}
			grants, err := r.readGrants(ctx, txn, kv.Exclusive)
			index, now := findGrant(grants, token), time.Now().UnixNano()
			isDeleted, isExpiring = index < 0, false
			if isDeleted {
				return err
			}
			switch abandonedAt := grants[index].AbandonedAt; {
			case abandonedAt == 0 || abandonedAt-now > int64(expiryDelay):
				grants[index].AbandonedAt = now
			case now-abandonedAt < int64(expiryDelay-finalCheckCount*finalCheckInterval) || checkCount > 0 && abandonedAt != markedAt:
				return nil
			case checkCount < finalCheckCount:
				markedAt, isExpiring = abandonedAt, true
			default:
				grants, isDeleted = slices.Delete(grants, index, index+1), true
			}
			return r.writeGrants(ctx, txn, grants)
		})
		if err != nil || !isExpiring {
			return isDeleted && err == nil, err
		}
		if !ctxtime.Sleep(ctx, finalCheckInterval) {
			return false, context.Cause(ctx)
		}
	}
}
