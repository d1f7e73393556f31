//go:build !race

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Wrap returns a connection that behaves like conn. Only a *net.TCPConn becomes cheaper.
func Wrap(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &rawConn{TCPConn: tcp, raw: raw}
	c.reader.attempt, c.writer.attempt = c.reader.tryRead, c.writer.tryWrite
	return c
}

type rawConn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of one direction, so that a call allocates no closure.
type transfer struct {
	mu      sync.Mutex
	attempt func(descriptor uintptr) (isDone bool)
	buffer  []byte
	count   int
	errno   syscall.Errno
}

func (t *transfer) tryRead(descriptor uintptr) bool {
	t.count, t.errno = Receive(descriptor, t.buffer)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) tryWrite(descriptor uintptr) bool {
	written, errno := Send(descriptor, t.buffer[t.count:])
	t.count, t.errno = t.count+written, errno
	return t.errno != syscall.EAGAIN
}

func (c *rawConn) runTransfer(t *transfer, name string, buffer []byte, poll func(func(uintptr) bool) error) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buffer, t.count = buffer, 0
	err := poll(t.attempt)
	t.buffer = nil
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		failure.Op = name
	} else if err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, t.errno)}
	}
	return t.count, err
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	count, err := c.runTransfer(&c.reader, "read", buffer, c.raw.Read)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (c *rawConn) Write(buffer []byte) (int, error) {
	return c.runTransfer(&c.writer, "write", buffer, c.raw.Write)
}
