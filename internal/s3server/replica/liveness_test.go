package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAReplaceablePeerIsSuspectedEarly(t *testing.T) {
	s, _ := openStoppedShard(t)
	peers := s.getPeers()
	peers[0].unresponsiveTicks, peers[1].unresponsiveTicks, peers[1].suspectedTicks = failureTicks+1, 0, 0
	require.False(t, peers[0].hasContact())
	peers[1].unresponsiveTicks = lostTicks + 1
	require.True(t, peers[0].hasContact())
	peers[0].unresponsiveTicks = lostTicks + 1
	require.False(t, peers[0].hasContact())
}

func TestResponseGapThatEndedDelaysTheNextSuspicion(t *testing.T) {
	s, _ := openStoppedShard(t)
	peers := s.getPeers()
	peers[0].unresponsiveTicks, peers[1].unresponsiveTicks, peers[1].suspectedTicks = 2*failureTicks, 0, 0
	peers[0].recordContact()
	peers[0].unresponsiveTicks = 2 * failureTicks
	require.True(t, peers[0].hasContact())
}

func TestProposalsOutlastASuspicionOfBothPeers(t *testing.T) {
	s, _ := openStoppedShard(t)
	s.startRaft()
	s.proposals[1] = proposal{reply: make(chan result, 1)}
	countProposalsAfter := func(unresponsiveTicks int) int {
		for _, p := range s.getPeers() {
			p.liveness = liveness{unresponsiveTicks: unresponsiveTicks}
		}
		s.tick()
		return len(s.proposals)
	}
	require.Equal(t, 1, countProposalsAfter(lostTicks))
	require.Zero(t, countProposalsAfter(lostTicks+1))
}
