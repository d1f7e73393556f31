package policy

import (
	"math"
	"slices"
	"time"

	"spate/internal/cluster"
)

// Horizon selects one of the two moving averages of a Load.
type Horizon int

// Recent follows a shift within two heartbeats. Sustained ignores bursts.
const (
	Recent Horizon = iota
	Sustained
)

var timeConstants = [...]time.Duration{Recent: 150 * time.Millisecond, Sustained: 2 * time.Second}

// Load is offered load in cores, indexed by Horizon.
type Load [2]float64

func (l Load) add(other Load) Load       { return Load{l[0] + other[0], l[1] + other[1]} }
func (l Load) scale(factor float64) Load { return Load{l[0] * factor, l[1] * factor} }

// getRetention returns the share of each average that remains after elapsed.
func getRetention(elapsed time.Duration) (retention Load) {
	for horizon, constant := range timeConstants {
		retention[horizon] = math.Exp(-max(elapsed, 0).Seconds() / constant.Seconds())
	}
	return retention
}

// average holds moving averages that count time without a report as idle.
type average struct {
	value     Load
	updatedAt time.Time
}

func (a *average) get(now time.Time) Load {
	if !now.After(a.updatedAt) || a.value[Sustained] == 0 {
		return a.value
	}
	retention := getRetention(now.Sub(a.updatedAt))
	return Load{a.value[0] * retention[0], a.value[1] * retention[1]}
}

// observe adds a rate that held during the interval that ends at now. retention is the weight of the past.
func (a *average) observe(now time.Time, interval time.Duration, rate float64, retention Load) {
	previous := a.get(now.Add(-interval))
	for horizon := range previous {
		a.value[horizon] = previous[horizon]*retention[horizon] + rate*(1-retention[horizon])
	}
	a.updatedAt = now
}

const (
	// CPU time above maxOperationCost per operation is background work, and belongs to no range.
	maxOperationCost = 2 * time.Millisecond
	// coldLoadShare of the least piece load leaves a gap, so that a piece is not merged under the load that split it.
	coldLoadShare  = 0.125
	maxSampleCount = 512
	// declineBackoff is how long a range whose intent was declined is left alone.
	declineBackoff = 500 * time.Millisecond
)

// Sample is one transaction's use of a range, weighted by the CPU seconds that it stands for.
type Sample struct {
	Low, High []byte
	Weight    float64
	At        time.Time
}

type nodeHistory struct {
	cores float64
	// offered includes work that belongs to no range. Unlike a range's average, it is updated by every report.
	offered              Load
	joinedAt, reportedAt time.Time
	// saturatedSince is zero unless the last report showed saturation.
	saturatedSince time.Time
	// usualLoad and usualOperationRate are sustained averages of the served load and the operations per second.
	usualLoad, usualOperationRate       float64
	usualRequestRate, recentRequestRate float64
	// handoffAt is when a significant share of the node's load was last seen in transit.
	handoffAt time.Time
	// The sustained load has been near steadyLoad, and the cluster unchanged, since steadySince.
	steadyLoad  float64
	steadySince time.Time
}

type rangeHistory struct {
	load average
	// sizeBytes is negative while unknown.
	sizeBytes int64
	samples   []Sample // oldest first
	// changedAt is when the range was created or moved, and previousOwner the node that it then left.
	changedAt     time.Time
	previousOwner uint64
	warmAt        time.Time
	declinedAt    time.Time
	burstAt       time.Time
	// seenAt is when the range was last in the cluster state or in a report.
	seenAt time.Time
}

// Tracker turns heartbeats into the load of nodes and ranges. It is not safe for concurrent use.
type Tracker struct {
	// IsOversized is the latest Bounds.IsOversized. It suspends the moves that only even out range counts.
	IsOversized bool

	config   Config
	nodes    map[uint64]*nodeHistory
	ranges   map[uint64]*rangeHistory
	prunedAt time.Time
	// reshapedAt is when a node last joined or an intent last moved a range.
	reshapedAt time.Time
}

// NewTracker returns a tracker with no history. config must be resolved.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, nodes: map[uint64]*nodeHistory{}, ranges: map[uint64]*rangeHistory{}}
}

func (t *Tracker) getNode(node *cluster.Node) *nodeHistory {
	history := t.nodes[node.Id]
	if history == nil {
		history = &nodeHistory{cores: 1}
		if node.Cores > 0 {
			history.cores = node.Cores
		}
		t.nodes[node.Id] = history
	}
	return history
}

func (t *Tracker) getRange(now time.Time, id uint64) *rangeHistory {
	history := t.ranges[id]
	if history == nil {
		history = &rangeHistory{sizeBytes: -1, warmAt: now}
		t.ranges[id] = history
	}
	history.seenAt = now
	return history
}

// estimateOperationCost returns the load per operation and second. It is a sustained average, so a range's
// load follows its operation count, and a short burst of background work does not make it look hot.
func (h *nodeHistory) estimateOperationCost(load, operationRate, retention float64) float64 {
	h.usualLoad += (load - h.usualLoad) * (1 - retention)
	h.usualOperationRate += (operationRate - h.usualOperationRate) * (1 - retention)
	return min(h.usualLoad/max(h.usualOperationRate, math.SmallestNonzeroFloat32), maxOperationCost.Seconds())
}

