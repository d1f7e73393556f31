package proxy

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"spate/internal/base/epoll"
	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/sqlerr"
)

const (
	// flushBytes is the amount of output at which it is written before the end of a request.
	flushBytes = 64 << 10
	// fatalWriteTimeout bounds the write of the last error.
	fatalWriteTimeout = time.Second
)

// client is one client connection and its session. One goroutine at a time uses it, except where noted.
type client struct {
	// noticeNeeded wakes waitForReply. warnedRequestStart identifies the last request that was warned.
	noticeNeeded       chan struct{}
	warnedRequestStart time.Time

	state atomic.Int32
	// polled is socket if isPolled.
	polled   epoll.Conn
	isPolled bool
	proxy    *proxy
	// socket is the accepted connection, and stream is socket or TLS on it.
	socket, stream net.Conn
	input          reader
	output         []byte
	// unsent is the rest of a write that failed. It may start within a message, so it precedes any other output.
	unsent     []byte
	flushCount uint64
	// fatalErr ends the connection.
	fatalErr         error
	terminationCause atomic.Pointer[sqlerr.Error]
	// idleReader is nil unless the transaction has a protocol.Snapshot.
	idleReader atomic.Pointer[idleReader]
	status     clientStatus
	processID  uint32
	secretKey  [4]byte
	isCounted  bool
	// isSlotReleased undoes isCounted.
	isSlotReleased, hasSentTerminate, needsProbe, needsCopyProbe atomic.Bool
	// proxy.mu guards isAbandoned, hangUpCount, the consecutive checks at which the client may have hung up, and unreadBytes of the last.
	isAbandoned bool
	hangUpCount uint32
	unreadBytes int32
	// isSkipping is set from an error in the extended protocol until Sync.
	isSkipping bool
	// isIdle is set from ReadyForQuery until the next message.
	isIdle bool
	// hasStartedSeries is set from a message that can start a transaction until ReadyForQuery.
	hasStartedSeries bool

	settings settings.State
	// RESET returns to initialSettings, and a rollback to committedSettings.
	initialSettings, committedSettings, reportedSettings *settings.Settings
	sequences                                            *protocol.Sequences
	locks                                                advisoryLocks
	// listener is nil until the first LISTEN.
	listener *listener
	channels channelSet
	// replication is nil for an ordinary connection.
	replication *replicationSession

	statements map[string]*preparedStatement
	// recentStatements caches entries of statements by the hash of their name.
	recentStatements [32]*preparedStatement
	// statementBytes estimates the memory of statements, and statementTreeBytes that of their syntax trees.
	statementBytes, statementTreeBytes int
	portals                            portalSet
	transaction                        transaction
	batch                              batch
	exchange                           exchange
	memory                             messageMemory
	pipeline                           pipelineLog
	// binding is a decoding buffer.
	binding pgwire.Binding
	inline  inlineStorage
}

// nodeError is an error that a node has already encoded.
type nodeError struct {
	code       sqlerr.Code
	message    []byte
	isConflict bool
	// isRerunnable is as in protocol.Reply.
	isRerunnable bool
	// isRaised is protocol.Reply.IsRaisedError.
	isRaised bool
}

func (e *nodeError) Error() string { return "node reported SQLSTATE " + e.code }

func getErrorCode(err error) sqlerr.Code {
	if encoded, ok := errors.AsType[*nodeError](err); ok {
		return encoded.code
	}
	return sqlerr.GetCode(err)
}

// getOutcomeCode is getErrorCode for a decision about the state of the transaction. It is empty for an error that a routine has raised.
func getOutcomeCode(err error) sqlerr.Code {
	if encoded, ok := errors.AsType[*nodeError](err); ok && encoded.isRaised {
		return ""
	}
	return getErrorCode(err)
}

func newClient(p *proxy, socket net.Conn) *client {
	c := &client{proxy: p, socket: socket, stream: socket, input: reader{source: socket}, statements: map[string]*preparedStatement{}}
	c.initializeInlineStorage()
	c.portals.memory = p.retainedMemory
	c.locks.owner.ID = rand.Uint64()
	c.noticeNeeded = make(chan struct{}, 1)
	c.state.Store(clientRunning)
	c.initializeExchange()
	return c
}

func (c *client) acceptLogin() {
	c.fatalErr = c.logIn()
	if _, isRefusal := errors.AsType[*sqlerr.Error](c.fatalErr); isRefusal {
		c.proxy.Counters.RefusedConnections.Add(1)
	}
}

