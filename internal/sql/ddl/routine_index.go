package ddl

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// A write finds the index entry of an old row by computing its key again. So a schema change that alters the results of an indexed
// routine rebuilds the index.

// haveSameResults reports whether two versions of a routine agree in everything that can affect its results.
func haveSameResults(old, replacement *catalog.Function) bool {
	return old.Body == replacement.Body && old.Language == replacement.Language && old.Strict == replacement.Strict && old.HasOldBinding == replacement.HasOldBinding &&
		slices.Equal(old.SearchPath, replacement.SearchPath) &&
		slices.EqualFunc(catalog.ListDefinitions(old), catalog.ListDefinitions(replacement), func(a, b catalog.Definition) bool {
			return a.Text == b.Text && a.BindingVersion == b.BindingVersion && slices.Equal(a.Dependencies, b.Dependencies)
		})
}

// rebuildIndexesOnRoutine must follow the change of a routine whose previous version is old.
func (c *change) rebuildIndexesOnRoutine(old *catalog.Function) error {
	if haveSameResults(old, c.schema.GetObject(old.OID).(*catalog.Function)) {
		return nil
	}
	return c.rebuildIndexesUsing(old.OID, func(any) bool { return true })
}

// rebuildIndexesOnDomain must follow a change of the constraints of the domain with oid, whose violations a routine can catch.
func (c *change) rebuildIndexesOnDomain(oid types.OID) error {
	return c.rebuildIndexesUsing(oid, func(source any) bool {
		function, isFunction := source.(*catalog.Function)
		return isFunction && function.MayCatchErrors()
	})
}

// rebuildIndexesUsing rebuilds each index whose routines can reach both the object with oid and a source for which isRequired holds.
func (c *change) rebuildIndexesUsing(oid types.OID, isRequired func(source any) bool) error {
	changed := c.schema.GetObject(oid)
	affected := slices.DeleteFunc(catalog.List[*catalog.Index](c.schema), func(index *catalog.Index) bool {
		sources := c.listRoutineSources(index)
		return !slices.Contains(sources, any(changed)) || !slices.ContainsFunc(sources, isRequired)
	})
	for _, index := range affected {
		// The routines run with the privileges of the table's owner and the search path of this session.
		err := c.access.CheckOwner(index.Table)
		if err == nil && index.IsBuilding {
			err = sqlerr.New(sqlerr.ObjectInUse, `the build of index "%s" has not finished`, index.Name).WithHint("Wait for it, or drop the index.")
		} else if err == nil && !index.WriteOnly {
			err = c.editTable(index.Table.OID, func(e *editor) error { return e.refillIndex(findIndex(e.table, index.OID)) })
		}
		if err != nil {
			return sqlerr.Convert(err).WithContext("rebuild of %s, which uses %s", c.describeObject(index), c.describeObject(changed))
		}
	}
	return nil
}

// listRoutineSources returns the routines that index calls, and what they can use.
func (c *change) listRoutineSources(index *catalog.Index) (sources []any) {
	for _, expression := range index.ListExpressions() {
		for _, oid := range expression.Dependencies {
			if function, isFunction := c.schema.GetObject(oid).(*catalog.Function); isFunction {
				reached, _ := c.schema.ListReachableWithPath(function, slices.Concat(c.path, getUpgradePath(c.schema, index.Table)))
				sources = append(sources, reached...)
			}
		}
	}
	return sources
}

// refillIndex replaces the entries of a secondary index.
func (e *editor) refillIndex(index *catalog.Index) error {
	if err := e.dropStorage(index); err != nil {
		return err
	}
	position := slices.Index(e.table.Indexes, index)
	e.table.Indexes = slices.Delete(e.table.Indexes, position, position+1)
	return e.addIndex(index)
}
