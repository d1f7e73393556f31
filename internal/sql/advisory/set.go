package advisory

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/sqlerr"
)

// MaxLocks bounds the session-level locks of a session, with those that it has released in the running request.
const MaxLocks = 1000

// Lock is a session-level lock that a session has.
type Lock struct {
	Target
	// Count is the number of unlock calls that release it.
	Count int64
	// Token identifies the grant. See Owner.
	Token uint64
}

// Set holds the session-level locks of a session during a request. The request's statements may run again,
// so a change stays provisional, and no lock is released, until CommitChanges. The zero value is empty.
type Set struct {
	// Held is never modified in place. The caller undoes changes by restoring an earlier value, from no
	// earlier than the last Load or CommitChanges.
	Held []Lock
	// Timeout is the setting lock_timeout.
	Timeout time.Duration

	owner     Owner
	committed []Lock
	acquired  []*Holder
	// declared describes the last call of kv.DB.DeclareWaiters, which stopDeclaring ends.
	declared      declaration
	stopDeclaring func()
}

type declaration struct {
	priority  uint64
	lockCount int
}

// Load starts a request of a session that has held.
func (s *Set) Load(owner Owner, held []Lock) { s.owner, s.Held, s.committed = owner, held, held }

// GetOwner returns the owner of the session's next grant. A set that was never loaded has a new one.
func (s *Set) GetOwner() Owner {
	if s.owner.ID == 0 {
		s.owner.ID = rand.Uint64()
	}
	return s.owner
}

// IsChanged reports whether Held differs from its value at the last Load or CommitChanges.
func (s *Set) IsChanged() bool { return !slices.Equal(s.Held, s.committed) }

// Revert undoes the changes since the last Load or CommitChanges.
func (s *Set) Revert() { s.Held = s.committed }

// UndoAcquisitions undoes the calls of Acquire since Held was earlier, and keeps those of Release.
func (s *Set) UndoAcquisitions(earlier []Lock) {
	var kept []Lock
	for _, lock := range earlier {
		if index := s.findHeld(lock.Target); index >= 0 {
			lock.Count = min(lock.Count, s.Held[index].Count)
			kept = append(kept, lock)
		}
	}
	s.Held = kept
}

// CommitChanges makes the changes final, and returns the holders of the new locks. The caller stops each of them
// eventually, and releases the earlier locks that are no longer in Held.
func (s *Set) CommitChanges(ctx context.Context) (holders []*Holder) {
	if s.IsChanged() {
		s.owner.Generation++
	}
	if len(s.acquired) > 0 {
		holders = s.releaseUnlisted(ctx)
	}
	s.committed, s.acquired = s.Held, nil
	return holders
}

// releaseUnlisted releases the acquired locks that are not in Held, and returns the holders of the others.
func (s *Set) releaseUnlisted(ctx context.Context) (holders []*Holder) {
	var releases sync.WaitGroup
	defer releases.Wait()
	for _, holder := range s.acquired {
		if s.findHeld(holder.Lock.Target) >= 0 {
			holders = append(holders, holder)
			continue
		}
		releases.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, expiryDelay)
			defer cancel()
			_ = holder.Lock.Release(ctx, holder.db) // the lock expires otherwise
			holder.Stop()
		})
	}
	return holders
}

func (s *Set) findHeld(target Target) int {
	return slices.IndexFunc(s.Held, func(lock Lock) bool { return lock.Target == target })
}

// listGranted returns the locks that have a holder, each with a Count of 0.
func (s *Set) listGranted() (granted []Lock) {
	for _, lock := range s.committed {
		granted = append(granted, Lock{Target: lock.Target, Token: lock.Token})
	}
	for _, holder := range s.acquired {
		granted = append(granted, holder.Lock)
	}
	return granted
}

// HasGrants reports whether the session has a lock that no retry of the request releases.
func (s *Set) HasGrants() bool { return len(s.committed)+len(s.acquired) > 0 }

// IsGranted reports whether a holder of the session has the lock on tuple, in either mode.
func (s *Set) IsGranted(tuple string) bool {
	return slices.ContainsFunc(s.listGranted(), func(lock Lock) bool { return lock.Tuple == tuple })
}

