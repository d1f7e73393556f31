package session

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"spate/internal/kv"
	"spate/internal/session/pgwire"
	"spate/internal/session/settings"
	"spate/internal/sql"
	"spate/internal/sql/advisory"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// maxAttempts bounds how often one request runs. A retry keeps its priority and locks what it reads,
	// so few are needed.
	maxAttempts = 100
	// lockReadsAfter is the number of conflicts after which a transaction locks what it reads.
	lockReadsAfter = 2
	// moveRetryWindow is how long a request is retried for a moving partition. The last attempt may itself
	// wait for the rest of MaxPartitionWait.
	moveRetryWindow = MaxPartitionWait / 5
	// replyMargin is the part of MaxPartitionWait that is left for the last attempt and the reply.
	replyMargin = 100 * time.Millisecond
	// maxReceiptBytes bounds the result that is stored in the log with a commit.
	maxReceiptBytes   = 8 << 10
	stackReserveBytes = 8 << 10
)

// worker is a goroutine that runs one request at a time, and the buffers that it reuses.
type worker struct {
	server *Server
	// wake is closed to stop an idle worker.
	wake chan struct{}
	// isSpare is guarded by scheduler.mu.
	isSpare bool

	*transaction
	session sql.Session
	state   settings.State
	output  output
	// sendNotice is output.addNotice.
	sendNotice func(*sqlerr.Error)
	// descriptions holds what each step of the request has found.
	descriptions []*Description
	// nextStep is the index of the step that is running.
	nextStep int
	// restart is the earliest point whose output the client has not seen.
	restart   restartPoint
	homeRoute []byte
	// timer enforces statement_timeout. It is nil if there is none.
	timer *time.Timer
	// isDeferred is set if the last reply must wait for kv.Deferrer.
	isDeferred bool

	binding    pgwire.Binding
	parameters []types.Value
	receipt    []byte
}

// restartPoint is a position between two steps from which a request can run again.
type restartPoint struct {
	isValid   bool
	step      int
	savepoint kv.Savepoint
	state     settings.State
	// resultCount is the number of results that precede step and have not been sent.
	resultCount int
	locks       []advisory.Lock
}

func newWorker(server *Server) *worker {
	w := &worker{server: server, wake: make(chan struct{}, 1)}
	w.output.worker = w
	w.sendNotice = w.output.addNotice
	return w
}

func (w *worker) run() {
	// The collector halves a stack of which less than a quarter is in use, as that of a waiting worker is,
	// and the next statement then pays for copying it. This frame keeps the stack at four times its size.
	var stackReserve [stackReserveBytes]byte
	defer retainFrame(&stackReserve)
	for {
		t, isAdmitted := w.server.scheduler.takeRequest(w)
		switch {
		case t == nil:
			return
		case isAdmitted:
			w.serveRequest(t)
		default:
			w.server.scheduler.release(t.partition, false)
			t.refuse()
		}
	}
}

//go:noinline
func retainFrame(*[stackReserveBytes]byte) {}

// serveRequest runs the current request of t, and sends or defers its last reply.
func (w *worker) serveRequest(t *transaction) {
	w.transaction, w.isDeferred = t, false
	w.loadSession()
	w.output.reset(t.call)
	reply := w.runWithRetries()
	w.noteOutcome(reply)
	if w.settleLocks(reply); w.isDeferred {
		w.deferReply(reply)
	} else {
		if reply.State == Reply_OPEN {
			t.saveSession(&w.session)
		}
		t.endRequest(reply.State == Reply_OPEN, reply.State != Reply_HANDED_BACK)
		w.server.sendReply(w.output.call, reply)
	}
	w.transaction = nil
	w.output.releaseBuffers()
	clear(w.binding.Parameters)
	clear(w.parameters)
}

func (w *worker) loadSession() {
	if !w.request.IsFirst {
		w.session = *w.pausedSession
		w.session.Settings, w.session.SendNotice, w.session.StatementTime = w, w.sendNotice, w.arrival
	}
	w.state = settings.State{Current: w.settings, Session: w.settings}
	w.restart, w.nextStep, w.homeRoute = restartPoint{isValid: true, state: w.state}, 0, nil
	w.descriptions = append(w.descriptions[:0], make([]*Description, len(w.request.Steps))...)
	loadSequences(&w.session.Sequences, w.request.Sequences)
	w.restart.locks = decodeLocks(w.request.Locks)
	w.session.Locks.Load(w.restart.locks)
}

