// Package advisory implements PostgreSQL's advisory locks as locks on keys that hold no rows.
//
// A transaction-level lock belongs to the client's transaction. A session-level lock belongs to a Holder, a
// transaction of its own, which can fail while the session goes on. A session therefore commits a write only
// under the lock's fence key and after it has found the holder alive, and the next holder first waits for
// that key. So every write of a session is committed before the next session has the lock, or never.
package advisory

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/sql/sqlerr"
)

// The keys of one lock differ only in their index. They have one route, so they are lost together.
const (
	lockIndex           keys.IndexID = 3
	exclusiveFenceIndex keys.IndexID = 4
	sharedFenceIndex    keys.IndexID = 5
	// firstTokenIndex starts a range of indexes that no table reaches. A holder locks its key in a random one.
	firstTokenIndex keys.IndexID = 1 << 31
)

const (
	// checkInterval is how often a Holder verifies its lock.
	checkInterval = 200 * time.Millisecond
	// maxAcquireAttempts bounds how often a wait starts again because the lock's partition has moved.
	maxAcquireAttempts = 10
)

// NewLostError returns the error of a session whose lock was released without its consent.
func NewLostError() *sqlerr.Error {
	return sqlerr.New(sqlerr.AdminShutdown, "terminating connection because a session-level advisory lock was lost").
		WithDetail("The node that kept the lock has failed or stopped, or the lock's partition has moved.")
}

// Target identifies a lock and the mode in which it is requested.
type Target struct {
	// Tuple is the encoded arguments of the lock function.
	Tuple    string
	IsShared bool
}

func (t Target) getKey(index keys.IndexID) []byte {
	return append(keys.AppendPrefix(nil, index, keys.SystemGroup), t.Tuple...)
}

func (t Target) getTokenKey(token uint64) []byte {
	return t.getKey(firstTokenIndex | keys.IndexID(token))
}

// Lock takes the lock in txn. It reports false if wait is kv.NoWait and another transaction has it.
func (t Target) Lock(ctx context.Context, txn kv.Txn, wait kv.WaitPolicy) (bool, error) {
	options := kv.ReadOptions{Mode: kv.Exclusive, Wait: wait}
	if t.IsShared {
		options.Mode = kv.Shared
	}
	_, err := txn.Get(ctx, t.getKey(lockIndex), options)
	if wait == kv.NoWait && errors.Is(err, kv.ErrLockUnavailable) {
		return false, nil
	}
	return err == nil, err
}

// fence makes the commit of txn precede the next grant of the lock that token identifies, or fails.
func (t Target) fence(ctx context.Context, txn kv.Txn, token uint64) error {
	index := exclusiveFenceIndex
	if t.IsShared {
		index = sharedFenceIndex
	}
	if _, err := txn.Get(ctx, t.getKey(index), kv.ReadOptions{Mode: kv.Shared}); err != nil {
		return err
	}
	_, err := txn.Get(ctx, t.getTokenKey(token), kv.ReadOptions{Mode: kv.Shared, Wait: kv.NoWait})
	switch {
	case err == nil:
		return NewLostError()
	case errors.Is(err, kv.ErrLockUnavailable):
		return nil
	}
	return err
}

// waitForFences waits for the commits of earlier sessions that had the lock in a conflicting mode.
func (t Target) waitForFences(ctx context.Context, db kv.DB) error {
	txn, err := db.Begin(ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	fenceKeys := [][]byte{t.getKey(exclusiveFenceIndex)}
	if !t.IsShared {
		fenceKeys = append(fenceKeys, t.getKey(sharedFenceIndex))
	}
	_, err = txn.GetBatch(ctx, fenceKeys, kv.ReadOptions{Mode: kv.Exclusive})
	return err
}

// Holder is the transaction that has one session-level lock.
type Holder struct {
	// Token is random.
	Token  uint64
	target Target
	txn    kv.Txn
}

// acquireHolder returns nil if wait is kv.NoWait and the lock is taken.
func acquireHolder(ctx context.Context, db kv.DB, target Target, wait kv.WaitPolicy, timeout time.Duration) (*Holder, error) {
	for attemptCount := 1; ; attemptCount++ {
		txn, err := db.Begin(ctx, kv.Options{})
		if err != nil {
			return nil, err
		}
		txn.SetLockTimeout(timeout)
		holder := &Holder{Token: rand.Uint64(), target: target, txn: txn}
		isGranted, err := target.Lock(ctx, txn, wait)
		if isGranted {
			if err = holder.completeGrant(ctx, db); err == nil {
				return holder, nil
			}
		}
		txn.Rollback()
		if _, isRetry := errors.AsType[*kv.RetryError](err); !isRetry || attemptCount == maxAcquireAttempts {
			return nil, err
		}
	}
}

func (h *Holder) completeGrant(ctx context.Context, db kv.DB) error {
	if err := h.lockToken(ctx); err != nil {
		return err
	}
	if err := h.target.waitForFences(ctx, db); err != nil {
		return err
	}
	return h.txn.Confirm(ctx)
}

func (h *Holder) lockToken(ctx context.Context) error {
	_, err := h.txn.Get(ctx, h.target.getTokenKey(h.Token), kv.ReadOptions{Mode: kv.Exclusive})
	return err
}

// Hold releases the lock when ctx ends. It returns earlier, with an error, if the lock is lost.
func (h *Holder) Hold(ctx context.Context) error {
	defer h.txn.Rollback()
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		// A restart keeps the locks and renews the snapshot, which would otherwise retain every old version.
		err := h.txn.RestartFrom(ctx, h.txn.CreateSavepoint())
		if err == nil {
			err = h.lockToken(ctx)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
}
