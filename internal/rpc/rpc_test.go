package rpc_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/rpc"
	"spate/internal/rpc/memnet"
)

type text struct{ value string }

func (t *text) SizeVT() int                                       { return len(t.value) }
func (t *text) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t.value), nil }
func (t *text) UnmarshalVT(data []byte) error                     { t.value = string(data); return nil }

const (
	methodEcho rpc.Method = iota
	methodHang
	methodUnknown
	methodReplyOversized
)

func startServer(t *testing.T) (*memnet.Network, *rpc.Pool, rpc.Peer) {
	network, handlers := &memnet.Network{}, &rpc.Handlers{}
	rpc.Handle(handlers, methodEcho, func(_ context.Context, request *text) (*text, error) {
		if request.value == "" {
			return nil, errors.New("empty request")
		}
		return request, nil
	})
	rpc.HandleInline(handlers, methodHang, func(rpc.Request, *text) {})
	rpc.HandleInline(handlers, methodReplyOversized, func(request rpc.Request, _ *text) { request.Reply(&oversizedText{}) })
	listener, err := network.Listen("server:0")
	require.NoError(t, err)
	go rpc.Serve(t.Context(), listener, 5, handlers)
	return network, rpc.NewPool(t.Context(), network, nil), rpc.Peer{Address: listener.Addr().String(), Node: 5}
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	_, pool, peer := startServer(t)
	var calls errgroup.Group
	for index := range 200 {
		calls.Go(func() error {
			request, response := &text{strings.Repeat("x", 1+index*index*5)}, &text{}
			if err := pool.Call(t.Context(), peer, methodEcho, request, response); err != nil || *request == *response {
				return err
			}
			return errors.New("reply differs from the request")
		})
	}
	require.NoError(t, calls.Wait())
	require.Equal(t, rpc.RemoteError("empty request"), pool.Call(t.Context(), peer, methodEcho, &text{}, nil))
	require.ErrorContains(t, pool.Call(t.Context(), peer, methodUnknown, &text{}, nil), "no handler")
}

type oversizedText struct{ text }

func (*oversizedText) SizeVT() int { return rpc.MaxMessageBytes + 1 }

func TestOversizedMessageFailsOnlyItsCall(t *testing.T) {
	_, pool, peer := startServer(t)
	conn, err := pool.Connect(t.Context(), peer)
	require.NoError(t, err)
	require.ErrorContains(t, conn.Call(t.Context(), methodEcho, &oversizedText{}, nil), "limit is")
	require.ErrorContains(t, conn.Call(t.Context(), methodReplyOversized, &text{}, nil), "limit is")
	require.NoError(t, conn.Call(t.Context(), methodEcho, &text{"request"}, nil))
}

func TestAnotherNodeAtTheSameAddressIsUnreachable(t *testing.T) {
	_, pool, peer := startServer(t)
	peer.Node++
	require.ErrorIs(t, pool.Call(t.Context(), peer, methodEcho, &text{"request"}, nil), rpc.ErrUnreachable)
}

func TestDisconnectFailsPendingCalls(t *testing.T) {
	_, pool, peer := startServer(t)
	conn, err := pool.Connect(t.Context(), peer)
	require.NoError(t, err)
	result := make(chan error, 1)
	conn.Go(methodHang, &text{}, nil, func(err error) { result <- err })
	pool.Disconnect(func(rpc.Peer) bool { return true })
	require.ErrorIs(t, <-result, rpc.ErrClosed)
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	network, pool, peer := startServer(t)
	stream, err := network.Dial(t.Context(), peer.Address)
	require.NoError(t, err)
	go func() { _, _ = stream.Write([]byte(strings.Repeat("\xff", 14))) }()
	_, err = io.ReadAll(stream)
	require.NoError(t, err)
	require.NoError(t, pool.Call(t.Context(), peer, methodEcho, &text{"request"}, nil))
}

func TestOnlyAnUnresponsivePeerIsDisconnected(t *testing.T) {
	for _, isReaderBlocked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Second) }) // lets the server and the pool end
			network, handlers := &memnet.Network{}, &rpc.Handlers{}
			rpc.HandleInline(handlers, methodHang, func(rpc.Request, *text) {
				if isReaderBlocked {
					<-t.Context().Done()
				}
			})
			listener, err := network.Listen("server:0")
			require.NoError(t, err)
			go rpc.Serve(t.Context(), listener, 0, handlers)
			conn, err := rpc.NewPool(t.Context(), network, nil).Connect(t.Context(), rpc.Peer{Address: listener.Addr().String()})
			require.NoError(t, err)
			conn.Go(methodHang, &text{}, nil, func(error) {})
			for range 20 {
				conn.CloseIfUnresponsive(5)
				synctest.Wait()
			}
			require.Equal(t, isReaderBlocked, conn.Context().Err() != nil)
		})
	}
}

// The first connection stands for one whose packets wait for TCP's backoff.
func TestPoolReplacesUnresponsiveConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		network := &memnet.Network{}
		listener, err := network.Listen("server:0")
		require.NoError(t, err)
		go func() {
			stream, _ := listener.Accept()
			go rpc.Serve(t.Context(), listener, 0, nil)
			_, _ = stream.Write([]byte{rpc.ProtocolVersion, 8: 0})
			_, _ = io.Copy(io.Discard, stream)
		}()
		pool, peer := rpc.NewPool(t.Context(), network, nil), rpc.Peer{Address: listener.Addr().String()}
		ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, pool.Ping(ctx, peer), context.DeadlineExceeded)
		time.Sleep(12 * time.Second)
		require.NoError(t, pool.Ping(t.Context(), peer))
	})
}

func TestPoolKeepsConnectionWithSlowCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		_, pool, peer := startServer(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, pool.Call(ctx, peer, methodHang, nil, nil), context.DeadlineExceeded)
	})
}

func TestDialTimeoutIsNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second)
		network := &memnet.Network{}
		listener, err := network.Listen("paused:0")
		require.NoError(t, err)
		pool := rpc.NewPool(t.Context(), network, nil)
		err = pool.Ping(t.Context(), rpc.Peer{Address: listener.Addr().String()})
		require.ErrorIs(t, err, rpc.ErrUnreachable)
		require.NotErrorIs(t, err, rpc.ErrRefused)
		require.ErrorIs(t, pool.Ping(t.Context(), rpc.Peer{Address: "exited:1"}), rpc.ErrRefused)
	})
}
