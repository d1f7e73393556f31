package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Request is a received request. It may be copied, and responded to later from any goroutine.
type Request struct {
	Conn   *Conn
	method Method
	callID uint64 // 0 if the sender expects no reply
}

// Reply responds to the request with response, which may be nil.
func (r Request) Reply(response Message) { r.sendFrame(replyFrame, response) }

// Fail responds to the request with a RemoteError.
func (r Request) Fail(err error) { r.sendFrame(errorFrame, errorText(err.Error())) }

func (r Request) sendFrame(kind frameKind, message Message) {
	if r.callID != 0 {
		r.Conn.mu.Lock()
		if err := r.Conn.enqueueFrame(kind, r.method, r.callID, message); err != nil {
			_ = r.Conn.enqueueFrame(errorFrame, r.method, r.callID, errorText(err.Error())) // the text is short
		}
		r.Conn.mu.Unlock()
	}
}

type errorText string

func (t errorText) SizeVT() int                                       { return len(t) }
func (t errorText) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }
func (t errorText) UnmarshalVT([]byte) error                          { return nil }

// Handlers maps methods to functions. The zero value is empty; handlers may be added while serving.
type Handlers struct {
	functions [256]atomic.Pointer[func(Request, []byte)]
}

type messagePointer[M any] interface {
	*M
	Message
}

// HandleInline registers a handler that runs on the connection's reader, in message order, and must
// not block. It owns the decoded message.
func HandleInline[M any, P messagePointer[M]](handlers *Handlers, method Method, handle func(Request, P)) {
	HandleEncoded(handlers, method, func(request Request, payload []byte) {
		message := P(new(M))
		if err := message.UnmarshalVT(payload); err != nil {
			request.Fail(fmt.Errorf("decode request of method %d: %w", method, err))
			return
		}
		handle(request, message)
	})
}

// HandleEncoded is HandleInline for a handler that decodes the message itself. payload is valid until handle returns.
func HandleEncoded(handlers *Handlers, method Method, handle func(request Request, payload []byte)) {
	previous := handlers.functions[method].Swap(&handle)
	if previous != nil {
		panic(fmt.Sprintf("rpc: method %d has two handlers", method))
	}
}

// Handle registers a handler that runs on its own goroutine. ctx ends with the connection.
func Handle[M any, P messagePointer[M], R Message](handlers *Handlers, method Method, handle func(context.Context, P) (R, error)) {
	HandleInline(handlers, method, func(request Request, message P) {
		go func() {
			if response, err := handle(request.Conn.ctx, message); err != nil {
				request.Fail(err)
			} else {
				request.Reply(response)
			}
		}()
	})
}

func (h *Handlers) dispatch(request Request, payload []byte) {
	if h != nil {
		if function := h.functions[request.method].Load(); function != nil {
			(*function)(request, payload)
			return
		}
	}
	request.Fail(fmt.Errorf("method %d has no handler", request.method))
}

// ProtocolVersion rises whenever a build sends or stores something that the previous release would misread or ignore.
// Processes with different versions refuse each other.
const ProtocolVersion = 7

const (
	handshakeTimeout = 5 * time.Second
	acceptBackoff    = 20 * time.Millisecond
)

var errOtherPeer = errors.New("another process responds")

var pastDeadline = time.Unix(1, 0)

// encodeGreeting returns what a server sends first: the protocol version and its node ID.
func encodeGreeting(node uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{ProtocolVersion}, node)
}

// Serve accepts connections until ctx ends, then closes them and the listener. node is the ID that
// callers must name in Peer; it keeps a request from reaching a later process at the same address.
// The listener authenticates peers (see Network).
func Serve(ctx context.Context, listener net.Listener, node uint64, handlers *Handlers) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for ctx.Err() == nil {
		stream, err := listener.Accept()
		if err != nil {
			time.Sleep(acceptBackoff) // for example, out of file descriptors
			continue
		}
		connections.Go(func() {
			stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
			defer stop()
			_ = stream.SetDeadline(time.Now().Add(handshakeTimeout))
			if _, err := stream.Write(encodeGreeting(node)); err != nil {
				_ = stream.Close()
				return
			}
			_ = stream.SetDeadline(time.Time{})
			<-newConn(stream, handlers, nil).ctx.Done()
		})
	}
}

func verifyGreeting(stream net.Conn, peer Peer) error {
	expected := encodeGreeting(peer.Node)
	greeting := make([]byte, len(expected))
	if _, err := io.ReadFull(stream, greeting); err != nil {
		return err
	}
	if string(greeting) != string(expected) {
		return fmt.Errorf("%w: it is node %d with protocol version %d, expected node %d with version %d", errOtherPeer,
			binary.LittleEndian.Uint64(greeting[1:]), greeting[0], peer.Node, ProtocolVersion)
	}
	return nil
}
