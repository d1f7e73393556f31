package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestLaggingNodeHoldsBackOnlyItsOwnWatermark(t *testing.T) {
	now := time.Now()
	clock := uint64(now.Add(time.Hour).UnixNano())
	view := &cluster.View{State: &cluster.State{NextNodeId: 4, Nodes: []*cluster.Node{{Id: 1}, {Id: 2}, {Id: 3}}}}
	m := newMonitor(now, view)
	m.observeHeartbeat(now, nil, &cluster.Heartbeat{Node: 1, ResolvedBefore: clock + 1})
	m.observeHeartbeat(now, nil, &cluster.Heartbeat{Node: 2, ResolvedBefore: 100})
	m.observeHeartbeat(now, nil, &cluster.Heartbeat{Node: 3, ResolvedBefore: clock})
	m.checkNodes(now, view)
	response := m.observeHeartbeat(now, nil, &cluster.Heartbeat{Node: 1, ResolvedBefore: clock + 1})
	require.EqualValues(t, 100, response.ResolvedBefore)
	require.Equal(t, []uint64{2}, response.LaggingNodes)
	require.Equal(t, clock, response.OthersResolvedBefore)
}
