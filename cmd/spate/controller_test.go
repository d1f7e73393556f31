package main

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"spate/internal/controller"
	"spate/internal/rpc"
)

func TestControllerIsWitnessOnlyWithFlag(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	network := rpc.TLSNetwork{Config: &tls.Config{Certificates: make([]tls.Certificate, 1)}}
	for argument, isWitness := range map[string]bool{"--witness-port=0": false, "--witness": true} {
		var flags witnessFlags
		command := &cobra.Command{}
		flags.addFlags(command)
		require.NoError(t, command.ParseFlags([]string{argument}))
		config := controller.Config{Network: network, Listener: listener, Address: listener.Addr().String()}
		require.NoError(t, flags.applyToConfig(&config))
		require.Equal(t, isWitness, config.WitnessListener != nil, argument)
		if isWitness {
			require.NoError(t, config.WitnessListener.Close())
		}
	}
}
