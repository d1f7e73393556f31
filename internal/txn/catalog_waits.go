package txn

import (
	"cmp"
	"context"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/kv"
)

// openWriterTimeout bounds the sum of a transaction's calls of WaitForOpenWriters, during which it blocks other schema changes.
const openWriterTimeout = hlc.Timestamp(5 * time.Second)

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
	t.catalog.waitStart = cmp.Or(t.catalog.waitStart, t.engine.Clock.Now())
	return child.waitForWriters(ctx, object, t.catalog.waitStart)
}

// beginWaitingChild returns a transaction that waits in place of t, so that t does not depend on every node until it commits.
func (t *Txn) beginWaitingChild(ctx context.Context) (*Txn, error) {
	child, err := t.engine.beginTransaction(ctx, kv.Options{Priority: t.GetPriority()}, false)
	if err == nil {
		t.engine.DeclareChild(&handle{Txn: child})
	}
	return child, err
}

func (t *Txn) waitForWriters(ctx context.Context, object kv.ObjectID, waitStart hlc.Timestamp) error {
	wait := &CatalogChange{Entry: uint64(object), IsWait: true, WaitStart: waitStart}
	return t.runOnAllNodes(ctx, &Operation{Kind: Operation_CHANGE_CATALOG, CatalogChanges: []*CatalogChange{wait}})
}

func (p *participant) runCatalogWait(wait *CatalogChange, result *Result) blocker {
	hasGate := wait.GateNanos > 0
	if hasGate {
		p.closeCatalogGate(wait)
	}
	awaited := p.listAwaitedTransactions(wait)
	if len(awaited) == 0 {
		return blocker{}
	} else if hasGate && time.Now().After(p.catalogGate.holderDeadline) {
		result.Status = Result_LOCK_UNAVAILABLE
		return blocker{}
	}
	return blocker{other: awaited[0], catalogWait: wait}
}

// listAwaitedTransactions returns those that must end before wait is complete.
func (p *participant) listAwaitedTransactions(wait *CatalogChange) []*participant {
	if len(wait.HeldObjects) > 0 {
		return p.listAwaitedHolders(wait)
	}
	e, object := p.engine, kv.ObjectID(wait.Entry)
	if wait.WaitStart != 0 {
		if e.Clock.Now() > wait.WaitStart+openWriterTimeout {
			return nil
		}
		return e.filterActive(func(other *participant) bool {
			return other.txn != nil && other.id.Start < wait.WaitStart && other.owner.Priority != p.owner.Priority &&
				usesAny(other.txn.catalog.confirmedWrites, func(id kv.ObjectID) bool { return id == object })
		})
	}
	if writer := e.catalog.writer; writer != nil && writer.isPrepared() {
		return []*participant{writer} // it may be the change that the caller has committed
	}
	return e.filterActive(func(other *participant) bool {
		return other.txn != nil && e.catalog.hasUsedEarlierVersion(other.txn.catalog.confirmedWrites, func(id kv.ObjectID) bool { return id == object })
	})
}
