package allocator

import (
	"slices"
	"time"
)

// A new process has no compiled plans, connections to its peers or cached rows, so its first requests cost several times as much.
// It takes firstStageShare of the target load at once, and after firstStageTime the rest over rampTime. See journal/decisions/ramp-moves.md.
const (
	firstStageShare = 0.45
	firstStageTime  = 700 * time.Millisecond
	rampTime        = 1500 * time.Millisecond
	// A cluster with fewer than minOldCount older nodes needs the new ones at once.
	minOldCount = 3
	// Above busyRatio times the target load, a node has no CPU time to spare for handoffs.
	busyRatio = 1.2
	// Under load, a source has at most maxStagedTransferCount moves to new nodes in progress. Those take part for up to maxFillTime.
	maxStagedTransferCount = 256
	maxFillTime            = 6 * time.Second
	// The first nodes of a batch wait up to gatherTime for the others. A hot range would otherwise be divided among too few.
	gatherTime = 150 * time.Millisecond
)

// getLoadLimit returns the load up to which a plan fills the new node.
func (s *Snapshot) getLoadLimit(node *Node) float64 {
	progress := max(0, (node.age-firstStageTime).Seconds()/rampTime.Seconds())
	utilization := s.config.TargetUtilization
	if !s.isClusterSaturated && (progress > 0 || s.hasOnlyNewTargets()) {
		utilization = max(utilization, s.meanLoad)
	}
	return (firstStageShare + (1-firstStageShare)*progress) * utilization * node.nominalCores
}

// needsOffloadNow reports whether source was just busy, and the plan still leaves it above the target load.
func (s *Snapshot) needsOffloadNow(source *Node) bool {
	return source.wasBusy && source.Load > s.config.TargetUtilization*source.Cores
}

// isWaitingForOffload reports whether source has the offload that it needs now, and further moves must wait for those in progress.
// They would take CPU time from it, and lengthen the pause of each.
func (p *planner) isWaitingForOffload(source *Node) bool {
	hasEnoughMoves := source.wasBusy || p.usesStages && source.transferCount >= maxStagedTransferCount
	return p.reason == ReasonNewNode && hasEnoughMoves && !p.needsOffloadNow(source)
}

// hasReachedStage reports whether target has as much load as its age allows.
func (p *planner) hasReachedStage(target *Node) bool {
	return p.usesStages && target.isNew && target.Load >= p.getLoadLimit(target)
}

// mustWaitForStage reports whether a move of addedLoad from source is too much for target. In later stages, the last move may
// pass the limit.
func (p *planner) mustWaitForStage(source, target *Node, addedLoad float64) bool {
	exceedsFirstStage := p.usesStages && target.isNew && target.age < firstStageTime && target.Load+addedLoad > (1+handoffCost/2)*p.getLoadLimit(target)
	isUrgent := !p.isClusterSaturated && p.needsOffloadNow(source) && p.hasOnlyNewTargets()
	return (exceedsFirstStage || p.hasReachedStage(target)) && !isUrgent
}

// hasOnlyNewTargets reports whether the older nodes together are busy, so that they cannot offload each other.
func (s *Snapshot) hasOnlyNewTargets() bool {
	return s.oldUtilization > busyRatio*s.config.TargetUtilization
}

// prepareStages keeps a node new while stages or busy sources may have kept it from taking its share.
func (t *Tracker) prepareStages(s *Snapshot, joiningCount int) {
	var gatheredCount int
	var oldLoad, oldCores float64
	var oldestAge time.Duration
	if s.isClusterSaturated {
		for _, node := range s.Nodes {
			node.age /= saturatedStageFactor
		}
	}
	isOld := func(node *Node) bool { return node.age >= firstStageTime+rampTime+cooldown/2 }
	oldCount := len(s.Nodes) - len(slices.DeleteFunc(slices.Clone(s.Nodes), isOld))
	s.usesStages = oldCount >= minOldCount && s.meanLoad > firstStageShare*s.config.TargetUtilization/2
	for _, node := range s.Nodes {
		history := t.nodes[node.ID]
		if node.Load > busyRatio*s.config.TargetUtilization*node.Cores && !node.isNew {
			history.busyAt = s.now
		}
		node.wasBusy = history.busyAt.Equal(s.now) || node.transferCount > 0 && s.now.Sub(history.busyAt) < offloadInterval
		if isOld(node) {
			oldLoad += node.Load
			oldCores += node.nominalCores
			node.isNew = node.isNew || s.usesStages && node.age < maxFillTime && s.getPrice(node) < 1-2*handoffCost
			continue
		}
		node.isNew = node.isNew || s.usesStages && s.getPrice(node) < 1-handoffCost/2
		if node.isNew {
			gatheredCount++
			oldestAge = max(oldestAge, node.age)
		}
	}
	s.oldUtilization = oldLoad / max(oldCores, 1)
	s.isGathering = gatheredCount > 0 && gatheredCount < joiningCount && oldestAge < gatherTime
}
