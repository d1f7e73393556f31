package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

const tickInterval = 25 * time.Millisecond

// script drives a detector in simulated time.
type script struct {
	*Detector
	view *cluster.View
	now  time.Time
	// The nodes up to unresponsiveCount send no heartbeat.
	unresponsiveCount int
	// editHeartbeat and getProbeResult may be nil. Storage then responds at once that a slot is absent.
	editHeartbeat  func(*cluster.Heartbeat)
	getProbeResult func(Probe) ProbeResult
	// proxyReports holds the unreachable nodes of each proxy that sends heartbeats.
	proxyReports [][]uint64
	// The first localProxyCount proxies run on the controller's machine.
	localProxyCount int
}

// newScript returns a script whose nodes have the IDs from 1 to nodeCount.
func newScript(nodeCount int) *script {
	s := &script{view: &cluster.View{State: &cluster.State{NextNodeId: 1}}, now: time.Unix(0, 0)}
	s.Detector = NewDetector(s.now)
	for range nodeCount {
		s.addNode()
	}
	return s
}

// startScript is newScript for ten nodes, after a second without faults.
func startScript(t *testing.T) *script {
	s := newScript(10)
	require.Empty(t, s.advanceTime(time.Second))
	return s
}

func (s *script) addNode() {
	s.view.Nodes = append(s.view.Nodes, &cluster.Node{Id: s.view.NextNodeId, Cores: 1})
	s.view.NextNodeId++
}

// advanceTime returns the nodes that failed, ascending.
func (s *script) advanceTime(duration time.Duration) (failed []uint64) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(tickInterval) {
		for _, entry := range s.view.Nodes[s.unresponsiveCount:] {
			heartbeat := &cluster.Heartbeat{Node: entry.Id, RoundTripNanos: int64(time.Millisecond)}
			if s.requests.NeedsSlot && s.getNode(s.now, entry.Id).isSentinel {
				heartbeat.DurableSlot = uint64(s.now.UnixMilli() / 100)
			}
			if s.editHeartbeat != nil {
				s.editHeartbeat(heartbeat)
			}
			s.ObserveHeartbeat(s.now, heartbeat)
			s.ObservePing(s.now, entry.Id, true)
		}
		for index, unreachable := range s.proxyReports {
			s.ObserveProxy(s.now, fmt.Sprint(index), &cluster.ProxyHeartbeat{UnreachableNodes: unreachable, DelayedNodes: unreachable, HighestNode: s.view.NextNodeId - 1}, index < s.localProxyCount)
		}
		failures, probes := s.Check(s.now, s.view)
		for _, failure := range failures {
			failed = append(failed, failure.Node)
		}
		for _, probe := range probes {
			result := SlotAbsent
			if s.getProbeResult != nil {
				result = s.getProbeResult(probe)
			}
			s.ObserveProbe(s.now, probe, result)
		}
	}
	slices.Sort(failed)
	return failed
}

// advanceWithoutHeartbeats is advanceTime while the nodes up to unresponsiveCount send no heartbeat.
func (s *script) advanceWithoutHeartbeats(duration time.Duration, unresponsiveCount int) []uint64 {
	s.unresponsiveCount = unresponsiveCount
	defer func() { s.unresponsiveCount = 0 }()
	return s.advanceTime(duration)
}

func (s *script) setProbeResult(result ProbeResult) {
	s.getProbeResult = func(Probe) ProbeResult { return result }
}

func TestUnresponsiveNodeIsSealedAfterHeartbeatTimeout(t *testing.T) {
	s := startScript(t)
	require.Empty(t, s.advanceWithoutHeartbeats(heartbeatTimeout-2*tickInterval, 1))
	require.False(t, s.IsHealthy(s.now, 1))
	require.Equal(t, []uint64{1}, s.advanceWithoutHeartbeats(2*tickInterval, 1))
}

func TestCorrelatedHeartbeatGapsWaitForLongerTimeout(t *testing.T) {
	for _, unresponsiveCount := range []int{4, 10} {
		s := startScript(t)
		require.Empty(t, s.advanceWithoutHeartbeats(2*heartbeatTimeout, unresponsiveCount))
		require.Len(t, s.advanceWithoutHeartbeats(heartbeatTimeout, unresponsiveCount), unresponsiveCount)
	}
}

func TestTakeoverAndOwnPauseCauseNoSuspicion(t *testing.T) {
	s := newScript(10)
	require.Empty(t, s.advanceWithoutHeartbeats(firstHeartbeatGrace+heartbeatTimeout/2, 1))
	s.advanceTime(time.Second)
	s.now = s.now.Add(15 * time.Second)
	require.Empty(t, s.advanceWithoutHeartbeats(heartbeatTimeout/2, 1))
}

