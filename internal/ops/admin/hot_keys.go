package admin

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"spate/internal/controller"
	"spate/internal/kv/keys"
)

// HotKey is a value of the first key column of a partition group, such as one show.
type HotKey struct {
	// Name is like "shows.id = 7".
	Name string `json:"name"`
	// Load is a lower bound in cores, and Share is its part of the load of all partitions.
	Load           float64 `json:"load"`
	Share          float64 `json:"share"`
	PartitionCount int     `json:"partition_count"`
}

// getKeyPrefix returns the group and the first element of route, or nil.
func getKeyPrefix(route []byte) []byte {
	if elements, _ := keys.SplitRoute(route); len(elements) > 0 {
		return route[:keys.GroupLength+len(elements[0])]
	}
	return nil
}

// getNextPrefix returns the lowest route that a key after those with prefix can have.
func getNextPrefix(prefix []byte) []byte {
	element, _, _ := keys.DecodeElement(prefix[keys.GroupLength:])
	if element.Kind != keys.IntegerElement || element.Descending || element.Integer == math.MaxInt64 {
		return keys.PrefixEnd(prefix)
	}
	return keys.AppendInteger(slices.Clone(prefix[:keys.GroupLength]), element.Integer+1)
}

// listHotKeys adds up the partitions that lie within one key, and the hottest rows of the others.
func (g groupNames) listHotKeys(partitions []*controller.PartitionStatus) (hotKeys []HotKey) {
	const hotKeyCount = 10
	byPrefix, totalLoad := map[string]HotKey{}, 0.0
	for _, partition := range partitions {
		totalLoad += partition.Load
		prefix, load := getKeyPrefix(partition.Range.Start), partition.Load
		if prefix == nil || bytes.Compare(partition.Range.End, getNextPrefix(prefix)) > 0 {
			prefix, load = getKeyPrefix(partition.HottestRoute), load*partition.HottestShare
		}
		if sum := byPrefix[string(prefix)]; prefix != nil && load > 0 {
			byPrefix[string(prefix)] = HotKey{Load: sum.Load + load, PartitionCount: sum.PartitionCount + 1}
		}
	}
	for prefix, sum := range byPrefix {
		group, value, _ := strings.Cut(keys.FormatRoute([]byte(prefix))[1:], "/")
		sum.Name, sum.Share = cmp.Or(g[keys.GetGroup([]byte(prefix))].Column, "group "+group)+" = "+value, sum.Load/totalLoad
		hotKeys = append(hotKeys, sum)
	}
	slices.SortFunc(hotKeys, func(a, b HotKey) int { return cmp.Compare(b.Load, a.Load) })
	return hotKeys[:min(len(hotKeys), hotKeyCount)]
}
