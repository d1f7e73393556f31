package coordinator

import (
	"sync"

	"spate/internal/base/hlc"
	"spate/internal/kv/tuning"
)

// A vote shows that its node was unfenced after the prepare was sent. That is a freshness proof (I5) for every transaction of this
// coordinator that began earlier, so a waiter for a lock needs none at its first contact with that node. See spec/lock_handoff.pml.

const voteTableSize = 1024

// voteTable holds the latest vote of other nodes. Nodes with the same index replace each other.
type voteTable [voteTableSize]struct {
	mu   sync.Mutex
	node uint64
	// rank is this node's clock before it sent the prepare, and vote at least that of node after it arrived.
	rank, vote hlc.Timestamp
}

func (v *voteTable) recordVote(node uint64, rank, vote hlc.Timestamp) {
	entry := &v[node%voteTableSize]
	entry.mu.Lock()
	defer entry.mu.Unlock()
	if entry.node != node || rank > entry.rank {
		entry.node, entry.rank, entry.vote = node, rank, vote
	}
}

// findProofStart returns wire.Operation.ProofStart for node.
func (t *Txn) findProofStart(node uint64) hlc.Timestamp {
	if t.options.IsRerunnable || t.lockEpoch.needsProofs || !t.db.Switches.IsEnabled(tuning.ProofsFromVotes) {
		return 0
	}
	entry := &t.db.votes[node%voteTableSize]
	entry.mu.Lock()
	defer entry.mu.Unlock()
	if entry.node != node || entry.rank <= t.local.GetID().Start {
		return 0
	}
	return entry.vote
}
