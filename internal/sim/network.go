package sim

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
)

// network carries streams between processes with TCP's behaviour: bytes arrive in order after a latency,
// a cut delays them until it heals, and a reset or the death of a process ends the stream.
type network struct {
	// getLatency returns the delay of one write.
	getLatency func() time.Duration

	mu          sync.Mutex
	changed     *sync.Cond // a cut healed, a process resumed or died, or a listener appeared
	listeners   map[string]*listener
	isCut       map[[2]*Process]bool
	streams     []*stream
	fingerprint uint64
	// isRejecting makes a dial across a cut fail with ECONNREFUSED, as the iptables target REJECT does.
	isRejecting bool
	// dropsDial, if not nil, selects the dials that a firewall drops. It does not affect established connections.
	dropsDial func(from, to *Process) bool
	// hasBackoff makes bytes that a cut held back wait for their next retransmission when it heals.
	hasBackoff bool
}

func newNetwork(getLatency func() time.Duration) *network {
	n := &network{getLatency: getLatency, listeners: map[string]*listener{}, isCut: map[[2]*Process]bool{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// update changes connectivity under the mutex and wakes everything that waits for it.
func (n *network) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
	open := n.streams[:0]
	for _, s := range n.streams {
		s.readable.Broadcast()
		if !s.isClosed {
			open = append(open, s)
		}
	}
	n.streams = open
}

// canDeliver requires n.mu.
func (n *network) canDeliver(from, to *Process) bool {
	return !n.isCut[[2]*Process{from, to}] && !to.isPaused
}

// waitUntil blocks until condition holds or ctx ends. It requires n.mu.
func (n *network) waitUntil(ctx context.Context, condition func() bool) error {
	if !condition() {
		defer context.AfterFunc(ctx, func() { n.update(func() {}) })()
		for !condition() && ctx.Err() == nil {
			n.changed.Wait()
		}
	}
	return ctx.Err()
}

// Dial implements rpc.Network.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := p.network
	time.Sleep(2 * n.getLatency())
	n.mu.Lock()
	defer n.mu.Unlock()
	target := n.listeners[address]
	if target == nil {
		return nil, fmt.Errorf("no listener at %s: %w", address, syscall.ECONNREFUSED)
	}
	if n.isRejecting && n.isCut[[2]*Process{p, target.process}] {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	isDropped := n.dropsDial != nil && n.dropsDial(p, target.process)
	if err := n.waitUntil(ctx, func() bool { return !isDropped && n.canDeliver(p, target.process) && n.canDeliver(target.process, p) }); err != nil {
		return nil, err
	}
	if p.isDead {
		return nil, errProcessDead
	} else if target.isClosed || target.process.isDead {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	client, server := &stream{process: p, readable: sync.NewCond(&n.mu)}, &stream{process: target.process, readable: sync.NewCond(&n.mu)}
	client.peer = server
	server.peer = client
	n.streams = append(n.streams, client, server)
	target.backlog = append(target.backlog, server)
	n.changed.Broadcast()
	return client, nil
}

// Listen implements rpc.Network. It listens on the process's host, whatever host precedes the port.
func (p *Process) Listen(hostAndPort string) (net.Listener, error) {
	port := hostAndPort[strings.LastIndex(hostAndPort, ":")+1:]
	l := &listener{process: p, address: address(p.Host + ":" + port)}
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if previous := n.listeners[string(l.address)]; previous != nil && !previous.isClosed && !previous.process.isDead {
		return nil, fmt.Errorf("listen on %s: %w", l.address, syscall.EADDRINUSE)
	}
	n.listeners[string(l.address)] = l
	return l, nil
}

type address string

func (a address) Network() string { return "simulated" }
func (a address) String() string  { return string(a) }

type listener struct {
	process  *Process
	address  address
	backlog  []*stream
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	n := l.process.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for !l.isClosed && len(l.backlog) == 0 {
		n.changed.Wait()
	}
	if l.isClosed {
		return nil, net.ErrClosed
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.process.network.update(func() { l.isClosed = true })
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }

// segment is one write. A nil data marks the end of the stream.
type segment struct {
	data      []byte
	arrivesAt time.Time
}

// stream is one end of a connection.
type stream struct {
	process  *Process
	peer     *stream
	readable *sync.Cond
	inbound  []segment
	deadline time.Time
	isClosed bool
	isReset  bool
}

func (s *stream) Read(buffer []byte) (int, error) {
	n := s.process.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		now, wakeAt := time.Now(), s.deadline
		switch {
		case s.isClosed || s.isReset || s.process.isDead:
			return 0, net.ErrClosed
		case !s.deadline.IsZero() && !now.Before(s.deadline):
			return 0, os.ErrDeadlineExceeded
		case len(s.inbound) == 0 || !n.canDeliver(s.peer.process, s.process):
		case now.Before(s.inbound[0].arrivesAt):
			if wakeAt.IsZero() || s.inbound[0].arrivesAt.Before(wakeAt) {
				wakeAt = s.inbound[0].arrivesAt
			}
		case s.inbound[0].data == nil:
			return 0, io.EOF
		default:
			count := copy(buffer, s.inbound[0].data)
			s.inbound[0].data = s.inbound[0].data[count:]
			if len(s.inbound[0].data) == 0 {
				s.inbound = s.inbound[1:]
			}
			return count, nil
		}
		if wakeAt.IsZero() {
			s.readable.Wait()
			continue
		}
		timer := time.AfterFunc(wakeAt.Sub(now), func() {
			n.mu.Lock()
			s.readable.Broadcast()
			n.mu.Unlock()
		})
		s.readable.Wait()
		timer.Stop()
	}
}

func (s *stream) Write(data []byte) (int, error) {
	n := s.process.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for s.process.isPaused && !s.process.isDead {
		n.changed.Wait()
	}
	if s.isClosed || s.isReset || s.process.isDead {
		return 0, net.ErrClosed
	}
	n.fingerprint = (n.fingerprint+uint64(time.Now().UnixNano()))*0x100000001b3 + xxhash.Sum64String(s.process.Name)
	if len(data) > 0 {
		s.send(append([]byte{}, data...))
	}
	return len(data), nil
}

// send requires network.mu.
func (s *stream) send(data []byte) {
	if peer := s.peer; !peer.isClosed {
		peer.inbound = append(peer.inbound, segment{data, time.Now().Add(s.process.network.getLatency() + s.process.drawLinkDelay(peer.process))})
		peer.readable.Broadcast()
	}
}

func (s *stream) Close() error {
	n := s.process.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for s.process.isPaused && !s.process.isDead {
		n.changed.Wait()
	}
	if !s.isClosed && !s.process.isPowerLoss {
		s.send(nil)
	}
	s.isClosed = true
	s.inbound = nil
	s.readable.Broadcast()
	return nil
}

func (s *stream) SetDeadline(deadline time.Time) error {
	s.process.network.mu.Lock()
	defer s.process.network.mu.Unlock()
	s.deadline = deadline
	s.readable.Broadcast()
	return nil
}

func (s *stream) SetReadDeadline(deadline time.Time) error { return s.SetDeadline(deadline) }
func (s *stream) SetWriteDeadline(time.Time) error         { return nil } // a write never waits for its peer
func (s *stream) LocalAddr() net.Addr                      { return address(s.process.Name) }
func (s *stream) RemoteAddr() net.Addr                     { return address(s.peer.process.Name) }
