package replication

import (
	"slices"
	"time"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// relation is one version of a published table.
type relation struct {
	table      *catalog.Table
	schemaName string
	// index is the primary one, except in addIndexPredecessors.
	index       *catalog.Index
	operations  catalog.Operations
	decoder     *table.Decoder
	environment types.Environment
	// columns lists those that are sent, and identityColumns those that identify an old row.
	columns, identityColumns []*catalog.Column
	hasFullIdentity          bool
	uniqueKeys               []uniqueKey
	// description holds the Type messages and the Relation message.
	description [][]byte
}

// environment prints times in UTC, and a regclass or the like as a qualified name.
type environment struct{ pgcatalog.Resolver }

func (environment) GetTimeZone() *time.Location   { return time.UTC }
func (environment) GetTransactionTime() time.Time { return time.Now() }

// uniqueKey is a unique secondary index.
type uniqueKey struct {
	*catalog.Index
	// columns lists the key elements that are columns, and inputs all columns on which an entry depends.
	columns, inputs []*catalog.Column
}

func (s *stream) newRelation(schema *catalog.Catalog, published *catalog.Table, operations catalog.Operations) *relation {
	r := &relation{table: published, index: published.Primary, operations: operations, decoder: table.NewFullDecoder(published.Primary)}
	r.columns, r.hasFullIdentity = published.ListPublishedColumns(s.omitsGeneratedKeys), published.IsIdentifiedByAllColumns(s.omitsGeneratedKeys)
	r.environment = environment{pgcatalog.Resolver{Catalog: schema, Access: schema.GetAccess(catalog.BootstrapRoleOID)}}
	if r.identityColumns = r.columns; !r.hasFullIdentity {
		r.identityColumns = selectColumns(published, published.Primary.GetKeyColumns())
	}
	r.schemaName = schema.GetSchemaName(published.Schema)
	r.description = encodeDescription(schema, r)
	return r.withUniqueKeys(published)
}

// withUniqueKeys returns a copy of r with the further unique indexes of version, which a consumer may still have.
func (r relation) withUniqueKeys(version *catalog.Table) *relation {
	r.uniqueKeys = slices.Clip(r.uniqueKeys)
	for _, index := range version.Indexes {
		inputs := index.GetKeyColumns()
		for _, expression := range index.ListExpressions() {
			inputs = append(inputs, expression.Columns...)
		}
		if index.IsDeclaredUnique() && !slices.ContainsFunc(r.uniqueKeys, func(key uniqueKey) bool { return key.OID == index.OID }) {
			r.uniqueKeys = append(r.uniqueKeys, uniqueKey{index, selectColumns(r.table, index.GetKeyColumns()), selectColumns(r.table, inputs)})
		}
	}
	return &r
}

func selectColumns(owner *catalog.Table, ids []row.ColumnID) []*catalog.Column {
	return slices.DeleteFunc(slices.Clone(owner.Columns), func(column *catalog.Column) bool { return !slices.Contains(ids, column.ID) })
}

// decodeRow returns nil if value is nil.
func (r *relation) decodeRow(key, value []byte) ([]types.Value, error) {
	if value == nil {
		return nil, nil
	}
	values := make([]types.Value, len(r.table.Columns))
	return values, r.decoder.Decode(key, value, values)
}
