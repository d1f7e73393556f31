package allocator

import "time"

// In a saturated cluster, as after the loss of a zone, a queue says nothing about a node's machine, backlogs look like bursts, and
// measured loads exceed what any target can take. See journal/decisions/pool-exhaustion.md.
const (
	// A cluster is saturated if minRefusingCount of its nodes, and a quarter, refuse requests. It then stays so for saturationMemory.
	minRefusingCount = 3
	saturationMemory = 5 * time.Second
	// Stages take saturatedStageFactor times as long, because backlogs arrive with the ranges.
	saturatedStageFactor = 2
	// refusingLoadRatio is the least load of a node that refuses requests, relative to the mean.
	refusingLoadRatio = 1.5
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

// raiseRefusingLoads makes each saturated node that refuses requests count as overloaded. Its measured load can be near the mean,
// because retries are no arrivals, and a busy machine keeps it from using all of its cores.
func (t *Tracker) raiseRefusingLoads(s *Snapshot) {
	for _, node := range s.Nodes {
		if !node.isSaturated || !node.isOverloaded || !t.nodes[node.ID].IsRefusing || node.Load <= 0 {
			continue
		}
		addedShare := min(refusingLoadRatio*max(s.meanLoad, s.targetUtilization)*node.Cores/node.Load-1, 1)
		if addedShare <= 0 {
			continue
		}
		for _, current := range node.ranges {
			node.Load += addedShare * current.Load
			current.Load += addedShare * current.Load
		}
	}
}
