package allocator

import (
	"cmp"
	"slices"

	"spate/internal/kv/keys"
)

// minHotKeySamples excludes the keys that were sampled by chance.
const minHotKeySamples = 5

// HotKey is a route of one element, and the share of recent transactions that used a route with that prefix.
type HotKey struct {
	Prefix string
	Share  float64
}

// ListHotKeys returns up to maxCount keys, the most used first. The result does not depend on the boundaries of ranges.
func (s *Snapshot) ListHotKeys(maxCount int) (hotKeys []HotKey) {
	transactionCounts, sampleCounts, totalCount := map[string]float64{}, map[string]int{}, 0.0
	for _, sampled := range s.transactions {
		if s.now.Sub(sampled.at) > sampleWindow {
			continue
		}
		totalCount += sampled.count
		isUsed := map[string]bool{}
		for _, use := range sampled.Uses {
			if elements, _ := keys.SplitRoute(use.Route); len(elements) > 0 && keys.GetGroup(use.Route) != keys.SystemGroup {
				isUsed[string(use.Route[:keys.GroupLength+len(elements[0])])] = true
			}
		}
		for prefix := range isUsed {
			transactionCounts[prefix] += sampled.count
			sampleCounts[prefix]++
		}
	}
	for prefix, count := range transactionCounts {
		if sampleCounts[prefix] >= minHotKeySamples {
			hotKeys = append(hotKeys, HotKey{prefix, count / totalCount})
		}
	}
	slices.SortFunc(hotKeys, func(a, b HotKey) int { return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Prefix, b.Prefix)) })
	return hotKeys[:min(len(hotKeys), maxCount)]
}
