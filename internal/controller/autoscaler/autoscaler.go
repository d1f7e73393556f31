// Package autoscaler decides how many compute nodes run. It does no I/O and reads no clock, so the controller and the
// policy simulator run the same code. See journal/decisions/autoscaler.md.
package autoscaler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/load"
)

// DecisionInterval is the period of Autoscaler.Decide.
const DecisionInterval = cluster.HeartbeatInterval / 2

const (
	// batchInterval is the growth that one scale-out provides for beyond the start time.
	batchInterval = 3 * time.Second
	// Once a trend has lasted for trendWindow, a scale-out provides for rampStepShare more than the forecast growth, and does not wait
	// for hysteresisRatio. See journal/decisions/slow-machine.md.
	rampStepShare = 0.35
	// maxRateGrowth bounds the forecast relative to the baseline rate, so the start of a load on an idle cluster is no ramp.
	maxRateGrowth = 30
	// Nodes are added above hysteresisRatio times the target utilization, and removed as far as the rest stay as much below it.
	hysteresisRatio = 1.1
	// maxOutageGrowth bounds the node count relative to that before an outage, while its backlog and cold caches inflate the load.
	maxOutageGrowth = 1.25
)

// Config holds the settings of the autoscaler.
type Config struct {
	MinNodes, MaxNodes int
	// TargetUtilization is the share of its capacity that a node should use.
	TargetUtilization float64
	// ScaleInDelay is how long load must stay low before nodes are removed.
	ScaleInDelay time.Duration
}

// Bounds is a scaling decision: start nodes up to Floor, and drain those above Ceiling.
type Bounds struct {
	Floor, Ceiling             int
	FloorReason, CeilingReason string
	// CancelCount is the number of starting nodes whose forecast has not come true.
	CancelCount int
	// ExpectedGrowth is the ratio of the forecast request rate to the present one.
	ExpectedGrowth float64
}

// Autoscaler derives the node count from the history of demand.
type Autoscaler struct {
	config    Config
	recent    History
	pools     poolTracker
	caches    cacheScaler
	startedAt time.Time
	// peaks holds the loads within the scale-in delay that no later one exceeded, highest first.
	peaks []observation
	// scaledOutAt is the time of the last scale-out, risingAt that of the last trend or saturation, and neededAt the
	// last at which no node could be removed. The start of the history counts as each.
	scaledOutAt, risingAt, neededAt time.Time
	// trendAt is the time of the last trend, and outageAt that of the last outage that did not interrupt one.
	trendAt, outageAt time.Time
	// trendSince is the start of the last trend. A gap shorter than levelWindow does not end one.
	trendSince time.Time
	// beforeScaleOut is the demand before the last scale-out, until that has been enough.
	beforeScaleOut       *scaleOutBaseline
	previousCount, floor int
	// servedCount is the part of floor that has served. Starts up to it replace failed nodes, and are never cancelled.
	servedCount int
}

// scaleOutBaseline is the demand before a scale-out.
type scaleOutBaseline struct {
	observation
	// effectiveCount is the number of serving nodes at which completions must have risen.
	effectiveCount int
}

// New returns an autoscaler that removes no node until it has seen a whole scale-in delay. inherited is the history of
// the previous controller, or nil.
func New(now time.Time, config Config, inherited History) *Autoscaler {
	return &Autoscaler{
		config: config, recent: slices.Clip(inherited), startedAt: now, scaledOutAt: now, risingAt: now, neededAt: now, floor: config.MinNodes,
	}
}

// KeepNodes makes the autoscaler replace the failed ones among the count nodes that it has inherited, whose load it may never see.
func (a *Autoscaler) KeepNodes(count int) {
	a.servedCount = min(count, a.config.MaxNodes)
	a.floor = max(a.floor, a.servedCount)
}

// GetScaledCount returns the argument of KeepNodes for a successor, which is 0 unless load has added nodes.
func (a *Autoscaler) GetScaledCount() int {
	if a.servedCount <= a.config.MinNodes {
		return 0
	}
	return a.servedCount
}

// GetHistory returns the observations so far. Later decisions do not modify the result.
func (a *Autoscaler) GetHistory() History { return a.recent }

// decision is the state of one call to Decide.
type decision struct {
	*Autoscaler
	Demand
	Bounds
	present observation
	horizon time.Duration
	// nodeLoad is the load of one node at the target utilization, and forecast that of the cluster after horizon.
	nodeLoad, forecast float64
}

