package policy

import (
	"slices"
	"time"

	"spate/internal/cluster"
)

const (
	// coldLoadShare of the least piece load leaves a gap, so that a piece is not merged under the load that split it.
	coldLoadShare  = 0.125
	maxSampleCount = samplesPerPiece * maxPieceCount
)

// average is a moving average that counts time without a report as idle.
type average struct {
	value     float64
	updatedAt time.Time
}

// getValue returns the average at now, given that there has been no load since the last update.
func (a average) getValue(now time.Time) float64 {
	if !now.After(a.updatedAt) || a.value == 0 {
		return a.value
	}
	return a.value * (1 - getSmoothing(now.Sub(a.updatedAt), slowTimeConstant))
}

// Sample is one transaction's use of a range, weighted by the CPU seconds that it stands for.
type Sample struct {
	Low, High []byte
	Weight    float64
	At        time.Time
}

type rangeHistory struct {
	load average
	// sizeBytes is negative while unknown.
	sizeBytes int64
	samples   []Sample // oldest first
	// changedAt is when the range was created or moved, and previousOwners the nodes that it last left.
	changedAt      time.Time
	previousOwners [2]uint64
	// splitBackoff is how long the range stays as it is after the split that made it. It grows while splits do not help.
	splitBackoff time.Duration
	isManual     bool
	warmAt       time.Time
	declinedAt   time.Time
	burstAt      time.Time
	// seenAt is when the range was last in the cluster state or in a report.
	seenAt time.Time
}

// Tracker turns heartbeats into the load of nodes and ranges. It is not safe for concurrent use.
type Tracker struct {
	// ExpectedNextNodeID is State.NextNodeId after the registrations that are imminent. Plans leave those nodes their share.
	ExpectedNextNodeID uint64

	config    Config
	nodes     map[uint64]*nodeHistory
	ranges    map[uint64]*rangeHistory
	coAccess  coAccessGraph
	prunedAt  time.Time
	needsPlan bool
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

// Observe records a heartbeat of node, and reports whether the node is new, has a queue or has a burst.
func (t *Tracker) Observe(now time.Time, node *cluster.Node, heartbeat *cluster.Heartbeat) (isAlarmed bool) {
	history := t.getNode(node)
	interval := time.Duration(heartbeat.IntervalNanos)
	if interval <= 0 {
		return false
	}
	isNew := history.reportedAt.IsZero()
	if isNew {
		history.joinedAt = now
	}
	var operationCount float64
	for _, partition := range heartbeat.Partitions {
		operationCount += float64(partition.OperationCount)
	}
	history.observe(now, heartbeat, operationCount)
	start := now.Add(-interval)
	smoothing := getSmoothing(interval, slowTimeConstant)
	operationLoad := history.operationCost.getSeconds()/interval.Seconds() + history.unserved/max(operationCount, 1)
	minPieceLoad := t.config.getMinPieceLoad(history.cores)
	for _, partition := range heartbeat.Partitions {
		tracked, load := t.getRange(now, partition.Id), operationLoad*float64(partition.OperationCount)
		tracked.sizeBytes = max(partition.SizeBytes, 0)
		previous := tracked.load.getValue(start)
		weight := smoothing
		if history.isSaturated && len(partition.Samples) >= samplesPerPiece {
			weight = max(weight, getSmoothing(interval, fastTimeConstant)) // one report measures a busy range well enough
		}
		tracked.load = average{previous + (load-previous)*weight, now}
		if tracked.load.value > coldLoadShare*minPieceLoad {
			tracked.warmAt = now
		}
		if max(load, tracked.load.value) < minPieceLoad {
			tracked.samples = nil // too cold to split
			continue
		}
		// Snapshots share the array, so existing elements are never overwritten.
		for _, access := range partition.Samples {
			weight := load * interval.Seconds() / float64(len(partition.Samples))
			tracked.samples = append(tracked.samples, Sample{access.Low, access.High, weight, now})
		}
		tracked.samples = tracked.samples[max(0, len(tracked.samples)-maxSampleCount):]
	}
	t.coAccess.observe(now, heartbeat)
	hasBurst := t.observeBursts(now, history, heartbeat.Bursts)
	t.needsPlan = t.needsPlan || isNew || hasBurst
	return isNew || hasBurst || history.hasQueue
}

// TakeUrgency reports whether a node has joined or a burst has begun since the previous call.
func (t *Tracker) TakeUrgency() bool {
	needsPlan := t.needsPlan
	t.needsPlan = false
	return needsPlan
}

// RecordIntent passes the history of the inputs of an intent, which carries out reshape, on to its outputs.
func (t *Tracker) RecordIntent(now time.Time, intent *cluster.Intent, reshape Reshape) {
	var load float64
	var sizeBytes int64
	var samples []Sample
	var warmAt time.Time
	isSizeKnown := true
	for _, input := range intent.Inputs {
		history := t.getRange(now, input.Id)
		inputLoad := history.load.getValue(t.getReportTime(input.Owner))
		if now.Sub(history.burstAt) < fastTimeConstant {
			inputLoad /= burstMargin
		}
		load += inputLoad
		samples = slices.Concat(samples, history.samples)
		sizeBytes, isSizeKnown = sizeBytes+history.sizeBytes, isSizeKnown && history.sizeBytes >= 0
		if history.warmAt.After(warmAt) {
			warmAt = history.warmAt
		}
	}
	var splitBackoff time.Duration
	if parent := t.getRange(now, intent.Inputs[0].Id); reshape.Shares != nil {
		splitBackoff = minCooldown
		if now.Sub(parent.changedAt) < parent.splitBackoff+costTimeConstant {
			splitBackoff = min(max(minCooldown, 4*parent.splitBackoff), returnDelay)
		}
	}
	for index, output := range intent.Outputs {
		history := t.getRange(now, output.Id)
		history.changedAt, history.splitBackoff = now, splitBackoff
		history.isManual = reshape.Reason == ReasonManual
		if output.Owner != intent.Source {
			history.previousOwners = [2]uint64{intent.Source, history.previousOwners[0]}
			for _, id := range []uint64{intent.Source, output.Owner} {
				if node := t.nodes[id]; node != nil {
					node.transferredAt = now
				}
			}
		}
		if output.Id == intent.Inputs[0].Id {
			continue
		}
		share := 1 / float64(len(intent.Outputs))
		if reshape.Shares != nil {
			share = reshape.Shares[index]
		}
		history.load = average{load * share, now}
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
func (t *Tracker) GetOfferedLoad(node *cluster.Node) float64 { return t.getNode(node).offered }

// MeasureDemand returns the load, the rates and the node size of the live nodes.
func (t *Tracker) MeasureDemand(nodes []*cluster.Node) (demand Demand) {
	var liveCount, saturatedCount, cores, unserved float64
	for _, node := range nodes {
		if !node.IsLive() {
			continue
		}
		history := t.getNode(node)
		demand.OfferedLoad += history.served
		demand.RequestRate += history.arrivalRate
		demand.CompletionRate += history.completionRate
		unserved += history.unserved
		cores += history.cores
		liveCount++
		if history.isSaturated {
			saturatedCount++
		}
	}
	// What a few nodes leave unserved while the others have free capacity needs a move, or cannot be divided.
	saturatedShare := saturatedCount / max(liveCount, 1)
	demand.OfferedLoad += unserved * saturatedShare * saturatedShare
	demand.IsSaturated = saturatedShare >= 0.5
	demand.CoresPerNode = cores / max(liveCount, 1)
	return demand
}
