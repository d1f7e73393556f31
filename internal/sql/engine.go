// Package sql is the SQL engine of a compute node. It prepares and executes one statement at a time in
// a transaction that the caller begins, commits and retries.
//
// Transaction control, SET, SHOW, PREPARE and other session statements are the caller's. Errors are
// *sqlerr.Error, or errors of package kv or context, possibly wrapped: inspect them with errors.As and
// convert them with sqlerr.Convert. After an error the caller rolls back, to a savepoint or altogether.
package sql

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/kv/tuning"
	sqlcopy "spate/internal/sql/copy"
	"spate/internal/sql/notify"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/query"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/statistics"
	"spate/internal/sql/subscription"
	"spate/internal/sql/types"
)

// Types that package query defines.
type (
	// Session is the client state that a statement can reach.
	Session = query.Session
	// Settings holds a session's run-time parameters.
	Settings = query.Settings
	// SequenceState holds the results of currval and lastval.
	SequenceState = query.SequenceState
	// SequenceValue is an entry of SequenceState.
	SequenceValue = query.SequenceValue
	// Request holds the inputs and outputs of one execution. See GetEnvironment for its parameters.
	Request = query.Request
	// Argument is an argument of an EXECUTE statement.
	Argument = query.Argument
	// RowSink receives result rows. An error stops the statement, and Execute returns it.
	RowSink = query.RowSink
)

// Options configures an Engine. A zero field selects the default.
type Options struct {
	// StatementMemoryBytes bounds the sorts, hash tables and materialised rows of one statement.
	// The default is 256 MiB.
	StatementMemoryBytes int64
	// PlanCacheBytes bounds the estimated size of cached statements. The default is 32 MiB.
	PlanCacheBytes int64
	// SpillDirectories lists, in order of preference, where pending foreign-key work, AFTER triggers and sets of keys may be written.
	// Without one they stay in memory.
	SpillDirectories []string
	// Split makes routes partition boundaries, for spate_split. Without it that function does nothing.
	Split func(ctx context.Context, routes [][]byte) error
	// Activity supplies spate_slow_statements and spate_lock_waits. Without it they are empty.
	Activity pgcatalog.Activity
	// ReplicationSlots and Connector may be nil.
	ReplicationSlots pgcatalog.ReplicationSlots
	Connector        *subscription.Connector
	// GuardSpace, which may be nil, implements ddl.Transactions.GuardSpace.
	GuardSpace func() (waitForSpace func(ctx context.Context, writtenBytes int64) error)
	// Context ends the background sampling of tables and dispatch of notifications. Without it, plans use no statistics.
	Context context.Context
	// Switches is for tests.
	Switches tuning.Switches
}

// Engine prepares and executes statements. It is safe for concurrent use.
type Engine struct {
	queries *query.Engine
	cache   *statementCache
}

// NewEngine returns an engine. It uses db for transactions of its own, such as those of sequences.
func NewEngine(db kv.DB, options Options) *Engine {
	e := &Engine{
		queries: query.NewEngine(db, cmp.Or(options.StatementMemoryBytes, 256<<20), options.Split),
		cache:   newStatementCache(cmp.Or(options.PlanCacheBytes, 32<<20)),
	}
	e.queries.ReplicationSlots, e.queries.Connector, e.queries.GuardSpace = options.ReplicationSlots, options.Connector, options.GuardSpace
	e.queries.Activity, e.queries.SpillDirectories, e.queries.Switches = options.Activity, options.SpillDirectories, options.Switches
	e.queries.Notifications = notify.NewQueue(options.Context, db)
	if options.Context != nil {
		e.queries.Statistics = statistics.NewCache(options.Context, db)
	}
	return e
}

// ReserveCompilationMemory waits until the node has the memory to parse and compile text.
func (e *Engine) ReserveCompilationMemory(ctx context.Context, text string) (release func(), err error) {
	return e.queries.ReserveCompilationMemory(ctx, text)
}

// HasWorkingMemory reports whether another large statement could be compiled at once.
func (e *Engine) HasWorkingMemory() bool { return e.queries.HasWorkingMemory() }

// GetNotifications returns the queue to which transactions publish.
func (e *Engine) GetNotifications() *notify.Queue { return e.queries.Notifications }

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

	program *query.Program
	// catalog is the version for which program was compiled.
	catalog *kv.Catalog
	// key is set if Prepare has cached the statement.
	key *cacheKey
	// If program is a template, isVariable marks the literals that it takes as parameters, and literals holds those.
	isVariable []bool
	literals   []types.Value
}