// Decide records demand and returns the bounds on the node count.
func (a *Autoscaler) Decide(now time.Time, demand Demand) Bounds {
	d := decision{Autoscaler: a, Demand: demand, horizon: demand.StartTime + batchInterval}
	d.present = a.recordDemand(now, demand)
	if count, reason := a.caches.getFloor(now, demand); count > max(demand.MinCount, a.config.MinNodes) {
		d.MinCount = count
		if count >= a.floor {
			d.FloorReason = reason
		}
	}
	// A scale-out takes several decisions, because the first slopes of a ramp are too low.
	isFirstScaleOut := a.beforeScaleOut == nil || now.Sub(a.beforeScaleOut.at) < minTrendWindow
	addedRate := a.recent.estimateAddedRate(2*demand.StartTime, d.horizon, isFirstScaleOut)
	isOutageBacklog := a.isOutageBacklog(demand, d.present)
	if isOutageBacklog {
		addedRate = 0
	} else if addedRate > 0 {
		if now.Sub(a.trendAt) > levelWindow {
			a.trendSince = now
		}
		a.trendAt = now
	}
	d.ExpectedGrowth = 1 + addedRate/d.present.requestRate
	if count := demand.PinnedCount; count > 0 {
		a.floor, a.servedCount = a.config.MinNodes, 0
		reason := fmt.Sprintf("the node count is pinned at %d", count)
		return Bounds{Floor: count, Ceiling: count, FloorReason: reason, CeilingReason: reason, ExpectedGrowth: d.ExpectedGrowth}
	}
	d.nodeLoad = a.config.TargetUtilization * cmp.Or(demand.CoresPerNode, 1)
	d.forecast = d.present.load + addedRate*d.estimateRequestCost()
	if isOutageBacklog {
		d.forecast = min(d.forecast, maxOutageGrowth*d.nodeLoad*float64(max(a.servedCount, a.config.MinNodes)))
	}
	d.scaleOut()
	// Nodes that present load needs are replaced even if an earlier controller started them.
	a.floor = max(a.floor, d.getNodeCount(0), min(demand.NodeCount, d.getNodeCount(d.present.load)))
	d.trackServedCount()
	d.cancelStarts()
	d.scaleIn()
	d.Floor = a.floor
	d.FloorReason = cmp.Or(d.FloorReason, fmt.Sprintf("the cluster needs %d nodes", a.floor))
	return d.Bounds
}

func (d *decision) getNodeCount(offeredLoad float64) int {
	return int(math.Ceil(min(max(offeredLoad/d.nodeLoad, float64(max(d.config.MinNodes, d.MinCount))), float64(d.config.MaxNodes))))
}

// estimateRequestCost returns the load of one more request per second. On nearly idle nodes, the measured cost is a
// small difference of CPU time and estimated overhead, and varies fourfold between runs. It can then show that
// requests are expensive, but not that they are cheap.
func (d *decision) estimateRequestCost() float64 {
	// Cold caches, or a bulk load before the rise, give a higher cost than the added requests will have.
	cost := min(d.recent.getQuantile(0.25, 0, 2*trendWindow, observation.getCost),
		d.recent.getQuantile(0, 0, load.FastTimeConstant, observation.getCost), load.MaxUnitCost.Seconds())
	loadShare := d.present.load / (d.nodeLoad * float64(d.NodeCount-d.StartingCount))
	if 3*loadShare < 1 && d.ExpectedGrowth > 2 {
		// The estimated cost is proportional to the share of CPU time, which is the square root of that of load.
		// The first slope of a ramp can be too low by less than hysteresisRatio, which no later decision corrects.
		return max(cost*min(math.Sqrt(0.5/loadShare), 2), hysteresisRatio*load.AssumedRequestCost.Seconds())
	}
	return cost
}

func (d *decision) scaleOut() {
	capacity := d.nodeLoad * float64(max(d.floor, d.NodeCount))
	maxLoad, providedLoad := hysteresisRatio*capacity, d.forecast
	if d.present.at.Sub(d.trendSince) >= trendWindow && d.ExpectedGrowth > hysteresisRatio {
		maxLoad = capacity
		providedLoad += rampStepShare * (d.forecast - d.present.load)
	}
	switch {
	case d.forecast <= maxLoad:
		if d.present.at.Sub(d.scaledOutAt) > d.horizon+trendWindow && hysteresisRatio*d.present.completionRate >= d.present.requestRate-1 {
			d.beforeScaleOut = nil
		}
	case d.canRaiseGoodput():
		d.floor = d.getNodeCount(providedLoad)
		d.scaledOutAt = d.present.at
		if d.beforeScaleOut == nil || d.hasScaleOutArrived() {
			servingCount := d.NodeCount - d.StartingCount
			d.beforeScaleOut = &scaleOutBaseline{d.present, min(d.floor, servingCount+servingCount/4+1)}
		}
		d.FloorReason = fmt.Sprintf("offered load is %s cores at %.0f requests/s, and expected to be %s at %.0f in %s",
			formatLoad(d.present.load), d.present.requestRate, formatLoad(d.forecast), d.ExpectedGrowth*d.present.requestRate, d.horizon.Round(time.Second))
	}
}

