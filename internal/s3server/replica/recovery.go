package replica

import (
	"go.etcd.io/raft/v3/raftpb"
)

// recovery makes a restart safe even if the disk is empty, old or cut short by corruption. A replica
// cannot tell that from its own disk, so it assumes so at every start.
//
// Every committed entry and every election involves at least one of the other two replicas. The replica
// therefore sends nothing until both have reported their term and last entry. It then takes the highest
// term as one in which it has voted, and the highest last entry as a floor: until its own log reaches
// the floor it does not campaign, and votes only for a candidate whose log does.
//
// Several machines may claim one node index, so the reports must also show that this run has displaced every other, and
// that neither reporter has been displaced. spec/replica_run.pml models the rules.
type recovery struct {
	reports map[int]replicaReport // By node index; nil once the state has reached the floor.
	floor   logPosition
	// reportRound rises when a stream begins or ends. Two reports that name it prove that both other replicas had
	// their stream to this run at one instant, and were written after that instant.
	reportRound uint64
	// loggedRound is the last round in which a disagreement was logged.
	loggedRound uint64
}

// replicaReport describes a replica's log, including entries that are not yet durable.
type replicaReport struct {
	term, commit uint64
	last         logPosition
	// senderRound is the sender's reportRound, and recipientRound the last that it has received.
	senderRound, recipientRound uint64
	// thirdRunID is the run that the sender has accepted as the remaining replica.
	thirdRunID uint64
	isVoter    bool
}

func appendReport(buffer []byte, r replicaReport) []byte {
	return appendBool(appendUvarints(buffer, r.term, r.commit, r.last.term, r.last.index, r.senderRound, r.recipientRound, r.thirdRunID), r.isVoter)
}

func (d *decoder) readReport() replicaReport {
	return replicaReport{
		term: d.readUvarint(), commit: d.readUvarint(), last: logPosition{d.readUvarint(), d.readUvarint()},
		senderRound: d.readUvarint(), recipientRound: d.readUvarint(), thirdRunID: d.readUvarint(), isVoter: d.readBool(),
	}
}

func (s *shard) getReport(recipientIndex int, recipientRound uint64) replicaReport {
	return replicaReport{
		term: s.hardState.term, commit: s.hardState.commit, last: s.log.getLast(), senderRound: s.reportRound, recipientRound: recipientRound,
		thirdRunID: s.getThirdReplica(recipientIndex).acceptedRunID, isVoter: s.raft != nil,
	}
}

// getThirdReplica returns the replica that is neither this node nor nodeIndex.
func (s *shard) getThirdReplica(nodeIndex int) *peer {
	peers := s.getPeers()
	if peers[0].index == nodeIndex {
		return peers[1]
	}
	return peers[0]
}

func (s *shard) startReportRound() {
	if s.raft == nil {
		s.reportRound++
		clear(s.reports)
	}
}

// checkReportersAgree returns false if one reporter votes although the other has accepted another run in its place.
func (s *shard) checkReportersAgree() bool {
	for _, p := range s.getPeers() {
		third := s.getThirdReplica(p.index)
		if runID := s.reports[third.index].thirdRunID; s.reports[p.index].isVoter && runID != 0 && runID != p.acceptedRunID {
			if s.loggedRound != s.reportRound {
				s.loggedRound = s.reportRound
				s.node.logger.Warn("two processes have one node index; all storage nodes need the same --peers",
					"shard", s.index, "index", p.index, "disagreeing_peer", third.index)
			}
			return false
		}
	}
	return true
}

func (s *shard) receiveReport(nodeIndex int, report replicaReport) {
	if s.reports == nil || s.raft == nil && report.recipientRound != s.reportRound {
		return
	}
	s.reports[nodeIndex] = report
	if len(s.reports) < replicaCount-1 || s.raft == nil && !s.checkReportersAgree() {
		return
	}
	var highest replicaReport
	for _, report := range s.reports {
		highest.term = max(highest.term, report.term)
		if highest.last.isBefore(report.last) {
			highest.last = report.last
		}
	}
	// Any pair of reports gives a valid floor. Keep the lowest, since an earlier report may name an
	// entry that its sender lost in a crash before it was durable.
	if s.raft == nil || highest.last.isBefore(s.floor) {
		s.floor = highest.last
	}
	if s.raft == nil {
		if highest.term > s.hardState.term || s.hardState.vote == 0 {
			s.hardState.term = max(s.hardState.term, highest.term)
			s.hardState.vote = getRaftID(s.node.options.NodeIndex)
			s.journalHardState(false)
		}
		s.startRaft()
	}
	if !s.applied.isBefore(s.floor) {
		s.recovery = recovery{}
	}
}

func (s *shard) isBehindFloor() bool { return s.log.getLast().isBefore(s.floor) }

func (s *shard) isAllowedByRecovery(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !s.isBehindFloor() || !logPosition{message.GetLogTerm(), message.GetIndex()}.isBefore(s.floor)
	case raftpb.MsgTimeoutNow:
		return !s.isBehindFloor()
	}
	return true
}

// resetProgress makes a leader discard what a reconnected follower has acknowledged, since that
// follower may have lost it. Raft offers this only as removing and adding the voter. In between, the
// quorum is both remaining replicas, which is a majority of the three as well.
func (s *shard) resetProgress(nodeIndex int) {
	if !s.isLeader() {
		return
	}
	for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
		s.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: new(getRaftID(nodeIndex))})
	}
}
