// Package sql is the SQL engine of a compute node. It prepares and executes one statement at a time in
// a transaction that the caller begins, commits and retries.
//
// Transaction control, SET, SHOW, PREPARE and other session statements are the caller's. Errors are
// *sqlerr.Error, or errors of package kv or context, possibly wrapped: inspect them with errors.As and
// convert them with sqlerr.Convert. After an error the caller rolls back, to a savepoint or altogether.
package sql

import (
	"context"
	"io"
	"strconv"

	"spate/internal/kv"
	"spate/internal/sql/query"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Client state. See package query.
type (
	// Session is the client state that a statement can reach.
	Session = query.Session
	// Settings holds a session's run-time parameters.
	Settings = query.Settings
	// SequenceState holds the results of currval and lastval.
	SequenceState = query.SequenceState
)

// Options configures an Engine. A zero field selects the default.
type Options struct {
	// StatementMemoryBytes bounds the sorts, hash tables and materialised rows of one statement.
	// The default is 256 MiB.
	StatementMemoryBytes int64
	// PlanCacheBytes bounds the estimated size of cached statements. The default is 32 MiB.
	PlanCacheBytes int64
}

// Engine prepares and executes statements. It is safe for concurrent use.
type Engine struct{}

// NewEngine returns an engine. It uses db for transactions of its own, such as those of sequences.
func NewEngine(db kv.DB, options Options) *Engine { return &Engine{} }

// Statement is an immutable prepared statement, shared by sessions.
type Statement struct {
	// ParameterTypes holds the declared or inferred type of $1, $2 and so on.
	ParameterTypes []*types.Type
	// Columns describes the result rows. It is nil if the statement returns none.
	Columns []types.Field
	// IsEmpty is set if the text contains no statement.
	IsEmpty bool
	// IsStandalone is set if the statement cannot run inside a transaction block (25001), such as
	// CREATE INDEX CONCURRENTLY. Execute still takes a transaction, which must be otherwise unused.
	IsStandalone bool
	// Copy is set for COPY FROM STDIN and COPY TO STDOUT.
	Copy *CopyDescription
}

// CopyDescription holds the contents of CopyInResponse or CopyOutResponse.
type CopyDescription struct {
	IsInput     bool
	IsBinary    bool
	ColumnCount int
}

// RowSink receives result rows. An error stops the statement, and Execute returns it.
type RowSink interface {
	// AddRow receives one value per entry of Statement.Columns. The slice is reused after the call; the
	// values stay valid. Format them with the environment that the call passes.
	AddRow(row []types.Value, environment types.Environment) error
}

// Request holds the inputs and outputs of one execution.
type Request struct {
	// Parameters holds one value per entry of Statement.ParameterTypes. See Engine.GetEnvironment.
	Parameters []types.Value
	// Rows may be nil, which discards the result rows.
	Rows RowSink
	// CopyInput supplies the data of COPY FROM STDIN, up to io.EOF.
	CopyInput io.Reader
	// CopyOutput receives the data of COPY TO STDOUT, in one Write per CopyData message.
	CopyOutput io.Writer
}

// Result describes a completed statement.
type Result struct {
	// Command is the command tag without a row count, such as "INSERT" or "CREATE TABLE".
	Command  string
	RowCount int64
}

// AppendTag appends the tag of CommandComplete, such as "INSERT 0 1".
func (r Result) AppendTag(buffer []byte) []byte {
	buffer = append(buffer, r.Command...)
	switch r.Command {
	case "INSERT":
		return strconv.AppendInt(append(buffer, " 0 "...), r.RowCount, 10)
	case "SELECT", "UPDATE", "DELETE", "COPY":
		return strconv.AppendInt(append(buffer, ' '), r.RowCount, 10)
	}
	return buffer
}

// Prepare returns the statement for text, which holds at most one statement, as txn sees the catalog.
// parameterOIDs declares the types of the first parameters; 0 leaves a type to be inferred.
//
// Call it before every Execute: a repeated call is one cache look-up without allocation. It reads and
// writes no key. After a schema change it may return different Columns for the same text.
func (e *Engine) Prepare(txn kv.Txn, session *Session, text string, parameterOIDs []types.OID) (*Statement, error) {
	return nil, sqlerr.NewUnsupported("SQL")
}

// Execute runs statement, which Prepare has just returned for the same txn and session.
func (e *Engine) Execute(ctx context.Context, txn kv.Txn, session *Session, statement *Statement, request Request) (Result, error) {
	return Result{}, sqlerr.NewUnsupported("SQL")
}

// GetEnvironment returns the environment in which to parse the parameters of statement. It is session,
// extended by the catalog if a parameter has a type such as regclass.
func (e *Engine) GetEnvironment(session *Session, statement *Statement) types.Environment {
	return session
}

// PrepareCommit runs the deferred constraint checks of txn. Call it before every kv.Txn.Commit, with
// the Session that ran the statements, and roll back if it fails. It costs nothing if none is pending.
func (e *Engine) PrepareCommit(ctx context.Context, txn kv.Txn, session *Session) error {
	return nil
}
