package tree

import (
	"cmp"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Statement holds what all parts of one statement share.
type Statement struct {
	// Queries lists every query, inner ones first. subqueries lists those inside expressions.
	Queries    []*Query
	Subqueries []*Subquery
	// ModifyingWith lists the data-modifying WITH queries.
	ModifyingWith []*CommonTable
	// A slot is the ID of one column of one relation in the statement. A state ID names what a node keeps between its runs.
	SlotCount, StateCount int
	// ParameterTypes holds nil for a parameter that is not inferred yet.
	ParameterTypes []*types.Type
	// Denial reports the first privilege that the statement lacks.
	Denial *sqlerr.Error

	// WriteCommand names the first operation that a read-only transaction refuses.
	WriteCommand   string
	CallsSetConfig bool
	// CallsVolatileRoutine is set if a stored routine may write while the statement runs.
	CallsVolatileRoutine bool
	Dependencies         []kv.ObjectID
	HeldRowTypes         []kv.ObjectID
	HeldTables           []kv.ObjectID
	UsedRelations        []types.OID

	// TargetTables holds the table of each data change, and LockedTables those whose existing rows the statement locks exclusively.
	TargetTables, LockedTables []*catalog.Table
	// ChangedTables holds the targets of UPDATE, DELETE and MERGE.
	ChangedTables []*catalog.Table
	// UpsertTables holds the targets of ON CONFLICT DO UPDATE.
	UpsertTables []*catalog.Table
	// LoadedTables holds the target of COPY FROM.
	LoadedTables []*catalog.Table
	// LockingClauseTables holds the tables of FOR UPDATE and the weaker clauses.
	LockingClauseTables []*catalog.Table
	// LocksAfterChange is set if a RowLock FollowsChange.
	LocksAfterChange bool
}

// AllocateState returns a new state ID.
func (s *Statement) AllocateState() int {
	s.StateCount++
	return s.StateCount - 1
}

// AllocateSlots returns the first of count consecutive new slots.
func (s *Statement) AllocateSlots(count int) int {
	s.SlotCount += count
	CheckNodeCount(s.SlotCount)
	return s.SlotCount - count
}

// CacheValue returns e, evaluated once per execution unless a query lists the result among its CachedValues.
func (s *Statement) CacheValue(e *Expression) *Expression {
	return NewExpression(Expression{Kind: CachedKind, ID: s.AllocateState(), ValueType: e.ValueType, Arguments: []*Expression{e}})
}

// RecordWrite records an operation that writes or locks rows.
func (s *Statement) RecordWrite(command string) {
	s.WriteCommand = cmp.Or(s.WriteCommand, command)
}
