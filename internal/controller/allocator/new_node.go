package allocator

import (
	"slices"
	"time"
)

// A new process has no compiled plans, connections to its peers or cached rows, so its first requests cost several times as much.
// It takes firstStageShare of the target load at once, and after firstStageTime the rest over rampTime. See journal/ramp-moves.md.
const (
	firstStageShare = 0.45
	firstStageTime  = 700 * time.Millisecond
	rampTime        = time.Second
	// A cluster with fewer than minSettledCount older nodes needs the new ones at once.
	minSettledCount = 8
)

// getLoadLimit returns the load up to which a plan fills the new node.
func (s *Snapshot) getLoadLimit(node *Node) float64 {
	progress := max(0, (node.age-firstStageTime).Seconds()/rampTime.Seconds())
	return (firstStageShare + (1-firstStageShare)*progress) * max(s.config.TargetUtilization, s.meanLoad) * node.nominalCores
}

// isStaged reports whether getLoadLimit applies to a move from source. A queue there cannot wait.
func (p *planner) isStaged(source *Node) bool {
	return p.usesStages && p.reason == ReasonNewNode && !source.isBacklogged
}

// exceedsFirstStage reports whether candidate must wait. In later stages, the last move may pass the limit.
func (p *planner) exceedsFirstStage(source *Node, candidate move) bool {
	target := candidate.target
	return p.isStaged(source) && target.age < firstStageTime && target.Load+sumUsage(candidate.segments).Load > (1+handoffCost/2)*p.getLoadLimit(target)
}

// prepareStages keeps a node new while getLoadLimit may have kept it from taking its share.
func (s *Snapshot) prepareStages() {
	young := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return node.age >= firstStageTime+rampTime+cooldown/2 })
	s.usesStages = len(s.Nodes)-len(young) >= minSettledCount && s.meanLoad > firstStageShare*s.config.TargetUtilization
	for _, node := range young {
		node.isNew = node.isNew || s.usesStages && s.getPrice(node) < 1-handoffCost/2
	}
}