// IsQuery reports whether s is a SELECT without data-modifying CTEs.
func (s *Statement) IsQuery() bool { return !s.IsEmpty && s.program.IsQuery() }

// ListRelations returns the relations that s, which must be a query, reads. The caller must not modify them.
func (s *Statement) ListRelations() []types.OID { return s.program.ListRelations() }

// HasSideEffects reports whether s, which must be a query, is volatile other than by returning random values.
func (s *Statement) HasSideEffects() bool { return s.program.HasSideEffects() }

// MayExceedRows reports whether s, which must be a query, can return more than rowCount rows.
func (s *Statement) MayExceedRows(rowCount int64) bool { return s.program.MayExceedRows(rowCount) }

// MayWrite reports whether s, or a routine that it calls, may write or lock.
func (s *Statement) MayWrite() bool {
	return s.IsVolatile() || !s.IsEmpty && !s.IsQuery() && !s.program.IsExplain()
}

// IsReadOnlyExport reports whether s is COPY TO of a table, or of a query that is not volatile.
func (s *Statement) IsReadOnlyExport() bool { return !s.IsEmpty && s.program.IsReadOnlyExport }

// IsVolatile reports whether s calls volatile functions, locks rows or writes.
func (s *Statement) IsVolatile() bool { return !s.IsEmpty && s.program.IsVolatile() }

// CopyDescription holds the contents of CopyInResponse or CopyOutResponse.
type CopyDescription = sqlcopy.Description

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
	case "SELECT", "UPDATE", "DELETE", "MERGE", "COPY":
		return strconv.AppendInt(append(buffer, ' '), r.RowCount, 10)
	}
	return buffer
}

// Prepare returns the statement for text, which holds at most one statement, as txn sees the catalog.
// parameterOIDs declares the types of the first parameters; 0 leaves a type to be inferred.
//
// Call it before every Execute: a repeated call is one cache look-up without allocation, and statements that
// differ only in their literals share a plan. It reads and writes no key.
// After a schema change it may return different Columns for the same text.
func (e *Engine) Prepare(txn kv.Txn, session *Session, text string, parameterOIDs []types.OID) (*Statement, error) {
	return e.PrepareContext(context.Background(), txn, session, text, parameterOIDs)
}

// PrepareContext is Prepare with a context, which ends the wait of a long statement for memory, its parse and its planning.
func (e *Engine) PrepareContext(ctx context.Context, txn kv.Txn, session *Session, text string, parameterOIDs []types.OID) (*Statement, error) {
	key, catalog := newCacheKey(session, text, parameterOIDs), txn.GetCatalog()
	if cached := e.cache.find(key, catalog); cached != nil {
		return cached, nil
	}
	release, err := e.ReserveCompilationMemory(ctx, text)
	if err != nil {
		return nil, err
	}
	var parsing parser.Cancelable
	defer parsing.ReleaseMemory(release)
	parse := func(text string) (*ast.Node, error) {
		if err := query.CheckParseMemory(text); err != nil {
			return nil, err
		}
		return parsing.ParseOne(ctx, text)
	}
	// The plan refers to parts of the text, which may alias a buffer of the caller.
	key = key.clone()
	if len(parameterOIDs) == 0 && e.queries.Switches.IsEnabled(tuning.LiteralTemplates) {
		if statement, err := e.prepareFromTemplate(ctx, txn, session, key, parse); statement != nil || err != nil {
			return statement, err
		}
	}
	statement, err := e.compile(ctx, txn, session, key.text, parameterOIDs, parse)
	if err != nil {
		return nil, err
	}
	if statement.catalog = catalog; !catalog.Uncommitted {
		statement.key = new(key)
		e.cache.add(key, statement)
	}
	return statement, nil
}

// ReservePlanMemory waits while the plans of other long statements fill their share of the memory. Call it before Prepare, and
// release after Execute.
func (e *Engine) ReservePlanMemory(ctx context.Context, txn kv.Txn, text string) (release func(), err error) {
	return e.queries.ReservePlanMemory(ctx, txn, text)
}

// EstimateSize returns the approximate bytes of memory that the plan of s retains.
func (s *Statement) EstimateSize() int {
	if s.program == nil {
		return 0
	}
	return s.program.EstimateSize()
}

// IsCurrent reports whether s may be used in place of a call of Prepare with these arguments, which takes longer.
func (s *Statement) IsCurrent(txn kv.Txn, session *Session, text string, parameterOIDs []types.OID) bool {
	return s.key != nil && s.catalog == txn.GetCatalog() && *s.key == newCacheKey(session, text, parameterOIDs)
}

