package participant

import (
	"time"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/txn/catalog"
	"spate/internal/txn/wire"
)

// openWriterTimeout bounds the sum of a transaction's calls of WaitForOpenWriters, during which it blocks other schema changes.
const openWriterTimeout = hlc.Timestamp(5 * time.Second)

func (p *participant) runCatalogWait(wait *wire.CatalogChange, result *wire.Result) blocker {
	hasGate := wait.GateNanos > 0
	if hasGate {
		p.closeCatalogGate(wait)
	}
	awaited := p.listAwaitedTransactions(wait)
	if len(awaited) == 0 {
		return blocker{}
	} else if hasGate && time.Now().After(p.catalogGate.holderDeadline) {
		result.Status = wire.Result_LOCK_UNAVAILABLE
		return blocker{}
	}
	return blocker{other: awaited[0], catalogWait: wait}
}

// listAwaitedTransactions returns those that must end before wait is complete.
func (p *participant) listAwaitedTransactions(wait *wire.CatalogChange) []*participant {
	if wait.TableUse != 0 {
		return p.listTableLockBlockers(wait)
	} else if len(wait.HeldObjects) > 0 {
		return p.listAwaitedHolders(wait)
	}
	e, object := p.engine, kv.ObjectID(wait.Entry)
	if wait.WaitStart != 0 {
		if e.Clock.Now() > wait.WaitStart+openWriterTimeout {
			return nil
		}
		return e.filterActive(func(other *participant) bool {
			return other.local != nil && other.id.Start < wait.WaitStart && other.owner.Priority != p.owner.Priority &&
				catalog.UsesAny(other.local.catalog.ConfirmedWrites, func(id kv.ObjectID) bool { return id == object })
		})
	}
	if writer := e.catalogWriter; writer != nil && writer.isPrepared() {
		return []*participant{writer} // it may be the change that the caller has committed
	}
	return e.filterActive(func(other *participant) bool {
		return other.local != nil && e.catalog.HasUsedEarlierVersion(other.local.catalog.ConfirmedWrites, func(id kv.ObjectID) bool { return id == object })
	})
}
