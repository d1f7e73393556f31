// Package allocator decides which node owns each range, and where ranges are split and merged. It does no I/O and reads
// no clock, so the controller and the policy simulator run the same code. See journal/decisions/allocator.md.
package allocator

import (
	"slices"
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
	"spate/internal/controller/load"
)

const (
	// minChildShare of the target load of a node is the least load for which a split creates a range. A range is cold below
	// minChildShare of that, so it is not merged under the load that split it.
	minChildShare = 0.1
	// cooldown is the time in which a node works off the backlog of a handoff.
	cooldown = time.Second
)

// Config holds the settings of the allocator.
type Config struct {
	// TargetUtilization is the share of its capacity that a node should use.
	TargetUtilization float64
	// MergeDelay is how long ranges must be cold before they are merged, up to half of MaxPartitionBytes.
	MergeDelay        time.Duration
	MaxPartitionBytes int64
	// IsPlacementManual limits plans to drains.
	IsPlacementManual bool
}

func (c Config) getMinChildLoad(cores float64) float64 {
	return minChildShare * c.TargetUtilization * cores
}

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
	return decay.Apply(a.value, now.Sub(a.updatedAt), load.SlowTimeConstant)
}

// sample is one transaction's use of a range, weighted by the CPU seconds that it stands for.
type sample struct {
	low, high []byte
	weight    float64
	at        time.Time
}

type rangeHistory struct {
	load average
	// sizeBytes is negative while unknown.
	sizeBytes int64
	// indivisibleBytes is the size at which the owner last found no boundary.
	indivisibleBytes int64
	samples          []sample // oldest first
	// changedAt is when the range was created or moved, and previousOwners the nodes that it last left.
	changedAt      time.Time
	previousOwners [3]uint64
	// splitBackoff is how long the range stays as it is after the split that made it. It grows while splits do not help.
	splitBackoff time.Duration
	origin       *splitOrigin
	// commandedAt is when a command placed the range, or the range from which it was split.
	commandedAt time.Time
	warmAt      time.Time
	declinedAt  time.Time
	// wasSplitByLoad reports that the range is a part of a range that was hot. Moves keep it.
	wasSplitByLoad bool
	// isBurstChild reports that the range was sized from the few samples of a burst.
	isBurstChild bool
	burstAt      time.Time
	// inTransitAt is when the range was last seen in transit, and ignoredBurstAt when a burst was last taken for a backlog.
	inTransitAt, ignoredBurstAt time.Time
	// spreadAt is when the range was last a subrange of a span that is spread in advance.
	spreadAt time.Time
	// seenAt is when the range was last in the cluster state or in a report.
	seenAt time.Time
}

type nodeHistory struct {
	load.Node
	// transferredAt is when a plan last took a range from the node or gave it one.
	joinedAt, transferredAt time.Time
	roundTrip               time.Duration
	delay                   delayEstimator
	// busyAt is when a snapshot last found the node above busyRatio times the target load.
	busyAt time.Time
	// burstPlannedAt is when a plan last split or moved a range of the node for a burst.
	burstPlannedAt time.Time
	// unattributedLoad is the average of the unserved load that no range accounts for.
	unattributedLoad float64
	// excessSeconds is the cumulative sum of overloadDetector.
	excessSeconds float64
	// aboveLimitShare is the average share of reports above overloadDetector.lastingLimit.
	aboveLimitShare float64
	// hasDominantRange reports that one range had three quarters of the operations of the latest report.
	hasDominantRange bool
	// pausedShare is the average share of time without CPU, and slowAt when that last made the node slow.
	pausedShare float64
	slowAt      time.Time
	// queueLoss is the part of the capacity that queues had shown to be missing at queueLossAt.
	queueLoss   float64
	queueLossAt time.Time
	// unsampledCount counts the arrivals since the last transaction sample.
	unsampledCount uint64
}

// Tracker turns heartbeats into the load of nodes and ranges. It is not safe for concurrent use.
type Tracker struct {
	// ExpectedNextNodeID is State.NextNodeId after the registrations that are imminent. Plans leave those nodes their share.
	ExpectedNextNodeID uint64
	// ExpectedGrowth is the ratio of the forecast load to the present one. Nodes are balanced for the forecast, because
	// a move costs least while they have free capacity.
	ExpectedGrowth float64

	config                  Config
	nodes                   map[uint64]*nodeHistory
	ranges                  map[uint64]*rangeHistory
	transactions            transactionWindow
	overload                overloadDetector
	firstReportAt, prunedAt time.Time
	// saturatedAt is when a snapshot last found that many nodes refuse requests.
	saturatedAt time.Time
	// idleAt is when a snapshot last found almost no arrivals.
	idleAt time.Time
	// burstSplitAt is when the split of a burst last suspended the other moves.
	burstSplitAt time.Time
	needsPlan    bool
}

