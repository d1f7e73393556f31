package rpc

import (
	"crypto/tls"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionNoticesLostReset(t *testing.T) {
	listener, err := TLSNetwork{Config: &tls.Config{}}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	stream := accepted.(*tls.Conn).NetConn()
	rawConn, err := stream.(syscall.Conn).SyscallConn()
	require.NoError(t, err)

	require.NoError(t, rawConn.Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
		require.NoError(t, client.(*net.TCPConn).SetLinger(0))
		require.NoError(t, client.Close())
		time.Sleep(100 * time.Millisecond) // the reset arrives
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(12*time.Second))) // the default keepalive follows after 15 s
	_, err = stream.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
