package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthCountsPartitionsOfDrainingNodeAsServed(t *testing.T) {
	for state, isServed := range map[string]bool{StateServing: true, "draining": true, "sealing": false} {
		status := &Status{PartitionCount: 1, Nodes: []Node{{Role: RoleProxy, State: StateServing}, {Role: RoleCompute, State: state, PartitionCount: 1}}}
		health := Health{State: HealthOK}
		health.addCausesOf(status)
		require.Equal(t, !isServed, health.State == HealthDown, state)
		require.Equal(t, isServed, status.checkPartitionsServed() == nil, state)
		status.UnservedPartitionCount = 1
		require.Error(t, status.checkPartitionsServed(), state)
	}
}