func TestEndedHeartbeatGapExtendsTimeoutUntilItDecays(t *testing.T) {
	s := startScript(t)
	require.Empty(t, s.advanceWithoutHeartbeats(500*time.Millisecond, 2))
	s.advanceTime(tickInterval)
	require.Empty(t, s.advanceWithoutHeartbeats(800*time.Millisecond, 1))
	s.advanceTime(4 * delayHalfLife)
	require.Len(t, s.advanceWithoutHeartbeats(800*time.Millisecond, 1), 1)
}

func TestOverloadedNodeGetsLongerHeartbeatTimeout(t *testing.T) {
	s := startScript(t)
	s.ObserveHeartbeat(s.now, &cluster.Heartbeat{Node: 1, Requests: &cluster.RequestLoad{QueueDelayNanos: int64(overloadQueueDelay)}})
	require.Empty(t, s.advanceWithoutHeartbeats(2*heartbeatTimeout, 1))
	require.Len(t, s.advanceWithoutHeartbeats(heartbeatTimeout, 1), 1)
}

func TestNodeWithGrowingLogIsSealedOnlyAfterMaxHeartbeatGap(t *testing.T) {
	s := startScript(t)
	s.setProbeResult(SlotFound)
	require.Empty(t, s.advanceWithoutHeartbeats(maxHeartbeatGap-2*tickInterval, 1))
	require.Len(t, s.advanceWithoutHeartbeats(2*tickInterval, 1), 1)
}

func TestControllerWithoutStorageSealsNobody(t *testing.T) {
	s := startScript(t)
	s.setProbeResult(NoResponse)
	require.Empty(t, s.advanceWithoutHeartbeats(3*time.Second, 7))
	s.setProbeResult(SlotAbsent)
	require.Empty(t, s.advanceWithoutHeartbeats(time.Second, 7), "the nodes need time to connect again")
	require.Equal(t, []uint64{1}, s.advanceWithoutHeartbeats(time.Second, 1))
}

func TestControllerWithoutMostNodesSealsThemOnlyIfTheyDoNotServe(t *testing.T) {
	s := newScript(10)
	s.proxyReports = [][]uint64{nil, nil, nil}
	s.advanceTime(time.Second)
	s.getProbeResult = func(probe Probe) ProbeResult {
		if probe.Node == 1 {
			return SlotAbsent
		}
		return SlotFound
	}
	unresponsive := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
	s.proxyReports = [][]uint64{unresponsive} // the other two are on the nodes' side of the cut
	require.Empty(t, s.advanceWithoutHeartbeats(time.Minute, len(unresponsive)))
	s.proxyReports = [][]uint64{unresponsive, unresponsive}
	require.Equal(t, unresponsive, s.advanceWithoutHeartbeats(2*time.Second, len(unresponsive)))
}

// stallLogs makes the logs of the nodes up to stalledCount stall from now on.
func (s *script) stallLogs(stalledCount uint64) {
	start := s.now
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		if heartbeat.Node <= stalledCount {
			heartbeat.DurableSlot = 0
			heartbeat.LogStallNanos = int64(s.now.Sub(start))
		}
	}
}

func TestStallTimeoutDependsOnEvidenceAboutStorage(t *testing.T) {
	for name, test := range map[string]struct {
		stalledCount    int
		result          ProbeResult
		expectedTimeout time.Duration
	}{
		"one node is cut off":         {1, SlotAbsent, stallTimeout},
		"four nodes are cut off":      {4, SlotAbsent, stallTimeout},
		"later slots arrive":          {1, SlotFound, maxStallTimeout},
		"storage does not respond":    {1, NoResponse, maxStallTimeout},
		"storage fails to most nodes": {6, SlotAbsent, maxStallTimeout},
	} {
		s := startScript(t)
		s.stallLogs(uint64(test.stalledCount))
		s.setProbeResult(test.result)
		require.Empty(t, s.advanceTime(test.expectedTimeout), name)
		require.Len(t, s.advanceTime(tickInterval), test.stalledCount, name)
	}
}

func TestEndedStallExtendsTimeout(t *testing.T) {
	s := startScript(t)
	s.stallLogs(1)
	require.Empty(t, s.advanceTime(time.Second))
	s.editHeartbeat = nil
	s.advanceTime(tickInterval)
	s.stallLogs(1)
	require.Empty(t, s.advanceTime(2*time.Second))
}

// cutPaths separates group from others. Traffic finds only the path between the first of each; the rest needs pings.
func (s *script) cutPaths(group, others []uint64) {
	const pingDelay = 600 * time.Millisecond
	suspectedAt := map[uint64]time.Time{}
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		for _, id := range s.requests.Suspects {
			if suspectedAt[id].IsZero() {
				suspectedAt[id] = s.now
			}
		}
		var peers []uint64
		if slices.Contains(group, heartbeat.Node) {
			peers = others
		} else if slices.Contains(others, heartbeat.Node) {
			peers = group
		}
		for _, peer := range peers {
			isPinged := !suspectedAt[peer].IsZero() && s.now.Sub(suspectedAt[peer]) >= pingDelay
			if isPinged || heartbeat.Node == group[0] && peer == others[0] {
				heartbeat.UnreachableNodes = append(heartbeat.UnreachableNodes, peer)
			}
		}
	}
}

