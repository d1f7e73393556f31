package catalog

import (
	"maps"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/types"
)

// Bindings is the compiler's report of what the nodes of one syntax tree mean. It omits the views, argument defaults and
// indexes that the tree uses indirectly.
type Bindings struct {
	// Relations omits WITH queries and system tables. SystemSchemas holds the schema of each system table.
	Relations     map[*ast.RangeVar]Object
	SystemSchemas map[*ast.RangeVar]string
	// Calls omits the functions that are not user-defined.
	Calls map[*ast.FuncCall]*Function
	// Conversions holds the declared type of each argument of Calls that has another type.
	Conversions map[*ast.Node]*types.Type
	// Constraints holds the index that each ON CONFLICT ON CONSTRAINT names.
	Constraints map[*ast.InferClause]*Index
	Types       map[*ast.TypeName]*types.Type
	// ValueTypes holds the type of each expression.
	ValueTypes map[*ast.Node]*types.Type
	// Literals holds the quoted constants that have been converted to a type.
	Literals map[*ast.String]Literal
	// ImplicitCasts holds the type to which each expression of a scalar definition is converted without a cast in the text.
	ImplicitCasts map[*ast.Node]*types.Type
	// ListTypes holds the common type that the IN at a location gives its items without a column, if it has one.
	ListTypes map[int32]*types.Type
	// Qualifiers holds the relation that a column or row reference names, if that has no alias.
	Qualifiers map[*ast.ColumnRef]Object
	// Stars holds the columns of each star of a list, if their names are distinct.
	Stars map[*ast.ColumnRef][]ColumnName
	// RowStars holds the fields of each (row).* whose type is that of a projected relation.
	RowStars map[*ast.A_Indirection][]RowField
	// AliasedSelections holds the fields of each (x).* and (x).name of stored text whose meaning in new text depends on the column
	// aliases of x. A field that a projection lacks, or whose alias is ambiguous, has no Source.
	AliasedSelections map[*ast.A_Indirection][]RowField
	// UnprojectedStars holds the row type of each other (row).* and variable.*.
	UnprojectedStars map[*ast.Node]*types.Type
	// JoinRows holds the whole-row references to joins.
	JoinRows map[*ast.ColumnRef]JoinRow
	// Arguments holds the number of the routine argument that a reference names.
	Arguments map[*ast.ColumnRef]int
	// References holds the resolution of each reference that is neither a star of a list nor the name of an output column.
	References map[*ast.ColumnRef]Resolution
	// OutputNames holds the column name of each entry of a select list.
	OutputNames map[*ast.ResTarget]string
	// Outputs describes the result columns of a view.
	Outputs []types.Field
	// Columns holds the table columns that are read or assigned, other than as part of a whole row.
	Columns map[ColumnUse]bool
	// Fields holds the column that each field selection from the row type of a relation names.
	Fields map[*ast.String]ColumnUse
	Joins  map[*ast.JoinExpr]Join
	// JoinReferences holds the references to the columns of joins that are unqualified, or qualified by the alias of USING.
	JoinReferences map[*ast.ColumnRef]JoinReference
	// JoinAliases holds the table column that each name in the alias list of a join stands for.
	JoinAliases map[*ast.Node]ColumnUse
	// GroupingKeys lists the primary keys that let a query use ungrouped columns.
	GroupingKeys []*Index
	// GroupedProjections lists the projections of the tables of GroupingKeys.
	GroupedProjections []*ast.RangeSubselect
	// WholeRowProjections lists the projections of tables and views that are used as whole rows.
	WholeRowProjections []*ast.RangeSubselect
	// CitextOperators has an entry for each pair of values that the operator at a location compares, and for the argument of
	// min and max. It is true if the extension citext defines that overload.
	CitextOperators map[int32][]bool
	// HasCollationMismatch is set if a key of a sort or a grouping has no single collation.
	HasCollationMismatch bool
	// FormatsInterval is set if an index expression or a generated column converts an interval to text. Releases up to 0.5.0 accepted
	// that, and used the IntervalStyle of each writer.
	FormatsInterval bool
}

