// Package table maps the rows of a catalog.Table to keys and values, and enforces its constraints.
//
// A row in memory is a []types.Value with one value per entry of Table.Columns.
//
// The key of an index entry holds the index's key elements. In a secondary index the remaining
// primary-key columns follow, unless the index is unique and the elements cannot collide with others.
// The value holds the columns of the entry that the key cannot restore, in the format of package row.
package table

import (
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Expression is a compiled scalar expression over a row. It is safe for concurrent use.
type Expression interface {
	GetType() *types.Type
	// GetVolatility returns the weakest volatility among the functions and casts in the expression.
	GetVolatility() builtin.Volatility
	// MayUseSequence reports whether the expression can read or advance a sequence.
	MayUseSequence() bool
	// Evaluate must not retain or modify row. session is the Host of the running statement.
	Evaluate(session builtin.Session, row []types.Value) (types.Value, error)
}

// Compiler compiles stored expressions.
type Compiler interface {
	// CompileStoredExpression compiles stored. It may read the columns of
	// table, which is nil for a default and need not be part of schema. It contains no subquery,
	// parameter or window function, and must contain no aggregate or set-returning function. If target
	// is not nil, the result is converted to it as an assignment does.
	CompileStoredExpression(schema *catalog.Catalog, table *catalog.Table, stored *catalog.Expression, target *types.Type) (Expression, error)
}

// Host is the SQL engine, as seen by one running statement.
type Host interface {
	builtin.Session
	Compiler
	GetTransaction() kv.Txn
	// LoadCatalog returns the decoded form of GetTransaction().GetCatalog() at the time of the call.
	LoadCatalog() (*catalog.Catalog, error)
	GetSearchPath() catalog.SearchPath
	// GetAccess returns that of the current role.
	GetAccess() *catalog.Access
	// RunAsOwner makes the owner of object the current role during run, which cannot set another. Unless the session has that role,
	// routines are refused the objects through which a less privileged role could run code.
	RunAsOwner(object catalog.Object, run func() error) error
	// RunAsOwnerWithSystemPath is RunAsOwner in which the session decides no name: search_path is pg_catalog, and no temporary schema is searched.
	RunAsOwnerWithSystemPath(object catalog.Object, run func() error) error
	// RunWithoutDomainChecks skips the constraints of domains during run, except in routines once an exception block could catch a violation.
	RunWithoutDomainChecks(run func() error) error
	// AdvanceIdentity is AdvanceSequence without a check of privileges.
	AdvanceIdentity(sequence types.OID) (int64, error)
	// StartNestedStatement creates a savepoint, and lets STABLE routines see the writes before it until end is called.
	StartNestedStatement() (_ kv.Savepoint, end func())
	// EvaluateTriggerCondition reports whether the trigger has no WHEN clause, or one that holds.
	EvaluateTriggerCondition(call TriggerCall) (bool, error)
	// RunTrigger returns the row that the trigger's function returns.
	RunTrigger(call TriggerCall) (types.Value, error)
	// RecordRowChange tells unfinished statements that the row oldValues is updated, even to the same values, or deleted.
	RecordRowChange(target *catalog.Table, oldValues []types.Value) error
	// TrackRoutineChanges records, until stop is called, the rows of targets that routines of the running statement change.
	TrackRoutineChanges(targets ...*catalog.Table) (stop func())
	// IsChangedByRoutine reports whether that has happened to the row values since the innermost statement or action began.
	IsChangedByRoutine(target *catalog.Table, values []types.Value) bool
	// ForgetRoutineChanges declares that the innermost statement or action will not reach the row values again.
	ForgetRoutineChanges(target *catalog.Table, values []types.Value)
	// RecordNewRow tells enclosing upserts that the row values is inserted, or is the result of an update.
	RecordNewRow(target *catalog.Table, values []types.Value) error
	// GetDeferredChecks returns the same value for the whole transaction.
	GetDeferredChecks() *DeferredChecks
	// GetChildCaches returns the same address for a statement and all statements nested in it.
	GetChildCaches() *ChildCaches
	GetSpillOptions() SpillOptions
	GetSwitches() tuning.Switches
	// ReserveWriteMemory waits while too many statements of the node write many rows. A repeated call reports progress.
	// queuedBytes is the size of the pending foreign-key work and AFTER triggers, which it also limits.
	ReserveWriteMemory(queuedBytes int64) error
	// ReserveRowMemory is ReserveWriteMemory for a row of rowBytes.
	ReserveRowMemory(rowBytes int) error
}
