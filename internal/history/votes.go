package history

import (
	"fmt"

	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
)

// A cluster that was killed, or cannot write, leaves transactions without an outcome. The latest cut then decides them as a
// recovery of all nodes would at the start of its last round. That includes every acknowledged one. See spec/cut.pml.

// logVotes holds the prepares and commits of one log, including those that write nothing within the routes of the cut.
type logVotes struct {
	*nodestate.State
	// changeCount counts the records that have changed the state.
	changeCount int
}

// addSlot applies the records above visitedClock. A prepare above instant counts as missing, because its commit lies above that too.
func (v *logVotes) addSlot(slot *wal.Slot, visitedClock, instant hlc.Timestamp) error {
	for _, encoded := range slot.Records {
		record := &nodestate.Record{}
		if err := record.UnmarshalVTUnsafe(encoded.Payload); err != nil {
			return fmt.Errorf("decode slot %d: %w", slot.Index, err)
		}
		isVote := record.Kind == nodestate.Record_PREPARE && encoded.Stamp <= instant
		isOutcome := record.Kind == nodestate.Record_OUTCOME && v.Prepared[record.GetTransactionID()] != nil
		if encoded.Stamp > visitedClock && (isVote || isOutcome) {
			v.changeCount++
			if _, err := v.ApplyWithoutChanges(encoded.Stamp, record); err != nil {
				return err
			}
		}
	}
	return nil
}

// voteResolver decides transactions from the votes of all logs.
type voteResolver struct {
	votes map[uint64]*logVotes
	// commits holds 0 for an omitted transaction.
	commits map[vote.TransactionID]hlc.Timestamp
}

// resolvePrepared gives every prepared transaction of logs an outcome.
func resolvePrepared(logs []*logReader) {
	r := voteResolver{votes: map[uint64]*logVotes{}, commits: map[vote.TransactionID]hlc.Timestamp{}}
	for _, log := range logs {
		r.votes[log.node] = log.votes
	}
	for _, log := range logs {
		for _, prepared := range log.listPrepared() {
			log.addOutcome(prepared.Record.GetTransactionID(), r.getCommit(prepared.Record))
		}
	}
}

// getCommit returns the commit timestamp of the transaction of prepare, or 0.
func (r voteResolver) getCommit(prepare *nodestate.Record) hlc.Timestamp {
	commit, isResolved := r.commits[prepare.GetTransactionID()]
	if !isResolved {
		commit = r.countVotes(prepare.GetTransactionID(), prepare.Participants)
		r.commits[prepare.GetTransactionID()] = commit
	}
	return commit
}

func (r voteResolver) countVotes(id vote.TransactionID, participants []uint64) (commit hlc.Timestamp) {
	isRefused := false
	for _, node := range participants {
		switch current := r.getVote(node, id); current.Status {
		case vote.Vote_COMMITTED:
			return current.Timestamp
		case vote.Vote_PREPARED:
			commit = max(commit, current.Timestamp)
		case vote.Vote_REFUSED:
			isRefused = true
		}
	}
	if isRefused {
		return 0
	}
	return commit
}

// getVote also decides the dependencies of the vote. They form no cycle.
func (r voteResolver) getVote(node uint64, id vote.TransactionID) *vote.Vote {
	votes := r.votes[node]
	if votes == nil { // A node is removed only after every other has resolved each transaction that it committed.
		return &vote.Vote{Status: vote.Vote_REFUSED}
	}
	result := votes.GetVote(id)
	for _, named := range votes.Prepared[id].GetRecord().GetDependencies() {
		if dependency := votes.Prepared[named.GetTransactionID()]; dependency != nil {
			commit := r.getCommit(dependency.Record)
			if commit == 0 {
				return &vote.Vote{Status: vote.Vote_REFUSED}
			}
			result.Timestamp = max(result.Timestamp, commit+1)
		}
	}
	return result
}
