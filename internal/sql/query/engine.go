package query

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/base/quota"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/notify"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/statistics"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Engine holds what the statements of one node share. It is safe for concurrent use.
type Engine struct {
	// The exported fields may be set before the first statement.
	Switches         tuning.Switches
	SpillDirectories []string
	Activity         pgcatalog.Activity
	ReplicationSlots pgcatalog.ReplicationSlots
	Connector        *subscription.Connector
	GuardSpace       func() (waitForSpace func(ctx context.Context, writtenBytes int64) error)
	Statistics       *statistics.Cache
	Notifications    *notify.Queue

	db             kv.DB
	memoryLimit    int64
	memory         *quota.Pool
	workingMemory  *quota.Pool
	planMemory     *quota.Pool
	documentMemory *quota.Pool
	catalogs       catalog.Cache
	sequences      *table.Sequences
	split          table.Splitter
	runtimes       sync.Pool
	upgrade        upgradeState
	// storedParses has an entry for each running parse of a long view or routine, also if its statement was canceled.
	storedParses chan struct{}
}

// NewEngine returns an engine whose statements each use at most MemoryLimit bytes for buffered rows, and
// together twice as much.
func NewEngine(db kv.DB, memoryLimit int64, split table.Splitter) *Engine {
	newPool := func() *quota.Pool { return quota.NewPool(memoryLimit, types.HasFreeMemory) }
	workingMemory := newPool()
	newThrottle := func() *quota.Pool {
		// The heap does not show the statements that still wait to be compiled.
		return quota.NewThrottle(memoryLimit, func() bool { return !workingMemory.HasWaiters() && types.HasMemoryForRequest() })
	}
	return &Engine{
		db: db, split: split, sequences: table.NewSequences(db), memoryLimit: memoryLimit,
		memory: newPool(), workingMemory: workingMemory, planMemory: newThrottle(), documentMemory: newThrottle(),
		storedParses: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
}

// LoadCatalog returns the decoded form of the catalog of txn.
func (e *Engine) LoadCatalog(txn kv.Txn) (*catalog.Catalog, error) {
	return e.catalogs.Load(txn.GetCatalog())
}

// RowSink receives result rows. An error stops the statement.
type RowSink interface {
	// AddRow receives one value per result column. The slice is reused after the call; the values stay
	// valid. Format them with the environment that the call passes.
	AddRow(row []types.Value, environment types.Environment) error
}

// Request holds the inputs and outputs of one execution.
type Request struct {
	// IsInTransactionBlock is set unless the statement is the only one of its transaction.
	IsInTransactionBlock bool
	// StartsPipeline is set for the first statement of a pipeline, which PostgreSQL runs before its implicit block begins.
	StartsPipeline bool
	// ReportSettingRead, if set, is called once for each setting that the statement has read, and each use of it.
	ReportSettingRead func(name string, use SettingUse)
	// Parameters holds one value per parameter type of the statement.
	Parameters []types.Value
	// Literals is set by the engine for a template, which has no other parameters.
	Literals []types.Value
	// Rows may be nil, which discards the result rows.
	Rows RowSink
	// CopyInput supplies the data of COPY FROM STDIN, up to io.EOF.
	CopyInput io.Reader
	// CopyOutput receives the data of COPY TO STDOUT, in one Write per CopyData message.
	CopyOutput io.Writer
	// CommitProgress, if set, commits each transaction of a statement that has several. Such a statement may run again only
	// with the last committed resumeToken as ResumeToken.
	CommitProgress func(txn kv.Txn, resumeToken []byte) error
	ResumeToken    []byte
	// WaitForFetch is set for a cursor. It is called before any row is evaluated, and returns the savepoint from which on the
	// transaction's writes are hidden. Other statements may use the transaction during this call and those of Rows.
	WaitForFetch func() (kv.Savepoint, error)
}

func (e *Engine) acquireRuntime(ctx context.Context, txn kv.Txn, session *Session) *Runtime {
	r, _ := e.runtimes.Get().(*Runtime)
	if r == nil {
		r = &Runtime{engine: e}
		r.scratch.Execution = &r.Execution
	}
	r.statementState = statementState{session: session}
	r.Host, r.CallSession, r.Context, r.Txn, r.Switches, r.MemoryLimit = r, r, ctx, txn, e.Switches, e.memoryLimit
	return r
}

func (e *Engine) releaseRuntime(r *Runtime) {
	r.releaseAccounts()
	r.statementState = statementState{}
	e.runtimes.Put(r)
}

// GetActivity implements pgcatalog.Host.
func (r *Runtime) GetActivity() pgcatalog.Activity { return r.engine.Activity }

// Compile compiles a client's statement, whose text is given for error positions. parameterOIDs declares
// the types of the first parameters; 0 leaves a type to be inferred.
func (e *Engine) Compile(ctx context.Context, txn kv.Txn, session *Session, statement *ast.Node, text string, parameterOIDs []types.OID) (*Program, error) {
	r := e.acquireCompilingRuntime(ctx, txn, session)
	defer e.releaseRuntime(r)
	parameterOIDs = slices.Clone(parameterOIDs)
	p, err := r.compileAdaptive(nil, func(c *compiler, p *Program) {
		c.Text, c.InfersParameters = text, true
		c.ParameterTypes = collect.Map(parameterOIDs, func(oid types.OID) *types.Type {
			if oid == 0 || oid == types.Unknown.OID {
				return nil
			}
			declared := c.Namespace.Catalog.GetType(oid)
			if declared == nil || declared.Kind == types.KindNull {
				panic(failure.NewUnsupported("a parameter of the type with OID %d", oid))
			}
			return declared
		})
		declaredTypes := slices.Clone(c.ParameterTypes)
		c.compileStatement(p, statement)
		c.addParameterChecks(p, declaredTypes)
	})
	if err == nil {
		p.ParameterCheck, err = r.compileParameterCheck(p)
	}
	return p, err
}

// Execute runs a program from Compile, and returns its command tag and row count.
func (e *Engine) Execute(ctx context.Context, txn kv.Txn, session *Session, p *Program, request Request) (command string, rowCount int64, err error) {
	if len(request.Parameters) != len(p.ParameterTypes) {
		return "", 0, sqlerr.New(sqlerr.ProtocolViolation,
			"bind message supplies %d parameters, but prepared statement requires %d", len(request.Parameters), len(p.ParameterTypes))
	}
	if err := e.requireUpgraded(ctx, txn); err != nil {
		return "", 0, err
	}
	if request.Literals != nil {
		request.Parameters = request.Literals
	}
	r, hasReturned := e.acquireRuntime(ctx, txn, session), false
	defer func() {
		// After a panic the runtime may be inconsistent, so only its memory is returned.
		if !hasReturned {
			r.releaseAccounts()
		}
	}()
	r.request, r.namespace, r.catalogSource = request, p.namespace, txn.GetCatalog()
	r.declareRoleSetting(p.namespace.Catalog, session.GetRoleSetting())
	rowCount, err = p.runRequest(r)
	if err == nil {
		err = r.splitRoutes.Flush(ctx, txn, e.split)
	}
	e.sequences.ReleaseSurplus(ctx, &r.SequenceUsage)
	if command = p.command; command == "" {
		command = r.command
	}
	hasReturned = true
	e.releaseRuntime(r)
	return command, rowCount, err
}

// RunDeferredChecks checks the constraints that txn has deferred until its commit, runs ON COMMIT actions, checks its published
// rewrites and publishes notifications.
func (e *Engine) RunDeferredChecks(ctx context.Context, txn kv.Txn, session *Session) error {
	if session.transaction == nil && session.GetTemporarySchema() == "" {
		return nil
	}
	r := e.acquireRuntime(ctx, txn, session)
	err := r.hideRowValues(r.GetDeferredChecks().Run(r))
	if r.GetDeferredChecks().Reset(); err == nil && session.GetTemporarySchema() != "" {
		r.getTransactionState().cursors = openCursors{}
		err = ddl.RunCommitActions(r)
	}
	if err == nil && txn.GetCatalog().Uncommitted {
		err = ddl.CheckPublishedRewrites(r, r.hasCommittedRows)
	}
	if err == nil {
		err = e.Notifications.Publish(ctx, txn, &r.getTransactionState().notifications)
	}
	session.transaction = nil
	e.releaseRuntime(r)
	return err
}

// GetEnvironment returns the environment in which to parse the parameters of p.
func (p *Program) GetEnvironment(session *Session) types.Environment {
	for _, parameterType := range p.ParameterTypes {
		if bind.NamesObjects(parameterType) {
			return struct {
				types.Environment
				types.ObjectResolver
			}{session, p.namespace.GetResolver()}
		}
	}
	return session
}

// clientSink passes rows to the sink of the client's request.
type clientSink Runtime

func (s *clientSink) AddRow(row []types.Value) (hasCapacity bool, err error) {
	if s.request.Rows == nil {
		return true, nil
	}
	s.settingReads.formattedRow = row
	err = s.request.Rows.AddRow(row, (*Runtime)(s))
	s.settingReads.formattedRow, s.settingReads.use = nil, LaterEvaluation
	(*Runtime)(s).resumeCursor()
	return true, err
}

// DescribeConflict calls table.DescribeConflict for the current role of session.
func (e *Engine) DescribeConflict(txn kv.Txn, session *Session, conflict *kv.RetryError, report *sqlerr.Error) {
	r := e.acquireRuntime(exec.FoldingContext, txn, session)
	defer e.releaseRuntime(r)
	table.DescribeConflict(r, conflict, report)
}
