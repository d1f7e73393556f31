package coordinator

import (
	"context"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// replaceRevokedCopies hands the reads of revoked copies to the rows' owners, which validate them like any other.
// So a revocation by itself, as for a move or for the transaction's own write, is no conflict.
func (t *Txn) replaceRevokedCopies(ctx context.Context) error {
	return t.local.ReplaceRevokedCopies(func(key []byte, columns row.Mask, position uint32) error {
		callerScratch := t.scratch
		t.scratch = nil
		op := t.newRequest(wire.Operation_GET)
		op.Keys = [][]byte{key}
		op.Columns = columns
		op.Before = position
		op.IsTrackingOnly = true
		_, err := t.runAtOwner(ctx, keys.GetRoute(key), op)
		t.releaseScratch()
		t.scratch = callerScratch
		return err
	})
}
