package query

import (
	"cmp"
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// UseWholeCatalog implements pgcatalog.Host.
func (r *Runtime) UseWholeCatalog() { r.txn.UseCatalog(r.listWholeCatalog()) }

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

func appendMissing(objects []kv.ObjectID, added ...kv.ObjectID) []kv.ObjectID {
	for _, id := range added {
		if !slices.Contains(objects, id) {
			objects = append(objects, id)
		}
	}
	return objects
}

// holdRowType records that the statement depends on the set of fields of t, if that is the row type of a table or an array of it.
// t may be nil.
func (c *compiler) holdRowType(t *types.Type) {
	if t == nil {
		return
	}
	if owner, isTable := c.namespace.catalog.GetTypeOwner(t).(*catalog.Table); isTable {
		c.heldRowTypes = appendMissing(c.heldRowTypes, catalog.GetRowTypeObjectID(owner.OID))
	}
}

// holdUsedRowTypes is holdRowType for every table so far.
func (c *compiler) holdUsedRowTypes() {
	for _, oid := range c.usedRelations {
		c.holdRowType(catalog.GetDefinedType(c.namespace.catalog.GetObject(oid)))
	}
}

// holdTriggerRowType is holdRowType for the NEW and OLD of the triggers of target. A trigger holds it too, but by then its statement
// has locks, or has read input.
func (c *compiler) holdTriggerRowType(target *catalog.Table) {
	if slices.ContainsFunc(target.Triggers, func(trigger *catalog.RowTrigger) bool { return !trigger.IsDisabled }) {
		c.holdRowType(target.RowType)
	}
}

// holdTablesOfLoad keeps a new column or a concurrent index from failing a load into target, which cannot run again. It covers
// the tables that the routines of target can use, since those declare their dependencies only when they run.
func (c *compiler) holdTablesOfLoad(target *catalog.Table) {
	version := c.namespace.catalog
	holdTable := func(used *catalog.Table) {
		c.holdRowType(used.RowType)
		c.heldTables = appendMissing(c.heldTables, used.GetObjectID())
	}
	callers, path := []*catalog.Table{target}, c.namespace.declaredPath
	for next := 0; next < len(callers); next++ {
		var tables []*catalog.Table
		tables, path = listTablesOfRoutines(version, path, callers[next])
		for _, used := range tables {
			holdTable(used)
			for _, key := range used.ForeignKeys {
				holdTable(version.GetTable(key.Parent))
			}
			if !slices.Contains(callers, used) {
				callers = append(callers, used)
			}
		}
	}
}

// listTablesOfRoutines returns the tables that the triggers, defaults and checks of target can use other than through dynamic SQL.
// nestedPath extends path by the schemas that the triggers of those tables can inherit.
func listTablesOfRoutines(version *catalog.Catalog, path catalog.SearchPath, target *catalog.Table) (tables []*catalog.Table, nestedPath catalog.SearchPath) {
	var oids []types.OID
	for _, trigger := range target.Triggers {
		if !trigger.IsDisabled {
			oids = append(oids, trigger.Function)
		}
	}
	for _, column := range target.Columns {
		if column.Default != nil {
			oids = append(oids, column.Default.Dependencies...)
		}
	}
	for _, check := range target.Checks {
		oids = append(oids, check.Expression.Dependencies...)
	}
	for _, oid := range oids {
		if function, isFunction := version.GetObject(oid).(*catalog.Function); isFunction {
			var sources []any
			sources, path = version.ListReachableWithPath(function, path)
			for _, reached := range sources {
				if used, isTable := reached.(*catalog.Table); isTable {
					tables = append(tables, used)
				}
			}
		}
	}
	return tables, path
}

// pinnedCatalog caches the result of getPlanCatalog for one catalog and savepoint.
type pinnedCatalog struct {
	latest, result *kv.Catalog
	before         kv.Savepoint
}

// getPlanCatalog returns the catalog for the next nested statement. A pinned one does not see the entries of an index that
// the transaction has built since its savepoint, so it then gets the catalog of that savepoint.
func (r *Runtime) getPlanCatalog() (*kv.Catalog, error) {
	latest := r.txn.GetCatalog()
	if !r.isPinned || r.before == 0 || !latest.Uncommitted {
		return latest, nil
	}
	if r.pinnedCatalog.latest != latest || r.pinnedCatalog.before != r.before {
		result := r.txn.GetCatalogBefore(r.before)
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
