package catalog

import (
	"fmt"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/types"
)

// Operations is a set of kinds of change.
type Operations uint8

// The kinds of change, in the order of OperationNames.
const (
	PublishesInsert Operations = 1 << iota
	PublishesUpdate
	PublishesDelete
	PublishesTruncate
	AllOperations Operations = 1<<iota - 1
)

// Contains reports whether o has all of required.
func (o Operations) Contains(required Operations) bool { return o&required == required }

// SplitsKeyUpdates reports whether o selects changes of rows, but not both halves of an update of the primary key.
func (o Operations) SplitsKeyUpdates() bool {
	return o&^PublishesTruncate != 0 && !o.Contains(PublishesInsert|PublishesDelete)
}

// OperationNames lists the values of the option publish.
var OperationNames = []string{"insert", "update", "delete", "truncate"}

// Publication selects the tables of a replication stream.
type Publication struct {
	Header
	Database     types.OID
	HasAllTables bool `json:",omitempty"`
	// Members may name dropped objects, since no OID is reused.
	Members    []PublicationMember `json:",omitempty"`
	Operations Operations
	// UsesPartitionRoot records the declaration. No table is a declarative partition.
	UsesPartitionRoot bool `json:",omitempty"`
	// OmitsGeneratedKeys is false in a publication of release 0.5.0, whose consumers store the generated columns of a primary key.
	OmitsGeneratedKeys bool `json:",omitempty"`
}

// PublicationMember adds the table or schema Object to a publication. OID identifies its row in pg_catalog.
type PublicationMember struct{ OID, Object types.OID }

// GetKind implements Object.
func (*Publication) GetKind() string { return "publication" }

// HasMember reports whether p names the table or schema with oid.
func (p *Publication) HasMember(oid types.OID) bool {
	return slices.ContainsFunc(p.Members, func(member PublicationMember) bool { return member.Object == oid })
}

// FindPublication returns the publication called name, or nil.
func (c *Catalog) FindPublication(name string) *Publication {
	for _, publication := range List[*Publication](c) {
		if publication.Name == name && c.IsSelected(publication.Database) {
			return publication
		}
	}
	return nil
}

// IsPublishable reports whether a publication can include table.
func (c *Catalog) IsPublishable(table *Table) bool {
	return !table.IsUnlogged && !c.IsTemporary(table.Schema)
}

// IsPublished reports whether publication includes table.
func (c *Catalog) IsPublished(publication *Publication, table *Table) bool {
	return c.IsPublishable(table) && (publication.HasAllTables || publication.HasMember(table.OID) || publication.HasMember(table.Schema))
}

type operationsKey types.OID

// MapOperations returns what each publication that includes table selects, by name. The caller must not modify it.
func (c *Catalog) MapOperations(table *Table) map[string]Operations {
	result, _ := Memoize(c, operationsKey(table.OID), func() (map[string]Operations, error) {
		operations := map[string]Operations{}
		for _, publication := range List[*Publication](c) {
			if publication.Operations != 0 && c.IsPublished(publication, table) {
				operations[publication.Name] = publication.Operations
			}
		}
		return operations, nil
	})
	return result
}

// NeedsKeyUpdateRecords reports whether a publication would send only a part of an update of the primary key of table.
func (c *Catalog) NeedsKeyUpdateRecords(table *Table) bool {
	for _, operations := range c.MapOperations(table) {
		if operations.SplitsKeyUpdates() {
			return true
		}
	}
	return false
}

type keyUpdateDependenciesKey types.OID

// ListKeyUpdateDependencies returns the objects without data that a change of a publication writes if it makes NeedsKeyUpdateRecords
// true for table. The caller must not modify the result.
func (c *Catalog) ListKeyUpdateDependencies(table *Table) []kv.ObjectID {
	objects, _ := Memoize(c, keyUpdateDependenciesKey(table.OID), func() ([]kv.ObjectID, error) {
		return []kv.ObjectID{c.GetNameObjectID("", fmt.Sprint("key updates of ", table.OID), false)}, nil
	})
	return objects
}

// ListPublishedColumns returns the columns that a stream has. See Publication.OmitsGeneratedKeys.
func (t *Table) ListPublishedColumns(omitsGeneratedKeys bool) []*Column {
	return slices.DeleteFunc(slices.Clone(t.GetVisibleColumns()), func(column *Column) bool {
		return column.Generated != nil && (omitsGeneratedKeys || !slices.Contains(t.Primary.GetKeyColumns(), column.ID))
	})
}

// IsIdentifiedByAllColumns reports whether a stream identifies a changed row by all its old values, in place of its primary key.
func (t *Table) IsIdentifiedByAllColumns(omitsGeneratedKeys bool) bool {
	return t.HasFullIdentity || !t.HasPrimaryKey() ||
		omitsGeneratedKeys && slices.ContainsFunc(t.Primary.GetKeyColumns(), func(id row.ColumnID) bool { return t.GetColumn(id).Generated != nil })
}

// Rewrite tells a stream what a comparison of the rows before and after a transaction that has rewritten their table cannot.
type Rewrite struct {
	// KeepsRows is set if the transaction has written no row and converted no value.
	KeepsRows bool `json:",omitempty"`
	// HasEqualUpdate is set if it has a published update that changes no value.
	HasEqualUpdate bool `json:",omitempty"`
}

// HasSameKeys reports whether a row that has kept its key columns in later differs only in the index ID of its key.
func (t *Table) HasSameKeys(later *Table) bool {
	return t.Primary.Group == later.Primary.Group && slices.Equal(t.Primary.GetKeyColumns(), later.Primary.GetKeyColumns())
}

// PublishesNewColumn reports whether a stream has a column of t that it lacks in earlier.
func (t *Table) PublishesNewColumn(earlier *Table, omitsGeneratedKeys bool) bool {
	oldColumns := earlier.ListPublishedColumns(omitsGeneratedKeys)
	return slices.ContainsFunc(t.ListPublishedColumns(omitsGeneratedKeys), func(column *Column) bool {
		return !slices.Contains(oldColumns, earlier.GetColumn(column.ID))
	})
}
