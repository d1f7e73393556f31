package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestResolvedBeforeWaitsForEveryUnrecoveredNode(t *testing.T) {
	nodes := []*cluster.Node{{Id: 1, State: cluster.NodeState_SEALED}, {Id: 2}, {Id: 3}}
	view, now := &cluster.View{State: &cluster.State{NextNodeId: 4, Nodes: nodes}}, time.Unix(0, 0)
	m := newMonitor(now, view)
	for _, node := range nodes[1:] {
		m.observeHeartbeat(now, nil, &cluster.Heartbeat{Node: node.Id, ResolvedBefore: 100 + node.Id})
	}
	m.checkNodes(now, view)
	require.Zero(t, m.getResolvedBefore())
	nodes[0].State = cluster.NodeState_RECOVERED
	m.checkNodes(now, view)
	require.EqualValues(t, 102, m.getResolvedBefore())
}

func TestOnlyLastingLackOfCPUTimeStarvesNode(t *testing.T) {
	m := newMonitor(time.Now(), &cluster.View{State: &cluster.State{}})
	reportPause := func(interval, paused time.Duration) float64 {
		m.observeHeartbeat(time.Now(), nil, &cluster.Heartbeat{Node: 1, IntervalNanos: int64(interval), PausedNanos: int64(paused)})
		return m.getHealth(1).withheldShare
	}
	share := reportPause(2*time.Second, 2*time.Second)
	require.Less(t, share, maxWithheldShare)
	for range 30 {
		share = reportPause(cluster.HeartbeatInterval, cluster.HeartbeatInterval*8/10)
	}
	require.Greater(t, share, maxWithheldShare)
}