// NewMixedUseError returns the error for a request that would make a session wait for itself.
func NewMixedUseError() error {
	return sqlerr.NewUnsupported("a session-level advisory lock together with another mode or level of the same lock")
}

// DeclareWaiters tells deadlock detection that the session's holders wait for txn, until EndDeclaration.
func (s *Set) DeclareWaiters(db kv.DB, txn kv.Reporter) {
	lockCount := len(s.committed) + len(s.acquired)
	if lockCount == 0 {
		return
	}
	current := declaration{txn.GetPriority(), lockCount}
	if current != s.declared {
		var livenessKeys [][]byte
		for _, lock := range s.listGranted() {
			livenessKeys = append(livenessKeys, lock.getLivenessKey(lock.Token))
		}
		s.EndDeclaration()
		s.declared, s.stopDeclaring = current, db.DeclareWaiters(current.priority, livenessKeys)
	}
}

// EndDeclaration must follow each request.
func (s *Set) EndDeclaration() {
	if s.stopDeclaring != nil {
		s.stopDeclaring()
		s.declared, s.stopDeclaring = declaration{}, nil
	}
}

// Acquire takes a lock, or takes it once more. It reports false if request.Wait is kv.NoWait and another session has it.
func (s *Set) Acquire(ctx context.Context, request Request) (bool, error) {
	target := request.Target
	if index := s.findHeld(target); index >= 0 {
		s.Held = slices.Clone(s.Held)
		s.Held[index].Count++
		return true, nil
	}
	lock, granted := Lock{Target: target, Count: 1}, s.listGranted()
	switch index := slices.IndexFunc(granted, func(other Lock) bool { return other.Tuple == target.Tuple }); {
	case index >= 0 && granted[index].Target != target:
		return false, NewMixedUseError()
	case index >= 0:
		lock.Token = granted[index].Token
	case len(granted) >= MaxLocks:
		return false, sqlerr.New(sqlerr.ProgramLimitExceeded, "session exceeds the limit of %d session-level advisory locks", MaxLocks)
	default:
		request.Owner = s.GetOwner()
		holder, err := request.lockForSession(ctx)
		if holder == nil {
			return false, err
		}
		s.acquired, lock.Token = append(s.acquired, holder), holder.Lock.Token
		s.DeclareWaiters(request.DB, request.Txn)
		if err := context.Cause(ctx); err != nil { // the commit of the grant has outlasted a cancellation
			return false, err
		}
	}
	s.Held = append(slices.Clip(s.Held), lock)
	return true, nil
}

// Release undoes one Acquire. It reports false if the session does not have the lock.
func (s *Set) Release(target Target) bool {
	index := s.findHeld(target)
	if index < 0 {
		return false
	}
	s.Held = slices.Clone(s.Held)
	if s.Held[index].Count--; s.Held[index].Count == 0 {
		s.Held = slices.Delete(s.Held, index, index+1)
	}
	return true
}

// Verify fails if a lock that the session had at Load is lost. It reads in a transaction of its own, for which parent waits.
func (s *Set) Verify(ctx context.Context, db kv.DB, parent kv.Txn) error {
	if len(s.committed) == 0 {
		return nil
	}
	grantKeys := make([][]byte, len(s.committed))
	for index, lock := range s.committed {
		grantKeys[index] = lock.getKey(GrantIndex)
	}
	isLost := false
	err := runTransaction(ctx, db, parent, func(txn kv.Txn) error {
		rows, err := txn.GetBatch(ctx, grantKeys, kv.ReadOptions{})
		isLost = false
		for index := 0; err == nil && index < len(rows) && !isLost; index++ {
			var grants []grant
			grants, err = decodeGrants(rows[index])
			isLost = findGrant(grants, s.committed[index].Token) < 0
		}
		return err
	})
	if err == nil && isLost {
		return NewLostError()
	}
	return err
}

// Fence must precede the commit of txn. It fails if txn has written and a lock is lost.
func (s *Set) Fence(ctx context.Context, txn kv.Txn) error {
	for _, lock := range s.listGranted() {
		if !txn.GetStatistics().HasWrites {
			break
		}
		if err := lock.fence(ctx, txn); err != nil {
			return err
		}
	}
	return nil
}
