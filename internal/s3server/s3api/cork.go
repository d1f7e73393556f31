package s3api

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

var corkBuffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// corkableConn can join writes. Package http sends the first 4 KiB of a response by themselves, which costs both
// sides a further system call.
type corkableConn struct {
	net.Conn
	mu     sync.Mutex
	corked *bytes.Buffer // nil unless writes are held
}

func (c *corkableConn) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.corked != nil {
		return c.corked.Write(data)
	}
	return c.Conn.Write(data)
}

// joinWrites sends everything that write writes in one call.
func (c *corkableConn) joinWrites(write func()) {
	buffer := corkBuffers.Get().(*bytes.Buffer)
	defer corkBuffers.Put(buffer)
	buffer.Reset()
	c.mu.Lock()
	c.corked = buffer
	c.mu.Unlock()
	write()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = nil
	if _, err := c.Conn.Write(buffer.Bytes()); err != nil {
		_ = c.Close() // The layers above believe that the write succeeded.
	}
}

type corkableListener struct{ net.Listener }

func (l corkableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &corkableConn{Conn: conn}, nil
}

// WrapListener lets a Handler send a small response in one packet, if http.Server.ConnContext is AttachConnection.
func WrapListener(listener net.Listener) net.Listener { return corkableListener{listener} }

type connectionKey struct{}

// AttachConnection is for http.Server.ConnContext.
func AttachConnection(ctx context.Context, conn net.Conn) context.Context {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// writeChunk sends a part of a body, and the head if that is still buffered, with one system call.
func (r *request) writeChunk(chunk []byte) (count int, err error) {
	conn, isCorkable := r.Context().Value(connectionKey{}).(*corkableConn)
	if !isCorkable {
		return r.w.Write(chunk)
	}
	conn.joinWrites(func() {
		count, err = r.w.Write(chunk)
		_ = http.NewResponseController(r.w).Flush()
	})
	return count, err
}
