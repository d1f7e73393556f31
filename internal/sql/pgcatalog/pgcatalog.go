// Package pgcatalog presents the catalog as the tables and functions of pg_catalog and information_schema.
//
// The tables have PostgreSQL 18's OIDs and columns, with text in place of pg_node_tree and aclitem.
package pgcatalog

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/table"

	_ "embed"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Host is the SQL engine, as seen by one running statement. The builtin.Session passed to the functions
// of this package must implement it.
type Host interface {
	builtin.Session
	GetTransaction() kv.Txn
	LoadCatalog() (*catalog.Catalog, error)
	// LoadEarlierCatalog returns the catalog at savepoint, or nil if the transaction has not changed it since.
	LoadEarlierCatalog(savepoint kv.Savepoint) (*catalog.Catalog, error)
	// UseWholeCatalog declares a dependency on kv.WholeCatalog.
	UseWholeCatalog()
	// UseCatalogResult is UseWholeCatalog for a result that isUnchanged computes again, with a host that has a later catalog, the
	// same role, search path and IntervalStyle, and no other settings.
	UseCatalogResult(isUnchanged func(later Host) bool)
	GetSearchPath() catalog.SearchPath
	// GetAccess returns that of the current role, and GetSessionRole the role that has logged in.
	GetAccess() *catalog.Access
	GetSessionRole() types.OID
	// GetActivity returns nil if the engine is not part of a cluster.
	GetActivity() Activity
	// GetReplicationSlots returns nil if the engine is not part of a cluster.
	GetReplicationSlots() ReplicationSlots
	// PrepareIrreversibleEffect must precede an effect that no rollback undoes. The server then does not run the statement again.
	PrepareIrreversibleEffect() error
	// ReadLatestTimestamp returns a timestamp at or above every acknowledged commit, and below those that start later.
	ReadLatestTimestamp() (uint64, error)
	GetSequences() *table.Sequences
	// QualifyNames returns the text of definition in a form whose names resolve with the search path.
	QualifyNames(schema *catalog.Catalog, definition catalog.Definition) string
	// BindDefinition compiles root, the syntax tree of definition.
	BindDefinition(schema *catalog.Catalog, definition catalog.Definition, root *ast.Node) (*catalog.Bindings, error)
	GetProcessID() uint32
	ListCursors() ([]Cursor, error)
	// HasSuspendedCursor reports whether a cursor of the transaction will read more rows when they are fetched.
	HasSuspendedCursor() bool
	// EstimateSize returns the bytes of the keys and values of indexes, or NULL if the engine keeps no statistics.
	EstimateSize(owner *catalog.Table, indexes []*catalog.Index) (types.Value, error)
	SendNotice(notice *sqlerr.Error)
}

// Table is a read-only system table whose rows derive from the catalog.
type Table struct {
	OID          types.OID
	Schema, Name string
	Columns      []types.Field
}

// tableDefinitions has one paragraph per table: its OID, its name, and each column as name:type.
//
//go:embed tables.txt
var tableDefinitions string

var listTables = sync.OnceValue(func() []*Table {
	var tables []*Table
	for paragraph := range strings.SplitSeq(tableDefinitions, "\n\n") {
		words := strings.Fields(paragraph)
		oid, _ := strconv.Atoi(words[0])
		table := &Table{OID: types.OID(oid)}
		table.Schema, table.Name, _ = strings.Cut(words[1], ".")
		for _, word := range words[2:] {
			name, typeName, _ := strings.Cut(word, ":")
			table.Columns = append(table.Columns, types.Field{Name: name, Type: types.LookupName(typeName)})
		}
		tables = append(tables, table)
	}
	return tables
})

// FindTable returns the system table called name, or nil. schema may be empty. Ask it before the catalog.
func FindTable(path catalog.SearchPath, schema, name string) *Table {
	for _, table := range listTables() {
		if table.Name == name && (schema == table.Schema || schema == "" && (table.Schema == "pg_catalog" || slices.Contains(path, table.Schema))) {
			return table
		}
	}
	return nil
}