// runWithRetries returns the last reply of the request.
func (w *worker) runWithRetries() *Reply {
	options := kv.Options{
		Deferrable: w.settings.IsDeferrable && w.settings.IsReadOnly,
		Redirect:   w.request.Placement == Placement_BY_FIRST_KEY,
		// The replies of an interactive transaction would wait for the previous holder's outcome anyway.
		MayTakeOverLocks: w.request.IsFirst && w.request.IsLast,
		// The input of COPY, which runs on any node, cannot be read again.
		IsRerunnable: w.request.IsFirst && w.request.IsLast && w.request.Placement != Placement_ANY_NODE,
	}
	if waited := time.Duration(w.request.WaitedNanos); waited > 0 {
		options.OwnerDeadline = w.arrival.Add(max(MaxPartitionWait-waited-replyMargin, replyMargin))
	}
	var err error
	switch {
	case w.deferred.retry != nil:
		err, w.deferred.retry = w.deferred.retry, nil
	case w.request.IsFirst:
		err = w.begin(options)
	default:
		err = w.updateSavepoints()
	}
	for attemptCount, conflictCount := 1, 0; ; attemptCount++ {
		var reply *Reply
		if err == nil {
			if reply, err = w.runAttempt(); err == nil {
				return reply
			}
		}
		if redirect, ok := errors.AsType[*kv.RedirectError](err); ok && w.canHandBack() && redirect.Route != nil {
			located, _ := w.server.config.Node.Locate(redirect.Route)
			return newHandBack(redirect.Route, located)
		} else if ok && w.isRedirectable() && w.restart.isValid {
			options.Redirect = false
			err = w.stayOnThisNode(options)
			continue
		}
		retry, ok := errors.AsType[*kv.RetryError](err)
		if !ok || !w.isRetryAllowed(retry, attemptCount) {
			return w.newFailureReply(err)
		}
		if retry.Cause == kv.Move {
			if reply := w.handBackIfMoved(); reply != nil {
				return reply
			}
		} else if retry.Cause != kv.Cascade {
			conflictCount++
		}
		w.server.Counters.Retries.Add(1)
		w.pauseBeforeRetry(attemptCount)
		if w.canRerun() {
			options.LockReads = conflictCount >= lockReadsAfter
			w.restart = restartPoint{isValid: true, state: settings.State{Current: w.settings, Session: w.settings}, locks: decodeLocks(w.request.Locks)}
			w.rewind()
			err = w.begin(options)
			continue
		}
		if w.txn.RestartFrom(w.ctx, w.restart.savepoint) != nil {
			return w.newFailureReply(err)
		}
		w.rewind()
		err = nil
	}
}

// canRerun reports whether the client has seen nothing of the transaction.
func (w *worker) canRerun() bool { return w.request.IsFirst && !w.output.hasSent }

// canHandBack reports whether the request may still go to another node. The proxy counts the time that it has
// run here as a wait for a partition.
func (w *worker) canHandBack() bool { return w.canRerun() && time.Since(w.arrival) < moveRetryWindow }

func (w *worker) isRetryAllowed(retry *kv.RetryError, attemptCount int) bool {
	switch {
	case attemptCount >= maxAttempts || w.ctx.Err() != nil || retry.Cause == kv.Overload:
		return false
	case retry.Cause == kv.Deadlock && len(w.request.Locks) > 0 && attemptCount > lockReadsAfter:
		return false // a retry keeps the session-level locks, so a deadlock through them recurs
	case !w.canRerun() && !w.restart.isValid:
		return false
	}
	return retry.Cause != kv.Move || time.Since(w.arrival)+time.Duration(w.request.WaitedNanos) < moveRetryWindow
}

// handBackIfMoved returns a reply if the transaction's route now belongs to another node.
func (w *worker) handBackIfMoved() *Reply {
	route := w.request.Route
	if len(route) == 0 && w.txn != nil {
		route = w.txn.GetHomeRoute()
	}
	if !w.canRerun() || len(route) == 0 {
		return nil
	}
	if located, isLocal := w.server.config.Node.Locate(route); !isLocal {
		return newHandBack(route, located)
	}
	return nil
}

// pauseBeforeRetry waits for a random time that grows with attemptCount, without the locks of a
// transaction that starts again.
func (w *worker) pauseBeforeRetry(attemptCount int) {
	if attemptCount > lockReadsAfter+1 {
		if w.canRerun() && w.txn != nil {
			w.txn.Rollback()
		}
		time.Sleep(rand.N(time.Duration(min(attemptCount, 20)) * time.Millisecond))
	}
}

func (w *worker) rewind() {
	w.nextStep, w.state, w.session.Locks.Held = w.restart.step, w.restart.state, w.restart.locks
	w.session.RollBackTo(w.restart.savepoint)
	w.output.truncate(w.restart.resultCount)
}

