package advisory

import (
	"context"
	"slices"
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
	// Token is that of its Holder.
	Token uint64
}

// Set holds the session-level locks of a session during a request. The request's statements may run again,
// so a change stays provisional, and no lock is released, until Settle. The zero value is empty.
type Set struct {
	// Held is never modified in place. The caller undoes changes by restoring an earlier value, from no
	// earlier than the last Load or Settle.
	Held []Lock
	// Timeout is the setting lock_timeout.
	Timeout time.Duration

	settled  []Lock
	acquired []*Holder
}

// Load starts a request of a session that has held.
func (s *Set) Load(held []Lock) { s.Held, s.settled = held, held }

// IsChanged reports whether Held differs from its value at the last Load or Settle.
func (s *Set) IsChanged() bool { return !slices.Equal(s.Held, s.settled) }

// Revert undoes the changes since the last Load or Settle.
func (s *Set) Revert() { s.Held = s.settled }

// Settle makes the changes final, and returns the holders of the new locks. The caller calls Hold on each,
// and ends the holders of the earlier locks that are no longer in Held.
func (s *Set) Settle() (holders []*Holder) {
	for _, holder := range s.acquired {
		if s.findHeld(holder.target) >= 0 {
			holders = append(holders, holder)
		} else {
			holder.txn.Rollback()
		}
	}
	s.settled, s.acquired = s.Held, nil
	return holders
}

func (s *Set) findHeld(target Target) int {
	return slices.IndexFunc(s.Held, func(lock Lock) bool { return lock.Target == target })
}

// listGranted returns the locks that have a holder, each with a Count of 0.
func (s *Set) listGranted() (granted []Lock) {
	for _, lock := range s.settled {
		granted = append(granted, Lock{Target: lock.Target, Token: lock.Token})
	}
	for _, holder := range s.acquired {
		granted = append(granted, Lock{Target: holder.target, Token: holder.Token})
	}
	return granted
}

// IsGranted reports whether a holder of the session has the lock on tuple, in either mode.
func (s *Set) IsGranted(tuple string) bool {
	return slices.ContainsFunc(s.listGranted(), func(lock Lock) bool { return lock.Tuple == tuple })
}

// NewMixedUseError returns the error for a request that would make a session wait for itself.
func NewMixedUseError() error {
	return sqlerr.NewUnsupported("a session-level advisory lock together with another mode or level of the same lock")
}

// Acquire takes a lock, or takes it once more. It reports false if wait is kv.NoWait and another session has it.
func (s *Set) Acquire(ctx context.Context, db kv.DB, target Target, wait kv.WaitPolicy) (bool, error) {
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
		holder, err := acquireHolder(ctx, db, target, wait, s.Timeout)
		if holder == nil {
			return false, err
		}
		s.acquired, lock.Token = append(s.acquired, holder), holder.Token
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

// Fence must precede the commit of txn. It fails if txn has written and a lock is lost.
func (s *Set) Fence(ctx context.Context, txn kv.Txn) error {
	for _, lock := range s.listGranted() {
		if !txn.GetStatistics().HasWrites {
			break
		}
		if err := lock.fence(ctx, txn, lock.Token); err != nil {
			return err
		}
	}
	return nil
}
