package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"spate/internal/cluster"
)

// DecisionInterval is the period of Autoscaler.Decide.
const DecisionInterval = cluster.HeartbeatInterval / 2

const (
	// batchInterval is the growth that one scale-out provides for beyond the start time.
	batchInterval = 3 * time.Second
	// minBatchShare of the node count is the least that a ramp adds at once, because every batch pauses ranges.
	minBatchShare = 0.5
	// maxRateGrowth bounds the forecast relative to the usual rate, so the start of a load on an idle cluster is no ramp.
	maxRateGrowth = 30
	// maxNodesPerTrendSecond bounds the nodes that a trend adds by the time for which it has been observed.
	maxNodesPerTrendSecond = 40
	// Nodes are added above scaleOutRatio times the target utilization, and removed as far as the rest stay below
	// scaleInRatio times the target.
	scaleOutRatio = 1.1
	scaleInRatio  = 0.85
	// Nodes stay for this fraction of the scale-in delay longer. A load that fell over some seconds then
	// causes one step, and no range moves to a node that drains next.
	scaleInStepDivisor = 10
)

// Demand is the input of one scaling decision.
type Demand struct {
	// OfferedLoad, RequestRate and CompletionRate are sums over all nodes. RequestRate counts first attempts as they arrive.
	OfferedLoad, RequestRate, CompletionRate float64
	// IsSaturated reports that so many nodes have a queue that clients may be unable to send their requests.
	IsSaturated  bool
	CoresPerNode float64
	// NodeCount counts the nodes that serve or are starting, and StartingCount the latter.
	NodeCount, StartingCount int
	// PinnedCount overrides the autoscaler unless it is 0. MinCount raises Config.MinNodes.
	PinnedCount, MinCount int
	// StartTime is how long a new node takes to become ready.
	StartTime time.Duration
}

// Bounds is a scaling decision: start nodes up to Floor, and drain those above Ceiling.
type Bounds struct {
	Floor, Ceiling             int
	FloorReason, CeilingReason string
	// CancelCount is the number of starting nodes whose forecast has not come true.
	CancelCount int
}

// Autoscaler derives the node count from the history of demand.
type Autoscaler struct {
	config Config
	recent history
	// peaks holds the loads within the scale-in delay that no later one exceeded, highest first.
	peaks []observation
	// scaledOutAt is the time of the last scale-out, risingAt that of the last trend or saturation, and neededAt the
	// last at which no node could be removed. The start of the history counts as each.
	scaledOutAt, risingAt, neededAt time.Time
	// beforeScaleOut is the demand before the last scale-out, until that has been enough. beforeScaleIn is the demand
	// before a scale-in, until rescalePeaks has used it.
	beforeScaleOut, beforeScaleIn *observation
	previousCount, floor          int
}

// NewAutoscaler returns an autoscaler that removes no node until it has seen a whole scale-in delay.
// config must be resolved.
func NewAutoscaler(now time.Time, config Config) *Autoscaler {
	return &Autoscaler{config: config, scaledOutAt: now, risingAt: now, neededAt: now, floor: config.MinNodes}
}

// Decide records demand and returns the bounds on the node count.
func (a *Autoscaler) Decide(now time.Time, demand Demand) Bounds {
	present := a.recordDemand(now, demand)
	if count := demand.PinnedCount; count > 0 {
		a.floor = a.config.MinNodes
		reason := fmt.Sprintf("the node count is pinned at %d", count)
		return Bounds{Floor: count, Ceiling: count, FloorReason: reason, CeilingReason: reason}
	}
	nodeLoad := a.config.TargetUtilization * cmp.Or(demand.CoresPerNode, 1)
	getCount := func(load float64) int {
		return int(math.Ceil(min(max(load/nodeLoad, float64(max(a.config.MinNodes, demand.MinCount))), float64(a.config.MaxNodes))))
	}
	horizon := demand.StartTime + batchInterval
	servingCapacity := nodeLoad * float64(demand.NodeCount-demand.StartingCount)
	growth := a.estimateGrowth(horizon, nodeLoad, getCostCorrection(present.load, servingCapacity))
	forecast := present.load + growth
	if forecast > scaleOutRatio*present.load || demand.IsSaturated || !a.recent.hasBaseline() {
		a.risingAt = now
	}
	bounds := Bounds{Ceiling: a.config.MaxNodes, CeilingReason: fmt.Sprintf("the maximum is %d nodes", a.config.MaxNodes)}
	capacity := nodeLoad * float64(max(a.floor, demand.NodeCount))
	switch {
	case forecast <= scaleOutRatio*capacity:
		if now.Sub(a.scaledOutAt) > horizon+trendWindow && scaleOutRatio*present.completionRate >= present.requestRate-1 {
			a.beforeScaleOut = nil
		}
	case a.canRaiseGoodput(present, demand.StartTime):
		// The cost of a request is underestimated on nearly idle nodes, so the count also grows as fast as the load does.
		relativeGrowth := min(growth/present.load*batchInterval.Seconds()/horizon.Seconds(), 2)
		a.floor = getCount(max(forecast, servingCapacity*(1+relativeGrowth), capacity+min(growth, minBatchShare*capacity)))
		a.scaledOutAt = now
		if a.beforeScaleOut == nil || now.Sub(a.beforeScaleOut.at) >= demand.StartTime {
			a.beforeScaleOut = &present
		}
		bounds.FloorReason = fmt.Sprintf("offered load is %.1f cores at %.0f requests/s, and expected to be %.1f in %s",
			present.load, present.requestRate, forecast, horizon.Round(time.Second))
	}
	// Nodes that present load needs are replaced even if an earlier controller started them.
	a.floor = max(a.floor, getCount(0), min(demand.NodeCount, getCount(present.load)))
	ceiling := getCount(max(a.peaks[0].load, forecast) / scaleInRatio)
	keptCount := max(getCount(forecast), demand.NodeCount-demand.StartingCount)
	if now.Sub(a.risingAt) >= slowTimeConstant && demand.NodeCount > keptCount {
		a.floor, bounds.CancelCount = keptCount, demand.NodeCount-keptCount
		if bounds.CancelCount == demand.StartingCount {
			a.beforeScaleOut = nil
		}
	}
	isRising := now.Sub(a.peaks[0].at) < min(trendWindow, a.config.ScaleInDelay/2)
	if now.Sub(a.scaledOutAt) < a.config.ScaleInDelay || isRising || ceiling >= max(a.floor, demand.NodeCount) {
		a.neededAt = now
	} else if now.Sub(a.neededAt) >= a.config.ScaleInDelay/scaleInStepDivisor {
		a.floor, bounds.Ceiling = min(a.floor, ceiling), ceiling
		a.beforeScaleIn = &present
		bounds.CeilingReason = fmt.Sprintf("offered load stayed at or below %.1f cores for %s", a.peaks[0].load, a.config.ScaleInDelay)
	}
	bounds.Floor = a.floor
	bounds.FloorReason = cmp.Or(bounds.FloorReason, fmt.Sprintf("the cluster needs %d nodes", a.floor))
	return bounds
}

