package query

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// A program reads and writes tables in the layout for which it was compiled. This file keeps the routines and
// triggers that it calls from changing that layout.

// CheckTableUnused implements ddl.Host.
func (r *Runtime) CheckTableUnused(target *catalog.Table, command string, keepsRows bool) error {
	usesTarget := func(p *Program) bool {
		// The entries of a dropped index last until the commit, and the labels of an enum are not a part of the layout.
		isExempt := p.isLoop && !p.hasSideEffects && (keepsRows || command == "ALTER TYPE")
		return !isExempt && slices.Contains(p.usedRelations, target.OID)
	}
	for _, p := range r.running {
		if usesTarget(p) || r.hasOpenCursor(target, usesTarget) {
			return sqlerr.New(sqlerr.ObjectInUse, `cannot %s "%s" because it is being used by active queries in this session`, command, target.Name)
		}
		if p.writeCommand != "" && slices.Contains(listReferenceTables(p.namespace.Catalog, p.usedRelations), target.OID) {
			return sqlerr.NewUnsupported(`%s "%s" within a statement that can reach the table through a foreign key`, command, target.Name)
		}
	}
	return nil
}

// listReferenceTables returns oids and the tables that foreign keys read or write when those tables change.
func listReferenceTables(version *catalog.Catalog, oids []types.OID) []types.OID {
	written := slices.Clone(oids)
	var parents []types.OID
	for index := 0; index < len(written); index++ {
		for _, foreignKey := range version.ListReferences(written[index]) {
			if !slices.Contains(written, foreignKey.Table.OID) {
				written = append(written, foreignKey.Table.OID)
			}
		}
		if child := version.GetTable(written[index]); child != nil {
			for _, foreignKey := range child.ForeignKeys {
				parents = append(parents, foreignKey.Parent)
			}
		}
	}
	return append(written, parents...)
}

// checkWithinSchemaChange refuses a program that would interfere with the schema change that has called it.
func (r *Runtime) checkWithinSchemaChange(p *Program) error {
	edited := r.schemaChange.EditedTable
	if edited != nil && p.hasBatch && slices.Contains(listReferenceTables(p.namespace.Catalog, p.usedRelations), edited.OID) {
		return sqlerr.NewUnsupported(`a data change that uses table "%s" within a schema change of that table`, edited.Name)
	}
	return nil
}

// GetProgress implements ddl.Host.
func (r *Runtime) GetProgress() *ddl.Progress { return &r.schemaChange }
