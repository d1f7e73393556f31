package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// storeID identifies a store by the IDs of the directories that founded it, in the order of their node indexes. It is
// empty until a directory has joined a store, and never changes afterwards. spec/store_id.pml models the rules.
type storeID []uint64

func (id storeID) String() string {
	var digest uint64
	for _, directoryID := range id {
		digest ^= directoryID
	}
	return fmt.Sprintf("%016x", digest)
}

// generateID returns a random ID for a directory or a run. It is never 0.
func generateID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// identity is what a node tells any peer about itself.
type identity struct {
	RunID       uint64  `json:"run_id"`
	DirectoryID uint64  `json:"directory_id"`
	StoreID     storeID `json:"store_id"`
	// IsEmpty is true if no shard has a log entry.
	IsEmpty   bool `json:"is_empty"`
	TrustDisk bool `json:"trust_disk"`
	// BodySamples and LogRanges are set only without a StoreID. Their keys are shard indexes.
	BodySamples bodySamples      `json:"body_samples,omitempty"`
	LogRanges   map[int]logRange `json:"log_ranges,omitempty"`
}

// logRange holds the position before a log's first entry, and that of its last.
type logRange struct{ BaseTerm, BaseIndex, LastTerm, LastIndex uint64 }

const (
	// bodySampleSize lets two replicas find a common object if they share about a thousandth of theirs.
	bodySampleSize = 1024
	// bodySampleLifetime matters only with TrustDisk, under which the objects change before the store has an ID.
	bodySampleLifetime = 10 * time.Second
)

// bodySamples holds, by shard index, the first 8 bytes of the lowest body IDs, sorted. Those IDs are random, so only
// directories with a common history share one.
type bodySamples map[int][]uint64

// sampleBodies requires the lock.
func (n *Node) sampleBodies() bodySamples {
	if time.Since(n.sampledAt) < bodySampleLifetime {
		return n.samples
	}
	samples := bodySamples{}
	for _, s := range n.localShards {
		var ids []uint64
		s.objects.Scan(func(object Object) bool {
			ids = append(ids, binary.LittleEndian.Uint64(object.id[:]))
			return true
		})
		slices.Sort(ids)
		samples[s.index] = slices.Clone(ids[:min(len(ids), bodySampleSize)])
	}
	n.samples, n.sampledAt = samples, time.Now()
	return samples
}

// isUnrelated reports whether two directories without a store ID both have objects in a shard, and none in common.
func (i identity) isUnrelated(other identity) (isUnrelated bool) {
	for shardIndex, ids := range i.BodySamples {
		otherIDs := other.BodySamples[shardIndex]
		for _, id := range ids {
			if _, isShared := slices.BinarySearch(otherIDs, id); isShared {
				return false
			}
			isUnrelated = isUnrelated || len(otherIDs) > 0
		}
	}
	return isUnrelated
}

// isOutdated reports whether, in each shard of node nodeIndex, both other replicas have its state or both can send it only a snapshot.
// No object of its own survives that, so it needs none in common with them. identities is in the order of the node indexes.
func (n *Node) isOutdated(nodeIndex int, identities []identity) bool {
	candidate := identities[nodeIndex]
	for shardIndex, own := range candidate.LogRanges {
		needsSnapshot, isEqual := true, true
		for _, replicaIndex := range n.getReplicas(shardIndex) {
			if replicaIndex == nodeIndex {
				continue
			}
			other := identities[replicaIndex].LogRanges[shardIndex]
			needsSnapshot = needsSnapshot && own.LastIndex < other.BaseIndex && own.LastTerm <= other.BaseTerm
			isEqual = isEqual && own.LastIndex == other.LastIndex && own.LastTerm == other.LastTerm &&
				slices.Equal(candidate.BodySamples[shardIndex], identities[replicaIndex].BodySamples[shardIndex])
		}
		if !needsSnapshot && !isEqual {
			return false
		}
	}
	return true
}

