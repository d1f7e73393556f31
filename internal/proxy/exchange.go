package proxy

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/admission"
	"spate/internal/base/delay"
	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// maxRedirects is how often nodes may redirect a request before the next one must run it.
	maxRedirects = 3
	// maxReruns bounds how often a request runs again after its node was lost.
	maxReruns = 3
	// maxNodeExits bounds the nodes that a request can end, should it crash each node that runs it.
	maxNodeExits = 2
	// latencySamplePeriod keeps the shared histogram off the path of most requests.
	latencySamplePeriod = 16
)

var (
	errUnavailable = &kv.RetryError{Cause: kv.Move, Detail: "no node is available for the partition"}
	// errNodeLost means that the transaction did not and will not commit.
	errNodeLost = &kv.RetryError{Cause: kv.Move, Detail: "the node that ran the transaction was lost"}
)

// exchange is a client's current request to a node, and the buffers that its requests reuse.
type exchange struct {
	request protocol.Request
	reply   pooledReply
	// notifyDone ends a call. If isSentAhead, it sets callErr and hasResponse, and wakes the client. Otherwise it sends to done.
	notifyDone  func(error)
	isSentAhead bool
	hasResponse atomic.Bool
	callErr     error
	done        chan error
	// firstSlot is a lower bound on the slot that holds the commit record of the call.
	firstSlot uint64
	start     time.Time
	timer     requestTimer
	// wokenAt is when Wake last queued the client.
	wokenAt time.Time

	route []byte
	// predictor predicted route, and is nil if the request has none. literalTypes holds the types of the literals that
	// take the place of parameters.
	predictor    *routePredictor
	literalTypes []*types.Type
	// hasDelivered is set once the client may have seen output of the request.
	hasDelivered bool
	// hasCopyInput is set once the request has asked the client for the data of a COPY.
	hasCopyInput bool
	// retryState passes from a transaction that had a conflict to the client's next one.
	retryState *protocol.RetryState
	// lostResponseGap is link.responseGapNanos of the last node that was lost, plus a lookup that ended before its recovery.
	// With isReplayOfLoss, the next request has waited that long (I12).
	lostResponseGap time.Duration
	isReplayOfLoss  bool
	attempts        attemptHistory

	// Other goroutines set isCancelled, and then send to cancelled, which wakes a request that waits for a node.
	isCancelled atomic.Bool
	cancelled   chan struct{}
	// timeout is set within runWithTimeout, and isTimedOut once it has cancelled the request.
	timeout    <-chan time.Time
	isTimedOut bool
	// mu guards the call that a CancelRequest interrupts.
	mu          sync.Mutex
	link        *link
	transaction uint64
	// waiter is set while the request waits for a credit.
	waiter *admission.Waiter
}

func (c *client) initializeExchange() {
	e := &c.exchange
	e.done = make(chan error, 1)
	e.cancelled = make(chan struct{}, 1)
	e.notifyDone = func(err error) {
		if !e.isSentAhead {
			e.done <- err
			return
		}
		e.callErr = err
		e.hasResponse.Store(true)
		c.Wake()
	}
}

// sendAhead sends the batch that finishRequest would send, if that needs no wait, and sets isSentAhead.
func (c *client) sendAhead() bool {
	e, t := &c.exchange, &c.transaction
	if c.checkInterrupt() != nil || c.batch.isEmpty() || c.batch.isLarge() || t.isLost || t.restoresSavepoint || c.portals.streaming != nil || t.hasHeldCursors {
		return false
	} else if t.link != nil && !t.link.isUsable() { // sendLaterRequest must know that the request was not sent
		return false
	}
	c.buildRequest(!t.isExplicit)
	if t.link == nil {
		l := c.proxy.router.findLink(&e.request)
		if l == nil {
			e.attempts.isMatched = c.batch.firstExecute > 0
			return false
		}
		c.beginTransaction(l)
	}
	if t.isExplicit {
		c.proxy.pacer.openCount.Add(1)
	}
	c.proxy.pacer.awaitingCount.Add(1)
	e.isSentAhead = true
	c.startCall(nil)
	return true
}

