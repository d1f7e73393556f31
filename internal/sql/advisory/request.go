package advisory

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
)

// Request is one call of a lock function.
type Request struct {
	Target
	DB kv.DB
	// Txn is the client's transaction.
	Txn kv.Txn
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
		// A transaction cannot unlock a key, so a request that will fail must not lock one.
		if err := r.waitForGrants(ctx, 0); err != nil {
			return r.convertOutcome(err)
		}
	}
	return r.convertOutcome(r.lock(ctx, r.Txn, 0))
}

// lockForSession returns the holder of a new grant, or nil.
func (r Request) lockForSession(ctx context.Context) (*Holder, error) {
	token := rand.Uint64()
	isGranted, err := r.convertOutcome(runTransaction(ctx, r.DB, r.Txn, func(txn kv.Txn) error {
		txn.SetLockTimeout(r.Timeout)
		if err := r.lock(ctx, txn, token); err != nil {
			return err
		}
		txn.SetLockTimeout(0)
		return r.updateGrants(ctx, txn, func(grants []grant) []grant {
			if findGrant(grants, token) >= 0 {
				return grants
			}
			return append(grants, grant{Token: token, IsShared: r.IsShared})
		})
	}))
	if !isGranted {
		return nil, err
	}
	return StartHolder(r.DB, Lock{Target: r.Target, Token: token}), nil
}

// lock locks the key in txn, which excludes new conflicting grants, and waits for the existing ones.
func (r Request) lock(ctx context.Context, txn kv.Txn, ownToken uint64) error {
	options := kv.ReadOptions{Mode: kv.Exclusive, Wait: r.Wait, IsPinned: txn == r.Txn}
	if r.IsShared {
		options.Mode = kv.Shared
	}
	if _, err := txn.Get(ctx, r.getKey(lockIndex), options); err != nil {
		return err
	}
	return r.waitForGrants(ctx, ownToken)
}

// waitForGrants returns when no other grant conflicts with r.
func (r Request) waitForGrants(ctx context.Context, ownToken uint64) error {
	for startedAt := time.Now(); ; {
		conflict, err := r.findConflict(ctx, ownToken)
		if conflict == nil {
			return err
		}
		isDeleted, err := r.waitForHolder(ctx, conflict.Token)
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

// findConflict needs no Confirm: the row has the owner at which the caller's transaction locks the key.
func (r Request) findConflict(ctx context.Context, ownToken uint64) (*grant, error) {
	txn, err := beginChild(ctx, r.DB, r.Txn)
	if err != nil {
		return nil, err
	}
	defer txn.Rollback()
	grants, err := r.readGrants(ctx, txn, kv.Shared)
	if index := slices.IndexFunc(grants, func(g grant) bool { return g.Token != ownToken && (!g.IsShared || !r.IsShared) }); index >= 0 {
		return &grants[index], nil
	}
	return nil, err
}

// waitForHolder waits until the grant with token has no holder, and then marks or deletes it.
func (r Request) waitForHolder(ctx context.Context, token uint64) (isDeleted bool, err error) {
	err = runTransaction(ctx, r.DB, r.Txn, func(txn kv.Txn) error {
		txn.SetLockTimeout(r.Timeout)
		if _, err := txn.Get(ctx, r.getLivenessKey(token), kv.ReadOptions{Mode: kv.Shared, Wait: r.Wait}); err != nil {
			return err
		}
		return r.updateGrants(ctx, txn, func(grants []grant) []grant {
			index, now := findGrant(grants, token), time.Now().UnixNano()
			switch {
			case index < 0:
			case grants[index].AbandonedAt == 0 || grants[index].AbandonedAt-now > int64(expiryDelay):
				grants[index].AbandonedAt = now
			case now-grants[index].AbandonedAt >= int64(expiryDelay):
				grants = slices.Delete(grants, index, index+1)
			}
			isDeleted = findGrant(grants, token) < 0
			return grants
		})
	})
	return isDeleted, err
}