// hasOneHistory reports whether no two directories are unrelated, apart from outdated ones.
func (n *Node) hasOneHistory(identities []identity) bool {
	var current []identity
	for index, candidate := range identities {
		if n.isOutdated(index, identities) {
			continue
		}
		if slices.ContainsFunc(current, candidate.isUnrelated) {
			return false
		}
		current = append(current, candidate)
	}
	return true
}

// getIdentity requires the lock.
func (n *Node) getIdentity() identity {
	local := identity{
		RunID: n.runID, DirectoryID: n.directoryID, StoreID: n.storeID, TrustDisk: n.options.TrustDisk,
		IsEmpty: !slices.ContainsFunc(n.localShards, func(s *shard) bool { return s.log.getLast() != initialPosition }),
	}
	if len(n.storeID) == 0 {
		local.BodySamples, local.LogRanges = n.sampleBodies(), map[int]logRange{}
		for _, s := range n.localShards {
			last := s.log.getLast()
			local.LogRanges[s.index] = logRange{s.log.base.term, s.log.base.index, last.term, last.index}
		}
	}
	return local
}

// checkSameStore returns an error unless this node may exchange Raft messages with remote.
func (p *peer) checkSameStore(remote identity) error {
	p.node.mu.Lock()
	local := p.node.getIdentity()
	p.node.mu.Unlock()
	switch {
	case local.isUnrelated(remote):
		return fmt.Errorf("this node and node %d have no object in common, so one directory is of another store or outdated; "+
			"if this lasts once all nodes run, start the node that logs it for each of its peers with its own directory, or an empty one", p.index)
	case slices.Equal(local.StoreID, remote.StoreID) && (len(local.StoreID) > 0 || local.TrustDisk && remote.TrustDisk):
		return nil
	case len(local.StoreID) == 0 && len(remote.StoreID) == 0:
		return fmt.Errorf("the store has no ID until all %d nodes have started", len(p.node.peers))
	case local.isPendingFounder(remote.StoreID), remote.isPendingFounder(local.StoreID):
		return fmt.Errorf("this node and node %d belong to one store, whose ID one of them has not stored yet; keep both directories, "+
			"and if this lasts, check that each node has the address of the other in --peers", p.index)
	case len(local.StoreID) == 0 && local.IsEmpty, len(remote.StoreID) == 0 && remote.IsEmpty:
		return fmt.Errorf("this node has %s and node %d has %s; an empty directory joins once both other replicas of a shard report one store; "+
			"if two replicas are lost, start the third with --trust-disk", local.describeDirectory(), p.index, remote.describeDirectory())
	default:
		return fmt.Errorf("this node has %s and node %d has %s; start the node whose directory is not of this store with an empty one",
			local.describeDirectory(), p.index, remote.describeDirectory())
	}
}

// isPendingFounder reports whether the directory has founded the store id, and has yet to join it.
func (i identity) isPendingFounder(id storeID) bool {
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

// chooseStoreID returns the store that the identities of the peers let this directory join, or nil. It requires the lock.
func (n *Node) chooseStoreID() storeID {
	local := n.getIdentity()
	founders, identities := make(storeID, len(n.peers)), make([]identity, len(n.peers))
	for index, p := range n.peers {
		switch {
		case p == nil:
			founders[index], identities[index] = local.DirectoryID, local
		case len(p.identity.StoreID) == 0:
			founders[index], identities[index] = p.identity.DirectoryID, p.identity
		case slices.Contains(p.identity.StoreID, local.DirectoryID):
			return p.identity.StoreID
		}
	}
	if !slices.Contains(founders, 0) && n.hasOneHistory(identities) {
		return founders
	}
	if !local.IsEmpty {
		return nil
	}
	// One replica is not enough: with two empty directories it would start a second history under the same ID.
	for _, s := range n.localShards {
		peers := s.getPeers()
		for rank, p := range peers {
			id := p.identity.StoreID
			if len(id) > 0 && (slices.Equal(id, peers[1-rank].identity.StoreID) ||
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
		n.update(func() {
			if len(n.storeID) == 0 {
				id = n.chooseStoreID()
			}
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
	n.update(func() { n.storeID = id })
	n.logger.Info("the directory has joined a store", "store", id.String())
	return nil
}
