package session

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/delay"
	"spate/internal/base/fifo"
	"spate/internal/base/quota"
	"spate/internal/base/slab"
	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/rpc"
	"spate/internal/sql"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxUnresponsiveIntervals is how many ping intervals a proxy may stay unresponsive before its transactions are
// rolled back, so that a paused proxy does not hold locks.
const maxUnresponsiveIntervals = 4

// abandonedTransactionTimeout is the idle time after which an open transaction no longer postpones a scale-in.
const abandonedTransactionTimeout = 5 * time.Minute

// stopQueryDelay lets the query of a closed portal stop between two rows, before it is cancelled within an operation.
const stopQueryDelay = 250 * time.Millisecond

var errRolledBack = &kv.RetryError{Cause: kv.Move, Detail: "the transaction was rolled back on its node"}

// link is the state of one proxy's connection.
type link struct {
	server *Server
	conn   *rpc.Conn
	id     uint64
	// ended is closed when no request is running or can still start.
	ended                 chan struct{}
	unresponsiveIntervals atomic.Int32
	// locks maps tokens to *heldLock.
	locks sync.Map
	// rowMemory holds the large rows that are encoded and not yet queued on conn.
	rowMemory *quota.Pool

	// Only the connection's reader uses this group.
	payloads     slab.Slab
	statements   [protocol.StatementSlotCount]*statement
	settings     [protocol.SettingsSlotCount]*settings.Settings
	reservations map[uint64]context.CancelFunc

	mu           sync.Mutex
	isClosed     bool
	transactions fifo.Map[*transaction]
	// spareTransactions holds the results of recycleTransaction.
	spareTransactions []*transaction
}

// transaction is a client's transaction and its current request.
type transaction struct {
	link *link
	id   uint64

	// The fields of this group are guarded by link.mu. While isRunning, only endRequest ends the transaction.
	isRunning bool
	isAborted bool
	// idleSince is when the transaction began to wait for its client. It is zero while a request makes progress.
	idleSince    time.Time
	cancel       context.CancelCauseFunc
	rollbackCall rpc.Request
	// continuations is made before the first partial reply.
	continuations chan continuation
	deferred      deferredReply
	// stopQuery is set once all that remains of the request is a suspended query without side effects.
	stopQuery context.CancelFunc

	txn        kv.Txn
	savepoints []kv.Savepoint
	// isFailed is set from an error until a rollback to a savepoint, which alone undoes the writes of the failed statement.
	isFailed  bool
	conflicts conflictHistory
	// pausedSession holds the engine's state between two requests.
	pausedSession *sql.Session
	cursors       map[uint64]*cursor

	ctx  context.Context
	call rpc.Request
	// request is nil while the reply is deferred, and between two requests. requestNumber counts from 1.
	request        *protocol.Request
	encodedRequest []byte
	requestNumber  uint64
	settings       *settings.Settings
	statements     []*statement // one per step
	arrival        time.Time
	queuedAt       time.Time
	timeout        statementTimer
	*taskContext

	firstStatements [2]*statement
	progress        progress
	outcome         requestOutcome
	encodedDelays   [delay.TypicalEncodedBytes]byte
	// completeDeferred is sendDeferred. It and spareReply, an empty buffer for deferredReply.encoded, outlast recycleTransaction.
	completeDeferred func(error)
	spareReply       []byte
}

type continuation struct {
	call    rpc.Request
	message *protocol.Continuation
}

func newLink(server *Server, conn *rpc.Conn, id uint64) *link {
	rowMemory := quota.NewThrottle(int64(types.GetMaxValueSize()), types.HasMemoryForRequest)
	return &link{server: server, conn: conn, id: id, ended: make(chan struct{}), rowMemory: rowMemory, reservations: map[uint64]context.CancelFunc{}}
}

