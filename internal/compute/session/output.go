package session

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/base/collect"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/rpc"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// chunkBytes is the amount of output at which a partial reply is sent.
	chunkBytes = 256 << 10
	// A row of largeRowBytes or more reserves the memory for its encoded form.
	largeRowBytes = 2 * chunkBytes
	// maxNoticeBytes bounds the buffered output beyond which notices are dropped. They cannot be streamed,
	// because the engine's callback cannot fail.
	maxNoticeBytes = 16 << 20
	// maxRetainedBytes bounds the buffers that an idle worker keeps.
	maxRetainedBytes = 16 << 10
)

// outputError is a failure to confirm or send partial output.
type outputError struct{ error }

func (e outputError) Unwrap() error { return e.error }

// output buffers the results of a request, and sends them in chunks if they are large.
type output struct {
	worker *worker
	// call is the request or continuation to which the next reply responds. It is valid if hasCall.
	call    rpc.Request
	hasCall bool
	hasSent bool
	// hasRequestedInput is set once a reply to the request has had the state NEEDS_INPUT.
	hasRequestedInput bool
	// hasIrreversibleEffect is that of protocol.Reply.
	hasIrreversibleEffect bool

	reply  protocol.Reply
	buffer []byte
	// results[:resultCount] are not sent yet, and starts holds their offsets in buffer.
	results     []*protocol.Result
	starts      []int
	resultCount int

	// The current statement.
	columns []types.Field
	formats pgwire.Formats
	portalState
	input    []byte
	inputErr error
}

// portalState says how the client consumes the rows of the current statement.
type portalState struct {
	// isQuery is set if the statement changes rows only through routines.
	isQuery bool
	// keepsFailedRows is set for a query, whose rows precede its error as in PostgreSQL.
	keepsFailedRows bool
	// With isLimited, the proxy suspends the portal after rowLimit rows.
	isLimited          bool
	rowLimit, rowCount uint64
	// hasSentRows is set if the last partial reply was that of this statement, so its continuation is too.
	hasSentRows, discardsRows bool
	sideEffects               protocol.SideEffects
	// stop cancels a limited query without side effects, and is nil for any other statement.
	stop context.CancelFunc
}

func (p *portalState) isSuspended() bool { return p.isLimited && p.rowCount >= p.rowLimit }

func (o *output) reset(call rpc.Request) {
	o.call = call
	o.hasCall = true
	o.hasSent, o.hasRequestedInput, o.hasIrreversibleEffect = false, false, false
	o.truncate(0)
}

func (o *output) releaseBuffers() {
	if cap(o.buffer) > maxRetainedBytes || len(o.results) > maxRetainedSteps {
		*o = output{worker: o.worker}
	}
	o.input, o.formats = nil, nil
}

// truncate discards all but the first resultCount buffered results.
func (o *output) truncate(resultCount int) {
	if resultCount < o.resultCount {
		o.buffer = o.buffer[:o.starts[resultCount]]
		o.starts = o.starts[:resultCount]
		o.resultCount = resultCount
	}
}

func (o *output) beginResult() *protocol.Result {
	o.portalState, o.input, o.inputErr = portalState{}, nil, nil
	return o.addResult()
}

func (o *output) addResult() *protocol.Result {
	if o.resultCount == len(o.results) {
		o.results = append(o.results, &protocol.Result{})
	}
	result := o.results[o.resultCount]
	*result = protocol.Result{}
	o.starts = append(o.starts, len(o.buffer))
	o.resultCount++
	return result
}

func (o *output) getCurrentResult() *protocol.Result { return o.results[o.resultCount-1] }

func (o *output) addCommandTag(result sql.Result) {
	start := len(o.buffer)
	o.buffer = pgwire.EndMessage(append(result.AppendTag(pgwire.BeginMessage(o.buffer, pgwire.CommandComplete)), 0), start)
}

func (o *output) completeResult() error {
	o.getCurrentResult().IsComplete = true
	if w := o.worker; len(o.buffer) >= chunkBytes && w.nextStep+1 < len(w.request.Steps) {
		return o.sendPartial(protocol.Reply_PARTIAL)
	}
	return nil
}

