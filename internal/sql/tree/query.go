package tree

import (
	"spate/internal/base/collect"
	"spate/internal/sql/types"
)

// Query is a bound SELECT. VALUES, a set operation and a data-modifying statement are each a query
// whose FROM clause is one special leaf. The fields are in the order of evaluation.
type Query struct {
	Level *QueryLevel
	// With holds the WITH queries, and CorrelatedWith those of them that read an enclosing query.
	With, CorrelatedWith []*CommonTable
	// From holds the WHERE clause among its conditions.
	From *FromNode

	IsGrouped bool
	// GroupValues, WindowValues and SortValues evaluate the keys that must not be evaluated twice.
	GroupValues  []Assignment
	GroupKeys    []*Expression
	Having       *Expression
	WindowValues []Assignment
	SortValues   []Assignment
	// AfterHaving holds the conditions of an outer query that need a whole group.
	AfterHaving []*Expression

	DistinctKeys []*Expression
	IsDistinctOn bool
	HasOrderBy   bool
	Order        []SortKey
	Locks        []*RowLock
	// LockedValues evaluates the outputs that can change a locked row, which is then omitted.
	LockedValues []Assignment
	// Limit and Offset may be nil.
	Limit, Offset *Expression
	WithTies      bool

	// Columns are evaluated by the consumer. A literal or parameter may still have type unknown.
	Columns []Column
	Effects
	// Command is INSERT, UPDATE or DELETE, or empty for SELECT.
	Command      string
	HasReturning bool
	// Identity is the Expression.Index of a subquery, which equal subqueries share, or 0.
	Identity int
}

// QueryLevel holds what the expressions of one SELECT, INSERT, UPDATE or DELETE refer to.
type QueryLevel struct {
	// OuterInputs holds the slots of enclosing queries that this one reads.
	OuterInputs SlotSet
	// OuterColumns holds the column references through which it reads them.
	OuterColumns []*Expression
	// CachedValues holds the state IDs of the subqueries that run once per run of this query.
	CachedValues []int

	Aggregates []*AggregateCall
	Windows    []*Window
	SetCalls   []*SetCall
	// Derived maps the slot of each aggregate, window function and set-returning call to the
	// expressions that it evaluates after grouping.
	Derived map[int][]*Expression
}

// Column is a named expression: a column of a relation, or an entry of a select list.
type Column struct {
	Name  string
	Value *Expression
}

func GetValues(columns []Column) []*Expression {
	return collect.Map(columns, func(c Column) *Expression { return c.Value })
}

func GetFields(columns []Column) []types.Field {
	return collect.Map(columns, func(c Column) types.Field { return types.Field{Name: c.Name, Type: c.Value.ValueType} })
}

// Assignment stores a value in a slot.
type Assignment struct {
	Slot  int
	Value *Expression
}

func GetAssignedSlots(assignments []Assignment) SlotSet {
	return SlotSet(nil).Union(collect.Map(assignments, func(a Assignment) int { return a.Slot }))
}

func GetAssignedValues(assignments []Assignment) []*Expression {
	return collect.Map(assignments, func(a Assignment) *Expression { return a.Value })
}

func GetAssignmentInputs(assignments []Assignment) SlotSet {
	return GetInputs(GetAssignedValues(assignments)...)
}

// SortKey is one item of ORDER BY.
type SortKey struct {
	Value                    *Expression
	IsDescending, NullsFirst bool
}

func GetSortValues(keys []SortKey) []*Expression {
	return collect.Map(keys, func(key SortKey) *Expression { return key.Value })
}

// IsSimple reports whether q only filters and projects, so that an enclosing query can absorb it.
func (q *Query) IsSimple() bool {
	return !q.IsGrouped && !q.HasVolatilePart() && len(q.Level.Derived) == 0 && len(q.CorrelatedWith) == 0 &&
		q.DistinctKeys == nil && q.Order == nil && q.Limit == nil && q.Offset == nil
}

func (l *QueryLevel) GetAggregateSlots() SlotSet {
	return GetInputs(collect.Map(l.Aggregates, func(a *AggregateCall) *Expression { return a.Result })...)
}
