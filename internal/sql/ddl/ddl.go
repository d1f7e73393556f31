// Package ddl runs schema changes. Each one locks the catalog, changes rows and rewrites catalog objects
// within the caller's transaction.
package ddl

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Host is the SQL engine, as seen by one schema change. Its methods use the catalog that LoadCatalog
// returns at the time of the call.
type Host interface {
	table.Host
	GetSequences() *table.Sequences
	SendNotice(notice *sqlerr.Error)
	// DescribeQuery returns the result columns of query, whose names resolve with path.
	DescribeQuery(query *ast.Node, path catalog.SearchPath) ([]types.Field, error)
	// RunQuery runs query, whose names resolve with GetSearchPath, and calls emit for each row. emit may
	// write. row is valid only during the call.
	RunQuery(query *ast.Node, emit func(row []types.Value) error) error
	// ValidateFunction compiles the body of function, which is already part of the catalog.
	ValidateFunction(function *catalog.Function) error
}

// Result describes a completed statement.
type Result struct {
	// Command is the command tag without a row count. It is "SELECT" for CREATE TABLE AS.
	Command  string
	RowCount int64
}

// RunTransaction runs step with a Host on a new transaction and commits it. It repeats step after a
// retryable error.
type RunTransaction func(step func(host Host) error) error

// IsSchemaStatement reports whether statement is one for Execute or ExecuteStandalone. These include
// TRUNCATE, VACUUM, ANALYZE, SET CONSTRAINTS and SELECT INTO.
func IsSchemaStatement(statement *ast.Node) bool { return findHandler(statement) != nil }

// IsStandalone reports whether statement cannot run in a transaction block, and needs ExecuteStandalone.
func IsStandalone(statement *ast.Node) bool {
	return statement.GetIndexStmt().GetConcurrent() || statement.GetDropStmt().GetConcurrent() || statement.GetVacuumStmt().GetIsVacuumcmd()
}

// Execute runs statement in the transaction of host. It does not modify statement.
func Execute(host Host, statement *ast.Node) (Result, error) {
	return Result{}, sqlerr.NewUnsupported("DDL")
}

// ExecuteStandalone runs statement in as many transactions as it needs.
func ExecuteStandalone(runTransaction RunTransaction, statement *ast.Node) (Result, error) {
	return Result{}, sqlerr.NewUnsupported("DDL")
}

func findHandler(statement *ast.Node) any { return nil }