// buildRequest makes the batch the current request.
func (c *client) buildRequest(isLast bool) {
	e, t := &c.exchange, &c.transaction
	e.hasDelivered, e.hasCopyInput = false, false
	e.predictor = nil
	e.start = time.Now()
	e.timer.startRequest(e.start)
	e.request = protocol.Request{
		Transaction: t.id, IsFirst: t.link == nil, IsLast: isLast, Steps: c.batch.messages, Sequences: c.sequences, Locks: c.locks.held,
		IsBlock: t.isExplicit || t.isImplicitBlock, Placement: protocol.Placement_THIS_NODE, ProcessId: c.processID,
		KeptSavepoints: uint32(t.keptSavepoints), SavepointCount: uint32(len(t.savepoints)), RestoresSavepoint: t.restoresSavepoint,
		LockOwner: c.locks.owner.ID, LockGeneration: uint32(c.locks.owner.Generation),
		IsSameMessage: t.isSameMessage, HiddenSettingsBytes: uint32(c.settings.CountHiddenBytes()),
	}
	if e.request.IsFirst {
		e.request.Snapshot = t.importedSnapshot
	}
	t.isSameMessage = t.isSameMessage || c.batch.firstExecute > 0
	e.request.ClosedCursors = c.portals.closedCursors
	c.portals.closedCursors, t.restoresSavepoint = nil, false
	switch {
	case t.link != nil:
		e.request.ForbidsWrites = isLast && !t.hasWrites && c.batch.looksReadOnly()
	case c.batch.firstExecute == 0:
		// Descriptions alone must not tie the transaction to a node that does not own its keys.
		e.request.IsLast = true
		e.request.SavepointCount = 0
		e.request.Placement = protocol.Placement_ANY_NODE
	default:
		c.matchRefusal()
		e.request.IsRetry = !e.attempts.firstStart.IsZero()
		e.request.IsReported = e.request.IsRetry // a backlog is no burst
		e.request.RetryState = e.retryState
		if t.isExplicit {
			e.request.TransactionAgeNanos = int64(e.start.Sub(t.beganAt))
		}
		if e.isReplayOfLoss {
			e.start, e.request.WaitedNanos, e.isReplayOfLoss = e.start.Add(-e.lostResponseGap), int64(e.lostResponseGap), false
		}
		c.predictRoute(&c.batch.steps[c.batch.firstExecute-1])
	}
}

// sendRequest sends the batch, unless sendAhead has, and returns its first reply, which is valid until the next call.
func (c *client) sendRequest(isLast bool) (*protocol.Reply, error) {
	e := &c.exchange
	if l := c.transaction.link; l != nil && c.batch.isLarge() {
		if err := c.reserveNodeMemory(l); err != nil {
			return nil, err
		}
	}
	if !e.isSentAhead {
		c.buildRequest(isLast)
	}
	if rand.Uint32()%latencySamplePeriod == 0 {
		defer c.proxy.Counters.Latency.RecordSince(e.start)
	}
	defer e.timer.endRequest(&c.proxy.Counters.Delays)
	if !e.request.IsFirst {
		return c.sendLaterRequest()
	}
	reply, err := c.sendFirstRequest()
	if len(e.request.ResumeToken) > 0 && (isRetryableFailure(reply) || errors.As(err, new(*kv.RetryError))) {
		c.loseTransaction()
		return nil, sqlerr.Convert(kv.ErrInDoubt).WithDetail("The statement was interrupted after it had committed some of its transactions.")
	}
	if err == nil && e.request.NeedsAnchorRoute && (len(reply.Error) == 0 || len(reply.Route) > 0) {
		c.trainRoutePredictor(reply)
	}
	return reply, err
}

