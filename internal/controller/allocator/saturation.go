package allocator

import "time"

// In a saturated cluster, as after the loss of a zone, a queue says nothing about a node's machine, backlogs look like bursts, and
// measured loads exceed what any target can take. See journal/pool-exhaustion.md.
const (
	// A cluster is saturated if minRefusingCount of its nodes, and a quarter, refuse requests. It then stays so for saturationMemory.
	minRefusingCount = 3
	saturationMemory = 5 * time.Second
	// Stages take saturatedStageFactor times as long, because backlogs arrive with the ranges.
	saturatedStageFactor = 2
)

func (t *Tracker) observeSaturation(now time.Time, nodes []*Node) {
	var refusingCount int
	for _, node := range nodes {
		if history := t.nodes[node.ID]; history.IsRefusing && node.isBacklogged {
			refusingCount++
		}
	}
	if refusingCount >= minRefusingCount && 4*refusingCount >= len(nodes) {
		t.saturatedAt = now
	}
}

func (t *Tracker) isClusterSaturated(now time.Time) bool {
	return now.Sub(t.saturatedAt) < saturationMemory
}