func (w *worker) begin(options kv.Options) (err error) {
	if w.txn != nil {
		options.Priority = w.txn.GetPriority()
		w.txn.Rollback()
	}
	w.savepoints = w.savepoints[:0]
	w.session = sql.Session{
		User: w.settings.User, UserOID: w.settings.UserID, Database: w.settings.Database, Settings: w, SendNotice: w.sendNotice,
		TransactionTime: w.arrival, StatementTime: w.arrival, Sequences: w.session.Sequences, Locks: w.session.Locks,
	}
	if w.txn, err = w.server.config.DB.Begin(w.ctx, options); err != nil {
		w.txn = nil
		return err
	}
	if options.Redirect {
		w.txn = &redirectableTxn{Txn: w.txn}
	}
	return w.updateSavepoints()
}

// redirectableTxn is a transaction with kv.Options.Redirect. Its first key may come after the client has
// seen output, when it is too late to hand it back. It has then done nothing, and is replaced by one
// without that option. The engine, which keeps state per transaction, does not notice.
type redirectableTxn struct {
	kv.Txn
	isReplaced bool
}

func (w *worker) isRedirectable() bool {
	txn, ok := w.txn.(*redirectableTxn)
	return ok && !txn.isReplaced
}

// stayOnThisNode replaces a redirectable transaction, and returns to the restart point.
func (w *worker) stayOnThisNode(options kv.Options) error {
	replacement, err := w.server.config.DB.Begin(w.ctx, options)
	if err != nil {
		w.restart.isValid, w.savepoints = false, nil
		return err
	}
	txn := w.txn.(*redirectableTxn)
	// The savepoints keep their positions, because the engine has recorded some too.
	for last, position := txn.CreateSavepoint(), kv.Savepoint(0); position < last; {
		position = replacement.CreateSavepoint()
	}
	txn.Rollback()
	txn.Txn, txn.isReplaced = replacement, true
	w.rewind()
	w.restart.savepoint = 0
	return nil
}

func (w *worker) updateSavepoints() error {
	w.savepoints = w.savepoints[:min(int(w.request.KeptSavepoints), len(w.savepoints))]
	if last := len(w.savepoints) - 1; last >= 0 && w.request.RestoresSavepoint {
		w.session.RollBackTo(w.savepoints[last])
		if err := w.txn.RollbackTo(w.ctx, w.savepoints[last]); err != nil {
			w.restart.isValid, w.savepoints = false, nil
			return err
		}
	}
	for len(w.savepoints) < int(w.request.SavepointCount) {
		w.savepoints = append(w.savepoints, w.txn.CreateSavepoint())
	}
	return nil
}

// runAttempt runs the remaining steps and the commit. It returns a reply whose contents are confirmed, or
// an error after which nothing that is still buffered may be sent.
func (w *worker) runAttempt() (*Reply, error) {
	stepErr := w.runSteps()
	if stepErr == nil && w.request.IsLast {
		w.restart.isValid, w.savepoints = false, w.savepoints[:0]
		stepErr = w.server.config.Engine.PrepareCommit(w.ctx, w.txn, &w.session)
	}
	if stepErr != nil && (w.ctx.Err() != nil || isTransactionError(stepErr)) {
		return nil, stepErr
	}
	if err := w.output.waitForCall(); err != nil {
		return nil, err
	}
	if stepErr == nil && w.request.IsLast && !w.isDescriptionKnown() {
		return w.commit()
	}
	if stepErr != nil || len(w.request.Steps) > 0 && !w.isDescriptionKnown() {
		w.allowDeferral()
		if err := w.noteDeferral(w.txn.Confirm(w.ctx)); err != nil {
			return nil, err
		}
	}
	switch {
	case stepErr != nil:
		w.output.discardFailedRows()
		return w.setError(w.buildReply(Reply_OPEN), stepErr), nil
	case w.request.IsLast:
		return w.buildReply(Reply_COMMITTED), nil
	}
	return w.buildReply(Reply_OPEN), nil
}

// isDescriptionKnown reports whether the whole transaction only found descriptions that the proxy already
// holds. Such a reply carries no data of this node, so it needs no Confirm.
func (w *worker) isDescriptionKnown() bool {
	if !w.request.IsFirst || !w.request.IsLast {
		return false
	}
	for index, step := range w.request.Steps {
		if !step.IsDescribeOnly || !isHeldByProxy(step, w.descriptions[index]) {
			return false
		}
	}
	return true
}