// sendLaterRequest continues a READ ONLY transaction on another node if its own is lost.
func (c *client) sendLaterRequest() (*protocol.Reply, error) {
	e, t := &c.exchange, &c.transaction
	l, snapshot, isLast := t.link, t.snapshot, e.request.IsLast
	isSent := e.isSentAhead || l.isUsable()
	if reader := c.idleReader.Load(); reader != nil && snapshot != nil {
		snapshot.IsGlobal = reader.isGlobal.Load()
	}
	t.snapshot = nil
	reply, err := c.callNode(nil)
	if snapshot == nil || !errors.Is(err, errNodeLost) || isSent && c.mayHaveEndedNode(l) {
		return reply, err
	}
	waited := min(time.Since(e.start), time.Duration(l.responseGapNanos.Load()))
	t.isSameMessage = e.request.IsSameMessage
	timer := e.timer
	c.buildRequest(isLast)
	e.timer = timer
	e.request.IsLast, e.request.SavepointCount, e.request.Snapshot = isLast, uint32(len(t.savepoints)), snapshot
	e.start, e.request.WaitedNanos = e.start.Add(-waited), int64(waited)
	reply, err = c.sendFirstRequest()
	t.isLost = err != nil
	return reply, err
}

func (c *client) beginTransaction(l *link) {
	t := &c.transaction
	t.link = l
	t.id = l.lastTransaction.Add(1)
	c.exchange.request.Transaction = t.id
}

// continueRequest returns the reply that follows a partial one.
func (c *client) continueRequest(continuation *protocol.Continuation) (*protocol.Reply, error) {
	e := &c.exchange
	e.hasDelivered, e.hasCopyInput = true, e.hasCopyInput || e.reply.GetState() == protocol.Reply_NEEDS_INPUT
	e.request.ForbidsWrites = e.request.ForbidsWrites && !e.reply.GetMayWrite()
	continuation.Transaction = c.transaction.id
	return c.callNode(continuation)
}

// startCall sends continuation, or the request if that is nil, on the transaction's link. notifyDone follows.
func (c *client) startCall(continuation *protocol.Continuation) {
	e, l := &c.exchange, c.transaction.link
	// The commit follows this call, so its record cannot be in a slot that is durable now.
	e.firstSlot = l.durableSlot.Load()
	if !l.isUsable() {
		e.notifyDone(errNodeLost)
		return
	}
	e.reply.release()
	switch {
	case continuation != nil:
		l.sendContinuation(continuation, &e.reply, e.notifyDone)
	case e.request.IsFirst && c.batch.firstExecute > 0 && l.sender.NeedsCredit(c.batch.size):
		c.sendWithCredit()
		return
	default:
		c.sendOnLink(l)
	}
	c.setCancelTarget(l, c.transaction.id)
}

func (c *client) sendOnLink(l *link) {
	e := &c.exchange
	c.proxy.Counters.Requests.Add(1)
	l.sendRequest(&e.request, c.batch.queries, c.settings.Current, &e.reply, e.notifyDone)
}

// callNode returns the reply to the call that sendAhead has started, or else to a new one. After an error the
// transaction has no link, and only kv.ErrInDoubt leaves its outcome open (I11).
func (c *client) callNode(continuation *protocol.Continuation) (*protocol.Reply, error) {
	e, t := &c.exchange, &c.transaction
	l, err := t.link, e.callErr
	if e.isSentAhead {
		e.isSentAhead = false
		e.hasResponse.Store(false)
	} else {
		c.startCall(continuation)
		err = c.waitForReply()
	}
	c.setCancelTarget(nil, 0)
	e.timer.endCall(l.peer.Node, time.Duration(e.request.HeldNanos), e.reply.Reply, err)
	if err == nil && e.reply.State != protocol.Reply_IN_DOUBT {
		l.recordReply(e.reply.DurableSlot, e.reply.IsRestricted)
		c.applySessionState(l, e.reply.Reply)
		return e.reply.Reply, nil
	}
	e.lostResponseGap = min(time.Since(e.start), time.Duration(l.responseGapNanos.Load()))
	if unsent, ok := errors.AsType[unsentError](err); ok {
		c.loseTransaction()
		return nil, unsent.cause
	}
	l.close()
	c.loseTransaction()
	defer c.releaseLostLocks(c.locks.owner.Generation) // after the lookup, which gives the session the locks of a commit
	c.locks.owner.Generation++
	e.request.LockGeneration = uint32(c.locks.owner.Generation)
	if errors.Is(err, errNodeLost) || !e.request.IsLast || e.request.ForbidsWrites || e.request.IsFirst && c.batch.firstExecute == 0 {
		return nil, errNodeLost
	}
	c.proxy.Counters.Lookups.Add(1)
	defer e.timer.endInterval(delay.Retry)
	lookupStart := time.Now()
	pending := c.proxy.router.startLookup(l, t.id, e.firstSlot)
	switch outcome, precedesRecovery := c.waitForOutcome(pending, lookupStart.Add(protocol.MaxPartitionWait-e.lostResponseGap)); outcome.GetStatus() {
	case cluster.LookupResponse_NOT_COMMITTED:
		if precedesRecovery {
			e.lostResponseGap += time.Since(lookupStart)
		}
		return nil, errNodeLost
	case cluster.LookupResponse_COMMITTED:
		err := e.reply.UnmarshalVT(outcome.Result)
		if err != nil || e.reply.State != protocol.Reply_COMMITTED && e.reply.State != protocol.Reply_REDIRECTED {
			return nil, sqlerr.Convert(kv.ErrInDoubt).WithDetail("The transaction committed, but its result was too large to be kept.")
		}
		c.applySessionState(l, e.reply.Reply)
		return e.reply.Reply, nil
	case cluster.LookupResponse_UNKNOWN:
	}
	return nil, kv.ErrInDoubt
}