func TestSmallerSideOfCutIsSealed(t *testing.T) {
	s := startScript(t)
	s.cutPaths([]uint64{1, 2}, []uint64{6, 7, 8, 9, 10})
	require.Equal(t, []uint64{1, 2}, s.advanceTime(1500*time.Millisecond))
	require.Empty(t, s.advanceTime(10*time.Second))

	s.addNode() // on the faulty machine
	s.addNode()
	s.cutPaths([]uint64{1, 2, 11}, []uint64{6, 7, 8, 9, 10})
	s.advanceTime(tickInterval)
	require.False(t, s.IsHealthy(s.now, 11) || s.IsHealthy(s.now, 12), "no new node gets ranges before all have pinged it")
	require.Equal(t, []uint64{11}, s.advanceTime(1500*time.Millisecond))
	require.True(t, s.IsHealthy(s.now, 12))
}

func TestIsolatedControllerGainsNoMajorityFromNewNodes(t *testing.T) {
	s := newScript(3)
	s.setProbeResult(SlotFound)
	s.advanceWithoutHeartbeats(tickInterval, 2)
	s.addNode()
	s.addNode()
	require.Empty(t, s.advanceWithoutHeartbeats(10*time.Second, 2))
	require.True(t, s.IsIsolated())
}

func TestStaleReportsAfterCutSealNobody(t *testing.T) {
	s := newScript(10)
	s.setProbeResult(SlotFound)
	require.Empty(t, s.advanceWithoutHeartbeats(10*time.Second, 10))
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) { heartbeat.UnreachableNodes = []uint64{1} }
	require.Empty(t, s.advanceTime(longHeartbeatTimeout-2*tickInterval))
	require.Equal(t, []uint64{1}, s.advanceTime(2*tickInterval))
}

func TestReportsReplaceAtMostHalfOfTheNodes(t *testing.T) {
	s := startScript(t)
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		heartbeat.UnreachableNodes = []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
	}
	require.Len(t, s.advanceTime(partialFailureMemory), 5)
}

func TestProxyReportCountsOnlyIfItReachesHalfOfTheNodes(t *testing.T) {
	s := startScript(t)
	s.proxyReports = [][]uint64{{1, 2, 3, 4, 5, 6}, {7, 8}, {7}}
	require.Equal(t, []uint64{7}, s.advanceTime(reportTimeout+tickInterval))
	require.Equal(t, []uint64{8}, s.advanceTime(time.Minute))
}

func TestOnlyOutlierThatIsNotOverloadedIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		slowCount  uint64
		queueDelay time.Duration
		expected   []uint64
	}{
		"two slow nodes": {slowCount: 2, expected: []uint64{1, 2}},
		"a slow network": {slowCount: 10},
		"overload":       {slowCount: 2, queueDelay: overloadQueueDelay},
	} {
		s := startScript(t)
		s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
			if heartbeat.Node <= test.slowCount {
				heartbeat.RoundTripNanos = int64(80 * time.Millisecond)
				heartbeat.Requests = &cluster.RequestLoad{QueueDelayNanos: int64(test.queueDelay)}
			}
		}
		require.Equal(t, test.expected, s.advanceTime(slowTimeout+1500*time.Millisecond), name)
		require.True(t, s.IsHealthy(s.now, 1), "a slow node releases its own ranges")
		require.Equal(t, test.expected, s.advanceTime(drainTimeout), "%s: one that has not drained is sealed", name)
	}
}

// BenchmarkSecondOfThousandNodes measures the heartbeats and checks of one second.
func BenchmarkSecondOfThousandNodes(b *testing.B) {
	s, heartbeat := newScript(1000), &cluster.Heartbeat{}
	for b.Loop() {
		for tick := range int(time.Second / tickInterval) {
			s.now = s.now.Add(tickInterval)
			for index := tick % 4; index < len(s.view.Nodes); index += 4 {
				heartbeat.Node = s.view.Nodes[index].Id
				s.ObserveHeartbeat(s.now, heartbeat)
			}
			s.Check(s.now, s.view)
		}
	}
}

func TestNodeWhosePathsBreakInTurnsIsTheFaultyEnd(t *testing.T) {
	s := startScript(t)
	breakPath := func(peer uint64, duration time.Duration) []uint64 {
		s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
			if heartbeat.Node == 1 {
				heartbeat.DelayedNodes, heartbeat.UnreachableNodes = []uint64{peer}, []uint64{peer}
			}
		}
		return s.advanceTime(duration)
	}
	require.Empty(t, s.advanceTime(longHeartbeatTimeout))
	require.Empty(t, breakPath(2, reportTimeout/2))
	require.Equal(t, []uint64{1}, breakPath(3, 2*reportTimeout))
}
