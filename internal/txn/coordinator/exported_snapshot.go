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
	if !t.hasLostReads || !t.isSnapshotGlobal {
		t.options.Deferrable = true
		if err := t.takeGlobalSnapshot(ctx); err != nil {
			return kv.FixedSnapshot{}, err
		}
	}
	t.hasLostReads = true // No validation covers the reads of the importers.
	return kv.FixedSnapshot{Timestamp: t.snapshot, CatalogHash: t.db.hashCatalog(t.catalog.Committed), IsGlobal: true}, nil
}
