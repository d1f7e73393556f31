package catalog

import (
	"spate/internal/kv/row"
	"spate/internal/sql/types"
)

// Composite is a type of CREATE TYPE ... AS (...). Like a table, it also takes the name of a relation.
type Composite struct {
	Header
	Columns      []*Column
	NextColumnID row.ColumnID
	// RowType has the OID OID+1, and its array type OID+2.
	RowType *types.Type `json:"-"`
}

// GetKind implements Object.
func (*Composite) GetKind() string { return "type" }

// FindColumn returns the attribute called name, or nil.
func (c *Composite) FindColumn(name string) *Column {
	for _, column := range c.Columns {
		if column.Name == name {
			return column
		}
	}
	return nil
}
