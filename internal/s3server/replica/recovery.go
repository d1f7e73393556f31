package replica

import (
	"go.etcd.io/raft/v3/raftpb"
)

// recovery makes a restart safe even if the disk is empty, old or cut short by corruption. A replica
// cannot tell that from its own disk, so it assumes so at every start.
//
// Every committed entry and every election involves at least one of the other two replicas. The replica
// therefore stays silent until both have reported their term and last entry. It then takes the highest
// term as one in which it has voted, and the highest last entry as a floor: until its own log reaches
// the floor it does not campaign, and votes only for a candidate whose log does.
type recovery struct {
	reports map[int]replicaReport // By node index; nil once the state has reached the floor.
	floor   logPosition
}

// replicaReport describes a replica's log, including entries that are not yet durable.
type replicaReport struct {
	term uint64
	last logPosition
}

func (s *shard) getReport() replicaReport {
	return replicaReport{term: s.hardState.term, last: s.log.getLast()}
}

func (s *shard) receiveReport(nodeIndex int, report replicaReport) {
	if s.reports == nil {
		return
	}
	s.reports[nodeIndex] = report
	if len(s.reports) < replicaCount-1 {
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
