package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// handoffTime is the time from a node's start until it carries its share, plus the trend's own lag.
	handoffTime = 3 * time.Second
	// maxGrowth bounds the forecast relative to present demand.
	maxGrowth = 10
	// Nodes are added above scaleOutRatio times the target utilization, at least minGrowth times as many,
	// and removed as far as the rest stay below scaleInRatio times the target.
	scaleOutRatio = 1.1
	minGrowth     = 1.1
	scaleInRatio  = 0.85
	// Nodes stay for this fraction of the scale-in delay longer. A load that fell over some seconds then
	// causes one step, and no range moves to a node that drains next.
	scaleInStepDivisor = 10
	// repriceDelay lets a drain finish before the cost of a request is measured again.
	repriceDelay    = 10 * time.Second
	minRepriceRatio = 0.5
)

// Demand is the input of one scaling decision.
type Demand struct {
	// OfferedLoad and RequestRate are sums over all nodes.
	OfferedLoad, RequestRate float64
	CoresPerNode             float64
	// NodeCount counts the nodes that serve or are starting.
	NodeCount int
	// PinnedCount overrides the autoscaler unless it is 0.
	PinnedCount int
	// StartTime is how long a new node takes to become ready.
	StartTime time.Duration
}

// Bounds is a scaling decision: start nodes up to Floor, and drain those above Ceiling.
type Bounds struct {
	Floor, Ceiling             int
	FloorReason, CeilingReason string
	// IsOversized reports that nodes will be removed if the load stays as it is.
	IsOversized bool
}

// Autoscaler derives the node count from the history of demand.
type Autoscaler struct {
	config Config
	recent history
	slopes slopeHistory
	// peaks holds the loads within the scale-in delay that no later one exceeded, highest first.
	peaks []observation
	// quietSince is the start of the history, or the last scale-out.
	quietSince time.Time
	// neededAt is the last time at which no node could be removed.
	neededAt      time.Time
	previousCount int
	// shrunkAt and previousCost are the time of a scale-in and the load per request before it, until
	// repricePeaks has used them.
	shrunkAt     time.Time
	previousCost float64
	floor        int
}

// NewAutoscaler returns an autoscaler that removes no node until it has seen a whole scale-in delay.
// config must be resolved.
func NewAutoscaler(now time.Time, config Config) *Autoscaler {
	return &Autoscaler{config: config, quietSince: now, floor: config.MinNodes}
}

// repricePeaks lowers the recorded peaks by as much as a scale-in has lowered the cost of a request. A
// lightly loaded node spends most of its CPU on log writes, whose number depends on the node count, so
// without this every further step would wait for a whole scale-in delay.
func (a *Autoscaler) repricePeaks(now time.Time, cost float64) {
	if a.previousCost > 0 && now.Sub(a.shrunkAt) >= repriceDelay {
		for index := range a.peaks {
			a.peaks[index].load *= min(1, max(cost/a.previousCost, minRepriceRatio))
		}
		a.previousCost = 0
	}
}

// Decide records demand and returns the bounds on the node count. Call it a few times a second.
func (a *Autoscaler) Decide(now time.Time, demand Demand) Bounds {
	a.recent = a.recent.add(observation{now, demand.OfferedLoad, demand.RequestRate})
	load, growth := a.recent.estimateTrend(&a.slopes)
	horizon := demand.StartTime + handoffTime
	forecast := load * min(1+growth*horizon.Seconds(), maxGrowth)
	a.peaks = slices.DeleteFunc(a.peaks, func(old observation) bool { return old.load < load || now.Sub(old.at) > a.config.ScaleInDelay })
	a.peaks = append(a.peaks, observation{at: now, load: load})

	if demand.NodeCount < a.previousCount {
		a.neededAt = now
	}
	a.previousCount = demand.NodeCount
	cost := load / max(demand.RequestRate, 1)
	a.repricePeaks(now, cost)

	if count := demand.PinnedCount; count > 0 {
		a.floor = a.config.MinNodes
		reason := fmt.Sprintf("the node count is pinned at %d", count)
		return Bounds{Floor: count, Ceiling: count, FloorReason: reason, CeilingReason: reason}
	}
	nodeLoad := a.config.TargetUtilization * cmp.Or(demand.CoresPerNode, 1)
	getCount := func(nodes float64) int {
		return max(a.config.MinNodes, int(math.Ceil(min(nodes, float64(a.config.MaxNodes)))))
	}
	bounds := Bounds{Ceiling: a.config.MaxNodes, CeilingReason: fmt.Sprintf("the maximum is %d nodes", a.config.MaxNodes)}
	if count := float64(max(a.floor, demand.NodeCount)); forecast > scaleOutRatio*nodeLoad*count {
		a.floor, a.quietSince = getCount(max(forecast/nodeLoad, minGrowth*count)), now
		bounds.FloorReason = fmt.Sprintf("offered load is %.1f cores and expected to be %.1f in %s", load, forecast, horizon.Round(time.Second))
	}
	// Nodes that present load needs are replaced even if an earlier controller started them.
	a.floor = max(a.floor, min(demand.NodeCount, getCount(load/nodeLoad)))
	ceiling := getCount(max(a.peaks[0].load, forecast) / nodeLoad / scaleInRatio)
	isRising := now.Sub(a.peaks[0].at) < min(trendWindow, a.config.ScaleInDelay/2)
	if now.Sub(a.quietSince) < a.config.ScaleInDelay || isRising || ceiling >= max(a.floor, demand.NodeCount) {
		a.neededAt = now
	} else if now.Sub(a.neededAt) >= a.config.ScaleInDelay/scaleInStepDivisor {
		a.floor, bounds.Ceiling = min(a.floor, ceiling), ceiling
		a.shrunkAt, a.previousCost = now, cost
		bounds.CeilingReason = fmt.Sprintf("offered load stayed at or below %.1f cores for %s", a.peaks[0].load, a.config.ScaleInDelay)
	}
	bounds.Floor, bounds.IsOversized = a.floor, getCount(forecast/nodeLoad/scaleInRatio) < demand.NodeCount
	bounds.FloorReason = cmp.Or(bounds.FloorReason, fmt.Sprintf("the cluster needs %d nodes", a.floor))
	return bounds
}

// ChooseNodesToDrain returns the nodes to drain so that ceiling remain, or none while any node is unhealthy.
// They all drain at once, so that each range moves only once.
func (s *Snapshot) ChooseNodesToDrain(ceiling int, canStop func(node uint64) bool) []uint64 {
	serving := s.getReceivers()
	if slices.ContainsFunc(s.Nodes, func(node *Node) bool { return !node.IsHealthy }) {
		return nil
	}
	count := len(serving) - ceiling
	serving = slices.DeleteFunc(serving, func(node *Node) bool { return !canStop(node.ID) })
	slices.SortFunc(serving, func(a, b *Node) int { return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(b.ID, a.ID)) })
	return getIDs(serving[:max(0, min(count, len(serving)))])
}
