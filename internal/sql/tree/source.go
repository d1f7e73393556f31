package tree

import (
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// LeafSource is a relation other than a table or a join.
type LeafSource interface{ getEffects() Effects }

// SystemSource is a table of pg_catalog or information_schema.
type SystemSource struct {
	Table *pgcatalog.Table
	Slots SlotSet
}

// SequenceSource is the one row of a sequence.
type SequenceSource struct {
	Sequence *catalog.Sequence
	Slots    SlotSet
}

// SubquerySource is a query in FROM that runs on its own.
type SubquerySource struct {
	Query *Query
	// Outputs stores each column in a slot.
	Outputs []Assignment
}

// GetSubquery returns the query of a SubquerySource, or nil.
func (n *FromNode) GetSubquery() *Query {
	if source, isSubquery := n.Source.(*SubquerySource); isSubquery {
		return source.Query
	}
	return nil
}

// ValuesSource is a VALUES list, whose slots are consecutive.
type ValuesSource struct {
	Rows  [][]*Expression
	Slots SlotSet
}

// LiteralRowsSource is a VALUES list of constants in compact form.
type LiteralRowsSource struct {
	// Items holds the concatenated rows.
	Items []parser.LiteralItem
	// Conversions has the cast of each item whose value depends on the session, and otherwise nil.
	Conversions []*builtin.Function
	Slots       SlotSet
}

// FunctionSource is one or more functions in FROM, which advance together.
type FunctionSource struct {
	Name  string
	Scans []FunctionScan
	// Ordinality is the slot of the row number.
	Ordinality int
	Slots      SlotSet
}

// FunctionScan is one function in FROM.
type FunctionScan struct {
	// Value gives the only row. If it is nil, the call returns a set.
	Value *Expression
	Call  Call
	// IsCached is set if each scan yields the rows of the first, which the state CacheID holds.
	IsCached bool
	CacheID  int
	// ExpandsRecord is set if each row is one composite value, whose fields are the columns.
	ExpandsRecord bool
	Fields        []types.Field
	Slots         SlotSet
	// RowType is the result type if it is composite.
	RowType *types.Type
}

// CommonTable is a WITH query.
type CommonTable struct {
	Name  string
	Query *Query
	// ID is that of the state that holds its rows.
	ID int
	// ReferenceCount counts the references that are not inlined.
	ReferenceCount int
	// IsMaterialized is set if even a single reference must read stored rows.
	IsMaterialized bool
}

// CommonTableSource is a reference to a WITH query.
type CommonTableSource struct {
	Table   *CommonTable
	Outputs []Assignment
}

// SetOperator is UNION, INTERSECT or EXCEPT.
type SetOperator string

// The set operators.
const (
	UnionOperator     SetOperator = "UNION"
	IntersectOperator SetOperator = "INTERSECT"
	ExceptOperator    SetOperator = "EXCEPT"
)

// SetOperation combines two queries.
type SetOperation struct {
	Operator        SetOperator
	KeepsDuplicates bool
	Left, Right     SetArm
	// Outputs holds the slots of the result.
	Outputs []*Expression
}

// RecursiveUnion is a UNION whose right arm reads the rows of the previous iteration from the state WorkTableID.
type RecursiveUnion struct {
	SetOperation
	WorkTableID int
}

// WorkTableSource is the recursive reference in a RecursiveUnion.
type WorkTableSource struct {
	Name  string
	ID    int
	Slots SlotSet
}

// SetArm is one side of a set operation, with the assignments of its columns to the result's slots.
type SetArm struct {
	Query       *Query
	Assignments []Assignment
}
