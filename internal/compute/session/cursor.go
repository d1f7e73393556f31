package session

import (
	"context"
	"iter"
	"slices"

	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql"
	"spate/internal/sql/query"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxCursorCount bounds the suspended statements of a transaction.
const maxCursorCount = 1024

// Each started cursor holds a batch of rows. Beyond uncheckedCursorCount, the node must have free memory for another.
const uncheckedCursorCount = 4

// cursor is a volatile query that runs as a coroutine, so that it calls functions and locks rows when they are fetched.
// Any other query runs when it is opened, and the proxy buffers its rows.
type cursor struct {
	statement  *sql.Statement
	parameters []types.Value
	formats    pgwire.Formats
	// position hides the later writes of the transaction.
	position kv.Savepoint
	// firstFetch is the number of the request that has fetched first, or 0.
	firstFetch uint64

	resume func() (_ struct{}, isSuspended bool)
	stop   func()
	yield  func(struct{}) bool
	cancel context.CancelCauseFunc
	// session and output are those of the worker that has resumed the statement.
	session           sql.Session
	output            *output
	remainingRowCount uint64
	result            sql.Result
	err               error
}

// openCursor runs a step with Step.cursor that is not a fetch.
func (w *worker) openCursor(step *protocol.Step, prepared *sql.Statement) error {
	if !prepared.IsQuery() {
		w.output.getCurrentResult().Cursor = protocol.CursorState_NOT_STARTED
		return nil
	}
	w.output.getCurrentResult().RelationIds = prepared.ListRelations()
	switch {
	case !prepared.IsVolatile() || !prepared.MayExceedRows(int64(step.RowLimit)):
		return w.executeBound(step, prepared)
	case step.RowLimit > 0 && !prepared.HasSideEffects(): // a suspended statement would keep its statement memory
		return w.executeBound(step, prepared)
	case len(w.cursors) >= maxCursorCount:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "transaction exceeds the limit of %d cursors that lock rows or call volatile functions", maxCursorCount)
	case w.cursors == nil:
		w.cursors = map[uint64]*cursor{}
	}
	w.closeCursor(step.Cursor) // of an earlier attempt
	c := &cursor{statement: prepared, parameters: slices.Clone(w.parameters), formats: w.binding.ResultFormats, position: w.txn.CreateSavepoint()}
	w.cursors[step.Cursor] = c
	isSuspended := c.start(w)
	if isSuspended && step.RowLimit > 0 {
		w.configureTransaction(prepared)
		c.firstFetch, c.remainingRowCount = w.requestNumber, uint64(step.RowLimit)
		w.output.portalState = portalState{isLimited: true, rowLimit: c.remainingRowCount, keepsFailedRows: true}
		if isSuspended = c.runOn(w); !isSuspended {
			defer w.closeCursor(step.Cursor)
		}
	}
	return w.reportCursor(step.Cursor, isSuspended)
}

// reportSettingRead is sql.Request.ReportSettingRead.
func (w *worker) reportSettingRead(name string, use query.SettingUse) {
	switch result := w.output.getCurrentResult(); use {
	case query.InitialEvaluation:
		result.InitialSettings = append(result.InitialSettings, name)
	case query.LaterEvaluation:
		result.EvaluatedSettings = append(result.EvaluatedSettings, name)
	case query.RecordFormat:
		result.FormattedSettings = append(result.FormattedSettings, name)
	}
}

// deferCursorError leaves an error in a row of a query without side effects to the fetch that reaches that row.
func (w *worker) deferCursorError(err error) error {
	switch o := &w.output; {
	case o.sideEffects != protocol.SideEffects_NONE || !o.isSuspended() || w.ctx.Err() != nil || isTransactionError(err):
		return err
	case o.rowCount == 0 && sqlerr.GetCode(err) == sqlerr.InsufficientPrivilege:
		return err
	}
	failure, result := newErrorReply(err), w.output.getCurrentResult()
	result.CursorError, result.CursorErrorCode = failure.Error, failure.ErrorCode
	return nil
}

// fetchFromCursor runs a step with Step.fetch_count.
func (w *worker) fetchFromCursor(step *protocol.Step) error {
	c := w.cursors[step.Cursor]
	if c == nil || c.err != nil && c.firstFetch != w.requestNumber {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "portal cannot be run")
	}
	if c.firstFetch == 0 && len(w.cursors) > uncheckedCursorCount {
		if err := types.CheckHeap(types.LargeValueSize); err != nil {
			return err
		}
	}
	w.txn.Speculate(false)
	w.txn.DisableRedirect()
	switch c.firstFetch {
	case 0:
		c.firstFetch = w.requestNumber
	case w.requestNumber: // a retry
		c.stop()
		if !c.start(w) {
			w.restart.isValid = false
			return c.err
		}
	default:
		w.restart.isValid = false // the client has seen rows of the statement
	}
	c.remainingRowCount = step.FetchCount
	w.output.portalState = portalState{isLimited: true, keepsFailedRows: true} // the proxy applies statement_timeout after the first chunk
	return w.reportCursor(step.Cursor, c.runOn(w))
}

// reportCursor completes the result of a step that has run the cursor with id.
func (w *worker) reportCursor(id uint64, isSuspended bool) error {
	c := w.cursors[id]
	if isSuspended {
		w.output.getCurrentResult().Cursor = protocol.CursorState_SUSPENDED
	} else if c.err == nil {
		w.output.addCommandTag(c.result)
	}
	return c.err
}

func (t *transaction) closeCursor(id uint64) {
	if c := t.cursors[id]; c != nil {
		c.stop()
		delete(t.cursors, id)
	}
}

func (t *transaction) closeAllCursors() {
	for id := range t.cursors {
		t.closeCursor(id)
	}
}

// start runs the statement up to the evaluation of its first row.
func (c *cursor) start(w *worker) (isSuspended bool) {
	var ctx context.Context
	ctx, c.cancel = context.WithCancelCause(&w.task)
	engine, txn := w.server.config.Engine, w.txn
	c.err = nil
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		waitForFetch := func() (kv.Savepoint, error) { return c.position, c.suspend() }
		request := sql.Request{Parameters: c.parameters, Rows: c, WaitForFetch: waitForFetch}
		c.result, c.err = engine.Execute(ctx, txn, &c.session, c.statement, request)
	})
	return c.runOn(w)
}

// runOn resumes the statement as a part of the request of w.
func (c *cursor) runOn(w *worker) (isSuspended bool) {
	ctx, cancel := w.ctx, c.cancel
	defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	w.output.columns, w.output.formats = c.statement.Columns, c.formats
	c.session, c.output = w.session, &w.output
	w.runningCursor = c
	defer func() { w.runningCursor = nil }()
	_, isSuspended = c.resume()
	w.session, c.session = c.session, sql.Session{}
	return isSuspended
}

func (c *cursor) suspend() error {
	if !c.yield(struct{}{}) {
		return context.Canceled
	}
	return nil
}

// AddRow implements sql.RowSink.
func (c *cursor) AddRow(row []types.Value, environment types.Environment) error {
	c.remainingRowCount--
	if err := c.output.AddRow(row, environment); err != nil || c.remainingRowCount > 0 {
		return err
	}
	return c.suspend()
}
