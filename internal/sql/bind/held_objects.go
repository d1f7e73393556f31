package bind

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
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
		var sources []any
		sources, path = listSourcesOfRoutines(version, path, callers[next])
		tables := listTables(sources)
		if containsKeyword(sources, "delete", "update") {
			tables = appendReferencingTables(version, tables)
		}
		for _, used := range tables {
			holdTable(used)
			for _, key := range used.ForeignKeys {
				holdTable(version.GetTable(key.Parent))
			}
			callers = collect.AppendMissing(callers, used)
		}
	}
}

// containsKeyword reports whether a text among sources has one of the lower-case keywords.
func containsKeyword(sources []any, keywords ...string) bool {
	return slices.ContainsFunc(sources, func(source any) bool {
		text, _ := source.(string)
		identifiers, _ := parser.ListIdentifiers(text)
		return slices.ContainsFunc(identifiers, func(identifier parser.Identifier) bool { return slices.Contains(keywords, identifier.Name) })
	})
}

func listTables(sources []any) (tables []*catalog.Table) {
	for _, source := range sources {
		if used, isTable := source.(*catalog.Table); isTable {
			tables = append(tables, used)
		}
	}
	return tables
}

// appendReferencingTables appends the tables that the checks and the actions of foreign keys reach from a change of tables.
func appendReferencingTables(version *catalog.Catalog, tables []*catalog.Table) []*catalog.Table {
	var checked []*catalog.Table
	changesRows := func(action catalog.Action) bool { return action != catalog.NoAction && action != catalog.Restrict }
	for next := 0; next < len(tables); next++ {
		for _, key := range version.ListReferences(tables[next].OID) {
			if changesRows(key.OnDelete) || changesRows(key.OnUpdate) {
				tables = collect.AppendMissing(tables, key.Table)
			} else {
				checked = append(checked, key.Table)
			}
		}
	}
	return append(tables, checked...)
}

// listSourcesOfRoutines returns the objects and texts that the triggers, expressions and domains of target can use other than through
// dynamic SQL. nestedPath extends path by the schemas that the triggers of those tables can inherit.
func listSourcesOfRoutines(version *catalog.Catalog, path catalog.SearchPath, target *catalog.Table) (sources []any, nestedPath catalog.SearchPath) {
	var oids []types.OID
	addExpression := func(expression *catalog.Expression) {
		if expression != nil {
			oids = append(oids, listEvaluatedDependencies(version, expression)...)
		}
	}
	addType := func(t *types.Type) {
		if owner := version.GetTypeOwner(t); owner != nil {
			oids = append(oids, owner.GetHeader().OID)
		}
	}
	for _, trigger := range target.Triggers {
		if !trigger.IsDisabled {
			oids = append(oids, trigger.Function)
			addExpression(trigger.Condition)
		}
	}
	for _, column := range target.Columns {
		addType(column.Type)
	}
	for _, expression := range target.ListExpressions() {
		addExpression(expression)
	}
	isVisited := map[types.OID]bool{}
	for next := 0; next < len(oids); next++ {
		object := version.GetObject(oids[next])
		if function, isFunction := object.(*catalog.Function); isFunction {
			var reached []any
			reached, path = version.ListReachableWithPath(function, path)
			sources = append(sources, reached...)
		} else if isVisited[oids[next]] {
			continue
		}
		isVisited[oids[next]] = true
		switch object := object.(type) {
		case *catalog.Domain:
			addExpression(object.Default)
			for _, check := range object.Checks {
				addExpression(&check.Expression)
			}
			addType(object.Base.Type)
		case *catalog.Table, *catalog.View, *catalog.Composite:
			for _, field := range catalog.GetDefinedType(object).Fields {
				addType(field.Type)
			}
		}
	}
	return sources, path
}

// listEvaluatedDependencies returns the Dependencies of expression without the tables and views that only a literal names, as one of
// regclass does. An expression has no subquery, so it can use any other one only as a row type.
func listEvaluatedDependencies(version *catalog.Catalog, expression *catalog.Expression) []types.OID {
	return collect.Filter(expression.Dependencies, func(oid types.OID) bool {
		switch object := version.GetObject(oid).(type) {
		case *catalog.Table, *catalog.View:
			return version.MayNameObject(expression.Text, object)
		}
		return true
	})
}