// run waits for the end of the connection, and then for that of its transactions.
func (l *link) run() {
	ticker := time.NewTicker(protocol.MaxPingInterval)
	defer ticker.Stop()
	var lastPartCount uint64
	for l.conn.Context().Err() == nil {
		select {
		case <-l.conn.Context().Done():
		case <-ticker.C:
			if partCount := l.conn.GetPartCount(); partCount != lastPartCount {
				lastPartCount = partCount
				l.unresponsiveIntervals.Store(0)
			}
			unresponsiveCount := l.unresponsiveIntervals.Add(1)
			if unresponsiveCount > maxUnresponsiveIntervals {
				if proxies := l.server.config.Proxies; proxies != nil {
					proxies.MarkUnresponsive(l.conn.Context())
				}
				l.conn.Close()
			}
		}
	}
	l.mu.Lock()
	l.isClosed = true
	for t := range l.transactions.Values {
		t.abort()
	}
	l.endIfUnused()
	l.mu.Unlock()
	<-l.ended
}

// endIfUnused requires l.mu.
func (l *link) endIfUnused() {
	if l.isClosed && l.transactions.Len() == 0 {
		close(l.ended)
	}
}

func (l *link) countTransactions() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	count, idleCutoff := 0, time.Now().Add(-abandonedTransactionTimeout)
	for t := range l.transactions.Values {
		if t.idleSince.IsZero() || t.idleSince.After(idleCutoff) {
			count++
		}
	}
	return count
}

// abort requires link.mu.
func (t *transaction) abort() {
	switch {
	case t.isAborted:
	case t.isRunning:
		t.cancel(errRolledBack)
		t.interruptDeferred()
		select { // wakes a worker that waits for the proxy
		case t.continuations <- continuation{message: &protocol.Continuation{}}:
		default:
		}
	default:
		go t.endTransaction()
	}
	t.isAborted = true
}

// endTransaction rolls back whatever has not committed, and forgets the transaction.
func (t *transaction) endTransaction() {
	t.closeAllCursors()
	if t.txn != nil {
		t.txn.Rollback()
	}
	if t.pausedSession != nil {
		t.pausedSession.DiscardDeferredChecks()
	}
	l := t.link
	l.mu.Lock()
	l.transactions.Take(t.id)
	l.endIfUnused()
	rollbackCall, continuations := t.rollbackCall, t.continuations
	l.mu.Unlock()
	select {
	case pending := <-continuations:
		l.server.sendReply(pending.call, newErrorReply(errRolledBack))
	default:
	}
	rollbackCall.Reply(nil)
}

// saveSession moves the engine's state into a transaction that stays open.
func (t *transaction) saveSession(session *sql.Session) {
	if t.pausedSession == nil {
		t.pausedSession = &sql.Session{}
	}
	*t.pausedSession = *session
	*session = sql.Session{}
}

// endRequest ends a request that the scheduler has started, and its transaction unless that stays open. It must precede
// the last reply, because the proxy may send the next request as soon as it has that.
func (t *transaction) endRequest(isOpen, isCompleted bool) {
	if isCompleted {
		t.logIfSlow()
		t.link.server.Counters.Requests.Add(1)
	}
	t.timeout.stop()
	t.timeout = statementTimer{}
	t.task.Finish(isCompleted)
	if isOpen {
		t.link.mu.Lock()
		t.request, t.encodedRequest = nil, nil
		t.isRunning = false
		t.idleSince = time.Now()
		isOpen = !t.isAborted
		t.link.mu.Unlock()
	}
	if !isOpen {
		t.endTransaction()
	}
}

func newErrorReply(err error) *protocol.Reply {
	report := sqlerr.Convert(err)
	return &protocol.Reply{State: protocol.Reply_ABORTED, Error: pgwire.AppendError(nil, report), ErrorCode: report.Code}
}