// Observe records a heartbeat of node, and reports whether the node may need an urgent plan.
func (t *Tracker) Observe(now time.Time, node *cluster.Node, heartbeat *cluster.Heartbeat) (isAlarmed bool) {
	history := t.getNode(node)
	interval := time.Duration(heartbeat.IntervalNanos)
	if interval <= 0 {
		return false
	}
	served, unserved := history.observeLoad(now, heartbeat)
	retention := getRetention(interval)
	isAlarmed = !history.saturatedSince.IsZero() || served > overloadUtilization*history.cores
	for horizon := range history.offered {
		history.offered[horizon] += (served + unserved - history.offered[horizon]) * (1 - retention[horizon])
	}
	history.reportedAt = now
	var operationCount, squareSum float64
	for _, partition := range heartbeat.Partitions {
		count := float64(partition.OperationCount)
		operationCount, squareSum = operationCount+count, squareSum+count*count
	}
	if isAlarmed {
		retention[Recent] *= retention[Recent] * retention[Recent] // a plan follows at once, and must see the cause
	}
	operationLoad := history.estimateOperationCost(served, operationCount/interval.Seconds(), retention[Sustained]) / interval.Seconds()
	minPieceLoad := t.config.getMinPieceLoad(history.cores)
	for _, partition := range heartbeat.Partitions {
		// A node serves its ranges in turn, so what it leaves unserved belongs mostly to the busiest.
		tracked, count := t.getRange(now, partition.Id), float64(partition.OperationCount)
		rate := operationLoad*count + unserved*count*count/max(squareSum, 1)
		tracked.sizeBytes = max(partition.SizeBytes, 0)
		tracked.load.observe(now, interval, rate, retention)
		if tracked.load.value[Sustained] > coldLoadShare*minPieceLoad {
			tracked.warmAt = now
		}
		if max(rate, tracked.load.value[Sustained]) < minPieceLoad {
			tracked.samples = nil // too cold to split
			continue
		}
		// Snapshots share the array, so existing elements are never overwritten.
		for _, access := range partition.Samples {
			tracked.samples = append(tracked.samples, Sample{access.Low, access.High, rate * interval.Seconds() / float64(len(partition.Samples)), now})
		}
		tracked.samples = tracked.samples[max(0, len(tracked.samples)-maxSampleCount):]
	}
	requestRate := float64(heartbeat.Requests.GetCompletedCount()) / interval.Seconds()
	history.usualRequestRate += (requestRate - history.usualRequestRate) * (1 - retention[Sustained])
	history.recentRequestRate += (requestRate - history.recentRequestRate) * (1 - getRetention(interval)[Recent])
	return t.observeBursts(now, history, heartbeat.Bursts) || isAlarmed
}

// NoteIntent passes the history of an intent's inputs on to its outputs. shares holds each output's part
// of the load, or is nil for equal parts.
func (t *Tracker) NoteIntent(now time.Time, intent *cluster.Intent, shares []float64) {
	var load Load
	var sizeBytes int64
	var samples []Sample
	var warmAt time.Time
	isSizeKnown := true
	for _, input := range intent.Inputs {
		history := t.getRange(now, input.Id)
		load, samples = load.add(history.load.get(t.getReportTime(input.Owner))), slices.Concat(samples, history.samples)
		sizeBytes, isSizeKnown = sizeBytes+history.sizeBytes, isSizeKnown && history.sizeBytes >= 0
		if history.warmAt.After(warmAt) {
			warmAt = history.warmAt
		}
	}
	if len(intent.Outputs) > 1 {
		load[Sustained] = max(load[Sustained], load[Recent]) // the pieces of a surging range are not surging
	}
	for index, output := range intent.Outputs {
		history := t.getRange(now, output.Id)
		history.changedAt = now
		if output.Owner != intent.Source {
			history.previousOwner, t.reshapedAt = intent.Source, now
		}
		if output.Id == intent.Inputs[0].Id {
			continue
		}
		share := 1 / float64(len(intent.Outputs))
		if shares != nil {
			share = shares[index]
		}
		history.load = average{load.scale(share), now}
		if len(intent.Outputs) == 1 {
			history.warmAt = warmAt // a merge of cold ranges is cold
		}
		for _, sample := range samples {
			if output.Span().Contains(sample.High) {
				history.samples = append(history.samples, sample)
			}
		}
		if isSizeKnown && history.sizeBytes < 0 {
			history.sizeBytes = sizeBytes / int64(len(intent.Outputs))
		}
	}
}

// NoteDecline keeps the inputs of a declined intent out of the next plans.
func (t *Tracker) NoteDecline(now time.Time, intent *cluster.Intent) {
	for _, input := range intent.Inputs {
		t.getRange(now, input.Id).declinedAt = now
	}
}

func (t *Tracker) getReportTime(node uint64) time.Time {
	if history := t.nodes[node]; history != nil {
		return history.reportedAt
	}
	return time.Time{}
}

// GetOfferedLoad returns the load of a node, including work that belongs to no range.
func (t *Tracker) GetOfferedLoad(node *cluster.Node) Load { return t.getNode(node).offered }

// AddDemand adds the recent load and request rate of node to demand.
func (t *Tracker) AddDemand(demand *Demand, node *cluster.Node) {
	history := t.getNode(node)
	demand.OfferedLoad += history.offered[Recent]
	demand.RequestRate += history.recentRequestRate
}