func (w *worker) runSteps() error {
	for ; w.nextStep < len(w.request.Steps); w.nextStep++ {
		if !w.canRerun() && (!w.restart.isValid || w.restart.savepoint == 0) {
			w.restart = restartPoint{true, w.nextStep, w.txn.CreateSavepoint(), w.state, w.output.resultCount, w.session.Locks.Held}
		}
		if err := w.runStep(w.request.Steps[w.nextStep]); err != nil {
			return err
		}
		if w.request.NeedsHomeRoute && w.homeRoute == nil {
			w.homeRoute = w.txn.GetHomeRoute()
		}
	}
	return nil
}

func (w *worker) commit() (*Reply, error) {
	reply := w.buildReply(Reply_COMMITTED)
	w.receipt = AppendRequestID(w.receipt[:0], w.link.id, w.id)
	idLength := len(w.receipt)
	if reply.SizeVT() <= maxReceiptBytes {
		w.receipt = appendReply(w.receipt, reply)
	}
	w.allowDeferral()
	err := w.noteDeferral(w.txn.Commit(w.ctx, kv.Receipt{RequestID: w.receipt[:idLength:idLength], Result: w.receipt[idLength:]}))
	if errors.Is(err, kv.ErrInDoubt) {
		return &Reply{State: Reply_IN_DOUBT}, nil
	}
	return reply, err
}

func (w *worker) buildReply(state Reply_State) *Reply {
	reply := w.output.buildReply(state)
	reply.Route, reply.Sequences = w.homeRoute, saveSequences(&w.session.Sequences)
	return reply
}

// newFailureReply reports err in place of all buffered output.
func (w *worker) newFailureReply(err error) *Reply {
	w.output.truncate(0)
	w.session.Locks.Revert()
	_ = w.output.waitForCall() // an aborted transaction's reply is not awaited
	if isTransactionError(err) {
		w.savepoints = w.savepoints[:0]
	}
	if cause := context.Cause(w.ctx); cause != nil {
		err = cause
	}
	return w.setError(w.buildReply(Reply_OPEN), err)
}

// setError adds err to reply. The transaction stays open only if the client can return to a savepoint.
func (w *worker) setError(reply *Reply, err error) *Reply {
	report := sqlerr.Convert(err)
	if report.Position > 0 && w.nextStep < len(w.request.Steps) {
		report.Position += int(w.request.Steps[w.nextStep].PositionOffset)
	}
	report.Severity = ""
	reply.Error, reply.ErrorCode = pgwire.AppendError(nil, report), cmp.Or(report.Code, sqlerr.InternalError)
	if len(w.savepoints) == 0 {
		reply.State = Reply_ABORTED
	}
	return reply
}

// isTransactionError reports whether err ends the transaction, whatever its savepoints, and says nothing
// about data. An internal error, such as a panic, leaves the transaction in an unknown state.
func isTransactionError(err error) bool {
	_, isRetry := errors.AsType[*kv.RetryError](err)
	_, isRedirect := errors.AsType[*kv.RedirectError](err)
	_, isUnconfirmed := errors.AsType[outputError](err)
	return isRetry || isRedirect || isUnconfirmed || sqlerr.GetCode(err) == sqlerr.InternalError
}

// GetSetting implements sql.Settings.
func (w *worker) GetSetting(name string) (string, bool) { return w.state.Current.Get(name) }

// SetSetting implements sql.Settings.
func (w *worker) SetSetting(name, value string, isLocal bool) error {
	if err := w.state.SetAfterQuery(name, value, isLocal); err != nil {
		return err
	}
	return w.output.addSettingChange(&SettingChange{Name: name, Value: value, IsLocal: isLocal})
}

// SaveSettings implements sql.Settings.
func (w *worker) SaveSettings() (restore func()) {
	state, changeCount := w.state, w.output.countSettingChanges()
	return func() {
		w.state = state
		w.output.truncateSettingChanges(changeCount)
	}
}

func loadSequences(state *sql.SequenceState, saved *Sequences) {
	clear(state.Values)
	state.Last, state.IsChanged = saved.GetLastId(), false
	for index := range min(len(saved.GetIds()), len(saved.GetValues())) {
		if state.Values == nil {
			state.Values = map[types.OID]int64{}
		}
		state.Values[saved.Ids[index]] = saved.Values[index]
	}
}

func saveSequences(state *sql.SequenceState) *Sequences {
	if !state.IsChanged {
		return nil
	}
	saved := &Sequences{LastId: state.Last}
	for id, value := range state.Values {
		saved.Ids, saved.Values = append(saved.Ids, id), append(saved.Values, value)
	}
	return saved
}
