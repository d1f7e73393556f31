package txn

import (
	"spate/internal/base/hlc"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/rpc"
)

// Register adds the handlers through which other nodes reach this node's participants. Config.Pool must use them too.
func (e *Engine) Register(handlers *rpc.Handlers) {
	e.senders.Register(handlers)
	rpc.HandleInline(handlers, methodOperate, e.handleOperation)
	rpc.HandleInline(handlers, methodOutcome, e.handleOutcome)
	rpc.HandleInline(handlers, methodCancel, e.handleCancellation)
	rpc.HandleInline(handlers, methodProbe, e.handleProbe)
	rpc.HandleInline(handlers, methodDeclareWaiters, e.handleWaitDeclaration)
	rpc.HandleInline(handlers, vote.MethodQuery, e.handleVoteQuery)
	rpc.HandleInline(handlers, methodReportIdle, e.handleIdleReport)
	rpc.HandleInline(handlers, methodPrefetch, e.handlePrefetch)
	rpc.HandleInline(handlers, methodReadClock, e.handleClockRequest)
	rpc.HandleInline(handlers, methodRetainVersions, e.handleRetention)
	rpc.Handle(handlers, methodCallProcedure, e.runProcedure)
	rpc.Handle(handlers, methodCallInTenure, e.handleTenureCall)
	rpc.Handle(handlers, methodAnnounceTenure, e.handleTenureAnnouncement)
	rpc.HandleInline(handlers, methodReadLease, e.handleReadLeaseRequest)
	rpc.HandleInline(handlers, vote.MethodRevoke, e.handleRevocation)
}

// abortedParticipant keeps the cause of an abort for the coordinator's next operation.
type abortedParticipant struct {
	conn    *rpc.Conn
	failure *kv.RetryError
}

// remoteOperation is an operation from a coordinator on another node.
type remoteOperation struct {
	call   rpc.Request
	op     *request
	result *Result
}

// handleOperation runs on the connection's reader, so outcomes and vote queries wait only for operations that need no admission.
func (e *Engine) handleOperation(call rpc.Request, operation *Operation) {
	op, err := decodeRequest(operation, e.Node)
	if err != nil {
		call.Fail(err)
		return
	}
	e.Clock.Observe(op.BufferedSince)
	if task := e.startOperation(call, op); task != nil {
		task.submit()
	}
}

// startOperation runs op, on a new goroutine if it must wait, or returns the task that will.
func (e *Engine) startOperation(call rpc.Request, op *request) *remoteTask {
	id, next := vote.TransactionID{Coordinator: op.Coordinator, Start: op.Start}, remoteOperation{call, op, &Result{}}
	var added *participant
	if op.IsFirst {
		added = &participant{engine: e, id: id, conn: call.Conn}
	}
	e.mu.LockCentral()
	p := e.distributed[id]
	if p == nil && op.IsFirst && op.Kind == Operation_PREPARE && op.Start <= e.refusedThrough {
		e.mu.Unlock()
		next.result.fail(errSpeculation)
		call.Reply(next.result)
		return nil
	} else if p == nil && op.IsFirst {
		p = added
		p.owner.Priority, p.owner.IsInternal = op.Priority, op.IsInternal
		e.distributed[id] = p
		e.Clock.Observe(op.Snapshot)
		p.start()
	}
	switch {
	case p == nil:
		next.result.fail(e.aborted[id].failure)
		e.mu.Unlock()
		call.Reply(next.result)
	case p.conn != call.Conn || p.isPrepared() || p.isRunning:
		e.mu.Unlock()
		call.Fail(errInvalidOperation)
	case op.needsAdmission():
		p.orderOperation(op)
		p.beginOperation(op)
		p.allowLatchOnlySteps()
		e.mu.Unlock()
		return &remoteTask{remoteOperation: next, participant: p}
	default:
		p.orderOperation(op)
		p.beginOperation(op)
		remaining := p.stepOutsideCentral(op, next.result)
		if remaining.needsCentral {
			remaining = p.stepPreceding(op, next.result)
		}
		if remaining.isZero() {
			p.replyAndUnlock(next)
		} else {
			e.mu.Unlock()
			go p.completeOperation(next, remaining.isMiss)
		}
	}
	return nil
}

// completeOperation runs the rest of an operation that must wait.
func (p *participant) completeOperation(current remoteOperation, isMiss bool) {
	p.engine.mu.LockCentral()
	if err := p.runOperation(current.call.Conn.Context(), current.op, current.result, blocker{isMiss: isMiss, needsCentral: !isMiss}); err != nil {
		current.result.Status = Result_FAILED
		current.result.Detail = err.Error()
	}
	p.replyAndUnlock(current)
}

// replyAndUnlock ends an operation and releases the central mutex. Rows are encoded outside it.
func (p *participant) replyAndUnlock(finished remoteOperation) {
	e, isPrepare := p.engine, finished.op.Kind == Operation_PREPARE
	p.finishOperation(finished.result)
	barrier := p.getBarrier()
	if isPrepare {
		p.replyToPrepare(finished.call, finished.result)
	}
	p.answerPendingQueries()
	e.mu.Unlock()
	if !isPrepare {
		e.sendResult(finished, barrier)
	}
}

func (p *participant) replyToPrepare(call rpc.Request, result *Result) {
	e := p.engine
	if result.Status != Result_OK {
		e.Statistics.RefusedPrepares.Add(1)
		p.end(errEnded)
		call.Reply(result)
		return
	}
	p.notifyCoordinator(func(timestamp hlc.Timestamp) {
		result.Timestamp = timestamp
		if timestamp == 0 {
			result.fail(p.failure)
			call.Reply(result)
		} else {
			e.replyWhenDurable(call, wal.Barrier{Stamp: p.proposal}, result)
		}
	})
}

// sendResult replies to an operation other than a prepare. It needs no lock.
func (e *Engine) sendResult(finished remoteOperation, barrier wal.Barrier) {
	call, op, result := finished.call, finished.op, finished.result
	if op.Kind == Operation_GET || op.Kind == Operation_CLAIM {
		for index, value := range result.Values {
			if value == nil {
				result.Absent = append(result.Absent, uint32(index))
			}
		}
	}
	result.Timestamp = e.Clock.Now()
	switch {
	case result.Status == Result_OK && op.Kind == Operation_CONFIRM:
		e.replyWhenDurable(call, barrier, result)
	case op.ConfirmsResult && isAccess(op.Kind):
		result.IsConfirmed = true
		e.replyWhenDurable(call, barrier, result)
	default:
		result.IsConfirmed = e.Log.IsSatisfied(barrier)
		call.Reply(result)
		if op.Kind == Operation_SCAN {
			releaseScanResult(result)
		}
	}
}

func (e *Engine) handleOutcome(call rpc.Request, outcome *Outcome) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	id := vote.TransactionID{Coordinator: outcome.Coordinator, Start: outcome.Start}
	if p := e.distributed[id]; p != nil && (p.conn == call.Conn || outcome.CommitTimestamp != 0) {
		p.applyOutcome(outcome.CommitTimestamp, errEnded)
		if p.isPrepared() {
			p.outcomeCallbacks = append(p.outcomeCallbacks, func() { call.Reply(nil) })
			return
		}
	}
	delete(e.aborted, id)
	call.Reply(nil)
}