// discardFailedRows removes the rows of a statement that has failed, such as those of RETURNING, unless
// it is a query or the client is already receiving the result in parts.
func (o *output) discardFailedRows() {
	if o.resultCount == 0 || o.keepsFailedRows || o.getCurrentResult().IsComplete || o.hasSent && o.resultCount == 1 {
		return
	}
	rest := o.buffer[o.starts[o.resultCount-1]:]
	o.buffer = o.buffer[:len(o.buffer)-len(rest)]
	for len(rest) > 0 {
		var message []byte
		message, rest = pgwire.SplitMessage(rest)
		if message[0] != pgwire.DataRow {
			o.buffer = append(o.buffer, message...)
		}
	}
}

// buildReply returns a reply that refers to the buffered results.
func (o *output) buildReply(state protocol.Reply_State) *protocol.Reply {
	end := len(o.buffer)
	for index := o.resultCount - 1; index >= 0; index-- {
		o.results[index].Output, end = o.buffer[o.starts[index]:end], o.starts[index]
	}
	session := &o.worker.session
	o.reply = protocol.Reply{
		State: state, Results: o.results[:o.resultCount], Locks: encodeChangedLocks(&session.Locks), Sequences: saveSequences(&session.Sequences),
		HasIrreversibleEffect: o.hasIrreversibleEffect,
	}
	return &o.reply
}

// waitForCall waits until the proxy has asked for the next reply. It ignores a cancellation, whose error
// the proxy still has to fetch.
func (o *output) waitForCall() error { return o.waitForCallUntil(nil) }

// waitToSend is waitForCall for a statement that is running, which a cancellation ends so that it releases its memory.
func (o *output) waitToSend() error {
	ctx := o.worker.ctx
	if err := o.waitForCallUntil(ctx.Done()); err != nil {
		return outputError{err}
	} else if !o.hasCall {
		return context.Cause(ctx)
	}
	return nil
}

func (o *output) waitForCallUntil(done <-chan struct{}) error {
	if o.hasCall {
		return nil
	}
	w := o.worker
	if o.isSuspended() && w.timeout.stop() {
		defer w.resumeTimer()
	}
	var next continuation
	select {
	case next = <-w.continuations:
	case <-done:
		return nil
	}
	o.call, o.hasCall = next.call, true
	if next.call.Conn == nil {
		return errRolledBack
	}
	o.input, o.discardsRows = next.message.Input, o.discardsRows || o.hasSentRows && next.message.DiscardsRows
	if next.message.InputError != nil {
		o.inputErr = sqlerr.New(sqlerr.QueryCanceled, "COPY from stdin failed: %s", *next.message.InputError)
	} else if next.message.IsInputComplete {
		o.inputErr = io.EOF
	}
	return nil
}

// sendPartial confirms and sends the buffered output. The statement then goes on while the proxy
// delivers it.
func (o *output) sendPartial(state protocol.Reply_State) error {
	w := o.worker
	admission.ChargeBytes(w.ctx, len(o.buffer)-chunkBytes)
	w.txn.DisableRedirect() // a statement whose output has been sent cannot run again
	if err := o.waitToSend(); err != nil {
		return err
	}
	if len(o.buffer) > 0 {
		if err := w.confirmPartialOutput(state); err != nil && w.ctx.Err() != nil {
			return err
		} else if err != nil {
			return outputError{err}
		}
	}
	w.link.conn.WaitForBacklog(w.ctx)
	if err := o.expectContinuation(o.isSuspended()); err != nil {
		return err
	}
	isComplete := o.getCurrentResult().IsComplete
	reply := o.buildReply(state)
	reply.SideEffects = o.sideEffects
	w.syncAdvisoryLocks(reply)
	w.statementLocks = w.session.Locks.Held
	w.server.sendReply(o.call, w.addDelays(reply))
	o.hasCall = false
	o.hasSent, o.hasSentRows = true, true
	o.hasRequestedInput = o.hasRequestedInput || state == protocol.Reply_NEEDS_INPUT
	w.restart.isValid = false
	o.truncate(0)
	if cap(o.buffer) > largeRowBytes {
		o.buffer, o.results, o.reply = nil, nil, protocol.Reply{}
	}
	if !isComplete {
		o.addResult()
	}
	return nil
}

