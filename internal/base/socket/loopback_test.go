package socket

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoopbackAddresses(t *testing.T) {
	for host, expected := range map[string]bool{
		"127.0.0.1": true, "127.9.9.9": true, "::1": true, "::ffff:127.0.0.1": true,
		"": false, "0.0.0.0": false, "::": false, "192.0.2.1": false,
	} {
		require.Equal(t, expected, IsLoopbackHost(host), host)
		require.Equal(t, expected, IsLoopback(&net.TCPAddr{IP: net.ParseIP(host)}), host)
	}
	require.True(t, IsLoopbackHost("localhost"))
	require.False(t, IsLoopbackHost("localhost.example"))
	require.True(t, IsLoopback(&net.UnixAddr{Name: "socket"}))
}
