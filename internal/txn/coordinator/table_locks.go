package coordinator

import (
	"context"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// UseTable implements kv.Txn.
func (t *Txn) UseTable(ctx context.Context, table kv.ObjectID, use kv.TableUse, wait kv.WaitPolicy) error {
	if err := t.waitForEarlierExclusions(ctx, table, use, wait); err != nil {
		return err
	} else if t.local.TryUseTable(table, use, t.position) {
		return nil
	}
	t.recordLockRequest()
	op := t.newRequest(wire.Operation_CHANGE_CATALOG)
	op.Wait, op.CatalogChanges = uint32(wait), []*wire.CatalogChange{{Entry: uint64(table), IsWait: true, TableUse: uint32(use)}}
	_, err := t.runAt(ctx, t.db.Node, op)
	return err
}

// waitForEarlierExclusions waits for the conflicting holders that have locked table before this node joined.
func (t *Txn) waitForEarlierExclusions(ctx context.Context, table kv.ObjectID, use kv.TableUse, wait kv.WaitPolicy) error {
	for {
		exclusion := t.db.participants.FindEarlierExclusion(table, use)
		if exclusion == nil {
			return nil
		}
		t.recordLockRequest()
		if !t.db.Cluster.GetView().IsFenced(exclusion.Coordinator) {
			if err := t.flushBufferedOperations(ctx); err != nil {
				return err
			}
			change := &wire.CatalogChange{Entry: uint64(table), IsWait: true, TableUse: exclusion.LowestUse, WaitStart: exclusion.Start}
			op := t.newRequest(wire.Operation_CHANGE_CATALOG)
			op.Wait, op.CatalogChanges = uint32(wait), []*wire.CatalogChange{change}
			if _, err := t.runAt(ctx, exclusion.Coordinator, op); err != nil {
				return err
			}
		}
		t.db.participants.RemoveEarlierExclusion(exclusion)
	}
}

// HasTableUse implements kv.Txn.
func (t *Txn) HasTableUse(table kv.ObjectID, lowest kv.TableUse) bool {
	return t.local.HasTableUse(table, lowest)
}

// RecordRowWrites implements kv.Txn.
func (t *Txn) RecordRowWrites(table kv.ObjectID, writes kv.RowWrites) {
	t.local.RecordRowWrites(table, writes, t.position)
}

// GetRowWrites implements kv.Txn.
func (t *Txn) GetRowWrites(table kv.ObjectID) kv.RowWrites { return t.local.GetRowWrites(table) }

// ExcludeTableUses implements kv.Txn.
func (t *Txn) ExcludeTableUses(ctx context.Context, table kv.ObjectID, lowest kv.TableUse, wait kv.WaitPolicy) error {
	t.recordLockRequest()
	t.hasPinnedLocks, t.pinnedLockPosition = true, max(t.pinnedLockPosition, t.position)
	exclusion := &wire.CatalogChange{Entry: uint64(table), IsWait: true, TableUse: uint32(lowest), ExcludesTableUse: true}
	op := &wire.Operation{Kind: wire.Operation_CHANGE_CATALOG, Wait: uint32(wait), CatalogChanges: []*wire.CatalogChange{exclusion}}
	// A node that registers meanwhile can miss the exclusion in LoadEarlierExclusions.
	for isCovered := map[uint64]bool{}; ; {
		coveredCount := len(isCovered)
		if err := t.runOnOtherLiveNodes(ctx, op, isCovered); err != nil || len(isCovered) == coveredCount {
			return err
		}
	}
}
