package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// latencyPhase gives a node its own measurements and the reports of its peers for tickCount ticks.
type latencyPhase struct {
	tickCount     int
	syncDuration  time.Duration
	roundTrips    [2]time.Duration
	peerLatencies [2]time.Duration
}

// listSlowStates returns whether the node is slow at the end of each phase.
func listSlowStates(t *testing.T, phases ...latencyPhase) (states []bool) {
	n := openIdleShard(t).node
	require.True(t, n.runUnderLock(func() {
		for _, phase := range phases {
			for range phase.tickCount {
				n.slowdown.recordSync(phase.syncDuration)
				for index, p := range n.peers[:2] {
					if p.stream == nil {
						p.stream, p.isAlive = &stream{}, true
					}
					p.stream.timing.roundTrips.add(phase.roundTrips[index])
					p.stream.timing.lastPing.latency = phase.peerLatencies[index]
				}
				n.detectSlowdown()
			}
			states = append(states, n.slowdown.IsSlow())
		}
		for _, p := range n.peers[:2] {
			p.stream, p.isAlive = nil, false
		}
	}))
	return states
}

func TestOnlyANodeFarBehindBothReplicasIsSlow(t *testing.T) {
	const fast, loaded, slow = time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond
	type pair = [2]time.Duration
	for name, test := range map[string]struct {
		phase  latencyPhase
		isSlow bool
	}{
		"slow disk":             {latencyPhase{stableTicks, slow, pair{fast, fast}, pair{fast, fast}}, true},
		"slow links":            {latencyPhase{stableTicks, fast, pair{slow, slow}, pair{fast, fast}}, true},
		"one slow link":         {latencyPhase{1000, fast, pair{slow, fast}, pair{fast, fast}}, false},
		"all slow":              {latencyPhase{1000, slow, pair{fast, fast}, pair{slow, slow}}, false},
		"two slow":              {latencyPhase{1000, slow, pair{fast, fast}, pair{fast, slow}}, false},
		"unevenly loaded":       {latencyPhase{1000, slow, pair{fast, fast}, pair{loaded, loaded}}, false},
		"within the margin":     {latencyPhase{1000, 10 * fast, pair{fast, fast}, pair{fast / 10, fast / 10}}, false},
		"short slowdown":        {latencyPhase{slowdownOnsetTicks / 2, slow, pair{fast, fast}, pair{fast, fast}}, false},
		"peers without timings": {latencyPhase{1000, slow, pair{}, pair{}}, false},
	} {
		require.Equal(t, []bool{test.isSlow}, listSlowStates(t, test.phase), name)
	}
}

func TestIdleNodeRepeatsItsSlowMeasurements(t *testing.T) {
	n := openIdleShard(t).node
	countProbeBytes := func(peerLatency time.Duration) (byteCount int64) {
		n.runUnderLock(func() {
			p, position := n.peers[0], n.journal.GetPosition()
			p.stream, p.isAlive = &stream{timing: linkTiming{lastPing: pingTiming{latency: peerLatency}}}, true
			for range latencySampleCount {
				n.slowdown.recordSync(time.Second)
			}
			for range stableTicks {
				n.detectSlowdown()
			}
			p.stream, p.isAlive, byteCount = nil, false, n.journal.GetPosition()-position
		})
		return byteCount
	}
	require.Zero(t, countProbeBytes(time.Second))
	require.Positive(t, countProbeBytes(time.Millisecond))
}

func TestSlowNodeRecoversOnlyAfterALongFastPeriod(t *testing.T) {
	newPhase := func(tickCount int, syncDuration time.Duration) latencyPhase {
		return latencyPhase{tickCount: tickCount, syncDuration: syncDuration * time.Millisecond, peerLatencies: [2]time.Duration{time.Millisecond, time.Millisecond}}
	}
	require.Equal(t, []bool{false, true, true, true, true, false}, listSlowStates(t,
		newPhase(1000, 15), newPhase(stableTicks, 100), newPhase(slowdownRecoveryTicks/2, 1), newPhase(1000, 15),
		newPhase(slowdownRecoveryTicks/2, 1), newPhase(slowdownRecoveryTicks, 1)))
}

// openStoppedShard returns the shard that its node prefers to lead, with two healthy peers. No goroutine changes them.
func openStoppedShard(t *testing.T) (s *shard, isCurrent map[int]bool) {
	n := openIdleShard(t).node
	n.Close()
	for _, p := range n.peers[:2] {
		p.stream, p.isAlive, p.isHealthy, p.healthyTicks = &stream{}, true, true, stableTicks
	}
	return n.shards[2], map[int]bool{0: true, 1: true}
}

func TestSlowLeaderResignsOnlyToAQuorumWithoutSlowReplica(t *testing.T) {
	s, isCurrent := openStoppedShard(t)
	peers := s.getPeers()
	require.Nil(t, s.chooseSuccessor(isCurrent))
	s.node.slowdown.Record(true, 1, 1)
	require.Same(t, peers[0], s.chooseSuccessor(isCurrent))
	require.True(t, s.chooseSuccessor(map[int]bool{0: true}) == nil, "the third replica is dead or lags")
	peers[1].healthyTicks = 0
	require.True(t, s.chooseSuccessor(isCurrent) == nil, "the third replica is unhealthy")
	s.node.stalledTicks = stalledDiskTicks
	require.Same(t, peers[0], s.chooseSuccessor(isCurrent))
}

func TestOnlyLeaderIgnoresItsFartherPeerInRaftTimeouts(t *testing.T) {
	s, _ := openStoppedShard(t)
	peers := s.getPeers()
	require.Equal(t, 1, s.getRaftTickDivisor())
	for range latencySampleCount {
		peers[0].stream.timing.roundTrips.add(400 * time.Millisecond)
	}
	require.Equal(t, 3, s.getRaftTickDivisor())
	require.Equal(t, 5, s.node.shards[0].getRaftTickDivisor(), "a preferred replica is alive")
	require.Equal(t, campaignDelayTicks+20, s.node.shards[0].getCampaignDelay()-s.node.shards[1].getCampaignDelay())
	s.leader = s.node.options.NodeIndex
	require.Equal(t, 1, s.getRaftTickDivisor())
	peers[1].isAlive = false
	require.Equal(t, 3, s.getRaftTickDivisor())
}

func TestUnhealthyReplicaIsReadLast(t *testing.T) {
	s, _ := openStoppedShard(t)
	require.Equal(t, []int{2, 0, 1}, s.node.getReadOrder(s.index))
	s.node.peers[0].isHealthy = false
	require.Equal(t, []int{2, 1, 0}, s.node.getReadOrder(s.index))
}

func TestLeaderHasNoStandbyWhileItsFirstFollowerIsUnhealthy(t *testing.T) {
	s, isCurrent := openStoppedShard(t)
	s.chooseStandby(isCurrent)
	require.Same(t, s.getPeers()[1], s.standbyPeer)
	s.getPeers()[0].isHealthy = false
	s.chooseStandby(isCurrent)
	require.True(t, s.standbyPeer == nil)
}
