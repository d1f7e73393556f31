package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// delayPaths makes the paths for which isLossy holds stall for half of each second, in turns.
func (s *script) delayPaths(isLossy func(a, b uint64) bool, queueDelay time.Duration) {
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		heartbeat.Requests = &cluster.RequestLoad{QueueDelayNanos: int64(queueDelay)}
		for peer := heartbeat.Node + 1; peer < s.view.NextNodeId; peer++ {
			if isLossy(heartbeat.Node, peer) && (uint64(s.now.UnixMilli()/500)+peer)%2 == 0 {
				heartbeat.DelayedNodes = append(heartbeat.DelayedNodes, peer)
			}
		}
	}
}

func TestOnlyCommonEndOfLossyPathsIsDrained(t *testing.T) {
	for name, test := range map[string]struct {
		isLossy    func(a, b uint64) bool
		queueDelay time.Duration
		expected   []uint64
	}{
		"one node":  {isLossy: func(a, _ uint64) bool { return a == 1 }, expected: []uint64{1}},
		"two nodes": {isLossy: func(a, _ uint64) bool { return a <= 2 }, expected: []uint64{1, 2}},
		"one path":  {isLossy: func(a, b uint64) bool { return a == 1 && b == 2 }},
		"all paths": {isLossy: func(_, _ uint64) bool { return true }},
		"overload":  {isLossy: func(a, _ uint64) bool { return a == 1 }, queueDelay: overloadQueueDelay},
	} {
		s := newScript(4)
		s.advanceTime(delayWindow)
		s.delayPaths(test.isLossy, test.queueDelay)
		require.Equal(t, test.expected, s.advanceTime(slowTimeout+1500*time.Millisecond), name)
	}
}

func TestOneDelayOfAllPathsOfNodeReplacesNoNode(t *testing.T) {
	s := startScript(t)
	s.delayPaths(func(a, _ uint64) bool { return a == 1 }, 0)
	require.Empty(t, s.advanceTime(time.Second))
	s.editHeartbeat = nil
	require.Empty(t, s.advanceTime(20*time.Second))
}

func TestProxyIsReliableAgainOnceItsDelaysEnd(t *testing.T) {
	s := startScript(t)
	for range 20 {
		for _, report := range [][]uint64{{1, 2, 3, 4}, {1, 5, 6, 7}} {
			s.proxyReports = [][]uint64{report}
			require.Empty(t, s.advanceTime(500*time.Millisecond))
		}
	}
	s.proxyReports = [][]uint64{{1}}
	require.Equal(t, []uint64{1}, s.advanceTime(2*reportTimeout+2*tickInterval))
}

// This test passes while its bug shows. See journal/bugs/cluster/lossy-peer-links-seal-healthy-node.md.
func TestKnownBugNodeWithLightLossToPeersIsReplacedLate(t *testing.T) {
	s := newScript(4)
	s.advanceTime(delayWindow)
	// Once in each period, one of the three paths of node 1 stalls for 400 ms, in turns.
	start, period := s.now, 4*time.Second
	s.editHeartbeat = func(heartbeat *cluster.Heartbeat) {
		if elapsed := s.now.Sub(start); heartbeat.Node == 1 && elapsed%period < 400*time.Millisecond {
			heartbeat.DelayedNodes = []uint64{2 + uint64(elapsed/period)%3}
		}
	}
	require.Empty(t, s.advanceTime(30*time.Second), "the promised bound is 10 s")
	period = time.Second
	require.Equal(t, []uint64{1}, slices.Compact(s.advanceTime(5*time.Second)))
}

// This test passes while its bug shows. See journal/bugs/cluster/lossy-peer-links-seal-healthy-node.md.
func TestKnownBugHealthyPeerOfTwoLossyNodesIsDrained(t *testing.T) {
	s := newScript(4)
	s.advanceTime(delayWindow)
	s.delayPaths(func(a, b uint64) bool { return a <= 2 && b == 4 }, 0) // The loss of nodes 1 and 2 has delayed only these paths so far.
	require.Equal(t, []uint64{4}, s.advanceTime(slowTimeout+1500*time.Millisecond))
}

// This test passes while its bug shows. See journal/bugs/cluster/lossy-peer-links-seal-healthy-node.md.
func TestKnownBugNodeWithLossOnlyToProxiesIsNotReplaced(t *testing.T) {
	s := startScript(t)
	for range 30 { // The paths from two proxies to node 1 stall in turns.
		for _, reports := range [][][]uint64{{{1}, nil}, {nil, {1}}} {
			s.proxyReports = reports
			require.Empty(t, s.advanceTime(500*time.Millisecond))
			s.proxyReports = [][]uint64{nil, nil}
			require.Empty(t, s.advanceTime(100*time.Millisecond))
		}
	}
	s.proxyReports = [][]uint64{{1}, {1}}
	require.Equal(t, []uint64{1}, s.advanceTime(3*time.Second), "the paths stay unresponsive")
}

// A ping waits behind a large request on the same connection, so a slow uplink of the proxy delays only the node that receives it.
func TestLargeUploadsToOneNodeReplaceNoNode(t *testing.T) {
	s := startScript(t)
	for range 40 {
		s.proxyReports = [][]uint64{{1}}
		require.Empty(t, s.advanceTime(500*time.Millisecond))
		s.proxyReports = [][]uint64{nil}
		require.Empty(t, s.advanceTime(500*time.Millisecond))
	}
}

func TestFirstStallOfLossyProxyReplacesNoNode(t *testing.T) {
	s := startScript(t)
	s.proxyReports = [][]uint64{nil}
	require.Empty(t, s.advanceTime(delayWindow))
	s.proxyReports = [][]uint64{{1}} // The proxy's packet loss has stalled only its link to node 1 so far, for three retransmissions.
	require.Empty(t, s.advanceTime(1400*time.Millisecond))
	s.proxyReports = [][]uint64{nil}
	require.Empty(t, s.advanceTime(pathMemory))
}
