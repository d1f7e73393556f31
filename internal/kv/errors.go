package kv

import (
	"errors"
	"fmt"
	"time"

	"spate/internal/kv/row"
)

var (
	// ErrLockUnavailable reports a conflicting lock under NoWait, or an expired lock timeout.
	ErrLockUnavailable = errors.New("lock is not available")
	// ErrUnknownSnapshot reports an imported snapshot that no transaction can have exported.
	ErrUnknownSnapshot = errors.New("the snapshot does not exist")
	// ErrStoreFull reports that the files of a large write have waited too long for space.
	ErrStoreFull = errors.New("object storage has no space for the writes of this transaction")
	// ErrInDoubt reports that this node cannot determine the outcome of a commit, because it is fenced or
	// stopping. The outcome must be looked up; the transaction must never be rerun blindly.
	ErrInDoubt = errors.New("transaction outcome is unknown")
	// ErrDeferred reports that Commit or Confirm has succeeded except for a wait, whose result NotifyDeferred delivers.
	ErrDeferred = errors.New("the wait for storage is deferred")
	// ErrVoteTimeout is an ErrInDoubt of a node that keeps running, so a lookup would find nothing more.
	ErrVoteTimeout = fmt.Errorf("%w: a participant has neither voted nor been recovered", ErrInDoubt)
)

// Cause classifies a RetryError.
type Cause uint8

// Causes of a RetryError.
const (
	Conflict Cause = iota
	Deadlock
	Move
	Overload
	// Cascade means that a transaction whose lock this one took over has aborted. Clients see it as a conflict.
	Cascade
	SchemaChange
)

func (c Cause) String() string {
	return [...]string{"conflict", "deadlock", "move", "overload", "conflict", "schema change"}[c]
}

// Reason refines a Cause, where a retry depends on the difference.
type Reason uint8

// Reasons of a RetryError.
const (
	OtherReason Reason = iota
	// NewOwner means a completed handoff, rather than the wait for an owner.
	NewOwner
	// OwnerTimeout means that the wait for a partition's owner has ended without one.
	OwnerTimeout
	// Outage means that a node has been unreachable for so long that an immediate retry would fail too.
	Outage
	// FailedSpeculation means that a buffered operation did not have its expected result.
	FailedSpeculation
	// ChildDeadlock means that a deadlock has aborted only a child of the transaction, which keeps its locks.
	ChildDeadlock
	// CatalogHeld means that transactions still hold an object that the commit would change. See Options.HolderAttempt.
	CatalogHeld
	// FullStore means that a participant has refused to prepare because of ErrStoreFull.
	FullStore
)

// RetryError reports that the transaction did not and will not commit, and that a retry may succeed.
type RetryError struct {
	Cause  Cause
	Reason Reason
	Detail string
	// Key is the key on which the transaction conflicted or waited in a deadlock, or nil. Columns holds those that it read and another changed.
	Key     []byte
	Columns row.Mask
	// WaitStart, unless zero, is when a wait for a partition began that a retry continues.
	WaitStart time.Time
}

func (e *RetryError) Error() string { return fmt.Sprintf("%s: %s", e.Cause, e.Detail) }

// RedirectError reports that the transaction has done nothing and should run at the owner of Route.
type RedirectError struct{ Route []byte }

func (e *RedirectError) Error() string { return fmt.Sprintf("another node owns route %x", e.Route) }

// KeyExistsError reports that the mutation at Index required an absent key.
type KeyExistsError struct{ Index int }

func (e *KeyExistsError) Error() string { return fmt.Sprintf("key of mutation %d exists", e.Index) }

// LimitError reports that a transaction exceeded a documented limit.
type LimitError struct {
	Name  string
	Limit int64
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("%s exceeds the limit of %d bytes", e.Name, e.Limit)
}
