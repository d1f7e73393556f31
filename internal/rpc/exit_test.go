package rpc_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/rpc"
)

// stubNetwork answers each dial with dial.
type stubNetwork struct {
	rpc.Network
	dial func() (net.Conn, error)
}

func (n stubNetwork) Dial(context.Context, string) (net.Conn, error) { return n.dial() }

func TestOnlyRefusalOrAnotherProcessShowsAnExit(t *testing.T) {
	network, _, peer := startServer(t)
	require.False(t, rpc.HasExited(t.Context(), network, peer))
	require.True(t, rpc.HasExited(t.Context(), network, rpc.Peer{Address: peer.Address, Node: peer.Node + 1}))
	for errno, expected := range map[syscall.Errno]bool{syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: false, syscall.ETIMEDOUT: false} {
		failing := stubNetwork{dial: func() (net.Conn, error) { return nil, &net.OpError{Op: "dial", Err: errno} }}
		require.Equal(t, expected, rpc.HasExited(t.Context(), failing, peer), errno)
	}
	synctest.Test(t, func(t *testing.T) { // the kernel accepts a connection for a paused process
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		client, server := net.Pipe()
		defer server.Close()
		require.False(t, rpc.HasExited(ctx, stubNetwork{dial: func() (net.Conn, error) { return client, nil }}, peer))
	})
}
