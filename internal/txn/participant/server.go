package participant

import (
	"errors"
	sync "sync"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// Register adds the handlers through which other nodes reach this node's participants. Config.Pool must use them too.
func (e *Engine) Register(handlers *rpc.Handlers) {
	rpc.HandleEncoded(handlers, wire.MethodOperate, e.handleOperation)
	rpc.HandleInline(handlers, wire.MethodOutcome, e.handleOutcome)
	rpc.HandleInline(handlers, wire.MethodNotifyPrepare, e.handlePrepareNotice)
	rpc.HandleInline(handlers, wire.MethodCancel, e.handleCancellation)
	rpc.HandleInline(handlers, wire.MethodProbe, e.handleProbe)
	rpc.HandleInline(handlers, wire.MethodDeclareWaiters, e.handleWaitDeclaration)
	rpc.HandleInline(handlers, vote.MethodQuery, e.handleVoteQuery)
	rpc.HandleInline(handlers, wire.MethodReportIdle, e.handleIdleReport)
	rpc.HandleInline(handlers, wire.MethodPrefetch, e.handlePrefetch)
	rpc.HandleInline(handlers, wire.MethodRetainVersions, e.handleRetention)
	rpc.HandleInline(handlers, wire.MethodReadLease, e.handleReadLeaseRequest)
	rpc.HandleInline(handlers, wire.MethodListExclusions, e.handleExclusionQuery)
	rpc.HandleInline(handlers, vote.MethodRevoke, e.handleRevocation)
}

// abortedParticipant keeps the cause of an abort for the coordinator's next operation.
type abortedParticipant struct {
	conn    *rpc.Conn
	failure *kv.RetryError
}

// remoteOperation is an operation from a coordinator on another node.
type remoteOperation struct {
	call    rpc.Request
	op      *decodedRequest
	result  *wire.Result
	arrival time.Time
}

// handleOperation runs on the connection's reader, so outcomes and vote queries wait only for operations that need no admission.
func (e *Engine) handleOperation(call rpc.Request, payload []byte) {
	op, err := decodeRequest(payload, e.Node)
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
func (e *Engine) startOperation(call rpc.Request, decoded *decodedRequest) *remoteTask {
	op := &decoded.request
	id, next := vote.TransactionID{Coordinator: op.Coordinator, Start: op.Start}, remoteOperation{call, decoded, &wire.Result{Node: e.Node}, call.Conn.GetReadTime()}
	var added *participant
	if op.IsFirst {
		added = &participant{engine: e, id: id, conn: call.Conn, sessionID: op.SessionId}
	}
	e.mu.LockCentral()
	p := e.distributed[id]
	if p == nil && op.IsFirst && op.Kind == wire.Operation_PREPARE && op.Start <= e.refusedThrough {
		e.mu.Unlock()
		failOperation(next.result, wire.ErrSpeculation)
		call.Reply(next.result)
		return nil
	} else if p == nil && op.IsFirst {
		p = added
		p.owner.Priority, p.owner.IsInternal = op.Priority, op.IsInternal
		e.distributed[id] = p
		e.Clock.Observe(op.Snapshot)
		p.start()
		if op.ProofStart != 0 {
			p.proofStart = min(p.proofStart, op.ProofStart)
		}
	}
	switch {
	case p == nil:
		failOperation(next.result, e.aborted[id].failure)
		e.mu.Unlock()
		call.Reply(next.result)
	case p.conn != call.Conn || p.isPrepared() || p.isRunning:
		e.mu.Unlock()
		call.Fail(wire.ErrInvalidOperation)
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
	if err := p.runOperation(current.call.Conn.Context(), &current.op.request, current.result, blocker{isMiss: isMiss, needsCentral: !isMiss}); err != nil {
		setResultError(current.result, err)
	}
	p.replyAndUnlock(current)
}

func setResultError(result *wire.Result, err error) {
	result.Status, result.Detail = wire.Result_FAILED, err.Error()
	if errors.Is(err, kv.ErrStoreFull) {
		result.Status = wire.Result_STORE_FULL
	}
}

// replyAndUnlock ends an operation, and releases the central mutex and finished.op. Rows are encoded outside the mutex.
func (p *participant) replyAndUnlock(finished remoteOperation) {
	e, isPrepare := p.engine, finished.op.Kind == wire.Operation_PREPARE
	p.finishOperation(finished.result)
	barrier := p.getBarrier()
	if isPrepare {
		p.replyToPrepare(finished)
	}
	p.replyToPendingQueries()
	e.mu.Unlock()
	if !isPrepare {
		e.sendResult(finished, barrier)
	}
	if e.Switches.IsEnabled(tuning.ObjectPools) {
		finished.op.release()
	}
}

func (p *participant) replyToPrepare(finished remoteOperation) {
	e, call, result := p.engine, finished.call, finished.result
	result.CpuNanos = finished.getUnassignedNanos()
	if result.Status != wire.Result_OK {
		e.Statistics.RefusedPrepares.Add(1)
		p.end(wire.ErrEnded)
		call.Reply(result)
		return
	}
	result.AllowsEarlyReply = p.allowsEarlyReply
	p.notifyCoordinator(func(timestamp hlc.Timestamp) {
		result.Timestamp = timestamp
		result.WriterNanos += finished.getUnassignedNanos()
		if timestamp == 0 {
			failOperation(result, p.failure)
			call.Reply(result)
		} else {
			e.sendResultWhenDurable(finished, wal.Barrier{Stamp: p.proposal})
		}
	})
}

// sendResult replies to an operation other than a prepare. It needs no lock.
func (e *Engine) sendResult(finished remoteOperation, barrier wal.Barrier) {
	call, op, result := finished.call, finished.op, finished.result
	if op.Kind == wire.Operation_GET || op.Kind == wire.Operation_CLAIM {
		for index, value := range result.Values {
			if value == nil {
				result.Absent = append(result.Absent, uint32(index))
			}
		}
	}
	result.Timestamp = e.Clock.Now()
	result.CpuNanos = finished.getUnassignedNanos()
	switch {
	case result.Status == wire.Result_OK && op.Kind == wire.Operation_CONFIRM:
		e.sendResultWhenDurable(finished, barrier)
	case op.ConfirmsResult && wire.IsAccess(op.Kind):
		result.IsConfirmed = true
		e.sendResultWhenDurable(finished, barrier)
	default:
		result.IsConfirmed = e.Log.IsSatisfied(barrier)
		call.Reply(result)
		if op.Kind == wire.Operation_SCAN {
			releaseScanResult(result)
		}
	}
}

func (e *Engine) handleOutcome(call rpc.Request, outcome *wire.Outcome) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	id := vote.TransactionID{Coordinator: outcome.Coordinator, Start: outcome.Start}
	if p := e.distributed[id]; p != nil && (p.conn == call.Conn || outcome.CommitTimestamp != 0) {
		p.applyOutcome(outcome.CommitTimestamp, wire.ErrEnded)
		if p.isPrepared() {
			p.outcomeCallbacks = append(p.outcomeCallbacks, func() { call.Reply(nil) })
			return
		}
	}
	delete(e.aborted, id)
	call.Reply(nil)
}

func (e *Engine) handleCancellation(call rpc.Request, cancellation *wire.Cancellation) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	p := e.distributed[vote.TransactionID{Coordinator: cancellation.Coordinator, Start: cancellation.Start}]
	if p == nil || p.conn != call.Conn {
		return
	}
	p.isCancelled = true
	p.Wake()
}

// scanResultPool holds results whose Keys and Values have the capacity for a batch.
var scanResultPool = sync.Pool{New: func() any { return &wire.Result{} }}

// releaseScanResult requires that result has been sent.
func releaseScanResult(result *wire.Result) {
	clear(result.Keys)
	clear(result.Values)
	*result = wire.Result{Keys: result.Keys[:0], Values: result.Values[:0]}
	scanResultPool.Put(result)
}