// FindVisibleTable is FindTable, unless a relation of version hides the result.
func FindVisibleTable(version *catalog.Catalog, path catalog.SearchPath, schema, name string) *Table {
	if schema == "" && version.FindRelation(path.BeforeSystemSchema(), "", name) != nil {
		return nil
	}
	return FindTable(path, schema, name)
}

func findTableByOID(oid types.OID) *Table {
	if index := slices.IndexFunc(listTables(), func(table *Table) bool { return table.OID == oid }); index >= 0 {
		return listTables()[index]
	}
	return nil
}

func getTableOID(name string) types.OID { return FindTable(nil, "", name).OID }

type rowsKey struct {
	table          *Table
	access         *catalog.Access
	path, database string
	intervalStyle  string
}

// IsVolatile reports whether the rows of t depend on more than the catalog, the role, the search path and IntervalStyle.
func (t *Table) IsVolatile() bool {
	return t.Name == "pg_settings" || t.Name == "pg_sequences" || t.Name == "pg_stat_activity" || t.Name == "pg_cursors" ||
		t.Name == "pg_replication_slots" || t.Name == "pg_subscription_rel" || strings.HasPrefix(t.Name, "spate_")
}

// FormatComparable returns a text that is not empty, and equal for identical values of type t.
func FormatComparable(t *types.Type, value types.Value) string {
	if value.IsNull() {
		return "NULL"
	}
	return strconv.Quote(t.FormatText(value, nil))
}

// ListRows returns every row of t. The rows are cached and must not be modified. The caller declares the dependency on the catalog.
func (t *Table) ListRows(host Host) ([][]types.Value, error) {
	resolver, err := newResolver(host)
	if err != nil {
		return nil, err
	}
	build := func() ([][]types.Value, error) {
		b := &builder{Resolver: resolver, table: t, database: host.GetDatabaseName()}
		if fill := findFiller(t); fill != nil {
			fill(b)
		}
		return b.rows, b.err
	}
	if t.IsVolatile() {
		return build()
	}
	intervalStyle, _ := host.GetSetting("intervalstyle")
	return catalog.Memoize(resolver.Catalog, rowsKey{t, resolver.Access, strings.Join(resolver.Path, "\x00"), host.GetDatabaseName(), intervalStyle}, build)
}

// findFiller returns the function that adds the rows of t, or nil if Spate has no such objects.
func findFiller(t *Table) func(*builder) {
	if t.Schema == "information_schema" {
		return informationFillers[t.Name]
	}
	return catalogFillers[t.Name]
}

// builder collects the rows of one table.
type builder struct {
	Resolver
	table    *Table
	database string
	rows     [][]types.Value
	err      error
}

// columns maps column names to Go values.
type columns map[string]any

// addRow adds the union of parts. An omitted column is NULL, except that in a table of pg_catalog an
// omitted boolean, integer or "char" is false, 0 or empty.
func (b *builder) addRow(parts ...columns) {
	values := make([]types.Value, len(b.table.Columns))
	for position, column := range b.table.Columns {
		switch {
		case b.table.Schema != "pg_catalog":
		case column.Type.Is(types.Bool):
			values[position] = types.NewBool(false)
		case column.Type.Is(types.Char):
			values[position] = types.NewText("")
		case column.Type.Kind == types.KindInt && column.Type.Category == types.CategoryNumeric:
			values[position] = types.NewInt(0)
		}
	}
	for _, part := range parts {
		for name, value := range part {
			position := slices.IndexFunc(b.table.Columns, func(column types.Field) bool { return column.Name == name })
			if position < 0 {
				b.err = fmt.Errorf("system table %s has no column %s", b.table.Name, name)
				return
			}
			values[position] = convertValue(b.table.Columns[position].Type, value)
		}
	}
	b.rows = append(b.rows, values)
}

