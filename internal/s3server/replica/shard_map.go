package replica

import (
	"errors"
	"slices"

	"spate/internal/base/placement"
)

// The initial members of a new store choose its shard map from their zones. A map other than the ring is part of the store's ID, so
// nodes with different maps never connect. See journal/decisions/storage-zones.md.

// ErrShardMapChanged ends the run of an empty directory that has joined a store whose map gives it other shards.
// The next run must get the result of GetNextOptions.
var ErrShardMapChanged = errors.New("the store has its own shard map")

// appendShardMap returns the ID of a store that identities found.
func appendShardMap(members storeID, identities []identity) storeID {
	var zones []string
	for _, member := range identities {
		if !member.IsEmpty || member.TrustDisk {
			return members
		}
		zones = append(zones, member.Zone)
	}
	for _, replicas := range placement.SpreadByZone(zones) {
		members = append(members, uint64(replicas[1]), uint64(replicas[2]))
	}
	return members
}

// getShardMap returns nil for the ring.
func (id storeID) getShardMap(nodeCount int) (shards placement.ShardMap) {
	if len(id) == replicaCount*nodeCount {
		for followers := range slices.Chunk(id[nodeCount:], replicaCount-1) {
			shards = append(shards, [replicaCount]int{len(shards), int(followers[0]), int(followers[1])})
		}
	}
	return shards
}

func getReplicas(shards placement.ShardMap, shardIndex, nodeCount int) [replicaCount]int {
	if shards == nil {
		return placement.GetRingReplicas(shardIndex, nodeCount)
	}
	return shards[shardIndex]
}

func (n *Node) getReplicas(shardIndex int) [replicaCount]int {
	return getReplicas(n.shardMap, shardIndex, len(n.options.PeerAddresses))
}

// listPeerPairs returns the other two replicas of each shard that this node has in the store id.
func (n *Node) listPeerPairs(id storeID) (pairs [][replicaCount - 1]*peer) {
	shards := id.getShardMap(len(n.peers))
	for shardIndex := range n.peers {
		replicas := getReplicas(shards, shardIndex, len(n.peers))
		if rank := slices.Index(replicas[:], n.options.NodeIndex); rank >= 0 {
			pairs = append(pairs, [...]*peer{n.peers[replicas[(rank+1)%replicaCount]], n.peers[replicas[(rank+2)%replicaCount]]})
		}
	}
	return pairs
}

// createShards gives the node the shards and peers of its store ID.
func (n *Node) createShards() {
	n.shardMap = n.storeID.getShardMap(len(n.shards))
	for i := range n.shards {
		if s := newShard(n, i); s.hasReplica(n.options.NodeIndex) {
			n.shards[i] = s
			n.localShards = append(n.localShards, s)
		}
	}
	for i := range n.peers {
		if i != n.options.NodeIndex {
			n.peers[i] = newPeer(n, i)
		}
	}
}

// GetNextOptions returns the options of the run that follows this closed one.
func (n *Node) GetNextOptions() Options {
	options := n.options
	options.joinedID = n.nextStoreID
	options.TrustDisk = options.TrustDisk && n.nextStoreID != nil
	return options
}

// GetLayout returns the shard map and the zones that the nodes have last reported.
func (n *Node) GetLayout() (layout placement.Layout) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for index, p := range n.peers {
		layout.Shards = append(layout.Shards, n.getReplicas(index))
		if p == nil {
			layout.Zones = append(layout.Zones, n.options.Zone)
		} else if p.zone != nil {
			layout.Zones = append(layout.Zones, *p.zone)
		}
	}
	if len(layout.Zones) < len(n.peers) {
		layout.Zones = nil
	}
	return layout
}
