package provision

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/rpc"
	"spate/internal/rpc/memnet"
)

type fakeHost struct {
	mu        sync.Mutex
	instances []Instance
}

func (h *fakeHost) Start(_ context.Context, name string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.instances = append(h.instances, Instance{Name: name, StartedAt: time.Now()})
	return nil
}

func (h *fakeHost) Stop(_ context.Context, name string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.instances = slices.DeleteFunc(h.instances, func(instance Instance) bool { return instance.Name == name })
	return nil
}

func (h *fakeHost) List(context.Context) ([]Instance, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.instances), nil
}

func TestAgentsShareInstancesByCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer cancel()
		network, hosts := &memnet.Network{}, []*fakeHost{{}, {}}
		var addresses []string
		var stops []context.CancelFunc
		for index, host := range hosts {
			listener, err := network.Listen("agent:0")
			require.NoError(t, err)
			handlers := &rpc.Handlers{}
			RegisterAgent(handlers, host, 2+2*index, "")
			agentCtx, stop := context.WithCancel(ctx)
			go rpc.Serve(agentCtx, listener, 0, handlers)
			addresses, stops = append(addresses, listener.Addr().String()), append(stops, stop)
		}
		agents, err := NewAgents(rpc.NewPool(ctx, network, nil), addresses)
		require.NoError(t, err)
		countListed := func() int {
			instances, err := agents.List(ctx)
			require.NoError(t, err)
			return len(instances)
		}

		require.Zero(t, countListed())
		require.ErrorContains(t, agents.Start(ctx, "--store=elsewhere"), "does not match")
		require.Zero(t, countListed())
		for index := range 6 {
			require.NoError(t, agents.Start(ctx, fmt.Sprint("node-", index)))
			if index == 2 {
				require.Len(t, hosts[0].instances, 1)
			}
		}
		require.ErrorContains(t, agents.Start(ctx, "one-too-many"), "maximum")
		require.NoError(t, agents.Stop(ctx, hosts[1].instances[0].Name))
		require.Equal(t, 5, countListed())

		stops[0]()
		synctest.Wait()
		require.Equal(t, 5, countListed())
		time.Sleep(agentTimeout)
		require.Equal(t, 3, countListed())
	})
}

func TestAgentWithFaultyInstanceIsChosenLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer cancel()
		network, hosts := &memnet.Network{}, []*fakeHost{{}, {}}
		var addresses []string
		for _, host := range hosts {
			listener, err := network.Listen("agent:0")
			require.NoError(t, err)
			handlers := &rpc.Handlers{}
			RegisterAgent(handlers, host, 2, "")
			go rpc.Serve(ctx, listener, 0, handlers)
			addresses = append(addresses, listener.Addr().String())
		}
		agents, err := NewAgents(rpc.NewPool(ctx, network, nil), addresses)
		require.NoError(t, err)
		startInstances := func(names ...string) {
			_, err := agents.List(ctx)
			require.NoError(t, err)
			for _, name := range names {
				require.NoError(t, agents.Start(ctx, name))
			}
		}
		startInstances("faulty")
		require.NoError(t, hosts[0].Stop(ctx, "faulty"))
		startInstances()
		agents.RecordFault("faulty")
		startInstances("first", "second")
		require.Empty(t, hosts[0].instances)
		startInstances("third")
		require.Len(t, hosts[0].instances, 1, "the other agent is full")

		require.NoError(t, agents.Stop(ctx, "second"))
		require.NoError(t, agents.Stop(ctx, "third"))
		time.Sleep(faultMemory)
		startInstances("fourth")
		require.Len(t, hosts[0].instances, 1)
	})
}

func TestSlowAgentIsChosenOnlyWhenOthersRunMoreInstances(t *testing.T) {
	agents, err := NewAgents(nil, []string{"slow", "fast"})
	require.NoError(t, err)
	slow, fast := agents.agents[0], agents.agents[1]
	slow.state, fast.state = &AgentState{Capacity: 8}, &AgentState{Capacity: 8}
	slow.listedCount, fast.listedCount, slow.seenAt["first"] = 1, 1, time.Now()
	agents.RecordSlowness("first")
	require.Same(t, fast, agents.chooseAgent())
	fast.listedCount = 2
	require.Same(t, slow, agents.chooseAgent())
}
