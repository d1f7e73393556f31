package allocator

import (
	"slices"
	"time"

	"spate/internal/base/decay"
	"spate/internal/controller/load"
)

// A node whose host withholds more CPU time than most others counts with only a part of its cores. See journal/slow-node.md.
const (
	// Up to harmlessStolenShare, the headroom of a node covers the loss. Above it, the capacity falls with the square of the
	// remaining share, because a thread also loses its core while it holds a mutex, and while it handles the node's packets.
	harmlessStolenShare = 0.25
	// A share of the capacity above fullCapacityShare counts as 1, so that noise moves nothing.
	fullCapacityShare = 0.8
	minCapacityShare  = 0.1
	// A queue on a node that loses minStolenExcess more than the median multiplies its capacity by queueCapacityRatio. That
	// loss decays with the time constant capacityRecoveryTime.
	minStolenExcess      = 0.1
	queueCapacityRatio   = 0.6
	capacityRecoveryTime = 15 * time.Second
	// reliefInterval is the time in which the moves from a limited node take effect.
	reliefInterval = cooldown / 2
)

func getSpeed(stolenShare float64) float64 {
	remaining := min(1, max(1-stolenShare, minCapacityShare)/(1-harmlessStolenShare))
	return remaining * remaining
}

func (n *Node) isLimited() bool { return n.Cores < n.nominalCores }

// limitCapacities lowers the cores of nodes. It compares them with the median, because no move helps nodes that all share one host.
func (t *Tracker) limitCapacities(now time.Time, nodes []*Node) {
	var stolenShares []float64
	for _, node := range nodes {
		if history := t.nodes[node.ID]; now.Sub(history.joinedAt) >= 2*load.SlowTimeConstant { // its average starts at 0
			stolenShares = append(stolenShares, history.StolenShare)
		}
	}
	if len(stolenShares) == 0 {
		return
	}
	slices.Sort(stolenShares)
	median := stolenShares[(len(stolenShares)-1)/2]
	for _, node := range nodes {
		history := t.nodes[node.ID]
		node.isSettled = now.Sub(history.transferredAt) >= reliefInterval
		queueLoss := decay.Apply(history.queueLoss, now.Sub(history.queueLossAt), capacityRecoveryTime)
		if history.HasLongQueue && history.StolenShare >= median+minStolenExcess && node.isSettled && now.Sub(history.queueLossAt) >= load.FastTimeConstant {
			queueLoss = 1 - (1-queueLoss)*queueCapacityRatio
			history.queueLoss, history.queueLossAt = queueLoss, now
		}
		history.LostShare = 0
		if share := min(1, getSpeed(history.StolenShare)/getSpeed(median)) * (1 - queueLoss); share < fullCapacityShare {
			history.LostShare = 1 - max(share, minCapacityShare)
			node.Cores *= 1 - history.LostShare
		}
		if node.isSlow {
			history.LostShare = 1
		}
	}
}

// relieveLimitedNodes brings limited nodes down to the mean load per core. Unlike an overload, that needs no test over time.
func (p *planner) relieveLimitedNodes() {
	p.reason = ReasonSlowNode
	for _, source := range p.receivers {
		limit := (1 + 2*handoffCost) * max(p.meanLoad, p.targetUtilization/2) * source.Cores
		if !source.isLimited() || !source.isSettled || p.hasOrphans || source.Load <= max(limit, p.config.getMinChildLoad(source.nominalCores)) {
			continue
		}
		source.smoothLoads()
		p.indexTransactions()
		p.splitLargeRanges(source)
		p.relieveNode(source)
	}
}
