// Package plpgsql compiles and runs PL/pgSQL routines. It reaches SQL only through Host.
//
// Compile parses a body once. Each embedded statement or expression is compiled by the Host when it
// first runs, and again when the catalog version or the type of a record variable changes. A Routine and
// what the Host compiled for it are shared by all goroutines.
package plpgsql

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Host is the SQL engine, as seen by one running statement.
type Host interface {
	builtin.Session

	// GetCatalogVersion returns a comparable value, normally a pointer, that changes whenever a name
	// could resolve differently. It is called often and must not allocate.
	GetCatalogVersion() any
	// ResolveType resolves SQL type syntax, such as "numeric(10,2)" or "public.status[]". The name of a
	// table gives its composite type, with Fields.
	ResolveType(text string) (*types.Type, error)
	// GetCurrentType returns the present form of a type from the catalog, or t if it has been dropped.
	GetCurrentType(t *types.Type) (*types.Type, error)
	// GetMissingValue returns the value that the column of field has in the rows that were stored before it was added.
	GetMissingValue(field types.Field) (types.Value, error)
	// CompileExpression compiles what follows SELECT in a query of one column and at most one row.
	// Its type may be types.Unknown for a quoted literal.
	CompileExpression(text string, scope Scope) (Expression, error)
	// ParseStatements is parser.Parse within the memory of the node, until the statement is canceled.
	ParseStatements(text string) ([]parser.Statement, error)
	// CompileStatement compiles one SQL statement. An INTO clause has already been removed.
	CompileStatement(text string, scope Scope, usage RowUsage) (Statement, error)
	// IsAtomic reports whether PostgreSQL would refuse a COMMIT in the running routine.
	IsAtomic() bool

	// CreateSavepoint and RollbackTo are those of kv.Txn. Exception blocks use them.
	CreateSavepoint() kv.Savepoint
	// LeaveExceptionBlock follows the body of each block that has called CreateSavepoint.
	LeaveExceptionBlock(hasSucceeded bool) error
	RollbackTo(ctx context.Context, savepoint kv.Savepoint) error
	// SaveSettings returns a function that undoes later calls of set_config. Call it just before RollbackTo.
	SaveSettings() (restore func())
	// SendNotice delivers a message of RAISE below the level EXCEPTION.
	SendNotice(notice *sqlerr.Error)
	// GetCallStack returns the same CallStack for all nested calls of one client statement.
	GetCallStack() *CallStack
}

// Scope maps the variables that a statement mentions to parameters. It is valid during compilation only.
type Scope interface {
	// ResolveName resolves a whole column reference: variable, label.variable, record.field or
	// label.record.field. found is false if it is no variable. PostgreSQL reports 42702 if a name is both
	// a variable and a column, unless GetConflictPolicy says otherwise. Ask only about column references.
	ResolveName(names []string) (parameter Parameter, found bool, err error)
	// ResolveNumber resolves $number, starting at 1.
	ResolveNumber(number int) (parameter Parameter, found bool)
	// GetConflictPolicy returns the routine's #variable_conflict option.
	GetConflictPolicy() ConflictPolicy
	// HasOldBinding returns that field of the routine's Definition.
	HasOldBinding() bool
}

// Parameter is an index into the parameters of Evaluate or Run, with the type of that value. Indexes
// are dense and start at 0.
type Parameter struct {
	Index int
	Type  *types.Type
}

// ConflictPolicy resolves a name that is both a variable and a column.
type ConflictPolicy uint8

// Conflict policies.
const (
	RaiseConflict ConflictPolicy = iota
	UseVariable
	UseColumn
)

// Expression is a compiled scalar expression. One without subqueries must evaluate without allocation.
type Expression interface {
	GetType() *types.Type
	// SetsRowCount reports whether PostgreSQL runs the expression as a query. The type and the value are then those
	// of its row of one column, which is NULL if there is none.
	SetsRowCount() bool
	// Evaluate must not retain or modify parameters.
	Evaluate(host Host, parameters []types.Value) (types.Value, error)
}

// Statement is a compiled SQL statement.
type Statement interface {
	// GetColumns describes the result rows. It is nil for a statement that returns none.
	GetColumns() []types.Field
	// HasSideEffects reports whether running the statement earlier or further than PostgreSQL does could be observed.
	HasSideEffects() bool
	// CheckConstants evaluates the parts of the query of a cursor that depend only on parameters, as PostgreSQL does when it plans.
	CheckConstants(host Host, parameters []types.Value) error
	// IsIncremental reports whether the query of a loop or cursor must not run ahead of its fetches. Run then needs a LoopSink.
	IsIncremental() bool
	// IsSorted reports whether PostgreSQL evaluates all rows of the query of a loop or cursor before it returns the first.
	IsSorted() bool
	// Open gives an incremental query without side effects its snapshot, and evaluates no row.
	Open(host Host, parameters []types.Value, sink RowSink) (Cursor, error)
	// Run executes the statement as a new command, which sees the writes of earlier ones, and returns the
	// number of rows returned or changed. It must not retain or modify parameters.
	Run(host Host, parameters []types.Value, sink RowSink) (rowCount int64, err error)
}

// Cursor is a suspended query. The call that has opened it must close it.
type Cursor interface {
	// Fetch continues the query until the sink has no capacity. It must not be called after the end, or after an error.
	Fetch() (hasEnded bool, err error)
	Close()
}

// RowUsage describes how a routine consumes the rows of a statement. The zero value means all rows at once.
type RowUsage struct {
	// Limit, if it is positive, is the number of rows that are read.
	Limit int64
	// IsLoop is set for the query of a FOR loop, which may then be incremental.
	IsLoop bool
	// IsCursor is set for the query of a cursor. A loop over one never runs ahead of its body.
	IsCursor bool
}

// LoopSink is a RowSink that takes rows in batches.
type LoopSink interface {
	RowSink
	// GetCapacity returns the number of rows that complete the batch.
	GetCapacity() int64
	// ProcessRows runs the body of the loop for a complete batch.
	ProcessRows() (continues bool)
}

// RowSink receives result rows. AddRow never runs SQL.
type RowSink interface {
	// AddRow must copy row to retain it. If hasCapacity is false, a SELECT may stop; a statement that writes
	// must still complete, and need not deliver more rows.
	AddRow(row []types.Value) (hasCapacity bool, err error)
}

// CallStack bounds recursion and holds reusable frames. The zero value is ready, and it may be reused by
// one statement after another.
type CallStack struct {
	frames []*frame
	depth  int
	// heldBytes estimates the variables and the rows of all frames. checkedBytes is its minimum since the last check of the heap.
	heldBytes, checkedBytes int
}

// Mode is the direction of a routine's argument.
type Mode uint8

// Argument modes. A column of RETURNS TABLE is Out.
const (
	In Mode = iota
	Out
	InOut
)

// Argument is a declared argument of a routine. Name may be empty.
type Argument struct {
	Name string
	Type *types.Type
	Mode Mode
}

// Definition describes a function, a procedure or a DO block.
type Definition struct {
	// Name is "inline_code_block" for DO.
	Name      string
	Arguments []Argument
	// Result is types.Void for DO and for a procedure without output arguments. It is ignored if there are
	// output arguments: one gives its own type, several give a record.
	Result     *types.Type
	ReturnsSet bool
	// IsProcedure makes the result a record even for one output argument.
	IsProcedure bool
	// IsTrigger is set if Arguments holds the special variables, which the signature omits.
	IsTrigger bool
	// HasOldBinding asks the Host for the types and overloads of releases up to 0.5.0.
	HasOldBinding bool
	Body          string
}
