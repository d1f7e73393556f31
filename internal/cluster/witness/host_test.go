package witness

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/rpc"
)

// loopbackNetwork is TCP in which every host name is this machine.
type loopbackNetwork struct{ dialErr error }

func (n loopbackNetwork) Listen(address string) (net.Listener, error) {
	return net.Listen("tcp", address)
}

func (n loopbackNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.dialErr != nil {
		return nil, &net.OpError{Op: "dial", Err: n.dialErr}
	}
	_, port, _ := net.SplitHostPort(address)
	return (&net.Dialer{}).DialContext(ctx, "tcp", "127.0.0.1:"+port)
}

func TestHostConfirmsOnlyAnExit(t *testing.T) {
	host := Host{Network: loopbackNetwork{}, Name: "m1", ListenAddress: "127.0.0.1:0"}
	listener, err := host.Network.Listen(host.ListenAddress)
	require.NoError(t, err)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	process := &Process{Id: 5, Address: "m1:" + port, HostName: "m1"}
	require.Error(t, host.confirmExit(t.Context(), process), "the process is paused: only its kernel accepts the connection")

	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		rpc.Serve(ctx, listener, process.Id, nil)
	}()
	require.Error(t, host.confirmExit(t.Context(), process), "the process runs")
	for _, errno := range []syscall.Errno{syscall.ECONNREFUSED, syscall.EHOSTUNREACH, syscall.ETIMEDOUT} {
		firewalled := host
		firewalled.Network = loopbackNetwork{dialErr: errno}
		require.Error(t, firewalled.confirmExit(t.Context(), process), errno)
	}
	require.NoError(t, host.confirmExit(t.Context(), &Process{Id: 4, Address: process.Address, HostName: "m1"}), "a later process has the port")

	stop()
	<-stopped
	otherHost := host
	otherHost.Name = "m2"
	require.ErrorContains(t, otherHost.confirmExit(t.Context(), process), `ran on host "m1"`)
	require.NoError(t, host.confirmExit(t.Context(), process))
	require.NoError(t, otherHost.confirmExit(t.Context(), &Process{Id: 5, Address: "127.0.0.1:" + port, HostName: "m1"}))
}
