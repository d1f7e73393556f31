// Package memnet is an in-memory rpc.Network for tests, usable inside testing/synctest.
package memnet

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
)

// Network connects listeners and dialers in one process. The zero value is ready to use.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	lastPort  int
}

// Listen implements rpc.Network. An address that ends in ":0" gets an unused port.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if host, ok := strings.CutSuffix(address, ":0"); ok {
		n.lastPort++
		address = fmt.Sprintf("%s:%d", host, n.lastPort)
	}
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	result := &listener{address: address, streams: make(chan net.Conn)}
	result.ctx, result.cancel = context.WithCancel(context.Background())
	n.listeners[address] = result
	return result, nil
}

// Dial implements rpc.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.mu.Lock()
	target := n.listeners[address]
	n.mu.Unlock()
	if target != nil {
		client, server := net.Pipe()
		select {
		case target.streams <- server:
			return client, nil
		case <-target.ctx.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
}

type listener struct {
	address string
	streams chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error    { l.cancel(); return nil }
func (l *listener) Addr() net.Addr  { return l }
func (l *listener) Network() string { return "memory" }
func (l *listener) String() string  { return l.address }
