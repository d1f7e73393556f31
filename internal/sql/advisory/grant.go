// Package advisory implements PostgreSQL's advisory locks.
//
// A transaction-level lock is a lock on a key without a row. A session-level lock is a grant: an entry in a
// stored row, so it survives moves and failures. Its Holder keeps a liveness key locked, on which others wait.
// Whoever finds that key free marks the grant as abandoned, and deletes it if no holder clears the mark within
// expiryDelay. A session commits a write only under a shared lock on the row that contains its grant. So every
// write of a session is committed before the next session has the lock, or never, whatever the clocks say. Each
// request also starts with a check of the grants, so no statement runs for a session that is known to have lost a lock.
package advisory

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/sqlerr"
)

// The keys of one lock differ only in their index. They have one route, and so one owner.
const (
	lockIndex = keys.AdvisoryLockIndex
	// GrantIndex holds the session-level grants, which are the only rows.
	GrantIndex keys.IndexID = 4
	// The token of a grant selects one of the indexes from firstLivenessIndex.
	firstLivenessIndex = keys.FirstLivenessIndex

	grantsColumn row.ColumnID = 1
)

const (
	// expiryDelay is how long a grant lasts without a holder.
	expiryDelay = 5 * time.Second
	// Its last part consists of finalCheckCount checks, with finalCheckInterval after each.
	finalCheckCount    = 4
	finalCheckInterval = 250 * time.Millisecond
	// retryDelay separates two attempts after a move, and two checks of an abandoned grant.
	retryDelay = 25 * time.Millisecond
)

// NewLostError returns the error of a session whose lock was released without its consent.
func NewLostError() *sqlerr.Error {
	return sqlerr.New(sqlerr.AdminShutdown, "terminating connection because a session-level advisory lock was lost").
		WithDetail("The proxy reached no node that could keep the lock for %v.", expiryDelay)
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

func (t Target) getLivenessKey(token uint64) []byte {
	return t.getKey(firstLivenessIndex | keys.IndexID(token))
}

// IsLockKey reports whether key is one of the keys of a lock.
func IsLockKey(key []byte) bool {
	index := keys.GetIndex(key)
	return index == lockIndex || index == GrantIndex || index == keys.SharedHoldersIndex || index >= firstLivenessIndex
}

// grant is the stored form of a session-level lock.
type grant struct {
	Token uint64
	// AbandonedAt is the time, in Unix nanoseconds, at which the grant was found without a holder, or 0.
	AbandonedAt int64
	IsShared    bool
}

func findGrant(grants []grant, token uint64) int {
	return slices.IndexFunc(grants, func(g grant) bool { return g.Token == token })
}

func (t Target) readGrants(ctx context.Context, txn kv.Reader, mode kv.ReadMode) ([]grant, error) {
	stored, err := txn.Get(ctx, t.getKey(GrantIndex), kv.ReadOptions{Mode: mode})
	if err != nil {
		return nil, err
	}
	return decodeGrants(stored)
}

func decodeGrants(stored []byte) ([]grant, error) {
	if stored == nil {
		return nil, nil
	}
	encoded := row.FindField(stored, grantsColumn).Bytes
	grants := make([]grant, len(encoded)/binary.Size(grant{}))
	if err := binary.Read(bytes.NewReader(encoded), binary.BigEndian, grants); err != nil {
		return nil, fmt.Errorf("decode the grants of an advisory lock: %w", err)
	}
	return grants, nil
}

// updateGrants stores the result of modify, if it differs. modify may change its argument.
func (t Target) updateGrants(ctx context.Context, txn kv.Txn, modify func(grants []grant) []grant) error {
	before, err := t.readGrants(ctx, txn, kv.Exclusive)
	if err != nil {
		return err
	}
	if after := modify(slices.Clone(before)); !slices.Equal(before, after) {
		return t.writeGrants(ctx, txn, after)
	}
	return nil
}

func (t Target) writeGrants(ctx context.Context, txn kv.Writer, grants []grant) error {
	mutation := kv.Mutation{Key: t.getKey(GrantIndex)}
	if len(grants) > 0 {
		encoded, _ := binary.Append(nil, binary.BigEndian, grants) // grant has a fixed size
		mutation.Value = row.AppendBytes(nil, grantsColumn, encoded)
	}
	return txn.Write(ctx, []kv.Mutation{mutation})
}

// runTransaction commits run in a transaction of its own, for which parent waits if it is not nil. It repeats
// run after every retryable error that parent need not report, so run must be idempotent.
func runTransaction(ctx context.Context, db kv.DB, parent kv.Txn, run func(txn kv.Txn) error) error {
	for {
		txn, err := beginChild(ctx, db, parent)
		if err == nil {
			if err = run(txn); err == nil {
				err = txn.Commit(ctx, kv.RequestRecord{})
			}
			txn.Rollback()
		}
		retry, isRetry := errors.AsType[*kv.RetryError](err)
		if isRetry && parent != nil && retry.Cause == kv.Deadlock {
			return &kv.RetryError{Cause: kv.Deadlock, Reason: kv.ChildDeadlock, Detail: retry.Detail}
		}
		if !isRetry && !errors.Is(err, kv.ErrInDoubt) || isRetry && parent != nil && mustReport(retry) {
			return err
		}
		if !ctxtime.Sleep(ctx, retryDelay) {
			return context.Cause(ctx)
		}
	}
}

// mustReport reports whether a client's statement must not wait for a further attempt (I12).
func mustReport(retry *kv.RetryError) bool {
	return retry.Cause == kv.Overload || retry.Reason == kv.OwnerTimeout || retry.Reason == kv.Outage
}

func beginChild(ctx context.Context, db kv.DB, parent kv.Txn) (kv.Txn, error) {
	if parent == nil {
		return db.Begin(ctx, kv.Options{})
	}
	child, err := db.Begin(ctx, kv.Options{Priority: parent.GetPriority()})
	if err == nil {
		db.DeclareChild(child)
	}
	return child, err
}

// Release deletes the grant of l, if it exists. Stop its holder afterwards, so that its waiters find no grant.
func (l Lock) Release(ctx context.Context, db kv.DB) error {
	return runTransaction(ctx, db, nil, func(txn kv.Txn) error {
		return l.updateGrants(ctx, txn, func(grants []grant) []grant {
			return slices.DeleteFunc(grants, func(g grant) bool { return g.Token == l.Token })
		})
	})
}

// fence makes the commit of txn precede the deletion of the grant of l, or fails.
func (l Lock) fence(ctx context.Context, txn kv.Txn) error {
	grants, err := l.readGrants(ctx, txn, kv.Shared)
	if err == nil && findGrant(grants, l.Token) < 0 {
		return NewLostError()
	}
	return err
}
