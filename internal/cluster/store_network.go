package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/objstore"
	"spate/internal/rpc"
)

// markerTimeout bounds a server's search for the marker of a client.
const markerTimeout = 5 * time.Second

// marker names an object that one process writes. The zero ID asks for no check.
type marker struct {
	id        objstore.ProbeID
	isWritten atomic.Bool
}

// A server's replies to a marker.
const (
	markerFound byte = iota
	markerAbsent
)

// storeNetwork implements NewStoreNetwork.
type storeNetwork struct {
	inner     rpc.Network
	store     objstore.Store
	addresses []string

	own atomic.Pointer[marker]
	// foundMarkers is the set of the markers that store is known to hold.
	foundMarkers sync.Map
}

// NewStoreNetwork returns a network that connects to a server at one of addresses only if that server uses store too, and
// otherwise fails with ErrForeignState. The client writes an object, and the server must find it.
//
// A copy of a store has the original's cluster ID and names the original's processes. It is older than any process that uses
// it, so only the addresses that the caller knew at its start can lead to the original.
func NewStoreNetwork(inner rpc.Network, store objstore.Store, addresses []string) rpc.Network {
	n := &storeNetwork{inner: inner, store: objstore.NewReliable(store), addresses: addresses}
	n.own.Store(&marker{id: objstore.NewProbeID()})
	return n
}

func (n *storeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	stream, err := n.inner.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
	if slices.Contains(n.addresses, address) {
		err = n.verifyServer(ctx, stream, address)
	} else {
		_, err = stream.Write(new(objstore.ProbeID)[:])
	}
	if !stop() {
		return nil, context.Cause(ctx)
	} else if err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

func (n *storeNetwork) verifyServer(ctx context.Context, stream net.Conn, address string) error {
	own := n.own.Load()
	name := own.id.GetMarkerName()
	if !own.isWritten.Load() {
		if _, err := n.store.Put(ctx, name, []byte{0}, objstore.Condition{DiscardsReplaced: true}); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
		own.isWritten.Store(true)
	}
	if _, err := stream.Write(own.id[:]); err != nil {
		return err
	}
	var reply [1]byte
	if _, err := io.ReadFull(stream, reply[:]); err != nil || reply[0] == markerFound {
		return err
	}
	if _, err := n.store.Head(ctx, name); err != nil {
		if errors.Is(err, objstore.ErrNotFound) { // It has been collected, so the next dial writes another.
			n.own.CompareAndSwap(own, &marker{id: objstore.NewProbeID()})
		}
		return fmt.Errorf("find %s: %w", name, err)
	}
	return fmt.Errorf("%w: the process at %s uses another store, so this one is a copy; to make it a separate cluster, %s",
		ErrForeignState, address, adoptRemedy)
}

func (n *storeNetwork) verifyClient(stream net.Conn) error {
	var received objstore.ProbeID
	if _, err := io.ReadFull(stream, received[:]); err != nil || received == (objstore.ProbeID{}) {
		return err
	}
	if _, isFound := n.foundMarkers.Load(received); !isFound {
		ctx, cancel := context.WithTimeout(context.Background(), markerTimeout)
		defer cancel()
		_, err := n.store.Head(ctx, received.GetMarkerName())
		if errors.Is(err, objstore.ErrNotFound) {
			_, err = stream.Write([]byte{markerAbsent})
			return errors.Join(ErrForeignState, err)
		} else if err != nil {
			return err
		}
		n.foundMarkers.Store(received, nil)
	}
	_, err := stream.Write([]byte{markerFound})
	return err
}

func (n *storeNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.inner.Listen(address)
	if err != nil {
		return nil, err
	}
	return storeListener{listener, n}, nil
}

type storeListener struct {
	net.Listener
	network *storeNetwork
}

func (l storeListener) Accept() (net.Conn, error) {
	stream, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedStream{stream, sync.OnceValue(func() error { return l.network.verifyClient(stream) })}, nil
}

// acceptedStream verifies its client at the first use, so that Accept does not wait for a client.
type acceptedStream struct {
	net.Conn
	verifyClient func() error
}

func (s *acceptedStream) Read(buffer []byte) (int, error) {
	if err := s.verifyClient(); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

func (s *acceptedStream) Write(buffer []byte) (int, error) {
	if err := s.verifyClient(); err != nil {
		return 0, err
	}
	return s.Conn.Write(buffer)
}