// handleMessages returns when fatalErr is set, or the client must wait for Wake.
func (c *client) handleMessages() {
	for c.fatalErr == nil {
		if c.exchange.isSentAhead {
			if !c.exchange.hasResponse.Load() {
				c.warnOfStorageFailure()
				c.checkPresence()
				return
			}
			c.proxy.pacer.awaitingCount.Add(-1)
			c.finishRequest(nil)
			continue
		}
		if c.batch.isEmpty() && !c.memory.awaitsExecute {
			c.releaseMemory()
		}
		hasRunEverything := c.batch.isEmpty() && !c.input.hasBuffered()
		if c.startInputWait(); !c.canRead() {
			return
		}
		if messageType, size, err := c.waitForMessage(); err == nil {
			if hasRunEverything {
				c.clearCancellation()
			}
			c.admitMessage(messageType, size)
		}
	}
}

// admitMessage handles the next message, whose body has size bytes, once the proxy has the memory for it.
func (c *client) admitMessage(messageType byte, size int) {
	c.endInputWait()
	c.memory.awaitsExecute = messageType == 'B' || messageType == 'D'
	var err error
	if messageType != pgwire.CopyData && size > 0 && size <= maxMessageBytes {
		err = c.reserveMemory(size)
	}
	switch {
	case err == nil:
		c.startInputWait()
		_, body, err := c.readMessage()
		if c.endInputWait(); err == nil {
			c.handleMessage(messageType, body)
		}
	case messageType != 'Q' && extendedHandlers[messageType] == nil:
		c.fatalErr = sqlerr.Convert(err)
	default:
		c.input.splitMessage(size)
		for c.input.remainingBytes > 0 && c.fatalErr == nil {
			_, _, _ = c.readMessage() // it sets fatalErr
		}
		if !c.isSkipping && messageType == 'Q' {
			c.finishRequest(err)
		} else if !c.isSkipping {
			c.failSeries(err)
		}
	}
}

// close ends the connection. value is that of a panic, or nil.
func (c *client) close(value any) {
	if value != nil {
		c.proxy.Logger.Error("client connection panicked", "value", value, "stack", string(debug.Stack()))
		c.output = nil
		c.fatalErr = sqlerr.New(sqlerr.InternalError, "internal error: %v", value)
	}
	c.rollBackOnNode()
	c.releaseNodeMemory()
	c.releaseMemory()
	c.portals.removeFunc(func(*portal) bool { return true })
	c.releaseLocks()
	c.setChannels(nil)
	if c.proxy.ObserveSessionEnd != nil {
		c.proxy.ObserveSessionEnd(c.processID)
	}
	c.dropTemporarySchema()
	if c.isCounted {
		c.releaseConnectionSlot()
	}
	report, isReportable := errors.AsType[*sqlerr.Error](c.checkTermination())
	if !isReportable && c.proxy.stopping.Err() != nil {
		report = newTerminationError()
	}
	_ = c.socket.SetDeadline(time.Now().Add(fatalWriteTimeout))
	if report != nil {
		report.Severity = "FATAL"
		if b := &c.batch; !b.isEmpty() {
			c.output = c.output[:min(len(c.output), b.steps[0].outputOffset)] // the rest follows steps that have not run
		}
		_ = c.write(pgwire.AppendError(c.output, report))
	}
	if c.unsent != nil {
		c.stream = c.socket // after a missing TLS record, the client could not decrypt the closing alert
	}
	_ = c.stream.Close()
	c.proxy.removeClient(c)
}

func (c *client) getIdleTimeout() time.Duration {
	if c.transaction.isExplicit {
		return c.settings.Current.IdleInTransactionTimeout
	}
	return c.settings.Current.IdleSessionTimeout
}

// waitForMessage returns the header of the next message, or sets fatalErr.
func (c *client) waitForMessage() (messageType byte, size int, err error) {
	var timeout time.Duration
	isListening := c.isListening()
	if c.isIdle {
		c.isIdle = false
		c.input.releaseBuffer()
		timeout = c.getIdleTimeout()
	}
	if timeout > 0 || isListening {
		err = c.waitForInput(timeout, isListening)
		switch {
		case c.proxy.stopping.Err() != nil:
			err = c.proxy.stopping.Err()
		case !errors.Is(err, os.ErrDeadlineExceeded):
		case c.transaction.isExplicit:
			err = sqlerr.New(sqlerr.IdleInTransactionSessionTimeout, "terminating connection due to idle-in-transaction timeout")
		default:
			err = sqlerr.New(sqlerr.IdleSessionTimeout, "terminating connection due to idle-session timeout")
		}
	}
	err = cmp.Or(c.checkTermination(), err)
	if err == nil {
		messageType, size, err = c.input.peekHeader()
	}
	c.fatalErr = err
	return messageType, size, err
}

