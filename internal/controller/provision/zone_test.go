package provision

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/rpc"
	"spate/internal/rpc/memnet"
)

func TestInstancesAreSpreadOverZonesBeforeAgents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer cancel()
		network, hosts := &memnet.Network{}, []*fakeHost{{}, {}, {}, {}}
		var addresses []string
		for index, zone := range []string{"a", "a", "a", "b"} {
			listener, err := network.Listen("agent:0")
			require.NoError(t, err)
			handlers := &rpc.Handlers{}
			RegisterAgent(handlers, hosts[index], 4, zone)
			go rpc.Serve(ctx, listener, 0, handlers)
			addresses = append(addresses, listener.Addr().String())
		}
		agents, err := NewAgents(rpc.NewPool(ctx, network, nil), addresses)
		require.NoError(t, err)
		_, err = agents.List(ctx)
		require.NoError(t, err)
		for index := range 7 {
			require.NoError(t, agents.Start(ctx, fmt.Sprint("node-", index)))
		}
		require.Len(t, hosts[3].instances, 3)
		require.Equal(t, "b", agents.GetNextZone())
	})
}
