package placement

import (
	"cmp"
	"slices"
)

// ShardMap holds, by shard index, the node indexes of the replicas in order of preference for leadership. Node i is the first of shard i.
type ShardMap [][ReplicaCount]int

// GetRingReplicas returns the replicas of a shard in a store without a stored map.
func GetRingReplicas(shardIndex, nodeCount int) (replicas [ReplicaCount]int) {
	for rank := range replicas {
		replicas[rank] = (shardIndex + rank) % nodeCount
	}
	return replicas
}

// NewRing returns the map of GetRingReplicas.
func NewRing(nodeCount int) (ring ShardMap) {
	for shardIndex := range nodeCount {
		ring = append(ring, GetRingReplicas(shardIndex, nodeCount))
	}
	return ring
}

// SpreadByZone returns a map in which each shard is in three zones. zones is by node index. It returns nil if NewRing has that
// property, if there are too few zones, or if a node has none.
func SpreadByZone(zones []string) ShardMap {
	shards := NewRing(len(zones))
	distinctZones := slices.Compact(slices.Sorted(slices.Values(zones)))
	if _, shardIndex := (Layout{shards, zones}).FindCriticalZone(); shardIndex < 0 || len(distinctZones) < ReplicaCount || distinctZones[0] == "" {
		return nil
	}
	replicaCounts := make([]int, len(zones))
	for rank := 1; rank < ReplicaCount; rank++ {
		for shardIndex := range shards {
			chosen := shards[shardIndex][:rank]
			// Among equals, each zone prefers the next, so that no zone is left over for the last rank.
			getZoneDistance := func(nodeIndex int) int {
				return (slices.Index(distinctZones, zones[nodeIndex]) - slices.Index(distinctZones, zones[shardIndex]) + len(distinctZones)) % len(distinctZones)
			}
			best := -1
			for candidate, zone := range zones {
				if slices.ContainsFunc(chosen, func(nodeIndex int) bool { return zones[nodeIndex] == zone }) {
					continue
				}
				if best < 0 || cmp.Or(replicaCounts[candidate]-replicaCounts[best], getZoneDistance(candidate)-getZoneDistance(best)) < 0 {
					best = candidate
				}
			}
			shards[shardIndex][rank] = best
			replicaCounts[best]++
		}
	}
	return shards
}

// LayoutHeader is the header in which the built-in store responds to HeadBucket with its Layout, as JSON.
const LayoutHeader = "Spate-Layout"

// Layout describes a built-in store.
type Layout struct {
	Shards ShardMap `json:"shards"`
	// Zones is by node index. It is nil unless the responding node has received from all others since its start.
	Zones []string `json:"zones"`
}

// IsValid reports whether every index is in range.
func (l Layout) IsValid() bool {
	return (l.Zones == nil || len(l.Zones) == len(l.Shards)) && !slices.ContainsFunc(l.Shards, func(replicas [ReplicaCount]int) bool {
		return slices.Min(replicas[:]) < 0 || slices.Max(replicas[:]) >= len(l.Shards)
	})
}

// FindCriticalZone returns a zone that has a majority of a shard, and that shard's index, or -1.
func (l Layout) FindCriticalZone() (zone string, shardIndex int) {
	if l.Zones == nil {
		return "", -1
	}
	for shardIndex, replicas := range l.Shards {
		for rank, nodeIndex := range replicas {
			if zone := l.Zones[nodeIndex]; zone == l.Zones[replicas[(rank+1)%ReplicaCount]] {
				return zone, shardIndex
			}
		}
	}
	return "", -1
}