// expectContinuation must directly precede a partial reply. If that suspends a query at the end of the request, the client's
// statement is complete, and the proxy applies statement_timeout to each further fetch.
func (o *output) expectContinuation(suspendsPortal bool) error {
	w := o.worker
	w.link.mu.Lock()
	defer w.link.mu.Unlock()
	if err := context.Cause(w.ctx); err != nil {
		return err
	}
	if w.continuations == nil {
		w.continuations = make(chan continuation, 1)
	}
	w.idleSince = time.Now()
	if suspendsPortal && o.sideEffects != protocol.SideEffects_WRITES && !w.request.IsLast && w.nextStep+1 == len(w.request.Steps) {
		w.timeout.stop()
		w.stopQuery = o.stop
	}
	return nil
}

// requestWritePermission must precede a commit, and follow waitForCall. See protocol.Request.ForbidsWrites.
func (o *output) requestWritePermission() error {
	w := o.worker
	if !w.request.ForbidsWrites || !w.txn.GetStatistics().HasWrites {
		return nil
	}
	return o.informProxy(&protocol.Reply{State: protocol.Reply_PARTIAL, MayWrite: true})
}

// informProxy sends reply, which is partial and has no results, and waits until the proxy has it. It requires hasCall.
func (o *output) informProxy(reply *protocol.Reply) error {
	if err := o.expectContinuation(false); err != nil {
		return err
	}
	o.worker.server.sendReply(o.call, o.worker.addDelays(reply))
	o.hasCall = false
	return o.waitForCall()
}

// forbidRerun implements sql.Session.ForbidRerun. A proxy that has flushed no output would repeat the request after the loss of this node,
// and it does not flush the rows of a suspended portal. It has flushed before it sends COPY input, which a further continuation would replace.
func (o *output) forbidRerun() error {
	w, isProxyInformed := o.worker, o.hasRequestedInput || o.hasIrreversibleEffect
	w.txn.DisableRedirect()
	w.restart.isValid, o.hasIrreversibleEffect = false, true
	if isProxyInformed {
		return nil
	}
	if err := o.waitToSend(); err != nil {
		return err
	}
	if err := o.informProxy(&protocol.Reply{State: protocol.Reply_PARTIAL, HasIrreversibleEffect: true, SideEffects: o.sideEffects}); err != nil {
		return err
	}
	o.requeueContinuation()
	return nil
}

// requeueContinuation returns the call of a suspended query without side effects to the queue, where interrupt can respond to it.
// It requires hasCall.
func (o *output) requeueContinuation() {
	w := o.worker
	w.link.mu.Lock()
	defer w.link.mu.Unlock()
	if w.stopQuery == nil {
		return
	}
	select {
	case w.continuations <- continuation{o.call, &protocol.Continuation{}}:
		o.hasCall = false
	default: // abort has filled the queue
	}
}

func (o *output) sendIfFull() error {
	if len(o.buffer) < chunkBytes {
		return nil
	}
	return o.sendPartial(protocol.Reply_PARTIAL)
}

// sendRowsIfFull is sendIfFull after a row. A query has no write in progress then, so additive schema changes need not fail it.
func (o *output) sendRowsIfFull() error {
	isFull := len(o.buffer) >= chunkBytes
	err := o.sendIfFull()
	if err == nil && isFull && o.isQuery {
		o.worker.txn.CompleteStatements(true)
	}
	return err
}

// AddRow implements sql.RowSink.
func (o *output) AddRow(row []types.Value, environment types.Environment) error {
	if o.discardsRows && o.sideEffects == protocol.SideEffects_NONE {
		return context.Canceled
	} else if o.discardsRows {
		return nil
	}
	o.rowCount++
	var byteCount int64
	for _, value := range row {
		byteCount += int64(len(value.Bytes()))
	}
	if byteCount >= largeRowBytes {
		// A client that has stopped reading must hold no reservation.
		if err := o.waitToSend(); err != nil {
			return err
		}
		release, err := o.worker.link.rowMemory.ReserveTemporarily(o.worker.ctx, byteCount, o.worker.txn.GetStatistics().HoldsLocks())
		if err != nil {
			return err
		}
		defer release()
	}
	var err error
	if o.buffer, err = pgwire.AppendDataRow(o.buffer, row, o.columns, o.formats, environment); err != nil {
		return err
	}
	return o.sendRowsIfFull()
}