// NewTracker returns a tracker with no history.
func NewTracker(config Config) *Tracker {
	tracker := &Tracker{config: config, nodes: map[uint64]*nodeHistory{}, ranges: map[uint64]*rangeHistory{}}
	tracker.overload.setLimit(time.Time{}, 0, config.TargetUtilization)
	return tracker
}

func (t *Tracker) getNode(node *cluster.Node) *nodeHistory {
	history := t.nodes[node.Id]
	if history == nil {
		history = &nodeHistory{Node: load.Node{Cores: 1}}
		if node.Cores > 0 {
			history.Cores = node.Cores
		}
		t.nodes[node.Id] = history
	}
	return history
}

// GetLoad returns the load of node. Observe modifies it.
func (t *Tracker) GetLoad(node *cluster.Node) *load.Node { return &t.getNode(node).Node }

func (t *Tracker) getRange(now time.Time, id uint64) *rangeHistory {
	history := t.ranges[id]
	if history == nil {
		history = &rangeHistory{sizeBytes: -1, warmAt: now}
		t.ranges[id] = history
	}
	history.seenAt = now
	return history
}

// getCoverage returns the share of a steady load that the averages of ranges have reached. They start at 0 in a new controller.
func (t *Tracker) getCoverage(now time.Time) float64 {
	return 1 - decay.Apply(1.0, max(now.Sub(t.firstReportAt), cluster.HeartbeatInterval), load.SlowTimeConstant)
}

// Observe records a heartbeat of node, and reports whether the node is new, has a queue or has a burst.
func (t *Tracker) Observe(now time.Time, node *cluster.Node, heartbeat *cluster.Heartbeat) (isAlarmed bool) {
	history := t.getNode(node)
	interval := time.Duration(heartbeat.IntervalNanos)
	if interval <= 0 {
		return false
	}
	if t.firstReportAt.IsZero() {
		t.firstReportAt = now.Add(-interval)
	}
	if history.ReportedAt.IsZero() {
		t.overload.nodeAddedAt = now
	}
	// A node that already serves ranges is new only to this controller.
	isNew := history.ReportedAt.IsZero() && len(heartbeat.Partitions) == 0
	if isNew {
		history.joinedAt = now
	}
	history.Observe(now, heartbeat)
	history.roundTrip = time.Duration(heartbeat.RoundTripNanos)
	if now.Sub(history.transferredAt) >= cooldown && !history.HasQueue { // the node's own backlog delays its heartbeats too
		history.delay.observeRoundTrip(history.roundTrip, interval)
	}
	t.overload.observeReport(history, interval)
	history.observePauses(heartbeat)
	t.observeRanges(now, history, heartbeat)
	t.transactions.addSamples(now, history, heartbeat)
	hasBurst := t.observeBursts(now, node.Id, heartbeat.Bursts)
	t.needsPlan = t.needsPlan || isNew || hasBurst
	return isNew || hasBurst || history.HasQueue
}

// observeRanges divides the load of a node among its ranges by their operation counts. Unserved load is divided likewise only
// if one range has a quarter of the operations. Otherwise it may belong to any range, even to one that was never served.
func (t *Tracker) observeRanges(now time.Time, node *nodeHistory, heartbeat *cluster.Heartbeat) {
	interval := time.Duration(heartbeat.IntervalNanos)
	var totalCount, highestCount uint64
	for _, partition := range heartbeat.Partitions {
		totalCount += partition.OperationCount
		highestCount = max(highestCount, partition.OperationCount)
	}
	node.hasDominantRange = 4*highestCount > 3*totalCount
	operationLoad, unattributedLoad := node.GetOperationCost()/interval.Seconds(), node.Unserved
	if 4*highestCount > totalCount {
		operationLoad += node.Unserved / float64(totalCount)
		unattributedLoad = 0
	}
	decay.UpdateAverage(&node.unattributedLoad, unattributedLoad, interval, load.SlowTimeConstant)
	minChildLoad, coverage := t.config.getMinChildLoad(node.Cores), t.getCoverage(now)
	for _, partition := range heartbeat.Partitions {
		tracked, reported := t.getRange(now, partition.Id), operationLoad*float64(partition.OperationCount)
		tracked.sizeBytes = max(partition.SizeBytes, 0)
		tracked.load = average{tracked.load.getValue(now.Add(-interval)), now}
		if node.IsSaturated && 4*partition.OperationCount > totalCount {
			decay.UpdateAverage(&tracked.load.value, reported*coverage, interval, load.FastTimeConstant)
			// A burst's plan may have left one child too large, or missed a range that became hot with it.
			isRecentChild := tracked.isBurstChild && now.Sub(tracked.changedAt) < tracked.splitBackoff+load.SlowTimeConstant
			if isRecentChild || now.Sub(node.burstPlannedAt) < load.SlowTimeConstant {
				tracked.burstAt = now
			}
		} else {
			decay.UpdateAverage(&tracked.load.value, reported, interval, load.SlowTimeConstant)
		}
		if tracked.load.value > minChildShare*minChildLoad {
			tracked.warmAt = now
		}
		if max(reported, tracked.load.value) < minChildLoad {
			tracked.samples = nil // too cold to split
			continue
		}
		// Snapshots share the array, so existing elements are never overwritten.
		weight := reported * interval.Seconds() / float64(len(partition.Samples))
		for _, access := range partition.Samples {
			tracked.samples = append(tracked.samples, sample{access.Low, access.High, weight, now})
		}
		tracked.samples = tracked.samples[max(0, len(tracked.samples)-2*samplesPerChild*maxChildCount):]
	}
}

