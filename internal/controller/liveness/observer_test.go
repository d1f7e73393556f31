package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestNodesWhoseHeartbeatsStopTogetherAreSealedAfterCutTimeout(t *testing.T) {
	s, unresponsive := startScript(t), []uint64{1, 2, 3}
	s.proxyReports = [][]uint64{unresponsive}
	require.Empty(t, s.advanceWithoutHeartbeats(cutTimeout-2*tickInterval, len(unresponsive)))
	require.Equal(t, unresponsive, s.advanceWithoutHeartbeats(2*tickInterval, len(unresponsive)))
}

func TestNodesWhoseHeartbeatsStopInTurnGetLongTimeout(t *testing.T) {
	s := startScript(t)
	s.proxyReports = [][]uint64{{1, 2, 3, 4}}
	require.Empty(t, s.advanceWithoutHeartbeats(lateThreshold+2*tickInterval, 2))
	require.Empty(t, s.advanceWithoutHeartbeats(time.Second, 4))
}

// pollNodes lets a standby reach all nodes above unresponsiveCount.
func (s *script) pollNodes(observer *Observer, duration time.Duration, unresponsiveCount int) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(PollInterval) {
		for _, entry := range s.view.Nodes[unresponsiveCount:] {
			observer.ObserveResponse(s.now, entry.Id, 7)
		}
		observer.Check(s.now, s.view)
	}
}

func TestHeartbeatGapBeforeTakeoverCounts(t *testing.T) {
	s, observer := newScript(10), &Observer{}
	s.pollNodes(observer, 5*time.Second, 0)
	s.pollNodes(observer, time.Second, 2)
	s.Detector, s.proxyReports = NewDetector(s.now), [][]uint64{{1, 2}}
	require.Equal(t, map[uint64]uint64{1: 7, 2: 7}, s.InheritHeartbeatGaps(s.now, s.view, observer))
	require.Equal(t, []uint64{1, 2}, s.advanceWithoutHeartbeats(2*tickInterval, 2))
}

func TestHeartbeatGapThatMayBeTheStandbysOwnIsNotInherited(t *testing.T) {
	s, observer := newScript(10), &Observer{}
	s.pollNodes(observer, 5*time.Second, 0)
	s.pollNodes(observer, time.Second, 10)
	s.pollNodes(observer, time.Second, 2)
	require.Empty(t, s.InheritHeartbeatGaps(s.now, s.view, observer))
}

func TestReportsOfPeersCountLaterWhileStorageIsSlow(t *testing.T) {
	s := startScript(t)
	s.setProbeResult(SlotFound)
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		heartbeat.LogStallNanos = int64(time.Second)
		if heartbeat.Node > 7 {
			heartbeat.UnreachableNodes = []uint64{1}
		}
	}
	require.Empty(t, s.advanceTime(maxStallTimeout-time.Second))
	require.Equal(t, []uint64{1}, s.advanceTime(2*time.Second))
	require.True(t, s.WithdrawFailure(s.now, 1))
	s.editHeartbeat = nil
	require.Empty(t, s.advanceTime(2*time.Second))
	require.True(t, s.IsHealthy(s.now, 1))
}
