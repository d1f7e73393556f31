package catalog

import (
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/types"
)

// RowIDColumn is the ID of the hidden key column of a table without a primary key.
const RowIDColumn row.ColumnID = 32767

// MaxIndexColumnCount bounds the key elements and included columns of an index.
const MaxIndexColumnCount = 32

// Table is a stored table. A row in memory is a []types.Value with one value per entry of Columns.
type Table struct {
	Header
	// Columns omits dropped columns. The hidden row ID, if there is one, comes last.
	Columns      []*Column
	NextColumnID row.ColumnID
	// Revision counts the rewrites of this object, each of which invalidates concurrent transactions.
	Revision int
	// Primary holds the rows. Its key is the primary key, or else the hidden row ID.
	Primary *Index
	// Indexes lists the secondary indexes. Queries must not read those that are WriteOnly.
	Indexes     []*Index      `json:",omitempty"`
	Checks      []*Check      `json:",omitempty"`
	ForeignKeys []*ForeignKey `json:",omitempty"`
	// Triggers is in the order of the names, in which they fire.
	Triggers []*RowTrigger `json:",omitempty"`
	// Options holds the storage parameters as name=value.
	Options []string `json:",omitempty"`
	// DisabledForeignKeys is set by DISABLE TRIGGER ALL: changes of the table cause no checks or actions of these.
	DisabledForeignKeys []types.OID  `json:",omitempty"`
	OnCommit            CommitAction `json:",omitempty"`
	// HasRowSecurity and ForcesRowSecurity are read through Access.CheckRowSecurity.
	HasRowSecurity    bool `json:",omitempty"`
	ForcesRowSecurity bool `json:",omitempty"`
	// IsUnlogged records the declaration. Every table is durable.
	IsUnlogged bool `json:",omitempty"`
	// HasFullIdentity is set by REPLICA IDENTITY FULL and USING INDEX.
	HasFullIdentity bool `json:",omitempty"`
	// TruncationCount lets a replication stream tell TRUNCATE from a rewrite.
	TruncationCount int `json:",omitempty"`
	// KeyConversionCount tells it that a rewrite has changed a value of the primary key, which the types may not show.
	KeyConversionCount int `json:",omitempty"`
	// ConversionCount grows with each rewrite that changes the text of a value, or adds a column, while the table is published.
	ConversionCount int `json:",omitempty"`
	// RowType is the composite type of the visible columns. Its OID is OID+1, and that of its array type OID+2.
	RowType *types.Type `json:"-"`
}

// GetKind implements Object.
func (*Table) GetKind() string { return "table" }

// Identity is pg_attribute.attidentity.
type Identity string

// Kinds of identity column.
const (
	NoIdentity        Identity = ""
	IdentityAlways    Identity = "a"
	IdentityByDefault Identity = "d"
)

// Column is a column of a table or view.
type Column struct {
	// ID is the field number in stored rows, and pg_attribute.attnum.
	ID   row.ColumnID
	Name string
	Typed
	NotNull bool `json:",omitempty"`
	// NotNullName is the name of the NOT NULL constraint.
	NotNullName string `json:",omitempty"`
	// At most one of Default, Sequence (serial and identity columns) and Generated is set.
	Default   *Expression `json:",omitempty"`
	Sequence  types.OID   `json:",omitempty"`
	Generated *Expression `json:",omitempty"`
	Identity  Identity    `json:",omitempty"`
	// IsVirtual records the declaration of a generated column. Its value is stored too.
	IsVirtual bool `json:",omitempty"`
	// ExtraDimensionCount counts the brackets of the declared array type after the first pair.
	ExtraDimensionCount int `json:",omitempty"`
	// Missing is the encoded field that stands for an absent one: the default when the column was added.
	Missing []byte `json:",omitempty"`
	Comment string `json:",omitempty"`
	// Position is the index in Table.Columns.
	Position int `json:"-"`
}

// IsHidden reports whether c is the row ID, which SQL cannot name.
func (c *Column) IsHidden() bool { return c.ID == RowIDColumn }

// IndexMethod is pg_am.amname.
type IndexMethod string

// Index methods.
const (
	// GIN has an entry for each token of a row; see package inverted. Each of its keys is an Expression.
	GIN IndexMethod = "gin"
	// BRIN and Hash are stored like a B-tree.
	BRIN IndexMethod = "brin"
	Hash IndexMethod = "hash"
)