func (d *decision) trackServedCount() {
	servingCount := d.NodeCount - d.StartingCount
	d.servedCount = min(max(d.servedCount, servingCount), d.floor)
	if servingCount < d.servedCount { // the failure explains the completions, so they say nothing about the last scale-out
		d.beforeScaleOut = nil
	}
}

func (d *decision) cancelStarts() {
	// During an outage, clients wait for their replies and send less.
	hasOutage := d.HasOutage || d.NodeCount-d.StartingCount < d.servedCount
	if d.ExpectedGrowth > hysteresisRatio || d.IsSaturated || hasOutage || !d.recent.hasBaseline() {
		d.risingAt = d.present.at
	}
	keptCount := max(d.getNodeCount(d.forecast), d.NodeCount-d.StartingCount)
	if d.present.at.Sub(d.risingAt) >= load.SlowTimeConstant && d.NodeCount > keptCount {
		d.floor = keptCount
		d.CancelCount = d.NodeCount - keptCount
		if d.CancelCount == d.StartingCount {
			d.beforeScaleOut = nil
		}
	}
}

// scaleIn keeps nodes for a tenth of the scale-in delay longer. A load that fell over some seconds then causes one step,
// and no range moves to a node that drains next.
func (d *decision) scaleIn() {
	now, delay, peak := d.present.at, d.config.ScaleInDelay, d.peaks[0]
	d.Ceiling = d.config.MaxNodes
	d.CeilingReason = fmt.Sprintf("the maximum is %d nodes", d.config.MaxNodes)
	ceiling := d.getNodeCount(hysteresisRatio * max(peak.load, d.forecast))
	isRising := now.Sub(peak.at) < min(trendWindow, delay/2)
	if now.Sub(d.scaledOutAt) < delay || isRising || ceiling >= max(d.floor, d.NodeCount) {
		d.neededAt = now
	} else if now.Sub(d.neededAt) >= delay/10 {
		d.floor = min(d.floor, ceiling)
		d.Ceiling = ceiling
		d.CeilingReason = fmt.Sprintf("offered load stayed at or below %s cores for %s", formatLoad(peak.load), delay)
	}
}

// formatLoad prints load, in cores, with two significant digits down to 0.001.
func formatLoad(load float64) string {
	decimalCount := 1
	for threshold := 1.0; load < threshold && decimalCount < 4; threshold /= 10 {
		decimalCount++
	}
	return fmt.Sprintf("%.*f", decimalCount, load)
}

func (a *Autoscaler) recordDemand(now time.Time, demand Demand) (present observation) {
	demand = a.pools.correctDemand(now, demand, a.recent)
	// Nodes take a moment to find a new controller. Until then, a lower rate than the inherited one shows missing reports.
	if count := len(a.recent); count == 0 || now.Sub(a.startedAt) > 2*load.FastTimeConstant || demand.RequestRate >= a.recent[count-1].requestRate {
		a.recent = a.recent.add(observation{now, demand.OfferedLoad, demand.RequestRate, demand.CompletionRate})
	}
	present = a.recent.estimatePresent()
	present.at = now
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

// canRaiseGoodput is false for one scale-in delay if the nodes of the last scale-out have started, and
// completions have not risen. Then the limit is elsewhere, for example in a machine that the nodes share.
func (d *decision) canRaiseGoodput() bool {
	before := d.beforeScaleOut
	if before == nil {
		return true
	}
	return !d.hasScaleOutArrived() || d.present.at.Sub(before.at) > d.config.ScaleInDelay ||
		d.present.completionRate >= hysteresisRatio*before.completionRate
}

func (d *decision) hasScaleOutArrived() bool {
	return d.present.at.Sub(d.beforeScaleOut.at) >= d.StartTime && d.NodeCount-d.StartingCount >= d.beforeScaleOut.effectiveCount
}
