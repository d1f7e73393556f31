package coordinator

import (
	"cmp"
	"context"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// WaitForEarlierWriters implements kv.Txn.
func (t *Txn) WaitForEarlierWriters(ctx context.Context, object kv.ObjectID) error {
	return t.waitForWriters(ctx, object, 0)
}

// WaitForOpenWriters implements kv.Txn.
func (t *Txn) WaitForOpenWriters(ctx context.Context, object kv.ObjectID) error {
	child, err := t.beginWaitingChild(ctx)
	if err != nil {
		return err
	}
	defer child.Rollback()
	t.schemaChanges.waitStart = cmp.Or(t.schemaChanges.waitStart, t.db.Clock.Now())
	return child.waitForWriters(ctx, object, t.schemaChanges.waitStart)
}

// beginWaitingChild returns a transaction that waits in place of t, so that t does not depend on every node until it commits.
func (t *Txn) beginWaitingChild(ctx context.Context) (*Txn, error) {
	child, err := t.db.beginTransaction(ctx, kv.Options{Priority: t.GetPriority()}, false)
	if err == nil {
		t.db.DeclareChild(&handle{Txn: child})
	}
	return child, err
}

func (t *Txn) waitForWriters(ctx context.Context, object kv.ObjectID, waitStart hlc.Timestamp) error {
	wait := &wire.CatalogChange{Entry: uint64(object), IsWait: true, WaitStart: waitStart}
	return t.runOnAllNodes(ctx, &wire.Operation{Kind: wire.Operation_CHANGE_CATALOG, CatalogChanges: []*wire.CatalogChange{wait}})
}
