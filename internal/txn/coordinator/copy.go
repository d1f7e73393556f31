package coordinator

import (
	"context"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// replaceRevokedCopies hands the reads of revoked copies to the rows' owners, which validate them like any other.
// So a revocation by itself, as for a move or for the transaction's own write, is no conflict.
func (t *Txn) replaceRevokedCopies(ctx context.Context) error { return t.replaceCopies(ctx, false) }

// replaceCopies is replaceRevokedCopies. With includesLocks it also takes the locks for which valid copies stand.
func (t *Txn) replaceCopies(ctx context.Context, includesLocks bool) error {
	return t.local.ReplaceCopies(includesLocks, func(key []byte, columns row.Mask, position uint32, locksKeys bool) error {
		callerScratch := t.scratch
		t.scratch = nil
		op := t.newRequest(wire.Operation_GET)
		op.Keys = [][]byte{key}
		op.Columns = columns
		op.Before = position
		op.IsTrackingOnly, op.LocksKeys = true, locksKeys
		_, err := t.runAtOwner(ctx, keys.GetRoute(key), op)
		t.releaseScratch()
		t.scratch = callerScratch
		return err
	})
}
