package session

import (
	"cmp"
	"context"
	"errors"
	"time"

	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

// cancelledConfirmTimeout bounds the delay of a cancellation by the results of earlier statements.
const cancelledConfirmTimeout = 500 * time.Millisecond

// newFailureReply reports err in place of all buffered output that cannot be confirmed.
func (w *worker) newFailureReply(err error) *protocol.Reply {
	if isTransactionError(err) || !w.isCancelled() {
		w.session.Locks.Held = w.statementLocks
	} else if w.nextStep == len(w.request.Steps) { // the client cannot tell that the statement had completed
		w.session.Locks.UndoAcquisitions(w.statementLocks)
	}
	_ = w.output.waitForCall() // an aborted transaction's reply is not awaited
	if isTransactionError(err) {
		w.output.truncate(0)
		w.savepoints = w.savepoints[:0]
	} else {
		w.output.truncate(w.confirmCompletedSteps())
	}
	if cause := context.Cause(w.ctx); cause != nil && !errors.Is(err, kv.ErrInDoubt) {
		err = cause
	}
	return w.setError(w.buildReply(protocol.Reply_OPEN), err)
}

// isCancelled reports whether a cancellation or statement_timeout has interrupted the request.
func (w *worker) isCancelled() bool {
	return sqlerr.GetCode(context.Cause(w.ctx)) == sqlerr.QueryCanceled
}

// confirmCompletedSteps returns the number of buffered results that may precede the error of a cancelled step.
func (w *worker) confirmCompletedSteps() (resultCount int) {
	resultCount = w.output.resultCount
	if resultCount > 0 && !w.output.getCurrentResult().IsComplete {
		resultCount--
	}
	if resultCount == 0 || w.nextStep == len(w.request.Steps) || !w.isCancelled() {
		return 0
	}
	ctx, cancel := context.WithTimeout(&w.task, cancelledConfirmTimeout)
	defer cancel()
	if err := w.txn.Confirm(ctx); err != nil {
		if isTransactionError(err) {
			w.savepoints = w.savepoints[:0]
		}
		return 0
	}
	return resultCount
}

// setError adds err to reply. The transaction stays open only if the client can return to a savepoint.
func (w *worker) setError(reply *protocol.Reply, err error) *protocol.Reply {
	report := w.server.config.Engine.ConvertError(w.txn, &w.session, err)
	if report.Position > 0 && w.nextStep < len(w.request.Steps) {
		report.Position += int(w.request.Steps[w.nextStep].PositionOffset)
	}
	report.Severity = ""
	reply.Error, reply.ErrorCode = pgwire.AppendError(nil, report), cmp.Or(report.Code, sqlerr.InternalError)
	reply.IsRaisedError = report.Routine == sqlerr.RaiseRoutine
	reply.IsBindError = w.isBinding && w.output.resultCount > 0 && !w.output.getCurrentResult().IsComplete
	w.isFailed = true
	// As in PostgreSQL, the failed subtransaction ends at once. After an error, ROLLBACK TO gets the same one.
	if len(w.savepoints) > 0 {
		_ = w.rollBackToLastSavepoint()
	} else {
		reply.State = protocol.Reply_ABORTED
	}
	return reply
}

// isTransactionError reports whether err ends the transaction, whatever its savepoints, and says nothing
// about data. An internal error, such as a panic, leaves the transaction in an unknown state, unless a routine has raised it.
func isTransactionError(err error) bool {
	_, isRetry := errors.AsType[*kv.RetryError](err)
	_, isRedirect := errors.AsType[*kv.RedirectError](err)
	_, isUnconfirmed := errors.AsType[outputError](err)
	report := sqlerr.Convert(err)
	return isRetry || isRedirect || isUnconfirmed || report.Code == sqlerr.InternalError && report.Routine != sqlerr.RaiseRoutine
}
