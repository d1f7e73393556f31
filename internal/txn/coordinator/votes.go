package coordinator

import (
	"sync"

	"spate/internal/base/hlc"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

// A vote shows that its node was unfenced after the prepare was sent. That is a freshness proof (I5) for every transaction of this
// coordinator that began earlier, so a waiter for a lock needs none at its first contact with that node. See spec/lock_handoff.pml.

const voteTableSize = 1024

// voteTable holds the latest vote of other nodes. Nodes with the same index replace each other.
type voteTable [voteTableSize]struct {
	mu   sync.Mutex
	node uint64
	// rank is this node's clock before it sent the prepare, and vote at least that of node after it arrived.
	rank, vote  hlc.Timestamp
	durableSlot uint64
}

func (v *voteTable) recordVote(node uint64, rank hlc.Timestamp, result *wire.Result) {
	entry := &v[node%voteTableSize]
	entry.mu.Lock()
	defer entry.mu.Unlock()
	if entry.node != node {
		entry.node, entry.rank, entry.durableSlot = node, 0, 0
	}
	if rank > entry.rank {
		entry.rank, entry.vote = rank, result.Timestamp
	}
	entry.durableSlot = max(entry.durableSlot, result.DurableSlot)
}

// GetPeerDurableSlot returns the highest durable slot in the votes of node, or 0.
func (db *DB) GetPeerDurableSlot(node uint64) uint64 {
	entry := &db.votes[node%voteTableSize]
	entry.mu.Lock()
	defer entry.mu.Unlock()
	if entry.node != node {
		return 0
	}
	return entry.durableSlot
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
