package catalog

import (
	"slices"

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

// ListPublishedColumns returns the columns that a stream has: all but the generated ones outside the primary key.
func (t *Table) ListPublishedColumns() []*Column {
	return slices.DeleteFunc(slices.Clone(t.GetVisibleColumns()), func(column *Column) bool {
		return column.Generated != nil && !slices.Contains(t.Primary.GetKeyColumns(), column.ID)
	})
}

// IsIdentifiedByAllColumns reports whether a stream identifies a changed row by all its old values, in place of its primary key.
func (t *Table) IsIdentifiedByAllColumns() bool { return t.HasFullIdentity || !t.HasPrimaryKey() }
