package dev

import (
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedAddressesOmitExcludedPorts(t *testing.T) {
	var evenPorts []int
	for port := 0; port < 1<<16; port += 2 {
		evenPorts = append(evenPorts, port)
	}
	addresses, release, err := ReserveAddresses(64, evenPorts...)
	require.NoError(t, err)
	defer release()
	for _, address := range addresses {
		require.NotZero(t, netip.MustParseAddrPort(address).Port()%2, address)
	}
}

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