// Index is a primary or secondary index.
type Index struct {
	Header
	// ID and Group form the prefix of every key. ID changes when the table is truncated or rewritten.
	ID    keys.IndexID
	Group keys.GroupID
	// The entries that Colocation names are in RowGroup, in the shard of their row's first key element.
	Colocation Colocation   `json:",omitempty"`
	RowGroup   keys.GroupID `json:",omitempty"`
	// Method is empty for a B-tree.
	Method IndexMethod `json:",omitempty"`
	Keys   []*IndexKey
	// Options holds the storage parameters as name=value. Releases before 0.6.0 stored none.
	Options []string `json:",omitempty"`
	// Include lists the further columns that the entries of a secondary index hold.
	Include          []row.ColumnID `json:",omitempty"`
	Unique           bool           `json:",omitempty"`
	NullsNotDistinct bool           `json:",omitempty"`
	// RejectsNewDuplicates replaces Unique in an index whose rows became duplicates in an upgrade. It is stored like an
	// index that is not unique, and a writer checks that its key is new.
	RejectsNewDuplicates bool `json:",omitempty"`
	// Predicate is the WHERE clause of a partial index.
	Predicate *Expression `json:",omitempty"`
	// ConstraintOID is nonzero if the index implements a PRIMARY KEY or UNIQUE constraint of the same name.
	ConstraintOID     types.OID `json:",omitempty"`
	ConstraintComment string    `json:",omitempty"`
	// WriteOnly is set while the index is being built, which also sets IsBuilding, or if an upgrade could not rebuild it.
	WriteOnly  bool   `json:",omitempty"`
	IsBuilding bool   `json:",omitempty"`
	Table      *Table `json:"-"`
}

// GetKind implements Object.
func (*Index) GetKind() string { return "index" }

// IsDeclaredUnique reports whether a new row must differ from all others in i.
func (i *Index) IsDeclaredUnique() bool { return i.Unique || i.RejectsNewDuplicates }

// IsEnforcedByScan reports whether i is unique, and may have entries that an earlier version computed differently. Writers then
// ignore its entries, and compare a new key with every row.
func (i *Index) IsEnforcedByScan() bool {
	return i.WriteOnly && !i.IsBuilding && i.IsDeclaredUnique() && len(i.ListExpressions()) > 0
}

// IsUnfinished reports whether the build of i has not completed. Releases before 0.4.0 store no IsBuilding, but an upgrade
// sets WriteOnly only on an index with an expression.
func (i *Index) IsUnfinished() bool {
	return i.IsBuilding || i.WriteOnly && len(i.ListExpressions()) == 0
}

// IsPrimary reports whether i holds the rows of its table.
func (i *Index) IsPrimary() bool { return i.Table.Primary == i }

// IndexKey is one element of the key of an index: a column or an expression. NULL sorts last in an
// ascending element and first in a descending one.
type IndexKey struct {
	// Column is 0 for an expression.
	Column     row.ColumnID `json:",omitempty"`
	Expression *Expression  `json:",omitempty"`
	Typed
	Descending bool `json:",omitempty"`
	// OperatorClass and NullsReversed record the declaration. They have no effect on storage: a key whose class has
	// another equality than its column is a cast.
	OperatorClass string `json:",omitempty"`
	NullsReversed bool   `json:",omitempty"`
	// DeclaredCollation is the name in the COLLATE clause of the key. Every collation sorts alike.
	DeclaredCollation string `json:",omitempty"`
	// IsOperatorClassCast is set if Expression is the declared key within a cast to the type of OperatorClass.
	IsOperatorClassCast bool `json:",omitempty"`
	// IsWrappedColumn is set if the key is declared as the column that Expression reads.
	IsWrappedColumn bool `json:",omitempty"`
	// Extension is the extension that provides OperatorClass, or 0.
	Extension types.OID `json:",omitempty"`
	// Position is the index of Column in Table.Columns, or -1 for an expression.
	Position int `json:"-"`
}

// GetDeclaredColumn returns the column that k was declared as, or 0.
func (k *IndexKey) GetDeclaredColumn() row.ColumnID {
	if k.IsWrappedColumn {
		return k.Expression.Columns[0]
	}
	return k.Column
}

// GetDeclaredExpression returns k.Expression without the cast of its operator class.
func (k *IndexKey) GetDeclaredExpression() *Expression {
	if !k.IsOperatorClassCast {
		return k.Expression
	}
	declared := *k.Expression
	root, err := Definition{Expression: k.Expression}.ParseText()
	if err == nil {
		declared.Text, err = DeparseExpression(root.GetTypeCast().GetArg())
	}
	if err != nil {
		return k.Expression // Every use of the index reports the error.
	}
	return &declared
}

// Check is a CHECK constraint.
type Check struct {
	OID        types.OID
	Name       string
	Expression Expression
	// NotValid is set if existing rows may violate the constraint.
	NotValid bool   `json:",omitempty"`
	Comment  string `json:",omitempty"`
	// NoInherit records the declaration. No table has children.
	NoInherit bool `json:",omitempty"`
}

// Action is pg_constraint.confdeltype.
type Action string

// Referential actions.
const (
	NoAction   Action = "a"
	Restrict   Action = "r"
	Cascade    Action = "c"
	SetNull    Action = "n"
	SetDefault Action = "d"
)

// ForeignKey is a FOREIGN KEY constraint of Table.
type ForeignKey struct {
	OID     types.OID
	Name    string
	Columns []row.ColumnID
	// Parent is the referenced table, and ParentIndex its unique index on ParentColumns in some order.
	Parent             types.OID
	ParentIndex        types.OID
	ParentColumns      []row.ColumnID
	OnDelete, OnUpdate Action
	MatchFull          bool   `json:",omitempty"`
	Deferrable         bool   `json:",omitempty"`
	InitiallyDeferred  bool   `json:",omitempty"`
	NotValid           bool   `json:",omitempty"`
	Comment            string `json:",omitempty"`
	Table              *Table `json:"-"`
}

