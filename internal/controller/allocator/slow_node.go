package allocator

import (
	"cmp"
	"slices"
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
)

const (
	// A node becomes slow when it has been paused for slowPausedShare of about the last second, and for slowOutlierRatio
	// times as long as three quarters of the nodes. See journal/decisions/slow-node.md.
	slowPausedShare  = 0.15
	slowOutlierRatio = 3
	// It stays slow until it has been below half of both limits for slowRecoveryTime.
	slowRecoveryTime = 10 * time.Second
	// Below minSlowRequestRate, pauses do not make a node slow.
	minSlowRequestRate = 100
	// A slow node keeps maxSlowLoadShare of the cluster's load, which is too little to affect a 99th percentile.
	maxSlowLoadShare = 0.002
)

func (n *nodeHistory) observePauses(heartbeat *cluster.Heartbeat) {
	share := min(float64(heartbeat.PausedNanos)/float64(heartbeat.IntervalNanos), 1)
	// One long pause has ended by the time it is reported.
	decay.UpdateAverage(&n.pausedShare, share, min(time.Duration(heartbeat.IntervalNanos), cluster.HeartbeatInterval), cooldown)
}

// markSlowNodes marks at most a quarter of nodes. If more are paused, the cause is shared and moves would add to it.
func (t *Tracker) markSlowNodes(now time.Time, nodes []*Node) {
	if len(nodes) == 0 {
		return
	}
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(t.nodes[b.ID].pausedShare, t.nodes[a.ID].pausedShare) })
	remainingCount := len(nodes) / 4
	limit := max(slowPausedShare, slowOutlierRatio*t.nodes[nodes[remainingCount].ID].pausedShare)
	for _, node := range nodes {
		history := t.nodes[node.ID]
		wasSlow := now.Sub(history.slowAt) < slowRecoveryTime
		if history.pausedShare > limit && history.CompletionRate >= minSlowRequestRate || wasSlow && history.pausedShare > limit/2 {
			history.slowAt = now
		}
		if remainingCount > 0 && now.Sub(history.slowAt) < slowRecoveryTime {
			node.isSlow = true
			remainingCount--
		}
	}
}

// offloadSlowNodes moves the load of slow nodes, hottest ranges first, as far as the other nodes have free capacity.
func (p *planner) offloadSlowNodes() {
	var totalLoad float64
	for _, node := range p.Nodes {
		totalLoad += node.Load
	}
	p.reason = ReasonSlowNode
	for _, source := range p.Nodes {
		if !source.isSlow || p.hasOrphans || source.Load <= 2*maxSlowLoadShare*totalLoad {
			continue
		}
		source.smoothLoads()
		p.indexTransactions()
		candidates := slices.Clone(source.ranges)
		slices.SortStableFunc(candidates, func(a, b *Range) int { return compareLoadClasses(b, a) })
		for _, candidate := range candidates {
			if candidate.canBeSeed() && source.Load > maxSlowLoadShare*totalLoad {
				p.shedRange(candidate)
			}
		}
	}
}

func (p *planner) shedRange(shed *Range) {
	target := p.findTargetBelow(shed, 1+handoffCost)
	if target == nil {
		return
	}
	moved := slices.DeleteFunc(p.addFollowers(shed.getWhole()), func(current *segment) bool {
		return current.node != shed.node || !p.canTake(target, current.parent)
	})
	if target.Load+sumUsage(moved).Load <= (1+3*handoffCost)*p.config.TargetUtilization*target.Cores {
		p.moveSegments(moved, target)
	}
}
