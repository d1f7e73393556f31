package coordinator

import (
	"context"
	"time"

	"spate/internal/kv"
)

// maxCatalogResultCount bounds the checks that a transaction keeps. Further results depend on their objects as a whole.
const maxCatalogResultCount = 1024

// commitRecheckTimeout bounds the checks of a commit under the join lock, for which all schema changes and new nodes wait.
const commitRecheckTimeout = 250 * time.Millisecond

// UseCatalogResult implements kv.Txn.
func (t *Txn) UseCatalogResult(objects []kv.ObjectID, isUnchanged func(context.Context, *kv.Catalog) bool) {
	use := &t.catalog
	use.HasResults = true
	if t.options.IsRerunnable || use.ResultCount == maxCatalogResultCount {
		t.catalog.AddObjects(objects, t.position, true)
		return
	}
	use.AddResult(objects, t.position, isUnchanged)
}

// recheckCatalogResults exempts each result that the node's latest catalog gives too from the changes up to that catalog.
// It stops at the end of ctx; validation fails for the results that it omits.
func (t *Txn) recheckCatalogResults(ctx context.Context) {
	use := &t.catalog
	if use.ResultCount == 0 || t.local.HasLatestCatalog() {
		return
	}
	latest, err := t.db.beginTransaction(ctx, kv.Options{}, true)
	if err != nil {
		return // Validation reports the change.
	}
	latest.Rollback()
	// Another database can commit a change while t has its own.
	version, changeCount := latest.catalog.Committed, 0
	for _, used := range t.local.ListOutdatedResults() {
		if ctx.Err() != nil {
			return
		}
		if used.ChangeCount != changeCount {
			version, changeCount = use.ApplyFirstChanges(latest.catalog.Committed, used.ChangeCount), used.ChangeCount
		}
		if used.IsUnchanged(ctx, version) {
			used.Stamp = latest.catalog.Stamp
		}
	}
}

// precheckCatalogResults is recheckCatalogResults that returns the remainder of commitRecheckTimeout, which can be negative.
func (t *Txn) precheckCatalogResults(ctx context.Context) time.Duration {
	if !t.catalog.HasResults {
		return 0
	}
	start := time.Now()
	t.recheckCatalogResults(ctx)
	return commitRecheckTimeout - time.Since(start)
}

// validateCatalogResults starts the commit of writes, for which each result must also hold under additive changes. It fails for
// those that the node has applied; validateCatalog covers the later ones.
func (t *Txn) validateCatalogResults(ctx context.Context, recheckTimeout time.Duration) error {
	if !t.catalog.HasResults {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	t.recheckCatalogResults(ctx)
	return t.local.ValidateCatalogResults()
}
