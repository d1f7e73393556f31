package query

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	sqlcopy "spate/internal/sql/copy"
	"spate/internal/sql/ddl"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// compileUtility compiles node into p and returns true, unless node is a query.
func (c *compiler) compileUtility(p *Program, node *ast.Node) bool {
	switch {
	case ddl.IsSchemaStatement(node):
		c.compileSchemaChange(p, node)
	case node.GetCopyStmt() != nil:
		c.compileCopy(p, node.GetCopyStmt())
	case parser.IsSetRole(node.GetVariableSetStmt()):
		compileSetRole(p, node.GetVariableSetStmt())
	case node.GetNotifyStmt() != nil:
		c.compileNotify(p, node.GetNotifyStmt())
	case node.GetDoStmt() != nil:
		compileDo(p, node.GetDoStmt())
	case node.GetCallStmt() != nil:
		c.compileCall(p, node.GetCallStmt().Funccall)
	case node.GetExplainStmt() != nil:
		c.compileExplain(p, node.GetExplainStmt())
	default:
		return false
	}
	return true
}

func (c *compiler) compileSchemaChange(p *Program, node *ast.Node) {
	if !ddl.IsReadOnly(node) {
		c.RecordWrite("a schema change")
		c.effects = tree.WriteEffects
	}
	p.IsStandalone = ddl.IsStandalone(node)
	p.run = func(f *exec.Frame) (err error) {
		r := getRuntime(f)
		if err := r.recordSchemaChange(node.GetAlterEnumStmt().GetNewVal()); err != nil {
			return err
		}
		r.declareRunningWriters()
		var result ddl.Result
		if node.GetIndexStmt().GetConcurrent() {
			result.Command = "CREATE INDEX"
			err = ddl.CreateIndexConcurrently(r.runTransaction, node.GetIndexStmt(), r.request.ResumeToken)
		} else {
			result, err = r.executeSchemaChange(node)
		}
		r.command, f.RowCount = result.Command, result.RowCount
		if err != nil {
			return err
		}
		return r.analyzeTables(node.GetVacuumStmt())
	}
}

// runTransaction implements ddl.RunTransaction. It pauses before a retry: a deadlock victim that took its range lock
// again before the waiting writer had run would repeat the deadlock without end.
func (r *Runtime) runTransaction(step func(host ddl.Host) (resumeToken []byte, err error)) error {
	const maxRetryDelay = 64 * time.Millisecond
	// A deadlock through a session-level lock recurs in every attempt.
	const maxDeadlockCount = 8
	options, deadlockCount := kv.Options{Priority: r.Txn.GetPriority(), HolderAttempt: 1, IsInternal: true}, 0
	lockTimeout := r.session.Locks.Timeout
	var firstDeadlockAt time.Time
	for delay := time.Millisecond; ; delay = min(2*delay, maxRetryDelay) {
		txn, err := r.engine.db.Begin(r.Context, options)
		if err != nil {
			return err
		}
		r.engine.db.DeclareChild(txn)
		txn.SetLockTimeout(lockTimeout)
		options.LockReads = true
		err = r.commitStep(txn, step)
		retry, isRetryable := errors.AsType[*kv.RetryError](err)
		if isRetryable && retry.Cause == kv.Deadlock && len(r.session.Locks.Held) > 0 {
			deadlockCount++
		}
		if !isRetryable || deadlockCount == maxDeadlockCount {
			return err
		}
		switch {
		case retry.Reason == kv.CatalogHeld:
			options.HolderAttempt++
		case retry.Cause != kv.Deadlock:
		case firstDeadlockAt.IsZero():
			firstDeadlockAt = time.Now()
		case lockTimeout > 0 && time.Since(firstDeadlockAt) >= lockTimeout: // A backfill waits for a unique key through retries.
			return kv.ErrLockUnavailable
		}
		if !ctxtime.Sleep(r.Context, delay+rand.N(delay)) {
			return r.Context.Err()
		}
	}
}

func (r *Runtime) commitStep(txn kv.Txn, step func(host ddl.Host) (resumeToken []byte, err error)) error {
	defer txn.Rollback()
	inner := r.engine.acquireRuntime(r.Context, txn, r.session)
	defer r.engine.releaseRuntime(inner)
	resumeToken, err := step(inner)
	if err != nil {
		return err
	}
	if r.request.CommitProgress != nil {
		return r.request.CommitProgress(txn, resumeToken)
	}
	return txn.Commit(r.Context, kv.RequestRecord{})
}

func (c *compiler) compileCopy(p *Program, statement *ast.CopyStmt) {
	c.BindCopy(statement)
	p.mayWrite, p.IsTableExport = statement.IsFrom, parser.IsTableExport(statement)
	p.command, p.Copy = "COPY", new(failure.Must(sqlcopy.Describe(c.runtime, statement)))
	p.run = func(f *exec.Frame) (err error) {
		r := getRuntime(f)
		f.RowCount, err = sqlcopy.Execute(r, statement, r.request.CopyInput, r.request.CopyOutput)
		return err
	}
}

func compileDo(p *Program, statement *ast.DoStmt) {
	definition := plpgsql.Definition{Name: "inline_code_block", Result: types.Void}
	for _, node := range statement.Args {
		option := node.GetDefElem()
		if text := option.Arg.GetString_().GetSval(); option.Defname == "as" {
			definition.Body = text
		} else if text != "plpgsql" {
			panic(failure.NewUnsupported(`DO in language "%s"`, text))
		}
	}
	p.command = "DO"
	p.run = func(f *exec.Frame) error {
		body, _, err := getRuntime(f).compileProcedural(definition)
		if err == nil {
			_, err = body.Call(getRuntime(f), nil)
		}
		return err
	}
}

func (c *compiler) compileCall(p *Program, syntax *ast.FuncCall) {
	result := c.BindProcedureCall(syntax)
	c.effects = result.Effects
	p.command, p.Columns = "CALL", result.ValueType.Fields
	p.run = func(f *exec.Frame) error {
		value, err := f.Evaluate(result)
		if err != nil || p.Columns == nil || f.Sink == nil {
			return err
		}
		if value.IsNull() {
			return sqlerr.New(sqlerr.InternalError, "procedure returned null record")
		}
		_, err = f.Sink.AddRow(value.Elements())
		return err
	}
}
