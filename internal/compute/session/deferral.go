package session

import (
	"context"
	"errors"
	"slices"

	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/protocol"
)

// deferredReply is the last reply of a request that only waits for storage. No worker waits with it, so a few
// workers run all requests, and their stacks and buffers stay in the CPU's cache. See journal/decisions/cpu-warm-state.md.
type deferredReply struct {
	encoded []byte
	isOpen  bool
	// isInterruptible is set unless the transaction has submitted a commit record.
	isInterruptible bool
	// isPending is guarded by link.mu. Whoever clears it sends the reply.
	isPending bool
	// retry is the error of a deferred commit after which the request runs again.
	retry error
	// resumeToken replaces that of the encoded request then.
	resumeToken []byte
	wait        delay.Span
}

// SizeVT implements rpc.Message.
func (r *deferredReply) SizeVT() int { return len(r.encoded) }

// MarshalToSizedBufferVT implements rpc.Message.
func (r *deferredReply) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, r.encoded), nil
}

// UnmarshalVT implements rpc.Message.
func (r *deferredReply) UnmarshalVT([]byte) error { return errors.ErrUnsupported }

// maxStatusBytes bounds the encoding of the fields that addStatus and addDelays set, except for rare delays.
const maxStatusBytes = 16 + delay.TypicalEncodedBytes

func appendReply(buffer []byte, reply *protocol.Reply) []byte {
	offset, size := len(buffer), reply.SizeVT()
	buffer = slices.Grow(buffer, size)[:offset+size]
	_, _ = reply.MarshalToSizedBufferVT(buffer[offset:]) // proto3 marshalling cannot fail
	return buffer
}

// allowDeferral must directly precede the Commit or Confirm that the last reply waits for. A reply is deferred only if
// it is small, and if a failure would end the transaction without touching advisory locks.
func (w *worker) allowDeferral() {
	if len(w.output.buffer) <= maxRetainedBytes && len(w.savepoints) == 0 && !w.session.Locks.IsChanged() {
		w.txn.AllowDeferral(w.canRerun())
	}
}

// recordDeferral returns err, or nil if that only says that the wait is deferred.
func (w *worker) recordDeferral(err error) error {
	w.isDeferred = errors.Is(err, kv.ErrDeferred)
	if w.isDeferred {
		return nil
	}
	return err
}

// deferReply sends reply once the deferred wait has ended. The worker must not use the transaction afterwards.
func (w *worker) deferReply(reply *protocol.Reply) {
	t := w.transaction
	deferred := deferredReply{
		encoded: appendReply(slices.Grow(t.spareReply, reply.SizeVT()+maxStatusBytes), reply), isOpen: reply.State == protocol.Reply_OPEN, isPending: true,
		resumeToken: t.request.ResumeToken, wait: t.delays.StartSpan(),
	}
	t.request, t.spareReply = nil, nil
	deferred.isInterruptible = reply.State != protocol.Reply_COMMITTED || !t.txn.GetStatistics().HasWrites
	t.call = w.output.call
	if deferred.isOpen {
		t.saveSession(&w.session)
	} else {
		t.txn.Rollback() // does nothing after a commit
		if len(t.cursors) == 0 {
			t.txn.Release()
		}
	}
	t.link.mu.Lock()
	t.deferred = deferred
	if t.ctx.Err() != nil {
		t.interruptDeferred()
	}
	t.link.mu.Unlock()
	t.txn.NotifyDeferred(t.completeDeferred)
}

// sendDeferred ends the request with the result of its deferred wait.
func (t *transaction) sendDeferred(err error) {
	t.prefetch()
	server, deferred := t.link.server, &t.deferred
	t.link.mu.Lock()
	isPending := deferred.isPending
	deferred.isPending = false
	t.link.mu.Unlock()
	if !isPending {
		return
	}
	deferred.wait.End(delay.Log)
	switch {
	case err != nil && errors.As(err, new(*kv.RetryError)):
		deferred.retry = err
		t.request, _ = decodeRequest(t.encodedRequest) // it has been decoded before
		t.request.ResumeToken = deferred.resumeToken
		go newWorker(server).serveRequest(t)
	case errors.Is(err, kv.ErrVoteTimeout):
		t.endRequest(false, true)
		server.sendReply(t.call, t.addDelays(newErrorReply(err)))
	case err != nil:
		t.endRequest(false, true)
		server.sendReply(t.call, t.addDelays(&protocol.Reply{State: protocol.Reply_IN_DOUBT}))
	default:
		// Concatenated messages decode as one. The proxy sends no request that changes t before it has the reply.
		deferred.encoded = appendReply(deferred.encoded, server.addStatus(t.addDelays(&protocol.Reply{})))
		isOpen := deferred.isOpen
		t.endRequest(isOpen, true)
		t.call.Reply(deferred)
		if !isOpen {
			t.link.recycleTransaction(t)
		}
	}
}

// interruptDeferred fails a cancelled request that has not submitted a commit record. It requires link.mu.
func (t *transaction) interruptDeferred() {
	if t.deferred.isPending && t.deferred.isInterruptible {
		t.deferred.isPending = false
		go func() {
			t.deferred.wait.End(delay.Log)
			t.endRequest(false, true)
			t.link.server.sendReply(t.call, t.addDelays(newErrorReply(context.Cause(t.ctx))))
		}()
	}
}
