package bind

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// holdRowType records that the statement depends on the set of fields of t, if that is the row type of a table or an array of it.
// t may be nil.
func (b *Binder) holdRowType(t *types.Type) {
	if t == nil {
		return
	}
	if owner, isTable := b.Namespace.Catalog.GetTypeOwner(t).(*catalog.Table); isTable {
		b.HeldRowTypes = collect.AppendMissing(b.HeldRowTypes, catalog.GetRowTypeObjectID(owner.OID))
	}
}

// holdUsedRowTypes is holdRowType for every table so far.
func (b *Binder) holdUsedRowTypes() {
	for _, oid := range b.UsedRelations {
		b.holdRowType(catalog.GetDefinedType(b.Namespace.Catalog.GetObject(oid)))
	}
}

// holdTriggerRowType is holdRowType for the NEW and OLD of the triggers of target. A trigger holds it too, but by then its statement
// has locks, or has read input.
func (b *Binder) holdTriggerRowType(target *catalog.Table) {
	if slices.ContainsFunc(target.Triggers, func(trigger *catalog.RowTrigger) bool { return !trigger.IsDisabled }) {
		b.holdRowType(target.RowType)
	}
}

// holdTablesOfLoad keeps a new column or a concurrent index from failing a load into target, which cannot run again. It covers
// the tables that the routines of target can use, since those declare their dependencies only when they run.
func (b *Binder) holdTablesOfLoad(target *catalog.Table) {
	version := b.Namespace.Catalog
	holdTable := func(used *catalog.Table) {
		b.holdRowType(used.RowType)
		b.HeldTables = collect.AppendMissing(b.HeldTables, used.GetObjectID())
	}
	callers, path := []*catalog.Table{target}, b.Namespace.DeclaredPath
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
