package dev

import (
	"net"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedAddressesAreDistinctAndUsable(t *testing.T) {
	const count = 400 // two independent choices would share about 13 ports
	first, releaseFirst, err := ReserveAddresses(count)
	require.NoError(t, err)
	defer releaseFirst()
	for range 2 { // a process and its restart
		listener, err := net.Listen("tcp", first[0])
		require.NoError(t, err)
		conn, err := net.Dial("tcp", first[0])
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		require.NoError(t, listener.Close())
		_, err = net.Dial("tcp", first[0])
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	}
	second, releaseSecond, err := ReserveAddresses(count)
	require.NoError(t, err)
	defer releaseSecond()
	require.False(t, slices.ContainsFunc(second, func(address string) bool { return slices.Contains(first, address) }))
}
