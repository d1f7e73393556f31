package main

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster/witness"
	"spate/internal/controller"
	"spate/internal/rpc"
)

// occupiedNetwork has every address in use until releasedAt.
type occupiedNetwork struct {
	rpc.Network
	releasedAt time.Time
}

func (n occupiedNetwork) Listen(string) (net.Listener, error) {
	if time.Now().Before(n.releasedAt) {
		return nil, syscall.EADDRINUSE
	}
	return loopbackListener{}, nil
}

type loopbackListener struct{ net.Listener }

func (loopbackListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7000} }

func TestStartWaitsForPortThatExitConfirmationHolds(t *testing.T) {
	for flag, listen := range map[string]func(rpc.Network) error{
		"--listen": func(network rpc.Network) error {
			_, _, err := (&nodeFlags{listen: "127.0.0.1:7000"}).listenForPeers(network)
			return err
		},
		"--witness-port": func(network rpc.Network) error {
			config := &controller.Config{Network: network, Listener: loopbackListener{}, Address: "127.0.0.1:7000"}
			return (&witnessFlags{isEnabled: true, port: 7001}).applyToConfig(config)
		},
	} {
		t.Run(flag, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.NoError(t, listen(occupiedNetwork{releasedAt: time.Now().Add(witness.MaxPortHoldTime)}))
				start := time.Now()
				err := listen(occupiedNetwork{releasedAt: start.Add(time.Hour)})
				require.ErrorIs(t, err, syscall.EADDRINUSE)
				require.ErrorContains(t, err, flag)
				require.Less(t, time.Since(start), 3*time.Second)
			})
		})
	}
}
