package replica

import "go.etcd.io/raft/v3/raftpb"

// eagerTicks is how long a leader treats both followers alike after a slow round.
const eagerTicks = 50

// standby saves the packets and fsyncs of the third replica. The leader and one follower are a majority,
// so while both are fast, the other follower's messages and records wait for a packet or an fsync that
// happens anyway, or for a tick. It changes timing only. See journal/decisions/slot-cost.md.
type standby struct {
	// standbyPeer is set on the leader; nil if both followers are served at once.
	standbyPeer *peer
	// isStandby is set on a follower by the last message from its leader.
	isStandby bool

	// isSlow is set on the leader while a write or a read has been waiting for a whole tick.
	isSlow              bool
	remainingEagerTicks int
	// The last index and the read round at the previous tick.
	tickedIndex, tickedReadRound uint64
}

// chooseStandby runs at each tick of a leader. isCurrent holds, by node index, whether a follower keeps up.
func (s *shard) chooseStandby(isCurrent map[int]bool) {
	peers := s.getPeers()
	s.isSlow = s.applied.index < s.tickedIndex || len(s.confirmingReads) > 0 && s.readRound == s.tickedReadRound
	s.tickedIndex, s.tickedReadRound = s.log.getLast().index, s.readRound
	if s.isSlow || s.replicas[0] != s.node.options.NodeIndex || !isCurrent[peers[0].index] || !isCurrent[peers[1].index] || !peers[0].isHealthy {
		s.remainingEagerTicks = eagerTicks
	}
	if s.standbyPeer = peers[1]; s.remainingEagerTicks > 0 {
		s.remainingEagerTicks--
		s.standbyPeer = nil
	}
}

// canDefer reports whether message may wait for the next packet to p.
func (s *shard) canDefer(p *peer, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return p == s.standbyPeer && s.getPeers()[0].isAlive
	case raftpb.MsgAppResp:
		return s.isStandby && !message.GetReject()
	case raftpb.MsgHeartbeatResp:
		return s.isStandby || len(message.GetContext()) == 0 // Only a heartbeat with a context confirms reads.
	default:
		return false
	}
}