func (l *link) receiveRequest(call rpc.Request, payload []byte) {
	encoded := l.payloads.Clone(payload)
	request, err := decodeRequest(encoded)
	if err != nil {
		call.Fail(err)
		return
	}
	// The proxy relies on the tables being updated, whatever happens to the request.
	var buffer [8]*statement
	statements, err := l.resolveStatements(request, buffer[:0])
	if err != nil {
		call.Fail(err)
		return
	}
	t := l.startRequest(request)
	if t == nil {
		l.server.sendReply(call, newErrorReply(errRolledBack))
		return
	}
	t.call = call
	t.arrival = call.Conn.GetReadTime()
	t.request, t.encodedRequest = request, encoded
	t.requestNumber++
	if !request.IsFirst {
		t.delays.Reset()
	}
	t.settings = l.settings[request.SettingsSlot]
	t.statements = append(t.firstStatements[:0], statements...)
	t.submitRequest(true)
}

// resolveStatements updates the tables, and appends the statement of each step to statements.
func (l *link) resolveStatements(request *protocol.Request, statements []*statement) ([]*statement, error) {
	slot := request.SettingsSlot
	if slot < protocol.SettingsSlotCount && request.Settings != "" {
		l.settings[slot] = settings.Decode(strings.Clone(request.Settings))
	}
	if slot >= protocol.SettingsSlotCount || l.settings[slot] == nil {
		return nil, fmt.Errorf("settings slot %d is not defined", slot)
	}
	if request.SavepointCount > protocol.MaxSavepoints || request.KeptSavepoints > request.SavepointCount {
		return nil, fmt.Errorf("invalid savepoint counts %d and %d", request.KeptSavepoints, request.SavepointCount)
	}
	for index, step := range request.Steps {
		var resolved *statement
		switch slot := step.StatementSlot; {
		case slot >= protocol.StatementSlotCount || int(max(step.PinnedByStep, step.StatementStep)) > index:
		case step.StatementStep > 0:
			resolved = statements[step.StatementStep-1]
		case step.Statement == nil:
			resolved = l.statements[slot]
		default:
			step.Statement.Text = strings.Clone(step.Statement.Text) // caches must not retain the whole request
			resolved = &statement{definition: step.Statement, hash: parser.HashStatement(step.Statement.Text)}
			if slot != 0 {
				l.statements[slot] = resolved
			}
		}
		if resolved == nil {
			return nil, fmt.Errorf("statement slot %d of step %d is not defined", step.StatementSlot, index)
		}
		statements = append(statements, resolved)
	}
	return statements, nil
}

// startRequest returns the transaction of request, or nil if that cannot run a request.
func (l *link) startRequest(request *protocol.Request) *transaction {
	l.mu.Lock()
	defer l.mu.Unlock()
	t, _ := l.transactions.Get(request.Transaction)
	switch {
	case l.isClosed || request.Transaction == 0 || request.IsFirst != (t == nil):
		return nil
	case t == nil:
		t = l.newTransaction(request.Transaction)
		l.transactions.Add(t.id, t)
	case t.isRunning || t.isAborted:
		return nil
	}
	t.isRunning, t.idleSince, t.stopQuery = true, time.Time{}, nil
	t.ctx, t.cancel = context.WithCancelCause(&t.task)
	return t
}

func (l *link) receiveContinuation(call rpc.Request, message *protocol.Continuation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t, _ := l.transactions.Get(message.Transaction); t != nil && t.isRunning {
		select {
		case t.continuations <- continuation{call, message}:
			t.idleSince = time.Time{}
			if message.DiscardsRows && t.stopQuery != nil {
				time.AfterFunc(stopQueryDelay, t.stopQuery)
			}
			return
		default:
		}
	}
	call.Fail(errors.New("no request is waiting for a continuation"))
}

func (l *link) receiveCancel(_ rpc.Request, id *protocol.TransactionID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t, _ := l.transactions.Get(id.Transaction); t != nil {
		t.interrupt(context.Canceled)
	}
}

func (l *link) receiveRollback(call rpc.Request, id *protocol.TransactionID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t, _ := l.transactions.Get(id.Transaction); t != nil && !t.isAborted {
		t.rollbackCall = call
		t.abort()
		return
	}
	call.Reply(nil)
}
