package epoll

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/wakeup"
)

type fixedInterval time.Duration

func (i fixedInterval) HandleBatch(_ int, notify func()) time.Duration {
	notify()
	return time.Duration(i)
}

type channelWaker chan struct{}

func (w channelWaker) Wake() { wakeup.Send(w) }

// runWithConn runs test with and without pacing. ready receives the calls of Wake.
func runWithConn(t *testing.T, test func(t *testing.T, peer net.Conn, conn *Conn, ready chan struct{})) {
	for _, interval := range []time.Duration{0, time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			poller, err := NewPoller()
			require.NoError(t, err)
			var running errgroup.Group
			running.Go(func() error { return poller.Run(fixedInterval(interval)) })
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			peer, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer peer.Close()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			conn, ready := &Conn{}, make(chan struct{}, 1)
			require.NoError(t, poller.Adopt(conn, accepted.(*net.TCPConn), channelWaker(ready)))
			test(t, peer, conn, ready)
			require.NoError(t, conn.Close())
			require.ErrorIs(t, conn.Close(), net.ErrClosed)
			poller.Close()
			require.NoError(t, running.Wait())
		})
	}
}

func TestEchoLargerThanTheSocketBuffers(t *testing.T) {
	runWithConn(t, func(t *testing.T, peer net.Conn, conn *Conn, _ chan struct{}) {
		expected := make([]byte, 16<<20)
		_, _ = rand.Read(expected)
		echoed := make([]byte, len(expected))
		var client errgroup.Group
		client.Go(func() error {
			if _, err := peer.Write(expected); err != nil {
				return err
			}
			_ = peer.(*net.TCPConn).CloseWrite()
			_, err := io.ReadFull(peer, echoed)
			return err
		})
		received, err := io.ReadAll(conn)
		require.NoError(t, err)
		_, err = conn.Write(received)
		require.NoError(t, err)
		require.NoError(t, client.Wait())
		require.True(t, bytes.Equal(expected, echoed))
	})
}

func TestNonBlockingReadSeesTheDataAndTheEndAfterEvents(t *testing.T) {
	runWithConn(t, func(t *testing.T, peer net.Conn, conn *Conn, ready chan struct{}) {
		conn.SetNonBlocking(true)
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, ErrWouldBlock)
		_, err = peer.Write([]byte("abc"))
		require.NoError(t, err)
		require.NoError(t, peer.Close())
		var received bytes.Buffer
		for err = ErrWouldBlock; err != nil; _, err = received.ReadFrom(conn) {
			require.ErrorIs(t, err, ErrWouldBlock)
			<-ready
		}
		require.Equal(t, "abc", received.String())
	})
}

func TestDeadlinesEndWaits(t *testing.T) {
	runWithConn(t, func(t *testing.T, _ net.Conn, conn *Conn, ready chan struct{}) {
		time.AfterFunc(time.Millisecond, func() { _ = conn.SetReadDeadline(time.Now()) })
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		<-ready
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
		for err = nil; err == nil; {
			_, err = conn.Write(make([]byte, 1<<20))
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