// applySessionState records the changes in a reply on l that no rollback undoes.
func (c *client) applySessionState(l *link, reply *protocol.Reply) {
	c.applyLocks(l, reply.Locks)
	if reply.HasIrreversibleEffect {
		c.flushCount++ // like output that the client has seen, it invalidates each replayPoint
	}
	if reply.Sequences != nil {
		c.sequences = reply.Sequences
	}
}

// applyLastReply records how a request has ended, and returns its error.
func (c *client) applyLastReply(reply *protocol.Reply) error {
	t := &c.transaction
	if c.exchange.request.RetryState != nil || reply.RetryState != nil {
		c.exchange.retryState = reply.RetryState
	}
	switch reply.State {
	case protocol.Reply_OPEN:
		t.hasWrites, t.snapshot = reply.MayWrite, reply.Snapshot.CloneVT()
		var reader *idleReader
		if t.snapshot != nil && t.link != nil {
			reader = &idleReader{link: t.link, lockOwner: c.locks.owner.ID, snapshot: t.snapshot.Timestamp, repliedAt: time.Now()}
			reader.isGlobal.Store(t.snapshot.IsGlobal)
		}
		c.idleReader.Store(reader)
	case protocol.Reply_COMMITTED:
		t.link = nil
	default:
		c.loseTransaction()
	}
	if len(reply.Error) > 0 {
		isRetryable := isRetryableFailure(reply)
		return &nodeError{
			code: reply.ErrorCode, message: reply.Error, isRaised: reply.IsRaisedError,
			isConflict: isRetryable && reply.RetryState != nil, isRerunnable: isRetryable && reply.IsRerunnable,
		}
	}
	return nil
}

// isRetryableFailure accepts a nil reply.
func isRetryableFailure(reply *protocol.Reply) bool {
	return reply.GetErrorCode() == sqlerr.SerializationFailure && !reply.GetIsRaisedError()
}

// abandonRequest rolls back a transaction whose output cannot be delivered because of err.
func (c *client) abandonRequest(err error) error {
	if c.exchange.reply.GetState() == protocol.Reply_COMMITTED {
		c.transaction.link = nil
		return sqlerr.Convert(kv.ErrInDoubt).WithDetail("The transaction committed, but its result was not delivered: %s.", err)
	}
	c.rollBackOnNode()
	c.transaction.isLost = true
	return err
}

// loseTransaction records that the node has ended the transaction. Savepoints from before its first
// request stay usable, unless the client has seen rows that are no longer validated.
func (c *client) loseTransaction() {
	t, e := &c.transaction, &c.exchange
	t.link, t.keptSavepoints = nil, 0
	c.idleReader.Store(nil)
	t.isLost = t.isLost || !e.request.IsFirst || e.hasDelivered || e.request.Snapshot != nil
}

// rollBackOnNode ends the transaction at its node, if it has one.
func (c *client) rollBackOnNode() {
	c.idleReader.Store(nil)
	if t := &c.transaction; t.link != nil {
		t.link.rollBack(t.id)
		t.link = nil
		t.keptSavepoints = 0
		c.portals.streaming = nil
	}
}