func (o *output) addNotice(notice *sqlerr.Error) {
	if notice.Severity == "" {
		duplicate := *notice
		duplicate.Severity, notice = "NOTICE", &duplicate
	}
	if len(o.buffer) < maxNoticeBytes && o.worker.state.Current.IsNoticeSent(notice.Severity) {
		if o.buffer = pgwire.AppendError(o.buffer, notice); len(o.buffer) >= maxNoticeBytes {
			warning := sqlerr.New(sqlerr.ProgramLimitExceeded, "notices exceed the limit of %d bytes; further ones are dropped until the next rows are sent", maxNoticeBytes)
			warning.Severity = "WARNING"
			o.buffer = pgwire.AppendError(o.buffer, warning)
		}
	}
}

// addSettingChange removes the changes that change supersedes, so the limit on the settings bounds the rest. It does not modify
// an earlier result of getSettingChanges.
func (o *output) addSettingChange(change *protocol.SettingChange) {
	kept := collect.Filter(o.getSettingChanges(), func(earlier *protocol.SettingChange) bool {
		return earlier.Name != change.Name || change.IsLocal && !earlier.IsLocal
	})
	o.setSettingChanges(append(slices.Clip(kept), change))
}

// getSettingChanges returns the changes in the result of the running statement.
func (o *output) getSettingChanges() []*protocol.SettingChange {
	if o.resultCount == 0 {
		return nil
	}
	return o.getCurrentResult().SettingChanges
}

func (o *output) setSettingChanges(changes []*protocol.SettingChange) {
	if o.resultCount > 0 {
		o.getCurrentResult().SettingChanges = changes
	}
}

func (o *output) beginCopy(description *sql.CopyDescription) {
	var format byte
	if description.IsBinary {
		format = 1
	}
	body := binary.BigEndian.AppendUint16([]byte{format}, uint16(description.ColumnCount))
	for range description.ColumnCount {
		body = append(body, 0, format)
	}
	if description.IsInput {
		o.buffer = pgwire.AppendMessage(o.buffer, pgwire.CopyInResponse, body)
	} else {
		o.buffer = pgwire.AppendMessage(o.buffer, pgwire.CopyOutResponse, body)
	}
}

func (o *output) endCopy(description *sql.CopyDescription) error {
	if description.IsInput {
		// Data after the end marker is ignored, but the client can still send CopyFail.
		_, err := io.Copy(io.Discard, (*copyInput)(o))
		return err
	}
	o.buffer = pgwire.BeginMessage(o.buffer, pgwire.CopyDone)
	return nil
}

// copyOutput receives the data of COPY TO STDOUT.
type copyOutput output

func (c *copyOutput) Write(data []byte) (int, error) {
	c.buffer = pgwire.AppendMessage(c.buffer, pgwire.CopyData, data)
	return len(data), (*output)(c).sendRowsIfFull()
}

// copyInput supplies the data of COPY FROM STDIN. The proxy sends the next portion while the statement
// consumes the previous one.
type copyInput output

func (c *copyInput) Read(buffer []byte) (int, error) {
	o := (*output)(c)
	for len(o.input) == 0 && o.inputErr == nil {
		if o.hasCall {
			if err := o.sendPartial(protocol.Reply_NEEDS_INPUT); err != nil {
				return 0, err
			}
		}
		if err := o.waitForCall(); err != nil {
			return 0, err
		}
		if err := o.worker.ctx.Err(); err != nil {
			return 0, err
		}
		if o.inputErr == nil {
			if err := o.sendPartial(protocol.Reply_NEEDS_INPUT); err != nil {
				return 0, err
			}
		}
	}
	if len(o.input) == 0 {
		return 0, o.inputErr
	}
	count := copy(buffer, o.input)
	o.input = o.input[count:]
	return count, nil
}
