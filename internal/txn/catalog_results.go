package txn

import (
	"context"

	"spate/internal/kv"
)

// maxCatalogResultCount bounds the checks that a transaction keeps. Further results depend on their objects as a whole.
const maxCatalogResultCount = 1024

// UseCatalogResult implements kv.Txn.
func (t *Txn) UseCatalogResult(objects []kv.ObjectID, isUnchanged func(context.Context, *kv.Catalog) bool) {
	use := &t.catalog
	if t.options.IsRerunnable || use.resultCount == maxCatalogResultCount {
		t.UseCatalog(objects)
		return
	}
	use.resultCount++
	use.used = append(use.used, usedObjects{objects, t.position, use.stamp, isUnchanged})
}

// recheckCatalogResults exempts each result that the node's latest catalog gives too from the changes up to that catalog.
func (t *Txn) recheckCatalogResults(ctx context.Context) {
	use := &t.catalog
	if use.resultCount == 0 || t.engine.catalogUnchangedSince.Load() <= use.stamp {
		return
	}
	latest, err := t.engine.beginTransaction(ctx, kv.Options{}, true)
	if err != nil {
		return // Validation reports the change.
	}
	latest.Rollback()
	for index := range use.used {
		if used := &use.used[index]; used.isUnchanged != nil && used.isUnchanged(ctx, latest.catalog.committed) {
			used.stamp = latest.catalog.stamp
		}
	}
}