// TakeUrgency reports whether a node has joined or a burst has begun since the previous call, or a burst waits for a move.
func (t *Tracker) TakeUrgency() bool {
	needsPlan := t.needsPlan
	t.needsPlan = false
	return needsPlan
}

// combineInputs returns the history of one range that would cover inputs.
func (t *Tracker) combineInputs(now time.Time, inputs []*cluster.Range) (combined rangeHistory) {
	for _, input := range inputs {
		history := t.getRange(now, input.Id)
		combined.load.value += history.load.getValue(t.getReportTime(input.Owner))
		combined.samples = slices.Concat(combined.samples, history.samples)
		if history.sizeBytes < 0 || combined.sizeBytes < 0 {
			combined.sizeBytes = -1
		} else {
			combined.sizeBytes += history.sizeBytes
		}
		if history.warmAt.After(combined.warmAt) {
			combined.warmAt = history.warmAt
		}
	}
	return combined
}

// RecordIntent passes the history of the inputs of an intent, which carries out reshape, on to its outputs.
func (t *Tracker) RecordIntent(now time.Time, intent *cluster.Intent, reshape Reshape) {
	inputs, parent := t.combineInputs(now, intent.Inputs), t.getRange(now, intent.Inputs[0].Id)
	parent.burstAt = time.Time{}
	if reshape.Reason == ReasonManual {
		parent.commandedAt = now
	}
	if source := t.nodes[intent.Source]; source != nil && reshape.Reason == ReasonBurst {
		source.burstPlannedAt = now
	}
	var splitBackoff time.Duration
	var childIDs []uint64
	if len(reshape.Shares) > 1 {
		for _, output := range intent.Outputs {
			childIDs = append(childIDs, output.Id)
		}
		splitBackoff = t.getChildBackoff(now, parent)
		if reshape.Reason == ReasonBurst && splitBackoff == cooldown && !parent.isBurstChild {
			splitBackoff = burstTransitTime // the children were sized from a few samples
			// Frequent bursts must not stop all other moves.
			if now.Sub(t.burstSplitAt) >= load.SlowTimeConstant {
				t.burstSplitAt = now
			}
		}
	}
	if reshape.Reason == ReasonOverload || reshape.Reason == ReasonCoAccess {
		t.overload.recordRebalancing(now)
	}
	for index, output := range intent.Outputs {
		history := t.getRange(now, output.Id)
		history.changedAt, history.inTransitAt = now, now
		history.splitBackoff, history.origin = splitBackoff, nil
		history.isBurstChild = reshape.Reason == ReasonBurst
		history.commandedAt = parent.commandedAt
		if output.Owner != intent.Source {
			history.previousOwners = [3]uint64{intent.Source, history.previousOwners[0], history.previousOwners[1]}
			t.recordTransfer(now, intent.Source)
			t.recordTransfer(now, output.Owner)
		}
		if history == parent {
			continue
		}
		history.wasSplitByLoad = len(reshape.Shares) > 1
		history.load = average{inputs.load.value * reshape.GetShare(index), now}
		if len(intent.Outputs) == 1 {
			history.warmAt = inputs.warmAt // a merge of cold ranges is cold
		}
		for _, inherited := range inputs.samples {
			if output.Span().Contains(inherited.high) {
				history.samples = append(history.samples, inherited)
			}
		}
		if history.wasSplitByLoad {
			history.origin = &splitOrigin{inputs.load.value, childIDs, history.samples}
		}
		if inputs.sizeBytes >= 0 && history.sizeBytes < 0 {
			history.sizeBytes = inputs.sizeBytes / int64(len(intent.Outputs))
		}
	}
}

func (t *Tracker) recordTransfer(now time.Time, id uint64) {
	if node := t.nodes[id]; node != nil {
		node.transferredAt = now
		node.excessSeconds, node.aboveLimitShare = 0, 0
		node.unattributedLoad = 0
	}
}

// RecordDecline keeps the inputs of a declined intent out of the next plans.
func (t *Tracker) RecordDecline(now time.Time, intent *cluster.Intent) {
	for _, input := range intent.Inputs {
		t.getRange(now, input.Id).declinedAt = now
	}
}

func (t *Tracker) getReportTime(node uint64) time.Time {
	if history := t.nodes[node]; history != nil {
		return history.ReportedAt
	}
	return time.Time{}
}
