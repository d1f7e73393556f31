package advisory

import (
	"cmp"
	"context"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// checkInterval is how often a Holder verifies that it still has its liveness key.
const checkInterval = 200 * time.Millisecond

// Holder keeps the liveness key of one grant locked, and locks it again after a move or a failover.
type Holder struct {
	// Lock has a Count of 0.
	Lock Lock
	// Stop ends the holder. Unless the lock was released or gets another holder, it expires after expiryDelay.
	Stop context.CancelFunc

	db     kv.DB
	done   chan struct{}
	isLost bool
}

// StartHolder starts a holder of lock, which must have been granted.
func StartHolder(db kv.DB, lock Lock) *Holder {
	ctx, stop := context.WithCancel(context.Background())
	h := &Holder{Lock: Lock{Target: lock.Target, Token: lock.Token}, Stop: stop, db: db, done: make(chan struct{})}
	go func() {
		defer close(h.done)
		for ctx.Err() == nil && h.holdGrant(ctx) != nil {
			ctxtime.Sleep(ctx, retryDelay)
		}
	}()
	return h
}

// GetHolderKey returns the key that a Holder of l keeps locked.
func (l Lock) GetHolderKey() []byte { return l.getLivenessKey(l.Token) }

// Wait returns when h has ended, and reports whether that is because its grant no longer exists.
func (h *Holder) Wait() (isLost bool) {
	<-h.done
	return h.isLost
}

// holdGrant returns nil if the grant no longer exists, and otherwise the error that ended its transaction.
func (h *Holder) holdGrant(ctx context.Context) error {
	txn, err := h.db.Begin(ctx, kv.Options{Priority: kv.OldestPriority})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	if _, err := txn.Get(ctx, h.Lock.getLivenessKey(h.Lock.Token), kv.ReadOptions{Mode: kv.Exclusive}); err != nil {
		return err
	}
	if h.Lock.IsShared {
		if _, err := txn.Get(ctx, h.Lock.getKey(keys.SharedHoldersIndex), kv.ReadOptions{Mode: kv.Shared}); err != nil {
			return err
		}
	}
	var exists bool
	err = runTransaction(ctx, h.db, nil, func(renewal kv.Txn) error {
		return h.Lock.updateGrants(ctx, renewal, func(grants []grant) []grant {
			index := findGrant(grants, h.Lock.Token)
			if exists = index >= 0; exists {
				grants[index].AbandonedAt = 0
			}
			return grants
		})
	})
	if err == nil && !exists {
		h.isLost = true
		return nil
	}
	for err == nil && ctxtime.Sleep(ctx, checkInterval) {
		// A restart keeps the lock and renews the snapshot, which would otherwise retain every old version.
		err = txn.RestartFrom(ctx, txn.CreateSavepoint())
	}
	return cmp.Or(err, ctx.Err())
}
