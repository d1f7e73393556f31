package txn

import (
	"context"
	"slices"

	"spate/internal/kv"
)

// maxCatalogResultCount bounds the checks that a transaction keeps. Further results depend on their objects as a whole.
const maxCatalogResultCount = 1024

// UseCatalogResult implements kv.Txn.
func (t *Txn) UseCatalogResult(objects []kv.ObjectID, isUnchanged func(context.Context, *kv.Catalog) bool) {
	use := &t.catalog
	use.hasResults = true
	if t.options.IsRerunnable || use.resultCount == maxCatalogResultCount {
		t.addCatalogUse(objects, true)
		return
	}
	use.resultCount++
	use.used = append(use.used, usedObjects{objects, t.position, use.stamp, true, isUnchanged})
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

// validateCatalogResults starts the commit of writes, for which each result must also hold under additive changes. It fails for
// those that the node has applied; validateCatalog covers the later ones.
func (t *Txn) validateCatalogResults(ctx context.Context) (err error) {
	use := &t.catalog
	if !use.hasResults {
		return nil
	}
	t.recheckCatalogResults(ctx)
	results := slices.DeleteFunc(slices.Clone(use.used), func(used usedObjects) bool { return !used.isResult })
	t.engine.runLocked(func() {
		use.isCommitting = true
		if t.engine.catalog.hasUsedEarlierVersion(results, isWholeCatalog) {
			err = errSchemaChanged
		}
	})
	return err
}