func (a *Autoscaler) recordDemand(now time.Time, demand Demand) (present observation) {
	a.recent = a.recent.add(observation{now, demand.OfferedLoad, demand.RequestRate, demand.CompletionRate})
	present = a.recent.estimatePresent()
	a.rescalePeaks(present)
	a.peaks = slices.DeleteFunc(a.peaks, func(old observation) bool {
		return old.load < present.load || now.Sub(old.at) > a.config.ScaleInDelay
	})
	a.peaks = append(a.peaks, present)
	if demand.NodeCount < a.previousCount {
		a.neededAt = now
	}
	a.previousCount = demand.NodeCount
	return present
}

// getCostCorrection returns the factor, from 1 to 2, by which the load of a request rises until load is half of capacity.
// RemoveOverhead makes it proportional to a node's CPU time, so it is too low on nearly idle nodes with little overhead.
func getCostCorrection(load, capacity float64) float64 {
	if load <= 0 {
		return 1
	}
	return min(max(math.Sqrt(capacity/2/load), 1), 2)
}

// estimateGrowth returns the load that the trend of arrivals adds within horizon.
func (a *Autoscaler) estimateGrowth(horizon time.Duration, nodeLoad, costCorrection float64) (growth float64) {
	// Idle nodes and nodes with cold caches both have a higher cost than the larger cluster will have.
	cost := min(a.recent.getQuantile(0.25, 0, 2*trendWindow, observation.getCost),
		a.recent.getMedian(0, fastTimeConstant, observation.getCost), maxOperationCost.Seconds())
	usualRate := a.recent.getUsualRate()
	if !a.recent.hasBaseline() || a.recent.hasBacklog() {
		return 0
	}
	maxSlope := a.recent.getMaxSlope()
	for window := trendWindow; window >= trendBucketCount*cluster.HeartbeatInterval; window /= 2 {
		slope := min(a.recent.estimateSlope(window/trendBucketCount, usualRate), maxSlope)
		addedLoad := costCorrection * cost * min(slope*horizon.Seconds(), maxRateGrowth*usualRate)
		// A shorter window is less exact, so it counts only if the ramp has clearly become steeper.
		if addedLoad > trendBucketCount*growth {
			growth = max(growth, min(addedLoad, maxNodesPerTrendSecond*window.Seconds()*nodeLoad))
		}
	}
	return growth
}

// canRaiseGoodput is false for one scale-in delay if the nodes of the last scale-out have started, and
// completions have not risen. Then the limit is elsewhere, for example in a machine that the nodes share.
func (a *Autoscaler) canRaiseGoodput(present observation, startTime time.Duration) bool {
	before := a.beforeScaleOut
	if before == nil {
		return true
	}
	age := present.at.Sub(before.at)
	return age < startTime || age > a.config.ScaleInDelay || present.completionRate >= scaleOutRatio*before.completionRate
}

// rescalePeaks lowers the recorded peaks by as much as a scale-in has lowered the cost of a request, at most by half.
// A lightly loaded node spends most of its CPU on log writes, whose number depends on the node count, so without this
// every further step would wait for a whole scale-in delay.
func (a *Autoscaler) rescalePeaks(present observation) {
	before := a.beforeScaleIn
	if before == nil || before.load == 0 || present.at.Sub(before.at) < 2*trendWindow {
		return
	}
	for index := range a.peaks {
		a.peaks[index].load *= min(1, max(present.getCost()/before.getCost(), 0.5))
	}
	a.beforeScaleIn = nil
}
