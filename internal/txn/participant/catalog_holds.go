package participant

import (
	"context"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// A hold only decides when a schema change commits. Validation alone keeps the holder serializable, so a lost hold or gate costs a 40001.

// gateCommitTimeout is the further time for which a gate stays closed for the commit itself.
const gateCommitTimeout = time.Second

// catalogGate delays the new holders of objects on one node. Deadlock probes do not follow that wait, so it has a timeout.
type catalogGate struct {
	objects []kv.ObjectID
	// holderDeadline ends the wait for the earlier holders.
	holderDeadline    time.Time
	admitsLockHolders bool
	opened            <-chan struct{}
	open              context.CancelFunc
}

func (g *catalogGate) isOpen() bool {
	select {
	case <-g.opened:
		return true
	default:
		return false
	}
}

func (e *Engine) listCatalogGates() []*catalogGate {
	if gates := e.catalogGates.Load(); gates != nil {
		return *gates
	}
	return nil
}

func containsAny(objects, candidates []kv.ObjectID) bool {
	return slices.ContainsFunc(candidates, func(id kv.ObjectID) bool { return slices.Contains(objects, id) })
}

// AcquireHolds publishes the holds before it reads the gate, and runCatalogWait does the opposite, so one sees the other.
func (l *Local) AcquireHolds(ctx context.Context, held, objects []kv.ObjectID, hasLocks bool) error {
	for {
		l.catalog.Held.Store(new(slices.Concat(held, objects)))
		gates := l.engine.listCatalogGates()
		index := slices.IndexFunc(gates, func(gate *catalogGate) bool {
			return !gate.isOpen() && containsAny(gate.objects, objects) && !containsAny(gate.objects, held) && (!gate.admitsLockHolders || !hasLocks)
		})
		if index < 0 {
			return nil
		}
		l.catalog.Held.Store(&held)
		wait := delay.StartSpan(ctx)
		select {
		case <-gates[index].opened:
			wait.End(delay.Lock)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(queuedProbeDelay):
			wait.End(delay.Lock)
			if !admission.ReportLockWait(ctx) {
				return errTooManyWaiters
			}
		}
	}
}

// HasOutdatedVersion reports whether one of objects has changed since the transaction read the catalog, or is about to.
func (l *Local) HasOutdatedVersion(objects []kv.ObjectID) (isOutdated bool) {
	e := l.engine
	if l.HasLatestCatalog() {
		return false
	}
	e.runLocked(func() {
		isOutdated = slices.ContainsFunc(objects, func(id kv.ObjectID) bool {
			isChange := func(change *wire.CatalogChange) bool { return change.Entry == uint64(id) }
			writer := e.catalogWriter
			return e.catalog.HasChangedSince(id, l.catalog.Stamp) || writer != nil && writer.isPrepared() && slices.ContainsFunc(writer.catalogChanges, isChange)
		})
	})
	return isOutdated
}

func listHeldObjects(wait *wire.CatalogChange) (objects []kv.ObjectID) {
	for _, id := range wait.HeldObjects {
		objects = append(objects, kv.ObjectID(id))
	}
	return objects
}

// closeCatalogGate does nothing if p has closed the gate of wait already. It requires the central mutex.
func (p *participant) closeCatalogGate(wait *wire.CatalogChange) {
	e, gateTimeout := p.engine, time.Duration(wait.GateNanos)
	if previous := p.catalogGate; previous == nil || previous.admitsLockHolders != wait.AdmitsLockHolders {
		closed, open := context.WithTimeout(e.Context, gateTimeout+gateCommitTimeout)
		p.catalogGate = &catalogGate{
			objects: listHeldObjects(wait), holderDeadline: time.Now().Add(gateTimeout), admitsLockHolders: wait.AdmitsLockHolders, opened: closed.Done(), open: open,
		}
		e.catalogGates.Store(new(append(slices.DeleteFunc(slices.Clone(e.listCatalogGates()), (*catalogGate).isOpen), p.catalogGate)))
		if previous != nil {
			previous.open()
		}
	}
}

func (p *participant) listAwaitedHolders(wait *wire.CatalogChange) []*participant {
	objects, awaitsAll := listHeldObjects(wait), wait.GateNanos > 0 && !wait.AdmitsLockHolders
	return p.engine.filterActive(func(other *participant) bool {
		return other.local != nil && (awaitsAll || other.id.Start < wait.WaitStart) && other.owner.Priority != p.owner.Priority &&
			containsAny(other.local.catalog.ListHeld(), objects)
	})
}
