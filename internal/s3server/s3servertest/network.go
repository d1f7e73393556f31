package s3servertest

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// Client stands for all S3 clients in Network.Cut.
const Client = -1

const relayBufferSize = 32 << 10

// Network carries every connection of a Cluster through relays. A cut link holds its bytes and resets
// nothing, as TCP does across a network partition.
type Network struct {
	// PeerConnectionCount counts the connections that nodes have opened to each other.
	PeerConnectionCount atomic.Int64
	// CallGeneration, when raised, makes the existing HTTP/2 connections without TLS lose their requests.
	CallGeneration atomic.Int64

	mu        sync.Mutex
	cutLinks  map[[2]int]chan struct{} // Closed by Heal.
	delays    map[int]time.Duration    // By node.
	sendRates map[int]*rate.Limiter    // By node.
}

func newNetwork() *Network {
	return &Network{cutLinks: map[[2]int]chan struct{}{}, delays: map[int]time.Duration{}, sendRates: map[int]*rate.Limiter{}}
}

// Cut stops the bytes that sender sends to recipient.
func (n *Network) Cut(sender, recipient int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if link := [2]int{sender, recipient}; n.cutLinks[link] == nil {
		n.cutLinks[link] = make(chan struct{})
	}
}

// Isolate cuts both directions between node and each of others.
func (n *Network) Isolate(node int, others ...int) {
	for _, other := range others {
		n.Cut(node, other)
		n.Cut(other, node)
	}
}

// SetDelay holds the bytes from and to node for delay.
func (n *Network) SetDelay(node int, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[node] = delay
}

// SetSendRate makes everything that node sends pass through one FIFO queue of bytesPerSecond.
func (n *Network) SetSendRate(node int, bytesPerSecond rate.Limit) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sendRates[node] = rate.NewLimiter(bytesPerSecond, relayBufferSize)
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, healed := range n.cutLinks {
		close(healed)
	}
	clear(n.cutLinks)
}

// copyBytes returns when either connection fails.
func (n *Network) copyBytes(ctx context.Context, link [2]int, source, connection net.Conn) {
	destination := &delayedWriter{connection: connection}
	defer destination.close()
	buffer := make([]byte, relayBufferSize)
	for isCall, generation := false, n.CallGeneration.Load(); ; {
		count, readErr := source.Read(buffer)
		isCall = isCall || bytes.HasPrefix(buffer[:count], []byte("PRI * HTTP/2.0"))
		if isCall && generation != n.CallGeneration.Load() {
			count = 0
		}
		n.mu.Lock()
		healed, delay := n.cutLinks[link], n.delays[link[0]]+n.delays[link[1]]
		if limit := n.sendRates[link[0]]; limit != nil && healed == nil {
			delay += limit.ReserveN(time.Now(), count).Delay()
		}
		n.mu.Unlock()
		if healed != nil {
			select {
			case <-healed:
			case <-ctx.Done():
				return
			}
		}
		if err := destination.write(buffer[:count], delay); err != nil || readErr != nil {
			return
		}
	}
}

// delayedWriter adds latency to a connection without limiting how often it is written.
type delayedWriter struct {
	connection net.Conn
	queue      chan func() // nil until the first delay
}

func (w *delayedWriter) write(data []byte, delay time.Duration) error {
	if w.queue == nil {
		if delay == 0 {
			_, err := w.connection.Write(data)
			return err
		}
		w.queue = make(chan func(), 1024)
		go func() {
			defer w.connection.Close()
			for writeChunk := range w.queue {
				writeChunk()
			}
		}()
	}
	chunk, dueAt := slices.Clone(data), time.Now().Add(delay)
	w.queue <- func() {
		time.Sleep(time.Until(dueAt))
		_, _ = w.connection.Write(chunk) // The opposite direction notices a failure too.
	}
	return nil
}

func (w *delayedWriter) close() {
	if w.queue != nil {
		close(w.queue)
	} else {
		_ = w.connection.Close()
	}
}

// relay gives a node an address that survives its restarts.
type relay struct {
	listener net.Listener
	target   atomic.Value // The node's address, or "" while it is stopped.
}

func (n *Network) newRelay(t testing.TB, dialer, acceptor int) *relay {
	r := &relay{listener: listen(t)}
	r.setTarget("")
	ctx := t.Context()
	context.AfterFunc(ctx, func() { _ = r.listener.Close() })
	go func() {
		for {
			incoming, err := r.listener.Accept()
			if err != nil {
				return
			}
			if dialer != Client {
				n.PeerConnectionCount.Add(1)
			}
			outgoing, err := r.dialTarget()
			if err != nil {
				_ = incoming.Close()
				continue
			}
			go n.copyBytes(ctx, [2]int{dialer, acceptor}, incoming, outgoing)
			go n.copyBytes(ctx, [2]int{acceptor, dialer}, outgoing, incoming)
		}
	}()
	return r
}

func (r *relay) dialTarget() (net.Conn, error) {
	if address := r.target.Load().(string); address != "" {
		return net.Dial("tcp", address)
	}
	return nil, net.ErrClosed
}

func (r *relay) getAddress() string { return r.listener.Addr().String() }

func (r *relay) setTarget(address string) { r.target.Store(address) }
