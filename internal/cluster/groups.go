package cluster

import (
	"slices"

	"spate/internal/kv/keys"
)

// IsUnused reports whether the partition group of route has had a relation, and has none now. g may be nil.
func (g *PartitionGroups) IsUnused(route []byte) bool {
	id := uint32(keys.GetGroup(route).GetAllocated())
	_, isUsed := slices.BinarySearch(g.GetUsed(), id)
	return id >= keys.FirstUserID && id < g.GetNextId() && !isUsed
}
