package coordinator

import (
	"context"
	"errors"
	"time"

	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// A cancelled statement ends its operations on other nodes and awaits their replies, so that the transaction can return to a savepoint.

// cancellationTimeout bounds the wait for the reply to a cancelled operation.
const cancellationTimeout = 250 * time.Millisecond

var (
	errCancellationTimeout = errors.New("a cancelled operation has not replied")
	errCancelledBuffer     = &kv.RetryError{Cause: kv.Conflict, Detail: "a cancellation interrupted earlier writes to another node"}
)

// callOrCancel runs op at r. After an error the operation may still be running, but result does not change any more.
func (t *Txn) callOrCancel(ctx context.Context, r *remote, op *wire.Request, result *wire.Result) error {
	done, wait := make(chan error, 1), delay.StartSpan(ctx)
	result.Node = r.Node // a lost call has no reply
	defer func() { wait.EndRemote(result.GetDelays()) }()
	callID := r.send(op, result, func(err error) { done <- err })
	err := t.waitForReply(ctx, done)
	if errors.Is(err, errCancellationTimeout) && !r.Conn.AbandonCall(callID) {
		return <-done
	}
	return err
}

// waitForReply returns the next element of done, or errCancellationTimeout. If ctx ends first, it cancels every pending call.
func (t *Txn) waitForReply(ctx context.Context, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	for _, r := range t.remotes {
		if r.IsCalled.Load() {
			r.Conn.Send(wire.MethodCancel, &wire.Cancellation{Coordinator: t.local.GetID().Coordinator, Start: t.local.GetID().Start})
		}
	}
	select {
	case err := <-done:
		return err
	case <-time.After(cancellationTimeout):
		return errCancellationTimeout
	}
}

// requireRollback follows a cancelled operation that carried buffered ones. The caller takes those for applied, so the
// transaction can continue only from a savepoint before them.
func (t *Txn) requireRollback(buffered []*wire.Operation) {
	if len(buffered) > 0 {
		t.requireRollbackTo(buffered[0].Position)
	}
}

// requireRollbackTo fails every operation until the transaction returns to a savepoint at or before position.
func (t *Txn) requireRollbackTo(position uint32) {
	if t.conflict == nil {
		t.conflict = errCancelledBuffer
		t.cancelledPosition = position
	}
	t.cancelledPosition = min(t.cancelledPosition, position)
}

// recoverFromCancellation undoes requireRollback if savepoint precedes its operations.
func (t *Txn) recoverFromCancellation(savepoint uint32) {
	if errors.Is(t.conflict, errCancelledBuffer) && savepoint <= t.cancelledPosition {
		t.conflict = nil
		t.interceptors.DropBufferedSince(savepoint)
	}
}
