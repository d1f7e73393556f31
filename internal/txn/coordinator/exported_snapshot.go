package coordinator

import (
	"context"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// ExportSnapshot implements kv.Txn.
func (t *Txn) ExportSnapshot(ctx context.Context) (kv.FixedSnapshot, error) {
	if !t.isReader() {
		return kv.FixedSnapshot{}, wire.ErrConflict
	}
	if err := t.makeSnapshotGlobal(ctx); err != nil {
		return kv.FixedSnapshot{}, err
	}
	t.hasLostReads = true // No validation covers the reads of the importers.
	return kv.FixedSnapshot{Timestamp: t.snapshot, CatalogHash: t.db.hashCatalog(t.catalog.Committed), IsGlobal: true}, nil
}

// makeSnapshotGlobal keeps a fixed snapshot, unless that cannot be verified and nothing has been read under it.
func (t *Txn) makeSnapshotGlobal(ctx context.Context) error {
	if t.round != nil {
		if !t.isSnapshotGlobal {
			if err := t.waitForVerification(ctx, wire.UnavailableTimeout); err != nil {
				return err
			}
		}
		if t.isSnapshotGlobal {
			return t.joinNodes(ctx, t.round.RespondingNodes)
		} else if t.hasLostReads || !t.hasNothingToValidate() {
			return &kv.RetryError{Cause: kv.Conflict, Detail: "a node did not respond when the transaction took the snapshot to export"}
		}
	}
	t.options.Deferrable = true
	return t.takeGlobalSnapshot(ctx)
}