// parseFunc is parser.ParseOne with a context.
type parseFunc func(text string) (*ast.Node, error)

func (e *Engine) compile(ctx context.Context, txn kv.Txn, session *Session, text string, parameterOIDs []types.OID, parse parseFunc) (_ *Statement, err error) {
	defer sqlerr.RecoverPanic(&err)
	if rows := parser.FindLiteralRows(text); rows != nil && len(parameterOIDs) == 0 && e.queries.Switches.IsEnabled(tuning.LiteralRows) {
		p := e.queries.CompileLiteralRows(ctx, txn, session, rows)
		if p != nil {
			return &Statement{Columns: p.Columns, program: p}, nil
		}
	}
	node, err := parse(text)
	if err != nil || node == nil {
		return &Statement{IsEmpty: true}, err
	}
	p, err := e.queries.Compile(ctx, txn, session, node, text, parameterOIDs)
	if err != nil {
		return nil, err
	}
	return &Statement{ParameterTypes: p.ParameterTypes, Columns: p.Columns, IsStandalone: p.IsStandalone, Copy: p.Copy, program: p}, nil
}

// Execute runs statement, which Prepare has just returned for the same txn and session.
func (e *Engine) Execute(ctx context.Context, txn kv.Txn, session *Session, statement *Statement, request Request) (result Result, err error) {
	if statement.IsEmpty {
		return Result{}, nil
	}
	if statement.catalog != txn.GetCatalog() {
		return Result{}, &kv.RetryError{Cause: kv.SchemaChange, Detail: "the catalog changed after the statement was prepared"}
	}
	defer sqlerr.RecoverPanic(&err)
	request.Literals = statement.literals
	result.Command, result.RowCount, err = e.queries.Execute(ctx, txn, session, statement.program, request)
	return result, err
}

// CheckParameters applies the constraints of their domains to the parameters of statement, as the message Bind does.
func (e *Engine) CheckParameters(ctx context.Context, txn kv.Txn, session *Session, statement *Statement, parameters []types.Value) (err error) {
	if len(parameters) == 0 || statement.program.ParameterCheck == nil {
		return nil
	}
	defer sqlerr.RecoverPanic(&err)
	_, _, err = e.queries.Execute(ctx, txn, session, statement.program.ParameterCheck, Request{Parameters: parameters})
	return err
}

// EvaluateArguments returns the parameters of statement for the expressions of an EXECUTE. Prepare it again afterwards, because
// they may change the catalog.
func (e *Engine) EvaluateArguments(ctx context.Context, txn kv.Txn, session *Session, statement *Statement, arguments []Argument) (_ []types.Value, err error) {
	defer sqlerr.RecoverPanic(&err)
	return e.queries.EvaluateArguments(ctx, txn, session, arguments, statement.ParameterTypes)
}

// ParseParameter is Type.ParseWire that first waits for the memory to parse a large document or array.
func (e *Engine) ParseParameter(ctx context.Context, t *types.Type, data []byte, isBinary bool, environment types.Environment) (types.Value, error) {
	return e.queries.ParseParameter(ctx, t, data, isBinary, environment)
}

// GetEnvironment returns the environment in which to parse the parameters of statement. It is session,
// extended by the catalog if a parameter has a type such as regclass.
func (e *Engine) GetEnvironment(session *Session, statement *Statement) types.Environment {
	if statement.IsEmpty {
		return session
	}
	return statement.program.GetEnvironment(session)
}

// PrepareCommit runs the deferred constraint checks of txn, publishes its notifications, and verifies the session's advisory locks. Call it
// before every kv.Txn.Commit, with the Session that ran the statements, and roll back if it fails. It costs
// nothing if there are none.
func (e *Engine) PrepareCommit(ctx context.Context, txn kv.Txn, session *Session) (err error) {
	defer sqlerr.RecoverPanic(&err)
	if err := e.queries.RunDeferredChecks(ctx, txn, session); err != nil {
		return err
	}
	return session.Locks.Fence(ctx, txn)
}

// ConvertError is sqlerr.Convert that also names the table, key and columns of a conflict. txn may be nil or have ended.
func (e *Engine) ConvertError(txn kv.Txn, session *Session, err error) (report *sqlerr.Error) {
	defer sqlerr.RecoverPanic(new(error)) // the report is valid without the description
	report = sqlerr.Convert(err)
	if conflict, ok := errors.AsType[*kv.RetryError](err); ok && conflict.Key != nil && txn != nil {
		e.queries.DescribeConflict(txn, session, conflict, report)
	}
	return report
}
