package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"spate/internal/base/socket"
)

// Network opens authenticated streams. The simulator supplies its own.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// TLSNetwork is TCP with mutual TLS. Config must require and verify certificates in both directions.
type TLSNetwork struct{ Config *tls.Config }

// Dial implements Network.
func (n TLSNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	stream, err := socket.NewDialer(0)(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := n.Config
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // the dial has accepted address
	}
	secure := tls.Client(stream, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return secure, nil
}

// acceptedKeepAlive finds a connection whose other end alone was reset, since its transactions keep their locks until it closes. A ping
// would instead hide a one-way cut from that end. Count is the highest that Linux allows, so that an ordinary cut closes nothing.
var acceptedKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 127}

// Listen implements Network.
func (n TLSNetwork) Listen(address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAliveConfig: acceptedKeepAlive}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(socket.WrapListener(listener), n.Config), nil
}

// Peer identifies a server. Node is its compute node ID, or 0 for any other role.
type Peer struct {
	Address string
	Node    uint64
}

// ErrUnreachable reports that no connection could be made, so nothing was sent.
var ErrUnreachable = errors.New("peer is unreachable")

// ErrRefused is ErrUnreachable for a dial that was rejected, as it is when the peer has exited. A firewall can cause it too.
var ErrRefused = fmt.Errorf("%w", ErrUnreachable)

// refusalCauses are the errors of a dial that mean ErrRefused. A timeout or a missing route says nothing about the peer.
var refusalCauses = []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, errOtherPeer}

const (
	dialTimeout = 2 * time.Second
	// redialDelay is how long later attempts get the error of a failed dial.
	redialDelay = 20 * time.Millisecond
)

type poolEntry struct {
	ready  chan struct{} // closed once conn or err is set
	cancel context.CancelFunc
	conn   *Conn
	err    error
}

// Pool keeps one connection per peer, and replaces one that has stopped responding.
type Pool struct {
	ctx      context.Context
	network  Network
	handlers *Handlers
	cork     cork

	mu      sync.Mutex
	entries map[Peer]*poolEntry
}

// NewPool returns a pool whose connections close when ctx ends. handlers, which may be nil, serves
// the requests that peers send back on these connections.
func NewPool(ctx context.Context, network Network, handlers *Handlers) *Pool {
	return &Pool{ctx: ctx, network: network, handlers: handlers, entries: map[Peer]*poolEntry{}}
}

// Connect returns the connection to peer, dialling it if necessary.
func (p *Pool) Connect(ctx context.Context, peer Peer) (*Conn, error) {
	entry := p.getEntry(peer)
	select {
	case <-entry.ready:
		return entry.conn, entry.err
	default:
	}
	select {
	case <-entry.ready:
		return entry.conn, entry.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, context.Cause(ctx))
	}
}

// ConnectWithin is Connect, but waits at most timeout for a dial, which continues for later calls.
func (p *Pool) ConnectWithin(ctx context.Context, peer Peer, timeout time.Duration) (*Conn, error) {
	entry := p.getEntry(peer)
	select {
	case <-entry.ready:
		return entry.conn, entry.err
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.Connect(ctx, peer)
}

// FindConn returns the established connection to peer, or nil. It does not dial.
func (p *Pool) FindConn(peer Peer) *Conn {
	p.mu.Lock()
	entry := p.entries[peer]
	p.mu.Unlock()
	if entry == nil {
		return nil
	}
	select {
	case <-entry.ready:
		return entry.conn
	default:
		return nil
	}
}

// Call is Connect followed by Conn.Call.
func (p *Pool) Call(ctx context.Context, peer Peer, method Method, request, response Message) error {
	conn, err := p.Connect(ctx, peer)
	if err != nil {
		return err
	}
	return conn.Call(ctx, method, request, response)
}

// Disconnect closes the connections to the peers for which matches returns true. A paused peer never
// closes its own, so this is how calls to a sealed node end.
func (p *Pool) Disconnect(matches func(Peer) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer, entry := range p.entries {
		if matches(peer) {
			entry.cancel()
		}
	}
}

func (p *Pool) getEntry(peer Peer) *poolEntry {
	p.mu.Lock()
	defer p.mu.Unlock()
	entry := p.entries[peer]
	if entry == nil {
		entry = &poolEntry{ready: make(chan struct{})}
		var ctx context.Context
		ctx, entry.cancel = context.WithCancel(p.ctx)
		p.entries[peer] = entry
		go p.runEntry(ctx, peer, entry)
	}
	return entry
}

// runEntry dials peer and removes the entry when its connection ends.
func (p *Pool) runEntry(ctx context.Context, peer Peer, entry *poolEntry) {
	defer entry.cancel()
	if stream, err := p.dial(ctx, peer); err != nil {
		kind := ErrUnreachable
		if slices.ContainsFunc(refusalCauses, func(cause error) bool { return errors.Is(err, cause) }) {
			kind = ErrRefused
		}
		entry.err = fmt.Errorf("%w: %s: %s", kind, peer.Address, err.Error())
		close(entry.ready)
		time.Sleep(redialDelay)
	} else {
		entry.conn = newConn(stream, p.handlers, &p.cork)
		close(entry.ready)
		context.AfterFunc(ctx, entry.conn.Close)
		entry.conn.watchReplies()
	}
	p.mu.Lock()
	delete(p.entries, peer)
	p.mu.Unlock()
}

func (p *Pool) dial(ctx context.Context, peer Peer) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stream, err := p.network.Dial(ctx, peer.Address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
	err = verifyGreeting(stream, peer)
	if !stop() {
		return nil, ctx.Err()
	} else if err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}