// waitForInput waits for a byte, at most for timeout unless that is 0. With isListening it delivers notifications meanwhile.
func (c *client) waitForInput(timeout time.Duration, isListening bool) (err error) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	for isInterrupted := true; isInterrupted; {
		if _ = c.socket.SetReadDeadline(deadline); isListening {
			c.deliverNotifications()
		}
		if err = cmp.Or(c.proxy.stopping.Err(), c.checkTermination()); err == nil {
			err = c.input.fillBuffer(1)
		}
		isInterrupted = isListening && c.proxy.notifications.stopWaiting(c.listener) && errors.Is(err, os.ErrDeadlineExceeded) && c.fatalErr == nil
	}
	_ = c.socket.SetReadDeadline(time.Time{})
	return err
}

// readMessage returns the next message, or sets fatalErr.
func (c *client) readMessage() (messageType byte, body []byte, err error) {
	err = c.checkTermination()
	if err == nil {
		messageType, body, err = c.input.readMessage(maxMessageBytes)
	}
	if err != nil {
		c.fatalErr = err
	}
	return messageType, body, err
}

func (c *client) handleMessage(messageType byte, body []byte) {
	c.endSnapshotExport()
	c.logMessage(messageType, body)
	c.transaction.isSameMessage = false
	c.hasStartedSeries = c.hasStartedSeries || strings.IndexByte("QFPBDE", messageType) >= 0
	c.queueBindingCheck(messageType, body)
	var err error
	switch {
	case messageType == 'X':
		c.fatalErr = net.ErrClosed
	case messageType == 'S' && c.transaction.isExplicit:
		c.endSeries(c.checkUnexecutedPortals())
	case messageType == 'S':
		c.endSeries(nil)
	case messageType == 'd' || messageType == 'c' || messageType == 'f': // the rest of a failed COPY
	case messageType == 'H':
		if !c.isSkipping {
			if err = c.checkUnexecutedPortals(); err == nil {
				err = c.flushBatch()
			}
			if err == nil {
				c.flushOutput()
			}
		}
	case extendedHandlers[messageType] != nil:
		if !c.isSkipping {
			err = extendedHandlers[messageType](c, body)
		}
	case messageType != 'Q' && messageType != 'F':
		c.fatalErr = sqlerr.New(sqlerr.ProtocolViolation, "invalid frontend message type %d", messageType)
	case c.isSkipping:
	default:
		err = c.runBatch(false)
		if err != nil {
			break
		}
		if messageType == 'F' {
			c.finishRequest(sqlerr.NewUnsupported("the function call protocol"))
		} else {
			c.transaction.isSameMessage = false
			handleQuery := (*client).handleQuery
			if c.replication != nil {
				handleQuery = (*client).handleReplicationQuery
			}
			queryErr := handleQuery(c, body)
			c.transaction.endsWithQuery = !c.transaction.isExplicit
			c.endSeries(queryErr)
		}
	}
	if err == nil {
		c.flushOutputIfFull()
	} else if !c.rewindPipeline(err) {
		c.failSeries(err)
	}
}

// failSeries reports the error of an extended message.
func (c *client) failSeries(err error) {
	c.reportError(err)
	c.isSkipping = true
	c.flushOutput()
}

func (c *client) flushOutputIfFull() {
	if len(c.output) >= flushBytes && c.batch.isEmpty() {
		c.flushOutput()
	}
}

// endSeries calls finishRequest, or sends the batch and leaves that call to handleMessages.
func (c *client) endSeries(err error) {
	if err != nil || c.isSkipping || len(c.transaction.channelChanges) > 0 || !c.sendAhead() {
		c.finishRequest(err)
	}
}

// finishRequest ends a Query message or a series of extended messages: it commits an implicit
// transaction, or reports err.
func (c *client) finishRequest(err error) {
	if err == nil && !c.isSkipping {
		if err = c.completeSeries(); err != nil && c.rewindPipeline(err) {
			return
		}
	}
	if err != nil {
		c.reportError(err)
	}
	c.isSkipping, c.transaction.isImplicitBlock, c.exchange.isReplayOfLoss = false, false, false
	c.pipeline.invalidate()
	c.sendReady()
}

// completeSeries runs the queued steps, and commits an implicit transaction.
func (c *client) completeSeries() error {
	if c.transaction.isExplicit {
		return c.flushBatch()
	}
	return c.commitTransaction()
}
