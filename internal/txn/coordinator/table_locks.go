package coordinator

import (
	"context"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// UseTable implements kv.Txn.
func (t *Txn) UseTable(ctx context.Context, table kv.ObjectID, use kv.TableUse, wait kv.WaitPolicy) error {
	if t.local.TryUseTable(table, use, t.position) {
		return nil
	}
	t.recordLockRequest()
	op := t.newRequest(wire.Operation_CHANGE_CATALOG)
	op.Wait, op.CatalogChanges = uint32(wait), []*wire.CatalogChange{{Entry: uint64(table), IsWait: true, TableUse: uint32(use)}}
	_, err := t.runAt(ctx, t.db.Node, op)
	return err
}

// HasTableUse implements kv.Txn.
func (t *Txn) HasTableUse(table kv.ObjectID, lowest kv.TableUse) bool {
	return t.local.HasTableUse(table, lowest)
}

// ExcludeTableUses implements kv.Txn.
func (t *Txn) ExcludeTableUses(ctx context.Context, table kv.ObjectID, lowest kv.TableUse, wait kv.WaitPolicy) error {
	t.recordLockRequest()
	t.hasPinnedLocks, t.pinnedLockPosition = true, max(t.pinnedLockPosition, t.position)
	exclusion := &wire.CatalogChange{Entry: uint64(table), IsWait: true, TableUse: uint32(lowest), ExcludesTableUse: true}
	return t.runOnAllNodes(ctx, &wire.Operation{Kind: wire.Operation_CHANGE_CATALOG, Wait: uint32(wait), CatalogChanges: []*wire.CatalogChange{exclusion}})
}
