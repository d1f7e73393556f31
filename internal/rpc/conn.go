// Package rpc carries requests and replies between nodes, multiplexed and coalesced on one stream
// per peer. Messages on one connection are delivered in order, at most once.
package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/fifo"
	"spate/internal/base/wakeup"
)

// Message is a Protocol Buffers message with vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Method identifies a request type. Packages cluster, controller and compute use 1 to 63, vote and txn 64 to 95,
// protocol 96 to 127. Provision, admin, backup, activity, witness and history have 16 each, in that order from 128;
// credit has 224 to 239.
type Method uint8

// Size limits in bytes. A connection whose peer leaves maxQueuedBytes unread is closed.
const (
	MaxMessageBytes = 512 << 20
	maxQueuedBytes  = 2 * MaxMessageBytes
	bufferBytes     = 64 << 10
	maxBacklogBytes = 4 * bufferBytes
	// A write of up to maxSocketBufferBytes can succeed although the peer has stopped.
	maxSocketBufferBytes = 8 << 20
)

// A frame is the payload length (4 bytes), the kind, the method, the call ID (8 bytes) and the payload.
const headerLength = 14

type frameKind uint8

const (
	requestFrame frameKind = iota
	replyFrame
	errorFrame
)

// ErrClosed reports that the connection ended. A request may or may not have been delivered.
var ErrClosed = errors.New("connection closed")

// RemoteError is an error returned by the peer's handler.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Counters counts the frames that all connections of the process have sent, and the writes that carried them.
var Counters struct{ Frames, Writes atomic.Int64 }

type pendingCall struct {
	response Message
	done     func(error)
}

// Conn is one connection. Either end may send requests. Sending never blocks on the network.
type Conn struct {
	stream   net.Conn
	handlers *Handlers
	cork     *cork // nil for an accepted connection
	wake     chan struct{}
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// unresponsiveCount counts the calls of CloseIfUnresponsive that found calls pending since the last frame arrived.
	unresponsiveCount atomic.Int32
	// receivedNanos is the Unix time of the last frame.
	receivedNanos atomic.Int64
	// readAt is that time. Only the reader uses it.
	readAt time.Time
	// hasAbandonedCall is set if a caller has stopped waiting since the last frame arrived.
	hasAbandonedCall atomic.Bool
	// stalledCount counts the periods of watchReplies without progress.
	stalledCount atomic.Int32
	// partCount counts the parts of large messages that were read or written.
	partCount atomic.Uint64

	mu               sync.Mutex
	queued           []byte
	queuedFrameCount int64
	lastCallID       uint64
	pending          fifo.Map[pendingCall]
	isClosed         bool
	// dequeued, if not nil, is closed when the writer takes queued.
	dequeued chan struct{}
}

func newConn(stream net.Conn, handlers *Handlers, cork *cork) *Conn {
	conn := &Conn{stream: stream, handlers: handlers, cork: cork, wake: make(chan struct{}, 1)}
	conn.ctx, conn.cancel = context.WithCancelCause(context.Background())
	conn.receivedNanos.Store(time.Now().UnixNano()) // the handshake counts as a frame
	go conn.runWriter()
	go conn.runReader()
	return conn
}

// Context is cancelled when the connection closes. No handler starts afterwards.
func (c *Conn) Context() context.Context { return c.ctx }

// Close ends the connection and fails its pending calls.
func (c *Conn) Close() { _ = c.stream.SetDeadline(pastDeadline) }

// methodPing has no handler. The error in reply shows that the peer runs.
const methodPing Method = 255

// CloseIfUnresponsive, called periodically, closes the connection once calls have been pending for maxCount periods in
// which nothing arrived, not even the reply to a ping. Counting periods keeps a process that was itself paused
// from blaming its peer.
func (c *Conn) CloseIfUnresponsive(maxCount int32) {
	if !c.hasPendingCalls() {
		c.unresponsiveCount.Store(0)
		return
	}
	count := c.unresponsiveCount.Add(1)
	if count >= maxCount {
		c.Close()
	} else if count == 2 { // the first may directly follow a frame
		c.Go(methodPing, nil, nil, func(error) {})
	}
}

