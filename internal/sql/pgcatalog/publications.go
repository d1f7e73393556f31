package pgcatalog

import (
	"cmp"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (b *builder) fillPublications() {
	for _, publication := range catalog.List[*catalog.Publication](b.Catalog) {
		operations := columns{}
		for index, name := range catalog.OperationNames {
			operations["pub"+name] = publication.Operations&(1<<index) != 0
		}
		b.addRow(operations, columns{
			"oid": publication.OID, "pubname": publication.Name, "pubowner": catalog.GetOwner(publication),
			"puballtables": publication.HasAllTables, "pubviaroot": publication.UsesPartitionRoot, "pubgencols": "n",
		})
	}
}

// fillPublicationMembers fills pg_publication_rel or pg_publication_namespace.
func (b *builder) fillPublicationMembers() {
	for _, publication := range catalog.List[*catalog.Publication](b.Catalog) {
		for _, member := range publication.Members {
			switch object := b.Catalog.GetObject(member.Object); {
			case object == nil:
			case object.GetKind() == "table" && b.table.Name == "pg_publication_rel":
				b.addRow(columns{"oid": member.OID, "prpubid": publication.OID, "prrelid": member.Object})
			case object.GetKind() == "schema" && b.table.Name == "pg_publication_namespace":
				b.addRow(columns{"oid": member.OID, "pnpubid": publication.OID, "pnnspid": member.Object})
			}
		}
	}
}

func listPublishedTables(schema *catalog.Catalog, publication *catalog.Publication) []*catalog.Table {
	return slices.DeleteFunc(catalog.List[*catalog.Table](schema), func(table *catalog.Table) bool { return !schema.IsPublished(publication, table) })
}

// fillPublicationTables has a row for each pair of publication and table, which the size of the catalog does not bound.
func (b *builder) fillPublicationTables() {
	cachedNames := map[bool]map[*catalog.Table]types.Value{false: {}, true: {}}
	for _, publication := range catalog.List[*catalog.Publication](b.Catalog) {
		columnNames := cachedNames[publication.OmitsGeneratedKeys]
		for _, table := range listPublishedTables(b.Catalog, publication) {
			if columnNames[table].IsNull() {
				names := collect.Map(table.ListPublishedColumns(publication.OmitsGeneratedKeys), func(column *catalog.Column) string { return column.Name })
				columnNames[table] = convertValue(types.Name.GetArrayType(), names)
			}
			b.addRow(columns{"pubname": publication.Name, "schemaname": b.Catalog.GetSchemaName(table.Schema), "tablename": table.Name, "attnames": columnNames[table]})
		}
		if b.err = cmp.Or(b.err, b.host.GetContext().Err(), types.CheckHeap(types.LargeValueSize)); b.err != nil {
			return
		}
	}
}

func (r registry) definePublicationFunctions() {
	fields := []types.Field{
		{Name: "pubid", Type: types.ObjectID}, {Name: "relid", Type: types.ObjectID}, {Name: "attrs", Type: types.Int2Vector}, {Name: "qual", Type: types.Text},
	}
	r.defineSet("pg_get_publication_tables", types.Text.GetArrayType(), func(session builtin.Session, arguments []types.Value, emit func([]types.Value) error) error {
		return emitPublishedTables(session, arguments[0].Elements(), emit)
	}, fields...)
	r.defineSet("pg_get_publication_tables", types.Text, emitPublishedTables, fields...)
	r.define("pg_relation_is_publishable", types.Bool, func(c call) any {
		table := c.Catalog.GetTable(c.getOID(0))
		return table != nil && c.Catalog.IsPublishable(table)
	}, "regclass")
	r.define("pg_get_replica_identity_index", types.RegClass, withObject(func(_ call, table *catalog.Table) any {
		return chooseValue(table.IsIdentifiedByAllColumns(false), nil, table.Primary.OID)
	}), "regclass")
}

func emitPublishedTables(session builtin.Session, names []types.Value, emit func(row []types.Value) error) error {
	host := session.(Host)
	host.UseWholeCatalog()
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	for _, name := range names {
		publication := schema.FindPublication(name.Text())
		if publication == nil {
			return sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist`, name.Text())
		}
		for _, table := range listPublishedTables(schema, publication) {
			ids := collect.Map(table.ListPublishedColumns(publication.OmitsGeneratedKeys), func(column *catalog.Column) row.ColumnID { return column.ID })
			if err := emit([]types.Value{types.NewInt(int64(publication.OID)), types.NewInt(int64(table.OID)), convertValue(types.Int2Vector, ids), types.Null}); err != nil {
				return err
			}
		}
	}
	return nil
}
