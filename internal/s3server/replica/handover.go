package replica

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"spate/internal/base/ctxtime"
)

// A run that stops on purpose leaves its last report with the other replicas, which keep it in memory. The next run gets from one of
// them everything that it may have forgotten, so it does not need the other. spec/replica_run.pml models the rules.

// handoverMarkPrefix and the ID of the run that has left name an empty file, until the next run starts.
const handoverMarkPrefix = "handover-"

// handover is the last state of a replica's run.
type handover struct {
	// report has the run's term, its last entry or floor, and the run that it accepted as the third replica.
	report replicaReport
	runID  uint64
	// aliasRunID is the run by which the third replica knows this index.
	aliasRunID uint64
	// successorRunID is the first run that the holder accepted afterwards, or 0. That run may have voted, so no later one gets the handover.
	successorRunID uint64
}

func (p *peer) sendHandover(kind uint64, s *shard, sent handover) {
	p.sendFrame(true, func(buffer []byte) []byte {
		return appendReport(appendUvarints(buffer, kind, uint64(s.index), sent.runID, sent.aliasRunID), sent.report)
	})
}

// Leave takes the node out of its shards for good, and returns when the live replicas have its handovers, or ctx ends.
func (n *Node) Leave(ctx context.Context) {
	var voters []*shard
	var recipients []*stream
	synced := make(chan struct{})
	isRunning := n.update(func() {
		n.hasLeft = true
		for _, s := range n.localShards {
			if s.raft != nil {
				s.processReady()
				voters = append(voters, s)
			}
			s.raft, s.leader = nil, noLeader
			s.failRequests()
		}
		// A floor that no replica has stored would prevent every election.
		n.runAfterSync(func() {
			for _, s := range voters {
				recipients = append(recipients, s.sendHandovers()...)
			}
			close(synced)
		})
		n.goroutines.Add(1) // Close must not release the directory during the write.
	})
	if !isRunning {
		return
	}
	defer n.goroutines.Done()
	if n.waitForGrant(ctx, synced) != nil {
		return
	}
	if err := n.rootDirectory.WriteFile(handoverMarkPrefix+formatRunID(n.runID), func(io.Writer) error { return nil }); err != nil {
		n.logger.Warn("the next start needs both other replicas", "error", err)
	}
	for isPending := true; isPending && ctxtime.Sleep(ctx, leaderPollInterval); {
		isPending = false
		n.update(func() {
			isPending = slices.ContainsFunc(recipients, func(current *stream) bool { return current.pendingHandoverCount > 0 && current.ctx.Err() == nil })
		})
	}
}

// takeHandoverMark sets predecessorRun. Without the mark, a holder that has been replaced could offer the handover of an earlier run.
func (n *Node) takeHandoverMark() error {
	names, err := n.rootDirectory.List()
	for _, name := range names {
		if run, isMark := strings.CutPrefix(name, handoverMarkPrefix); isMark {
			// The first checkpoint syncs the directory before this run has a stream.
			n.predecessorRun, err = run, errors.Join(err, n.rootDirectory.Remove(name))
		}
	}
	return err
}

func (s *shard) sendHandovers() (recipients []*stream) {
	for _, p := range s.getPeers() {
		if !p.isAlive {
			continue
		}
		sent := handover{report: s.getReport(p.index, 0), runID: s.node.runID, aliasRunID: s.getThirdReplica(p.index).aliasRunID}
		if sent.aliasRunID == 0 {
			sent.aliasRunID = s.node.runID
		}
		if s.isBehindFloor() {
			sent.report.last = s.floor
		}
		p.sendHandover(frameHandover, s, sent)
		p.stream.pendingHandoverCount++
		recipients = append(recipients, p.stream)
	}
	return recipients
}

// keepHandover needs this replica to vote. Only then has it checked that no other run has displaced the sender.
func (s *shard) keepHandover(p *peer, received handover) {
	if s.raft != nil {
		p.handovers[s.index] = received
	}
	p.sendHandover(frameHandoverReceipt, s, handover{})
}

// assignHandovers follows the acceptance of a stream to runID.
func (p *peer) assignHandovers(runID uint64) {
	for shardIndex, kept := range p.handovers {
		if kept.successorRunID == 0 {
			kept.successorRunID = runID
		}
		if p.handovers[shardIndex] = kept; kept.successorRunID != runID {
			delete(p.handovers, shardIndex)
		}
	}
}

// offerHandover answers the report of a peer that waits for a third replica which this node cannot reach either.
func (s *shard) offerHandover(p *peer, received replicaReport) {
	offered, isKept := p.handovers[s.index]
	if !isKept || offered.successorRunID != p.acceptedRunID || received.isVoter || s.raft == nil || s.getThirdReplica(p.index).isAlive {
		return
	}
	offered.report.merge(s.getReport(p.index, 0))
	p.sendHandover(frameHandoverOffer, s, offered)
}

// resumeFromHandover makes this run continue as the one that left. To the third replica it then is that run.
func (s *shard) resumeFromHandover(p *peer, offered handover) {
	third := s.getThirdReplica(p.index)
	isSameHandover := third.aliasRunID == offered.aliasRunID && third.acceptedRunID == offered.report.thirdRunID
	if s.raft != nil || s.node.hasLeft || formatRunID(offered.runID) != s.node.predecessorRun || third.acceptedRunID != 0 && !isSameHandover {
		return
	}
	third.aliasRunID, third.acceptedRunID = offered.aliasRunID, offered.report.thirdRunID
	third.latestHandshake = third.handshakeCount.Add(1) // A handshake in progress has said that this run does not vote.
	s.startVoting(offered.report)
	s.node.logger.Info("resumed a shard without its third replica", "shard", s.index, "absent_peer", third.index)
}
