package allocator

import (
	"slices"
	"time"

	"spate/internal/base/decay"
	"spate/internal/controller/load"
)

// A node whose host withholds more CPU time than most others counts with only a part of its cores. See journal/decisions/slow-node.md.
const (
	// Up to toleratedStolenShare, the headroom of a node covers the loss. Above it, the capacity falls with the square of the
	// remaining share, because a thread also loses its core while it holds a mutex, and while it handles the node's packets.
	toleratedStolenShare = 0.25
	// A share of the capacity above fullCapacityShare counts as 1, so that noise moves nothing.
	fullCapacityShare = 0.8
	minCapacityShare  = 0.1
	// A queue on a node that loses minStolenExcess more than the median, or has twice toleratedDelay more, multiplies its capacity by
	// queueCapacityRatio. That loss decays with the time constant capacityRecoveryTime.
	minStolenExcess      = 0.15
	queueCapacityRatio   = 0.6
	capacityRecoveryTime = 15 * time.Second
	// A node whose round trips take toleratedDelay plus halvingDelay longer than the median keeps half of its capacity.
	toleratedDelay = 3 * time.Millisecond
	halvingDelay   = 12 * time.Millisecond
	// offloadInterval is the time in which the moves from a limited node take effect.
	offloadInterval = cooldown / 2
)

func getSpeed(stolenShare float64) float64 {
	remaining := min(1, max(1-stolenShare, minCapacityShare)/(1-toleratedStolenShare))
	return remaining * remaining
}

func (n *Node) isLimited() bool { return n.Cores < n.nominalCores }

// getDelaySpeed returns the share of its capacity that a node keeps if its round trips are excessSeconds above the median.
func getDelaySpeed(excessSeconds float64) float64 {
	return 1 / (1 + max(0, excessSeconds-toleratedDelay.Seconds())/halvingDelay.Seconds())
}

func getMedian(histories []*nodeHistory, getValue func(*nodeHistory) float64) float64 {
	values := make([]float64, len(histories))
	for index, history := range histories {
		values[index] = getValue(history)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// limitCapacities lowers the cores of nodes. It compares them with the median, because no move helps nodes that all share one host.
func (t *Tracker) limitCapacities(now time.Time, nodes []*Node) {
	var measured []*nodeHistory
	for _, node := range nodes {
		history := t.nodes[node.ID]
		if now.Sub(history.joinedAt) >= 2*load.SlowTimeConstant { // its averages start at 0
			measured = append(measured, history)
		}
	}
	if len(measured) == 0 {
		return
	}
	medianStolenShare := getMedian(measured, func(history *nodeHistory) float64 { return history.StolenShare })
	medianDelay := getMedian(measured, func(history *nodeHistory) float64 { return history.delay.seconds })
	for _, node := range nodes {
		history := t.nodes[node.ID]
		node.isSettled = now.Sub(history.transferredAt) >= offloadInterval
		excessDelay := history.delay.seconds - medianDelay
		hasSlowMachine := history.StolenShare >= medianStolenShare+minStolenExcess || excessDelay >= 2*toleratedDelay.Seconds()
		isQueueNew := node.isSettled && now.Sub(history.queueLossAt) >= load.FastTimeConstant
		if history.HasLongQueue && hasSlowMachine && isQueueNew && !t.isClusterSaturated(now) {
			history.queueLoss = 1 - (1-history.getQueueLoss(now))*queueCapacityRatio
			history.queueLossAt = now
		}
		speed := min(1, getSpeed(history.StolenShare)/getSpeed(medianStolenShare), getDelaySpeed(excessDelay))
		history.LostShare = 0
		if share := speed * (1 - history.getQueueLoss(now)); share < fullCapacityShare {
			history.LostShare = 1 - max(share, minCapacityShare)
			node.Cores *= 1 - history.LostShare
		}
		if node.isSlow {
			history.LostShare = 1
		}
	}
}

func (n *nodeHistory) getQueueLoss(now time.Time) float64 {
	return decay.Apply(n.queueLoss, now.Sub(n.queueLossAt), capacityRecoveryTime)
}

// offloadLimitedNodes brings limited nodes down to the mean load per core. Unlike an overload, that needs no test over time.
func (p *planner) offloadLimitedNodes() {
	p.reason = ReasonSlowNode
	for _, source := range p.receivers {
		limit := (1 + 2*handoffCost) * max(p.meanLoad, p.targetUtilization/2) * source.Cores
		if !source.isLimited() || !source.isSettled || p.hasOrphans || source.Load <= max(limit, p.config.getMinChildLoad(source.nominalCores)) {
			continue
		}
		source.smoothLoads()
		p.indexTransactions()
		p.splitLargeRanges(source)
		p.offloadNode(source)
	}
}
