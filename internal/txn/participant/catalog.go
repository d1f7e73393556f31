package participant

import (
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/txn/catalog"
	"spate/internal/txn/wire"
)

// isCatalogCurrent reports whether e.catalog holds every schema change that can have been acknowledged.
func (e *Engine) isCatalogCurrent() bool {
	return e.catalog.IsLoaded && (e.catalogWriter == nil || e.catalogWriter.proposal == 0)
}

// validateCatalog is validate for the catalog objects that the transaction uses.
func (p *participant) validateCatalog(through hlc.Timestamp, result *wire.Result) blocker {
	state := &p.engine.catalog
	if p.local == nil || through <= p.local.catalog.Stamp {
		return blocker{}
	}
	use := p.local.catalog
	if state.LastChange > use.Stamp && use.IsOutdated(state, through) {
		return failOperation(result, wire.ErrSchemaChanged)
	}
	writer := p.engine.catalogWriter
	if writer != nil && writer != p && (through == hlc.Max || writer.proposal != 0) && use.IsAffectedBy(writer.catalogChanges, hlc.Max) {
		return blocker{other: writer}
	}
	return blocker{}
}

// confirmCatalog runs when every write so far is at its owner. A write that may follow an additive change must be
// repeated. One that precedes it is recorded for WaitForEarlierWriters.
func (p *participant) confirmCatalog(op *request, result *wire.Result) blocker {
	if p.local == nil {
		return blocker{}
	}
	through := p.snapshot
	if op.IsWriter || op.HasReadUnderLock {
		through = hlc.Max - 1
	}
	next := p.validateCatalog(through, result)
	if next.isZero() && result.Status == wire.Result_OK {
		p.local.catalog.ConfirmUses(op.IsWriter)
	}
	return next
}

// announceCatalogChanges stops dependent transactions from committing, and waits for the prepared ones,
// whose commit timestamps could otherwise follow the schema change.
func (p *participant) announceCatalogChanges(changes []*wire.CatalogChange, result *wire.Result) blocker {
	e := p.engine
	if len(changes) == 1 && changes[0].IsWait {
		return p.runCatalogWait(changes[0], result)
	}
	if writer := e.catalogWriter; writer != nil && writer != p {
		return blocker{other: writer}
	}
	e.mu.latchAllShards()
	e.catalogWriter = p
	e.catalogUnchangedSince.Store(hlc.Max)
	p.catalogChanges = changes
	for _, other := range e.listActive() {
		if other.isPrepared() && other.local != nil && other.local.catalog.IsAffectedBy(changes, hlc.Max) {
			return blocker{other: other}
		}
	}
	return blocker{}
}

// readCatalog moves the transaction to the node's latest catalog. If that lacks an undecided change, result.Count is
// its coordinator.
func (p *participant) readCatalog(op *request, result *wire.Result) blocker {
	state, now := &p.engine.catalog, p.engine.Clock.Now()
	if !state.IsLoaded {
		return blocker{isStall: true}
	}
	stamp := now
	result.AdvanceTo, result.Count = now, 0
	if writer := p.engine.catalogWriter; !p.engine.isCatalogCurrent() {
		if isOverdue := writer.isInDoubt || time.Since(writer.preparedAt) >= undecidedChangeTimeout; !isOverdue || !op.AcceptsPreviousCatalog {
			return blocker{other: writer}
		}
		stamp, result.Count = writer.proposal-1, int64(writer.id.Coordinator)
	}
	use := p.local.catalog
	if use.IsLocking && state.HasUsedEarlierVersion(use.Used, catalog.IsWholeCatalog) {
		return failOperation(result, wire.ErrSchemaChanged)
	}
	if next := p.validateCatalog(now, result); !next.isZero() {
		return next
	}
	if result.Status == wire.Result_OK {
		p.observedStamp = max(p.observedStamp, state.LastChange)
		use.AdvanceTo(state, stamp)
	}
	return blocker{}
}

// InstallCatalog ends the wait of transactions for the catalog, whose stored entries were read at snapshot.
func (e *Engine) InstallCatalog(entries []kv.Entry, snapshot hlc.Timestamp) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	defer e.wakeStalled()
	return e.catalog.LoadEntries(entries, snapshot)
}

// HasLatestCatalog returns true only if no schema change has reached the node since the transaction read the catalog.
func (l *Local) HasLatestCatalog() bool {
	return l.engine.catalogUnchangedSince.Load() <= l.catalog.Stamp
}

// undecidedChangeTimeout is how long a prepared schema change delays new transactions.
const undecidedChangeTimeout = time.Second

// ApplyCatalogOutcome commits the schema change of outcome if it is undecided on this node.
func (e *Engine) ApplyCatalogOutcome(outcome *wire.Outcome) {
	e.runLocked(func() {
		if writer := e.catalogWriter; writer != nil && writer.id == (vote.TransactionID{Coordinator: outcome.Coordinator, Start: outcome.Start}) {
			writer.applyOutcome(outcome.CommitTimestamp, wire.ErrEnded)
		}
	})
}

// ListOutdatedResults returns the results of UseCatalogResult that can be checked again, and whose objects have changed.
func (l *Local) ListOutdatedResults() (results []*catalog.UsedObjects) {
	l.engine.runLocked(func() {
		for index, used := range l.catalog.Used {
			isChanged := func(id kv.ObjectID) bool { return l.engine.catalog.HasChangedSince(id, used.Stamp) }
			if used.IsUnchanged != nil && used.ChangeCount >= 0 && slices.ContainsFunc(used.IDs, isChanged) {
				results = append(results, &l.catalog.Used[index])
			}
		}
	})
	return results
}

// ValidateCatalogResults fails if the node has applied a change of a result of UseCatalogResult. Later validation covers additive changes too.
func (l *Local) ValidateCatalogResults() (err error) {
	use := l.catalog
	results := slices.DeleteFunc(slices.Clone(use.Used), func(used catalog.UsedObjects) bool { return !used.IsResult })
	l.engine.runLocked(func() {
		use.IsCommitting = true
		if l.engine.catalog.HasUsedEarlierVersion(results, catalog.IsWholeCatalog) {
			err = wire.ErrSchemaChanged
		}
	})
	return err
}
