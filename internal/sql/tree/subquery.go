package tree

import (
	"slices"

	"spate/internal/sql/types"
)

// SubqueryForm says how the rows of a subquery become a value.
type SubqueryForm uint8

// The forms of subqueries.
const (
	ExistsForm SubqueryForm = iota
	// SingleRowForm is the one result for the only row, or NULL if there is none.
	SingleRowForm
	// ArrayForm is an array of the one result, and NestedArrayForm the same for a result that is an array.
	ArrayForm
	NestedArrayForm
	// ListForm concatenates the results of all rows, for ANY or ALL.
	ListForm
)

// Subquery is a query inside an expression.
type Subquery struct {
	// Number is the index among the subqueries of the statement.
	Number int
	Form   SubqueryForm
	Query  *Query
	// Results are evaluated for each row.
	Results []*Expression
	// Operands is set for an IN, which compares them with the results by types.Compare.
	Operands []*Expression
	// SemiJoin may be set by a rewrite.
	SemiJoin *SemiJoin
}

// SemiJoin describes an IN or EXISTS that is true exactly if operands equal results for some row of inner. Either side can
// then drive: the rows of inner as keys of the outer table, or each outer row as a probe of inner.
type SemiJoin struct {
	Operands, Results []*Expression
	Inner             *Query
	// AllowsProbes is set if an expression with that flag refers to the subquery.
	AllowsProbes bool
}

// ContainsSubplan reports whether e has a subquery that is correlated, or is the operand of IN, ANY or ALL.
func ContainsSubplan(e *Expression) bool {
	return e.Kind == SubqueryKind && (len(e.Inputs) > 0 || e.ValueType.Is(types.AnyArray)) || slices.ContainsFunc(e.Arguments, ContainsSubplan)
}
