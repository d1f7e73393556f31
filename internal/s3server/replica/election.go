package replica

import (
	"context"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Timeouts count ticks, not clock time, so that a node does not attribute its own pause to its peers.
// None of them affects safety.
const (
	tickInterval = 20 * time.Millisecond
	// campaignDelayTicks, plus a round trip, separates the campaigns of the two survivors, so that they do not split the vote.
	campaignDelayTicks = 2
	// heartbeatTicks can exceed one because pings, not heartbeats, detect failures.
	heartbeatTicks = 3
	// raftElectionTicks is Raft's randomized timeout, for the cases that the fast election misses.
	raftElectionTicks = 20
	// Raft gets only every nth tick on slow links, so that its timeout exceeds minElectionRoundTrips round trips. n is at most maxRaftTickDivisor.
	minElectionRoundTrips = 2
	maxRaftTickDivisor    = 20
	// stalledDiskTicks is the duration of one fsync after which a node gives up its leaderships.
	stalledDiskTicks = 10
	// stableTicks is how long a preferred leader must be healthy before it gets its shard back.
	stableTicks = 50
	// maxTransferLag is the most entries by which the target of a leadership transfer may lag.
	maxTransferLag = 256
	epochTicks     = int(time.Minute / tickInterval)

	// A shard keeps retainedLogBytes of entries in memory. A leader keeps up to maxRetainedLogBytes
	// for a live follower. One that lags further gets a snapshot.
	retainedLogBytes    = 4 << 20
	maxRetainedLogBytes = 128 << 20
)

// election is what a shard adds to Raft's own elections: a fast path when the leader's node is dead,
// and a preference that spreads leaders over the nodes.
type election struct {
	leader int // A node index, or noLeader.
	// tenure ends when another leader than lastLeader is known, or that one is lost. A suspicion alone does not end it.
	tenure     context.Context
	endTenure  context.CancelFunc
	lastLeader int
	// fastElectionTerm is the last term with a known leader. Once an election has raised the term,
	// repeating the fast path could interrupt that election forever.
	fastElectionTerm uint64
	loggedTerm       uint64
	leaderlessTicks  int
	leaderTicks      int
	// ticksSinceRaftTick counts up to getRaftTickDivisor.
	ticksSinceRaftTick int
	// votePosition is the journal position at which the latest term and vote are durable.
	votePosition int64
}

func (s *shard) setLeader(leader int) {
	if s.isLeader() && leader != s.leader {
		s.failReads()
	}
	if leader != noLeader && s.hardState.term != s.loggedTerm {
		s.loggedTerm = s.hardState.term
		s.node.logger.Info("leader changed", "shard", s.index, "leader", leader, "term", s.hardState.term)
	}
	if leader != noLeader && (s.tenure == nil || s.tenure.Err() != nil || leader != s.lastLeader) {
		if s.tenure != nil {
			s.endTenure()
		}
		s.tenure, s.endTenure = context.WithCancel(s.node.ctx)
		s.lastLeader = leader
	}
	s.leader, s.standby = leader, standby{}
}

func (s *shard) tick() {
	if s.raft == nil {
		return
	}
	// A timeout during the fsync of a vote would restart the election, on a slow disk forever.
	isSyncingVote := !s.isLeader() && s.votePosition > s.node.syncedPosition
	if s.ticksSinceRaftTick++; s.ticksSinceRaftTick >= s.getRaftTickDivisor() && !isSyncingVote && !s.isWaitingForOnlyPeer() {
		s.ticksSinceRaftTick = 0
		s.raft.Tick()
	}
	// A former leader observes the outcome of its proposals only through its own disk.
	if peers := s.getPeers(); peers[0].isLost() && peers[1].isLost() || (!s.isLeader() && s.node.stalledTicks >= stalledDiskTicks) {
		s.failRequests()
	}
	if !s.hasQuorum() {
		s.lag = lag{}
	}
	neededIndex := s.applied.index
	if s.isLeader() {
		neededIndex = min(neededIndex, s.tickLeader())
		s.fastElectionTerm, s.leaderlessTicks = s.hardState.term, 0
	} else {
		s.tickFollower()
	}
	s.log.dropOldestEntries(neededIndex, retainedLogBytes)
	s.log.dropOldestEntries(s.applied.index, maxRetainedLogBytes)
}

func (s *shard) failRequests() {
	s.failProposals(ErrUnavailable, math.MaxUint64)
	s.failReads()
}

// isWaitingForOnlyPeer reports whether one replica is lost and the other is late. No election could succeed sooner than it responds.
func (s *shard) isWaitingForOnlyPeer() bool {
	peers := s.getPeers()
	return peers[0].isLost() != peers[1].isLost() && min(peers[0].unresponsiveTicks, peers[1].unresponsiveTicks) > failureTicks
}

// getRaftTickDivisor uses the nearest live replica on a leader and the farthest on any other, so
// no follower's timeout grows less than its leader's heartbeat interval. Of two candidates, the less preferred waits twice as long.
func (s *shard) getRaftTickDivisor() int {
	peers := s.getPeers()
	first, second := peers[0].getRoundTripTicks(), peers[1].getRoundTripTicks()
	roundTripTicks := max(first, second)
	if s.isLeader() && peers[0].isAlive && peers[1].isAlive {
		roundTripTicks = min(first, second)
	} else if !s.isLeader() && s.getCampaignDelay() > 0 {
		roundTripTicks *= 2
	}
	return min(1+minElectionRoundTrips*roundTripTicks/raftElectionTicks, maxRaftTickDivisor)
}

// getCampaignDelay returns the ticks that this replica leaves to the live ones that precede it in preference.
func (s *shard) getCampaignDelay() (delay int) {
	for _, nodeIndex := range s.replicas {
		if nodeIndex == s.node.options.NodeIndex {
			break
		}
		if p := s.node.peers[nodeIndex]; p.isAlive {
			delay += campaignDelayTicks + p.getRoundTripTicks()
		}
	}
	return delay
}

func (s *shard) tickFollower() {
	if p := s.node.peers[s.lastLeader]; s.tenure != nil && s.leader == noLeader && p != nil && p.isLost() {
		s.endTenure()
	}
	if s.leader != noLeader {
		s.fastElectionTerm, s.leaderlessTicks = s.hardState.term, 0
		if s.node.peers[s.leader].isAlive {
			return
		}
		_ = s.raft.ForgetLeader() // Otherwise this replica would refuse pre-votes for a whole timeout.
	}
	if s.leaderlessTicks >= s.getCampaignDelay() && s.hardState.term == s.fastElectionTerm && !s.isBehindFloor() {
		_ = s.raft.Campaign()
	}
	s.leaderlessTicks++
}

// tickLeader returns the last index that every live follower has or is receiving.
func (s *shard) tickLeader() (neededIndex uint64) {
	if s.leaderTicks++; s.leaderTicks%epochTicks == 0 {
		_ = s.raft.Propose(newEntryData(&operation{kind: opAdvanceEpoch}))
	}
	neededIndex = math.MaxUint64
	isCurrent := map[int]bool{}
	s.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := s.node.peers[getNodeIndex(id)]; p != nil && p.isAlive {
			neededIndex = min(neededIndex, max(progress.Match, progress.PendingSnapshot))
			isCurrent[p.index] = progress.State == tracker.StateReplicate && !p.isCatchingUp(s) && progress.Match+maxTransferLag >= s.log.getLast().index
		}
	})
	s.chooseStandby(isCurrent)
	if successor := s.chooseSuccessor(isCurrent); successor != nil {
		s.raft.TransferLeader(getRaftID(successor.index))
	}
	return neededIndex
}

// chooseSuccessor returns the peer that should lead the shard, or nil if this node should go on.
func (s *shard) chooseSuccessor(isCurrent map[int]bool) *peer {
	canLead := func(p *peer) bool { return isCurrent[p.index] && p.healthyTicks >= stableTicks }
	// A slow leader's successor gains nothing if its quorum needs this node or another slow one.
	peers := s.getPeers()
	shouldResign := s.node.stalledTicks >= stalledDiskTicks || s.node.slowdown.IsSlow() && canLead(peers[0]) && canLead(peers[1])
	for _, nodeIndex := range s.replicas {
		if p := s.node.peers[nodeIndex]; p == nil && !shouldResign {
			break
		} else if p != nil && canLead(p) {
			return p
		}
	}
	return nil
}
