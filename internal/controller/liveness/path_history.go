package liveness

import (
	"maps"
	"slices"
	"time"
)

// pathMemory is how long a path that recovered counts against its ends.
const pathMemory = 10 * time.Second

// pathHistory holds when the paths of one node or proxy last recovered from a delay, by the node at their other end. Under
// packet loss, TCP's backoff stalls one path at a time, so a single report does not show which end is faulty.
type pathHistory map[uint64]time.Time

// listRecoveredNodes returns the IDs in previous that are not in current.
func listRecoveredNodes(previous, current []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(previous), func(id uint64) bool { return slices.Contains(current, id) })
}

func (h *pathHistory) recordRecovery(now time.Time, id uint64) {
	if *h == nil {
		*h = pathHistory{}
	}
	(*h)[id] = now
}

// pruneHistory deletes the paths that recovered pathMemory ago, and those that the replacement of their other end explains.
func (d *Detector) pruneHistory(now time.Time, history pathHistory) {
	maps.DeleteFunc(history, func(id uint64, recoveredAt time.Time) bool {
		peer := d.nodes[id]
		return peer == nil || peer.isFailed || peer.isSlow || now.Sub(recoveredAt) >= pathMemory
	})
}

func isAnyNode(*node) bool { return true }

// hasRecentRecovery reports whether the path to a node that matches recovered within delayWindow.
func (d *Detector) hasRecentRecovery(now time.Time, history pathHistory, matches func(*node) bool) bool {
	for id, recoveredAt := range history {
		if peer := d.nodes[id]; peer != nil && now.Sub(recoveredAt) < delayWindow && matches(peer) {
			return true
		}
	}
	return false
}

// countPaths returns the number of paths that have recovered or lead to a node in delayed.
func (h *pathHistory) countPaths(delayed []uint64) int {
	count := len(*h)
	for _, id := range delayed {
		if _, isCounted := (*h)[id]; !isCounted {
			count++
		}
	}
	return count
}

// isLossyEnd reports whether the owner of history loses packets: delayedCount is most of its pathCount paths, and the delays
// continue on a path whose other end is not overloaded and has had fewer.
func (d *Detector) isLossyEnd(now time.Time, history pathHistory, delayedCount, pathCount int) bool {
	return delayedCount > max(1, pathCount/2) && d.hasRecentRecovery(now, history, func(peer *node) bool {
		return !peer.isOverloaded() && len(peer.peers.history) < delayedCount
	})
}