// IsUnresponsive reports whether the ping of CloseIfUnresponsive has been without a response for several periods.
func (c *Conn) IsUnresponsive() bool { return c.unresponsiveCount.Load() >= 6 }

// HasReceivedWithin reports whether a frame has arrived within maxAge.
func (c *Conn) HasReceivedWithin(maxAge time.Duration) bool {
	return time.Now().UnixNano()-c.receivedNanos.Load() < int64(maxAge)
}

// GetPartCount returns a number that rises while a large message, behind which a ping or its reply may wait, is in transfer.
func (c *Conn) GetPartCount() uint64 { return c.partCount.Load() }

// WaitForBacklog waits until few bytes are queued, or ctx or the connection ends. Senders of bulk data call it first, which
// bounds the queue's memory and the wait of the small messages behind them.
func (c *Conn) WaitForBacklog(ctx context.Context) {
	for ctx.Err() == nil && c.ctx.Err() == nil {
		c.mu.Lock()
		if len(c.queued) <= maxBacklogBytes {
			c.mu.Unlock()
			return
		}
		if c.dequeued == nil {
			c.dequeued = make(chan struct{})
		}
		dequeued := c.dequeued
		c.mu.Unlock()
		select {
		case <-dequeued:
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	}
}

// Send sends a request that has no reply.
func (c *Conn) Send(method Method, request Message) {
	c.mu.Lock()
	if c.enqueueFrame(requestFrame, method, 0, request) != nil {
		c.Close() // later messages may depend on it
	}
	c.mu.Unlock()
}

// Go sends a request and calls done exactly once: after decoding the reply into response (which may
// be nil), or with an error. done runs on the connection's reader, or before Go returns if the
// connection is closed or request is too large, and must not block.
func (c *Conn) Go(method Method, request, response Message, done func(error)) (callID uint64) {
	c.mu.Lock()
	if c.isClosed {
		c.mu.Unlock()
		done(context.Cause(c.ctx))
		return 0
	}
	c.lastCallID++
	callID = c.lastCallID
	if err := c.enqueueFrame(requestFrame, method, callID, request); err != nil {
		c.lastCallID--
		c.mu.Unlock()
		done(err)
		return 0
	}
	c.pending.Add(callID, pendingCall{response, done})
	c.mu.Unlock()
	return callID
}

// Call sends a request and waits for its reply. Cancelling ctx does not cancel the peer's handler.
func (c *Conn) Call(ctx context.Context, method Method, request, response Message) error {
	result := make(chan error, 1)
	callID := c.Go(method, request, response, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		wasPending := c.AbandonCall(callID)
		if wasPending {
			return context.Cause(ctx)
		}
		return <-result
	}
}

// AbandonCall discards the reply to a call of Go. It returns false if its callback has been or will be called.
func (c *Conn) AbandonCall(callID uint64) bool {
	_, wasPending := c.takeCall(callID)
	if wasPending {
		c.hasAbandonedCall.Store(true)
	}
	return wasPending
}

func (c *Conn) takeCall(callID uint64) (pendingCall, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pending.Take(callID)
}

// enqueueFrame requires c.mu. It fails only if message is too large, which does not affect the other calls.
func (c *Conn) enqueueFrame(kind frameKind, method Method, callID uint64, message Message) error {
	size := 0
	if message != nil {
		size = message.SizeVT()
	}
	if size > MaxMessageBytes {
		return fmt.Errorf("a message of method %d has %d bytes, limit is %d", method, size, MaxMessageBytes)
	}
	if c.isClosed || len(c.queued)+size > maxQueuedBytes {
		c.Close()
		return nil
	}
	c.queuedFrameCount++
	offset := len(c.queued)
	c.queued = slices.Grow(c.queued, headerLength+size)[:offset+headerLength+size]
	frame := c.queued[offset:]
	binary.LittleEndian.PutUint32(frame, uint32(size))
	frame[4] = byte(kind)
	frame[5] = byte(method)
	binary.LittleEndian.PutUint64(frame[6:], callID)
	if size > 0 {
		_, _ = message.MarshalToSizedBufferVT(frame[headerLength:]) // proto3 marshalling cannot fail
	}
	if offset == 0 && !c.cork.deferWakeup(c) {
		c.wakeWriter()
	}
	return nil
}

func (c *Conn) wakeWriter() {
	wakeup.Send(c.wake)
}

func (c *Conn) runWriter() {
	var batch []byte
	for range c.wake {
		if c.ctx.Err() != nil {
			return
		}
		runtime.Gosched() // lets runnable senders join this write
		c.mu.Lock()
		batch, c.queued = c.queued, batch[:0]
		frameCount := c.queuedFrameCount
		c.queuedFrameCount = 0
		if c.dequeued != nil {
			close(c.dequeued)
			c.dequeued = nil
		}
		c.mu.Unlock()
		Counters.Frames.Add(frameCount)
		writtenBytes := 0
		for part := range slices.Chunk(batch, maxBacklogBytes) {
			Counters.Writes.Add(1)
			if _, err := c.stream.Write(part); err != nil {
				c.Close()
				return
			}
			if len(part) == maxBacklogBytes { // a ping may wait behind a large message on a slow link
				c.stalledCount.Store(0)
			}
			if writtenBytes += len(part); writtenBytes > maxSocketBufferBytes {
				c.partCount.Add(1)
			}
		}
		if cap(batch) > 16*bufferBytes {
			batch = nil
		}
	}
}

// timedReader reads the clock once for all frames of a read.
type timedReader Conn

func (r *timedReader) Read(buffer []byte) (int, error) {
	count, err := r.stream.Read(buffer)
	if count > 0 {
		r.readAt = time.Now()
		r.receivedNanos.Store(r.readAt.UnixNano())
		r.unresponsiveCount.Store(0)
		r.stalledCount.Store(0)
		r.hasAbandonedCall.Store(false)
	}
	return count, err
}

// GetReadTime returns when the last bytes of the current request were read. Only an inline handler may call it.
func (c *Conn) GetReadTime() time.Time { return c.readAt }

func (c *Conn) runReader() {
	reader := bufio.NewReaderSize((*timedReader)(c), bufferBytes)
	var err error
	for err == nil {
		err = c.readFrame(reader)
	}
	c.cancel(fmt.Errorf("%w: %s", ErrClosed, err.Error()))
	c.wakeWriter()
	c.mu.Lock()
	pending := c.pending
	c.pending, c.queued = fifo.Map[pendingCall]{}, nil
	c.isClosed = true
	c.mu.Unlock()
	for call := range pending.Values {
		call.done(context.Cause(c.ctx))
	}
	_ = c.stream.Close()
}

func (c *Conn) readFrame(reader *bufio.Reader) error {
	header, err := reader.Peek(headerLength)
	if err != nil {
		return err
	}
	size, kind := int(binary.LittleEndian.Uint32(header)), frameKind(header[4])
	request := Request{Conn: c, method: Method(header[5]), callID: binary.LittleEndian.Uint64(header[6:])}
	_, _ = reader.Discard(headerLength)
	var payload []byte
	switch {
	case size > MaxMessageBytes || kind > errorFrame:
		return fmt.Errorf("invalid frame of kind %d and size %d", kind, size)
	case size <= bufferBytes:
		payload, err = reader.Peek(size)
		_, _ = reader.Discard(len(payload))
	default:
		payload = make([]byte, size)
		for part := range slices.Chunk(payload, bufferBytes) {
			if _, err := io.ReadFull(reader, part); err != nil {
				return err
			}
			c.partCount.Add(1)
		}
	}
	if err != nil {
		return err
	}
	if kind == requestFrame {
		c.handlers.dispatch(request, payload)
		return nil
	}
	call, wasPending := c.takeCall(request.callID)
	switch {
	case !wasPending:
	case kind == errorFrame:
		call.done(RemoteError(payload))
	case call.response != nil:
		call.done(call.response.UnmarshalVT(payload))
	default:
		call.done(nil)
	}
	return nil
}