// convertValue converts a Go boolean, number, string or slice, or a types.Value, to t. nil and an empty array are NULL.
func convertValue(t *types.Type, value any) types.Value {
	switch source := reflect.ValueOf(value); {
	case value == nil:
		return types.Null
	case source.Type() == reflect.TypeFor[types.Value]():
		return value.(types.Value)
	case source.Kind() == reflect.Bool:
		return types.NewBool(source.Bool())
	case source.Kind() == reflect.Slice:
		elements := make([]types.Value, source.Len())
		for index := range elements {
			elements[index] = convertValue(t.Element, source.Index(index).Interface())
		}
		if t.Is(types.Int2Vector) || t.Is(types.OIDVector) {
			return types.NewVector(elements)
		} else if len(elements) == 0 {
			return types.Null
		}
		return types.NewArray(elements)
	case t.Kind == types.KindText:
		return types.NewText(fmt.Sprint(value))
	case t.Kind == types.KindFloat:
		return types.NewFloat(source.Convert(reflect.TypeFor[float64]()).Float())
	default:
		return types.NewInt(source.Convert(reflect.TypeFor[int64]()).Int())
	}
}

// chooseValue returns ifTrue or ifFalse.
func chooseValue(condition bool, ifTrue, ifFalse any) any {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// getOptional returns text, or nil if it is empty.
func getOptional(text string) any { return chooseValue(text != "", text, nil) }

// relation is a row of pg_class.
type relation struct {
	catalog.Header
	kind    string
	columns []*catalog.Column
	// object is nil for a system table.
	object catalog.Object
}

// getOwner returns the role that owns r.
func (r relation) getOwner() types.OID {
	if r.object == nil {
		return ownerOID
	}
	return catalog.GetOwner(r.object)
}

func newColumns(fields ...types.Field) []*catalog.Column {
	result := make([]*catalog.Column, len(fields))
	for position, field := range fields {
		result[position] = &catalog.Column{ID: row.ColumnID(position + 1), Name: field.Name, Typed: catalog.Typed{Type: field.Type}}
	}
	return result
}

func (r Resolver) listRelations() []relation {
	var relations []relation
	for _, table := range listTables() {
		const firstViewOID = 12000
		header := catalog.Header{OID: table.OID, Schema: r.Catalog.FindSchema(table.Schema).OID, Name: table.Name}
		relations = append(relations, relation{header, chooseValue(table.OID < firstViewOID, "r", "v").(string), newColumns(table.Columns...), nil})
	}
	for _, object := range catalog.List[catalog.Object](r.Catalog) {
		switch object := object.(type) {
		case *catalog.Table:
			relations = append(relations, relation{object.Header, "r", object.GetVisibleColumns(), object})
		case *catalog.View:
			relations = append(relations, relation{object.Header, "v", object.Columns, object})
		case *catalog.Composite:
			relations = append(relations, relation{object.Header, "c", object.Columns, object})
		case *catalog.Index:
			relations = append(relations, relation{object.Header, "i", newColumns(listIndexFields(object)...), object})
		case *catalog.Sequence:
			fields := []types.Field{{Name: "last_value", Type: types.Int8}, {Name: "log_cnt", Type: types.Int8}, {Name: "is_called", Type: types.Bool}}
			relations = append(relations, relation{object.Header, "S", newColumns(fields...), object})
		}
	}
	return relations
}

func listIndexFields(index *catalog.Index) []types.Field {
	var fields []types.Field
	for position, id := range listDeclaredColumns(index) {
		if column := index.Table.GetColumn(id); column != nil {
			fields = append(fields, types.Field{Name: column.Name, Type: column.Type})
		} else {
			fields = append(fields, types.Field{Name: "expr", Type: index.Keys[position].Type})
		}
	}
	return fields
}
