package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// storeID identifies a store by the IDs of the directories that founded it, in the order of their node indexes, and by its
// shard map. It is empty until a directory has joined a store, and never changes afterwards. spec/store_id.pml models the rules.
type storeID []uint64

func (id storeID) String() string {
	var digest uint64
	for _, directoryID := range id {
		digest ^= directoryID
	}
	return fmt.Sprintf("%016x", digest)
}

var errStoreHasNoID = errors.New("the store has no ID until all of its nodes have started")

// generateID returns a random ID for a directory or a run. It is never 0.
func generateID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// identity is what a node tells any peer about itself.
type identity struct {
	RunID       uint64  `json:"run_id"`
	DirectoryID uint64  `json:"directory_id"`
	StoreID     storeID `json:"store_id"`
	Zone        string  `json:"zone"`
	// IsEmpty is true if no shard has a log entry.
	IsEmpty   bool `json:"is_empty"`
	TrustDisk bool `json:"trust_disk"`
	history        // Set only without a StoreID.
}

// getIdentity requires the lock.
func (n *Node) getIdentity() identity {
	local := identity{
		RunID: n.runID, DirectoryID: n.directoryID, StoreID: n.storeID, Zone: n.options.Zone, TrustDisk: n.options.TrustDisk,
		IsEmpty: !slices.ContainsFunc(n.localShards, func(s *shard) bool { return s.log.getLast() != initialPosition }),
	}
	if len(n.storeID) == 0 {
		local.history = n.getHistory()
	}
	return local
}

// checkSameStore returns an error unless this node may exchange Raft messages with remote.
func (p *peer) checkSameStore(remote identity) error {
	p.node.mu.Lock()
	local := p.node.getIdentity()
	_, creationErr := p.node.listInitialMembers(local)
	p.node.mu.Unlock()
	switch {
	case len(local.StoreID) > 0 && slices.Equal(local.StoreID, remote.StoreID):
		return nil
	case len(local.StoreID) == 0 && len(remote.StoreID) == 0:
		if local.TrustDisk && remote.TrustDisk && !local.isUnrelated(remote.history) {
			return nil
		}
		return cmp.Or(creationErr, errStoreHasNoID)
	case local.isPendingInitialMember(remote.StoreID), remote.isPendingInitialMember(local.StoreID):
		return fmt.Errorf("this node and node %d belong to one store, whose ID one of them has not stored yet; keep both directories, "+
			"and if this lasts, check that each node has the address of the other in --peers", p.index)
	case len(local.StoreID) == 0 && local.IsEmpty, len(remote.StoreID) == 0 && remote.IsEmpty:
		return fmt.Errorf("this node has %s and node %d has %s; an empty directory joins once both other replicas of a shard report one store; "+
			"if two replicas are lost, start the third with --trust-disk", local.describeDirectory(), p.index, remote.describeDirectory())
	default:
		return fmt.Errorf("this node has %s and node %d has %s; keep both, and start the node whose directory is not of this store with its own, "+
			"or replace it like a dead machine if its own is lost",
			local.describeDirectory(), p.index, remote.describeDirectory())
	}
}

// isPendingInitialMember reports whether the directory has created the store id, and has yet to join it.
func (i identity) isPendingInitialMember(id storeID) bool {
	return len(i.StoreID) == 0 && slices.Contains(id, i.DirectoryID)
}

func (i identity) describeDirectory() string {
	switch {
	case len(i.StoreID) > 0:
		return "a directory of store " + i.StoreID.String()
	case i.IsEmpty:
		return "an empty directory"
	default:
		return "a directory with data and no store ID"
	}
}

// listInitialMembers returns the ID of a new store, or the reason that the directories cannot create one. It requires the lock.
func (n *Node) listInitialMembers(local identity) (storeID, error) {
	members, identities := make(storeID, len(n.peers)), make([]identity, len(n.peers))
	for index, p := range n.peers {
		if identities[index] = local; p != nil {
			identities[index] = p.identity
		}
		if members[index] = identities[index].DirectoryID; members[index] == 0 || len(identities[index].StoreID) > 0 {
			return nil, errStoreHasNoID
		}
	}
	return appendShardMap(members, identities), n.checkOneHistory(identities)
}

// chooseStoreID returns the store that the identities of the peers let this directory join, or nil. It requires the lock.
func (n *Node) chooseStoreID() storeID {
	local := n.getIdentity()
	for _, p := range n.peers {
		if p != nil && slices.Contains(p.identity.StoreID, local.DirectoryID) {
			return p.identity.StoreID
		}
	}
	if members, err := n.listInitialMembers(local); err == nil {
		return members
	}
	if !local.IsEmpty {
		return nil
	}
	// One replica is not enough: with two empty directories it would start a second history under the same ID.
	for _, p := range n.peers {
		if p == nil || len(p.identity.StoreID) == 0 {
			continue
		}
		id := p.identity.StoreID
		for _, peers := range n.listPeerPairs(id) {
			if rank := slices.Index(peers[:], p); rank >= 0 && (slices.Equal(id, peers[1-rank].identity.StoreID) ||
				(local.TrustDisk || p.identity.TrustDisk) && len(peers[1-rank].identity.StoreID) == 0) {
				return id
			}
		}
	}
	return nil
}

// joinStore gives the directory a store ID if it has none and chooseStoreID finds one. No peer sees the ID before it is durable.
func (n *Node) joinStore() error {
	chooseNewID := func() (id storeID) {
		n.runUnderLock(func() {
			if len(n.storeID) == 0 {
				id = n.chooseStoreID()
			}
			if id.getShardMap(len(n.peers)) == nil {
				return
			}
			if n.getIdentity().IsEmpty {
				n.nextStoreID = id
				n.stop(ErrShardMapChanged)
			}
			id = nil
		})
		return id
	}
	if chooseNewID() == nil {
		return nil // without waiting for checkpointMu, which a stalled disk holds
	}
	n.checkpointMu.Lock()
	defer n.checkpointMu.Unlock()
	id := chooseNewID()
	if id == nil {
		return nil
	}
	if _, err := n.writeCheckpointOfStore(id); err != nil {
		return err
	}
	n.runUnderLock(func() {
		n.storeID = id
		for _, s := range n.localShards {
			s.log.dropOldestEntries(s.applied.index, 0) // The initial members have compared no earlier entry, so a replica that lacks one gets a snapshot.
		}
	})
	n.logger.Info("the directory has joined a store", "store", id.String())
	return nil
}
