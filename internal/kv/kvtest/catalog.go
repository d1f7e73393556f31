package kvtest

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func (t *transaction) GetCatalog() *kv.Catalog { return t.catalog }

func (t *transaction) GetCatalogBefore(savepoint kv.Savepoint) *kv.Catalog {
	for _, record := range t.undo[min(max(int(savepoint)-1, 0), len(t.undo)):] {
		if record.catalog != nil {
			return record.catalog
		}
	}
	return t.catalog
}

func (*transaction) RequireLatestCatalog() {}

func (t *transaction) UseCatalog(objects []kv.ObjectID) {
	for _, id := range objects {
		if !slices.Contains(t.usedObjects, id) {
			t.usedObjects = append(t.usedObjects, id)
		}
	}
}

func (t *transaction) UseCatalogResult(objects []kv.ObjectID, _ func(context.Context, *kv.Catalog) bool) {
	t.UseCatalog(objects)
}

func (*transaction) HoldCatalog(context.Context, []kv.ObjectID) error { return nil }

func (*transaction) UseTable(context.Context, kv.ObjectID, kv.TableUse, kv.WaitPolicy) error {
	return nil
}

func (*transaction) HasTableUse(kv.ObjectID, kv.TableUse) bool { return false }

func (*transaction) ExcludeTableUses(context.Context, kv.ObjectID, kv.TableUse, kv.WaitPolicy) error {
	return nil
}

func (*transaction) WaitForHolders(context.Context, kv.ObjectID) error { return nil }

func (t *transaction) LockCatalog(ctx context.Context) error {
	if _, err := t.openView(ctx, 0, true, kv.Block); err != nil || t.catalog.Uncommitted {
		return err
	}
	t.db.mutex.Lock()
	defer t.db.mutex.Unlock()
	t.catalog, t.baseCatalog = t.db.catalog, t.db.catalog
	return nil
}

func (t *transaction) LockCatalogShared(ctx context.Context) error { return t.LockCatalog(ctx) }

// HasSharedCatalogLock returns false, because LockCatalogShared is exclusive here.
func (*transaction) HasSharedCatalogLock() bool { return false }

func (t *transaction) LockDatabaseCatalog(ctx context.Context, _ kv.ObjectID) error {
	return t.LockCatalog(ctx)
}

var errCatalogNotLocked = errors.New("kvtest: LockCatalog must precede a catalog change")

func (*transaction) WaitForEarlierWriters(context.Context, kv.ObjectID) error { return nil }

func (*transaction) WaitForOpenWriters(context.Context, kv.ObjectID) error { return nil }

func (*transaction) CompleteStatements(bool) {}

func (t *transaction) AnnotateCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.ExtendCatalog(ctx, object, data)
}

func (t *transaction) ExtendCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.WriteCatalog(ctx, object, data)
}

func (t *transaction) WriteCatalog(_ context.Context, object kv.ObjectID, data []byte) error {
	if !t.views[0].isLocked {
		return errCatalogNotLocked
	}
	t.undo = append(t.undo, undoRecord{catalog: t.catalog})
	t.catalog = &kv.Catalog{Objects: maps.Clone(t.catalog.Objects), Uncommitted: true}
	if data == nil {
		delete(t.catalog.Objects, object)
	} else {
		t.catalog.Objects[object] = bytes.Clone(data)
	}
	return nil
}

func (t *transaction) DropIndex(_ context.Context, index keys.IndexID) error {
	if !t.views[0].isLocked {
		return errCatalogNotLocked
	}
	t.undo = append(t.undo, undoRecord{dropped: index})
	return nil
}

// RecordRowWrites implements kv.Txn.
func (*transaction) RecordRowWrites(kv.ObjectID, kv.RowWrites) {}

// GetRowWrites implements kv.Txn. Like HasTableUse, it reports nothing.
func (*transaction) GetRowWrites(kv.ObjectID) kv.RowWrites { return 0 }
