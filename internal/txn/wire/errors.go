package wire

import (
	"errors"
	fmt "fmt"

	"spate/internal/kv"
)

// Errors that end an operation or a transaction.
var (
	ErrInvalidOperation = errors.New("invalid transaction operation")
	ErrOverloaded       = &kv.RetryError{Cause: kv.Overload, Detail: "too many transactions are waiting for another node that this one needs"}
	ErrOutage           = &kv.RetryError{Cause: kv.Move, Detail: "a node that the transaction needs is unreachable, and has not been replaced yet", Reason: kv.Outage}
	ErrSpeculation      = &kv.RetryError{Cause: kv.Conflict, Detail: "an operation on another node did not have its expected result", Reason: kv.FailedSpeculation}
	ErrEnded            = &kv.RetryError{Cause: kv.Move, Detail: "a node that the transaction used has ended it"}
	ErrConflict         = &kv.RetryError{Cause: kv.Conflict, Detail: "a concurrent transaction changed data that this one read"}
	ErrPrepareConflict  = &kv.RetryError{Cause: kv.Conflict, Detail: "a concurrent transaction is committing on the same data"}
	ErrSnapshotTooOld   = &kv.RetryError{Cause: kv.Conflict, Detail: "the versions that the transaction read are no longer retained"}
	ErrValidationLimit  = &kv.RetryError{Cause: kv.Conflict, Detail: "the concurrent writes to the ranges that the transaction read exceed the memory for its validation"}
	ErrDeadlock         = &kv.RetryError{Cause: kv.Deadlock, Detail: "the transaction was the youngest in a cycle of lock waits"}
	ErrMoved            = &kv.RetryError{Cause: kv.Move, Detail: "a partition that the transaction used has moved", Reason: kv.NewOwner}
	ErrNodeLost         = &kv.RetryError{Cause: kv.Move, Detail: "the connection to a node that the transaction used was lost"}
	ErrUnavailable      = &kv.RetryError{Cause: kv.Move, Detail: fmt.Sprintf("a partition had no reachable owner for %v", UnavailableTimeout), Reason: kv.OwnerTimeout}
	ErrSchemaChanged    = &kv.RetryError{Cause: kv.SchemaChange, Detail: "a concurrent transaction changed an object that this one used"}
)
