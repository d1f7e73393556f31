package catalog

import (
	"maps"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/types"
)

// EarlierWrites records how a table was published when a transaction wrote it, before a schema change of the same transaction.
// The log does not have the order of statements, so a replication stream would otherwise apply the final catalog to those writes.
type EarlierWrites struct {
	// OID is allocated by the schema change, which tells the records of a transaction from older ones.
	OID, Table types.OID
	// Operations is the result of Catalog.MapOperations. It holds for all writes, since later ones are refused while that differs.
	Operations map[string]Operations `json:",omitempty"`
	// Definition, unless it is nil, is the stored table at the last write, in SchemaName. With UsesDefinition, a stream sends all
	// writes with it. A later write removes both.
	Definition     []byte `json:",omitempty"`
	SchemaName     string `json:",omitempty"`
	UsesDefinition bool   `json:",omitempty"`
	// Enums has the stored form that each enum had before the first renaming of a label after the last write. It goes with Definition.
	Enums map[kv.ObjectID][]byte `json:",omitempty"`
	// FirstName, in SchemaName, is set only for a table that the transaction has created, written and then renamed.
	FirstName string `json:",omitempty"`
	// HasOtherColumns is set if the final columns do not identify the old rows on a consumer.
	HasOtherColumns bool `json:",omitempty"`
	// KeepsDroppedColumns is set if a stream adds the dropped columns to each old row, because the table has a full identity.
	KeepsDroppedColumns bool `json:",omitempty"`
	// ResendsRows is set if a stream has TRUNCATE and all rows instead of the writes, so that their column names do not matter.
	ResendsRows bool `json:",omitempty"`
}

// DecodeTable decodes an EarlierWrites.Definition. If c lacks one of its types, it fails, but returns the names and IDs.
func (c *Catalog) DecodeTable(data []byte) (*Table, error) {
	stored, err := decodeEnvelope(0, data)
	if err != nil {
		return nil, err
	}
	return stored.Table, c.linkObject(stored.Table)
}

// WithStoredForms returns c with other data for those of objects that it has.
func (c *Catalog) WithStoredForms(objects map[kv.ObjectID][]byte) (*Catalog, error) {
	if len(objects) == 0 {
		return c, nil
	}
	source := &kv.Catalog{Objects: maps.Clone(c.source.Objects)}
	for id, data := range objects {
		if source.Objects[id] != nil {
			source.Objects[id] = data
		}
	}
	changed, err := Decode(source, nil)
	if err != nil {
		return nil, err
	}
	return changed.SelectDatabase(c.GetDatabase().OID)
}

// HasDroppedColumn reports whether later lacks a column of t that a stream has.
func (t *Table) HasDroppedColumn(later *Table) bool {
	return slices.ContainsFunc(t.ListPublishedColumns(true), func(column *Column) bool { return later.GetColumn(column.ID) == nil })
}

// GetStoredForm returns the data of object, which is part of c.
func (c *Catalog) GetStoredForm(object Object) []byte {
	return c.source.Objects[object.GetHeader().GetObjectID()]
}

// ListEarlierWrites returns a copy of the records that have been added to c since the catalog with previous.
func (c *Catalog) ListEarlierWrites(previous *Allocations) []EarlierWrites {
	return collect.Filter(c.allocations.selectDatabase(c.database).EarlierWrites, func(record EarlierWrites) bool { return record.OID >= previous.NextOID })
}

// HasEarlierWrites reports whether ListEarlierWrites can return a record.
func (c *Catalog) HasEarlierWrites() bool {
	return len(c.allocations.selectDatabase(c.database).EarlierWrites) > 0
}
