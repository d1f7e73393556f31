// Package socket lowers the CPU time of reads and writes on TCP connections, and classifies their addresses.
//
// Package net tells the Go scheduler about each system call, although its sockets never block. In a
// process that was idle, that wakes the runtime's monitor thread, which then polls every 20 µs. On a
// lightly loaded node it used a quarter of the CPU time; see journal/decisions/slot-cost.md.
package socket

import (
	"context"
	"net"
	"time"
)

// NewDialer returns a function that dials with a timeout and wraps the connection.
func NewDialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return Wrap(conn), nil
	}
}

// WrapListener returns a listener that wraps each connection.
func WrapListener(listener net.Listener) net.Listener { return wrappingListener{listener} }

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(conn), nil
}