// GetVisibleColumns returns Columns without the hidden row ID.
func (t *Table) GetVisibleColumns() []*Column {
	if t.HasPrimaryKey() {
		return t.Columns
	}
	return t.Columns[:len(t.Columns)-1]
}

// HasPrimaryKey reports whether the key of t is declared, as opposed to a hidden row ID.
func (t *Table) HasPrimaryKey() bool {
	return len(t.Columns) == 0 || !t.Columns[len(t.Columns)-1].IsHidden()
}

// FindColumn returns the visible column called name, or nil.
func (t *Table) FindColumn(name string) *Column {
	for _, column := range t.GetVisibleColumns() {
		if column.Name == name {
			return column
		}
	}
	return nil
}

// GetColumn returns the column with id, or nil.
func (t *Table) GetColumn(id row.ColumnID) *Column {
	for _, column := range t.Columns {
		if column.ID == id {
			return column
		}
	}
	return nil
}

// GetPositions returns the positions of the columns with ids.
func (t *Table) GetPositions(ids []row.ColumnID) []int {
	positions := make([]int, len(ids))
	for index, id := range ids {
		positions[index] = t.GetColumn(id).Position
	}
	return positions
}

// GetColumnNames returns the names of the columns with ids.
func (t *Table) GetColumnNames(ids []row.ColumnID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = t.GetColumn(id).Name
	}
	return names
}

// ListIndexes returns Primary followed by Indexes.
func (t *Table) ListIndexes() []*Index { return slices.Concat([]*Index{t.Primary}, t.Indexes) }

// ListDeclaredIndexes is ListIndexes without the index of the hidden row ID.
func (t *Table) ListDeclaredIndexes() []*Index {
	if t.HasPrimaryKey() {
		return t.ListIndexes()
	}
	return t.Indexes
}

// ListExpressions returns every expression of t.
func (t *Table) ListExpressions() []*Expression {
	var expressions []*Expression
	for _, column := range t.Columns {
		expressions = append(expressions, column.Default, column.Generated)
	}
	for _, check := range t.Checks {
		expressions = append(expressions, &check.Expression)
	}
	for _, index := range t.Indexes {
		expressions = append(expressions, index.ListExpressions()...)
	}
	return slices.DeleteFunc(expressions, func(expression *Expression) bool { return expression == nil })
}

// ListExpressions returns the key expressions and the predicate of i.
func (i *Index) ListExpressions() []*Expression {
	var expressions []*Expression
	for _, key := range i.Keys {
		if key.Expression != nil {
			expressions = append(expressions, key.Expression)
		}
	}
	if i.Predicate != nil {
		expressions = append(expressions, i.Predicate)
	}
	return expressions
}

// CallsRoutine reports whether expression calls a user-defined function.
func (c *Catalog) CallsRoutine(expression *Expression) bool {
	return slices.ContainsFunc(expression.Dependencies, func(oid types.OID) bool {
		_, isFunction := c.GetObject(oid).(*Function)
		return isFunction
	})
}

// MayHaveStaleEntries reports whether index can hold entries of deleted rows, or of former values. A write removes the entry that it
// computes from the old row, which is another one if the results of a routine have changed. Nothing records such a change.
func (c *Catalog) MayHaveStaleEntries(index *Index) bool {
	return slices.ContainsFunc(index.ListExpressions(), c.CallsRoutine)
}

// GetKeyColumns returns the column of each key element, with 0 for an expression.
func (i *Index) GetKeyColumns() []row.ColumnID {
	ids := make([]row.ColumnID, len(i.Keys))
	for index, key := range i.Keys {
		ids[index] = key.Column
	}
	return ids
}

// Link sets the derived fields of t. Call it after changing a copy from Clone.
func (t *Table) Link() {
	for position, column := range t.Columns {
		column.Position = position
	}
	t.RowType = newRowType(&t.Header, t.GetVisibleColumns())
	for _, index := range t.ListIndexes() {
		index.Table, index.Schema = t, t.Schema
		for _, key := range index.Keys {
			key.Position = -1
			if column := t.GetColumn(key.Column); column != nil {
				key.Position, key.Type = column.Position, column.Type
			}
		}
	}
	for _, foreignKey := range t.ForeignKeys {
		foreignKey.Table = t
	}
}

func newRowType(header *Header, columns []*Column) *types.Type {
	fields := make([]types.Field, len(columns))
	for index, column := range columns {
		fields[index] = types.Field{Name: column.Name, Type: column.Type, OriginTable: header.OID, OriginColumn: uint16(column.ID)}
	}
	return types.NewCompositeType(header.OID+1, header.OID+2, header.Name, fields)
}

// SystemColumnNames lists the columns that every table has in PostgreSQL.
var SystemColumnNames = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}