// Literal is the value of a quoted constant.
type Literal struct {
	Type  *types.Type
	Value types.Value
}

// ColumnName names a column of a FROM clause. Relation is empty for one that a join has merged.
type ColumnName struct{ Relation, Name string }

// RowField is a column of (row).*. Source has a Relation if row is the whole row of that, and otherwise names a field.
type RowField struct {
	Name   string
	Source ColumnName
}

// JoinRow is the whole row of Join. IsNullable is set if an outer join can replace it.
type JoinRow struct {
	Join        *ast.JoinExpr
	ColumnNames []string
	IsNullable  bool
}

// Join describes the columns of a join.
type Join struct {
	// Left and Right name the columns of the operands, and Merged those of USING or NATURAL.
	Left, Right, Merged []string
	// ComparesCitext is set if a merged column has the type citext.
	ComparesCitext bool
	// ConvertedTypes holds the type of each merged column whose operands differ in type.
	ConvertedTypes map[string]*types.Type
}

// JoinReference is a reference to a column of Join. InnerNames holds the relations that shadow those of the same name in Join.
type JoinReference struct {
	Join       *ast.JoinExpr
	InnerNames []string
}

// Resolution identifies the column that a reference names, independently of that name. It is zero for a whole row or an argument.
type Resolution struct {
	// ScopeDepth is 1 for the innermost scope. RelationIndex is the index of the relation in its scope.
	ScopeDepth, RelationIndex int
	// Origin is the column of a table or of a row type that the reference reads unchanged, if the compiler knows one.
	Origin ColumnUse
	// RelationName is the name of the relation if that is the target of a data change, or a function whose result names the column.
	RelationName string
}

// ColumnUse identifies a column of a table.
type ColumnUse struct {
	Table types.OID
	Name  string
}

// NewBindings returns an empty report.
func NewBindings() *Bindings {
	return &Bindings{
		Relations: map[*ast.RangeVar]Object{}, SystemSchemas: map[*ast.RangeVar]string{}, Calls: map[*ast.FuncCall]*Function{},
		Types: map[*ast.TypeName]*types.Type{}, Literals: map[*ast.String]Literal{}, Qualifiers: map[*ast.ColumnRef]Object{},
		Arguments: map[*ast.ColumnRef]int{}, OutputNames: map[*ast.ResTarget]string{}, Columns: map[ColumnUse]bool{},
		JoinAliases: map[*ast.Node]ColumnUse{}, RowStars: map[*ast.A_Indirection][]RowField{}, JoinRows: map[*ast.ColumnRef]JoinRow{},
		Stars: map[*ast.ColumnRef][]ColumnName{}, Fields: map[*ast.String]ColumnUse{}, References: map[*ast.ColumnRef]Resolution{},
		Joins: map[*ast.JoinExpr]Join{}, JoinReferences: map[*ast.ColumnRef]JoinReference{},
		ListTypes:  map[int32]*types.Type{},
		ValueTypes: map[*ast.Node]*types.Type{}, UnprojectedStars: map[*ast.Node]*types.Type{}, AliasedSelections: map[*ast.A_Indirection][]RowField{},
		ImplicitCasts: map[*ast.Node]*types.Type{}, CitextOperators: map[int32][]bool{}, Conversions: map[*ast.Node]*types.Type{}, Constraints: map[*ast.InferClause]*Index{},
	}
}

// ListIndexes returns the indexes that the tree depends on.
func (b *Bindings) ListIndexes() []*Index {
	return slices.AppendSeq(slices.Clone(b.GroupingKeys), maps.Values(b.Constraints))
}

// NeedsRelation reports whether projection would mean something else to PostgreSQL, which takes it for a subquery.
func (b *Bindings) NeedsRelation(projection *ast.RangeSubselect) bool {
	return slices.Contains(b.GroupedProjections, projection) || slices.Contains(b.WholeRowProjections, projection)
}
