package query

import (
	"cmp"
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
)

// UseWholeCatalog implements pgcatalog.Host.
func (r *Runtime) UseWholeCatalog() { r.Txn.UseCatalog(r.listWholeCatalog()) }

func (r *Runtime) listWholeCatalog() []kv.ObjectID {
	return []kv.ObjectID{kv.WholeCatalog, kv.GetDatabaseCatalog(kv.ObjectID(cmp.Or(r.session.DatabaseOID, catalog.DatabaseOID)))}
}

// declareRunningWriters must precede kv.Txn.LockCatalog. A running program declares the tables of its foreign keys, and its
// triggers, only when it reaches them. They would then be validated against a later catalog than that of its plan.
func (r *Runtime) declareRunningWriters() {
	if slices.ContainsFunc(r.running, func(p *Program) bool { return p.hasBatch || p.Copy != nil }) {
		r.UseWholeCatalog()
	}
}

// LoadEarlierCatalog implements pgcatalog.Host.
func (r *Runtime) LoadEarlierCatalog(savepoint kv.Savepoint) (*catalog.Catalog, error) {
	latest := r.Txn.GetCatalog()
	if !latest.Uncommitted {
		return nil, nil
	}
	if r.earlierCatalog.latest != latest || r.earlierCatalog.before != savepoint {
		r.earlierCatalog = pinnedCatalog{latest, r.Txn.GetCatalogBefore(savepoint), savepoint}
	}
	if r.earlierCatalog.result == latest {
		return nil, nil
	}
	return r.decodeCatalog(r.earlierCatalog.result)
}

// pinnedCatalog caches the result of getPlanCatalog or LoadEarlierCatalog for one catalog and savepoint.
type pinnedCatalog struct {
	latest, result *kv.Catalog
	before         kv.Savepoint
}

// getPlanCatalog returns the catalog for the next nested statement. A pinned one does not see the entries of an index that
// the transaction has built since its savepoint, so it then gets the catalog of that savepoint.
func (r *Runtime) getPlanCatalog() (*kv.Catalog, error) {
	latest := r.Txn.GetCatalog()
	if !r.isPinned || r.before == 0 || !latest.Uncommitted {
		return latest, nil
	}
	if r.pinnedCatalog.latest != latest || r.pinnedCatalog.before != r.before {
		result := r.Txn.GetCatalogBefore(r.before)
		earlier, err := r.decodeCatalog(result)
		if err != nil {
			return nil, err
		}
		current, err := r.decodeCatalog(latest)
		if err != nil {
			return nil, err
		}
		if !hasBuiltIndex(earlier, current) {
			result = latest
		}
		r.pinnedCatalog = pinnedCatalog{latest, result, r.before}
	}
	return r.pinnedCatalog.result, nil
}

// hasBuiltIndex reports whether a table of earlier has an index in current whose keys it lacks in earlier.
func hasBuiltIndex(earlier, current *catalog.Catalog) bool {
	for _, previous := range catalog.List[*catalog.Table](earlier) {
		isBuilt := func(index *catalog.Index) bool {
			return !slices.ContainsFunc(previous.ListIndexes(), func(other *catalog.Index) bool { return other.ID == index.ID })
		}
		if changed := current.GetTable(previous.OID); changed != nil && slices.ContainsFunc(changed.ListIndexes(), isBuilt) {
			return true
		}
	}
	return false
}
