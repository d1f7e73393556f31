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
	p.run = func(f *frame) (err error) {
		if err := f.runtime.recordSchemaChange(node.GetAlterEnumStmt().GetNewVal()); err != nil {
			return err
		}
		f.runtime.declareRunningWriters()
		var result ddl.Result
		if r := f.runtime; node.GetIndexStmt().GetConcurrent() {
			result.Command = "CREATE INDEX"
			err = ddl.CreateIndexConcurrently(r.runTransaction, node.GetIndexStmt(), r.request.ResumeToken)
		} else {
			result, err = r.executeSchemaChange(node)
		}
		f.runtime.command, f.rowCount = result.Command, result.RowCount
		if err != nil {
			return err
		}
		return f.runtime.analyzeTables(node.GetVacuumStmt())
	}
}

// runTransaction implements ddl.RunTransaction. It pauses before a retry: a deadlock victim that took its range lock
// again before the waiting writer had run would repeat the deadlock without end.
func (r *Runtime) runTransaction(step func(host ddl.Host) (resumeToken []byte, err error)) error {
	const maxRetryDelay = 64 * time.Millisecond
	// A deadlock through a session-level lock recurs in every attempt.
	const maxDeadlockCount = 8
	options, deadlockCount := kv.Options{Priority: r.txn.GetPriority(), HolderAttempt: 1, IsInternal: true}, 0
	lockTimeout := r.session.Locks.Timeout
	var firstDeadlockAt time.Time
	for delay := time.Millisecond; ; delay = min(2*delay, maxRetryDelay) {
		txn, err := r.engine.db.Begin(r.ctx, options)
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
		if !ctxtime.Sleep(r.ctx, delay+rand.N(delay)) {
			return r.ctx.Err()
		}
	}
}

func (r *Runtime) commitStep(txn kv.Txn, step func(host ddl.Host) (resumeToken []byte, err error)) error {
	defer txn.Rollback()
	inner := r.engine.acquireRuntime(r.ctx, txn, r.session)
	defer r.engine.releaseRuntime(inner)
	resumeToken, err := step(inner)
	if err != nil {
		return err
	}
	if r.request.CommitProgress != nil {
		return r.request.CommitProgress(txn, resumeToken)
	}
	return txn.Commit(r.ctx, kv.RequestRecord{})
}

func (c *compiler) compileCopy(p *Program, statement *ast.CopyStmt) {
	c.BindCopy(statement)
	p.mayWrite, p.IsTableExport = statement.IsFrom, parser.IsTableExport(statement)
	p.command, p.Copy = "COPY", new(failure.Must(sqlcopy.Describe(c.runtime, statement)))
	p.run = func(f *frame) (err error) {
		f.rowCount, err = sqlcopy.Execute(f.runtime, statement, f.runtime.request.CopyInput, f.runtime.request.CopyOutput)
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
	p.run = func(f *frame) error {
		body, _, err := f.runtime.compileProcedural(definition)
		if err == nil {
			_, err = body.Call(f.runtime, nil)
		}
		return err
	}
}

func (c *compiler) compileCall(p *Program, syntax *ast.FuncCall) {
	result := c.BindProcedureCall(syntax)
	c.effects = result.Effects
	p.command, p.Columns = "CALL", result.ValueType.Fields
	p.run = func(f *frame) error {
		value, err := f.evaluate(result)
		if err != nil || p.Columns == nil || f.sink == nil {
			return err
		}
		if value.IsNull() {
			return sqlerr.New(sqlerr.InternalError, "procedure returned null record")
		}
		_, err = f.sink.AddRow(value.Elements())
		return err
	}
}
