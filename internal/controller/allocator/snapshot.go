package allocator

import (
	"maps"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/controller/load"
)

const (
	// bytesPerSizeUnit is the data that costs a node as much as owning one more range.
	bytesPerSizeUnit = 64 << 20
	// manualPlacementTime is how long a range stays where a command has put it, unless its node is saturated or slow.
	manualPlacementTime = 15 * time.Second
	// A cluster with maxIdleArrivalCount arrivals per report is not idle, however many nodes were started in advance.
	maxIdleArrivalCount = 4
)

// usage is what a range takes of its owner, or the sum over the ranges of a node.
type usage struct {
	// Load is the offered load in cores.
	Load float64
	// size stands for cache, recovery time and future load.
	size float64
}

func (u *usage) add(other usage, factor float64) {
	u.Load += factor * other.Load
	u.size += factor * other.size
}

// getSize returns 0 for a small range that nobody has split by hand, so only load separates it from the others.
func getSize(sized *cluster.Range, sizeBytes int64) float64 {
	size := float64(max(sizeBytes, 0) / bytesPerSizeUnit)
	if sized.IsPinned {
		size++
	}
	return size
}

// Node is a live node as it will be when the recorded intents have completed.
type Node struct {
	usage
	ID uint64
	// Cores is the effective number, at most nominalCores.
	Cores      float64
	RangeCount int
	IsDraining bool
	// IsHealthy reports that the node responds, and can therefore release and acquire ranges.
	IsHealthy bool

	zone         string
	nominalCores float64
	// age is the time since the node joined.
	age time.Duration
	// isSettled reports that no plan has changed the ranges of the node for offloadInterval.
	isSettled bool
	// isBacklogged reports a recent lasting queue, whatever its cause.
	isSaturated, isBacklogged bool
	// isOverloaded is the result of overloadDetector.
	isOverloaded bool
	// completionRate is that of the latest report.
	completionRate float64
	// isSlow is the result of markSlowNodes.
	isSlow bool
	// isNew reports that the node has just joined, and takes its share from all others.
	isNew bool
	// wasBusy reports a load above busyRatio times the target, now or before the transfers in progress.
	wasBusy bool
	// transferCount counts the ranges on their way to or from the node.
	transferCount int
	// ranges holds those that could take an intent when the snapshot was taken, in route order.
	ranges []*Range
}

func (n *Node) canReceive() bool { return n.IsHealthy && !n.IsDraining }

// Range is a range with its load.
type Range struct {
	*cluster.Range
	usage
	// SizeBytes is negative while unknown.
	SizeBytes int64
	// IsBusy reports that the range can take no intent now.
	IsBusy bool
	// IsIndivisible reports that a split by size would find no boundary.
	IsIndivisible bool

	samples           []sample
	changedAt, warmAt time.Time
	previousOwners    [3]uint64
	// isNewlyHot reports a burst for which isNewHotRange holds.
	hasBurst, isNewlyHot bool
	// isHeld reports that a command or a split has just placed the range.
	isHeld bool
	// node is the owner, or the target of a recorded move. It is nil unless that node is live.
	node *Node
	// firstSegment is nil until the plan considers the range, and reason is empty until it moves a segment.
	firstSegment *segment
	reason       Reason
	// uses holds those of the sampled transactions, in route order.
	uses []*use
}

// Snapshot is the input of one plan. Planning modifies it.
type Snapshot struct {
	// Nodes ascend by ID, and Ranges by route.
	Nodes  []*Node
	Ranges []Range
	// Groups is set by the caller, and may be nil.
	Groups *cluster.PartitionGroups

	now          time.Time
	config       Config
	state        *cluster.State
	transactions transactionWindow
	// isIndexed reports that indexTransactions has run.
	isIndexed bool
	// roundTrip is the median of the nodes' round trips to the controller.
	roundTrip time.Duration
	// targetUtilization is the present utilization that the expected growth turns into Config.TargetUtilization.
	targetUtilization float64
	// sizeLoad is the load that one unit of size counts as.
	sizeLoad float64
	// meanLoad, meanSize and meanWeight are per core, if all ranges were spread evenly, over the joining nodes too.
	meanLoad, meanSize, meanWeight float64
	// meanRangeWeight is the mean weight of a range.
	meanRangeWeight float64
	// isBackgroundDue reports that the plan should also even out sizes and bring ranges together.
	isBackgroundDue bool
	// hasOrphans reports that a failed node still has ranges. Empty nodes wait for those.
	hasOrphans         bool
	hasJoiningNodes    bool
	isClusterSaturated bool
	// usesStages reports that new nodes take their share gradually.
	usesStages bool
	// oldUtilization is the load per nominal core of the nodes that are past their stages.
	oldUtilization float64
	// isGathering reports that most nodes of a batch are about to join.
	isGathering bool
	// isBurstInTransit reports that a new hot range has just been split. Other moves, also those to new nodes, wait.
	isBurstInTransit bool
}

func (s *Snapshot) getWeight(used usage) float64 { return used.Load + s.sizeLoad*used.size }

// getPrice returns the cost of one more unit of weight on node. It is 1 at the mean.
func (s *Snapshot) getPrice(node *Node) float64 {
	return s.getWeight(node.usage) / node.Cores / s.meanWeight
}

// TakeSnapshot joins state with the load history.
func (t *Tracker) TakeSnapshot(now time.Time, state *cluster.State, isHealthy func(node uint64) bool) *Snapshot {
	snapshot := &Snapshot{
		now: now, config: t.config, state: state, transactions: t.transactions,
		targetUtilization: t.config.TargetUtilization / max(t.ExpectedGrowth, 1),
		isBurstInTransit:  now.Sub(t.burstSplitAt) < burstTransitTime,
	}
	// About one plan in each window of samples, once a whole window has followed the last rebalancing.
	rebalancingAge := now.Sub(t.overload.rebalancedAt).Seconds()
	snapshot.isBackgroundDue = now.Sub(now.Truncate(load.SlowTimeConstant)) < load.FastTimeConstant &&
		rebalancingAge >= sampleWindow.Seconds()*t.overload.getThreshold(now)
	nodes := make(map[uint64]*Node, len(state.Nodes))
	joiningCount := int(max(t.ExpectedNextNodeID, state.NextNodeId) - state.NextNodeId)
	var roundTrips []time.Duration
	var reportedLoad, arrivalRate, cores float64
	for _, node := range state.Nodes {
		if !node.IsLive() {
			continue
		}
		history := t.getNode(node)
		described := &Node{
			ID: node.Id, Cores: history.Cores, IsDraining: node.State == cluster.NodeState_DRAINING, IsHealthy: isHealthy(node.Id),
			isSaturated: history.IsSaturated, isBacklogged: now.Sub(history.BackloggedAt) < load.SlowTimeConstant,
			isOverloaded: t.overload.isOverloaded(history), isNew: now.Sub(history.joinedAt) < cooldown, zone: node.Zone,
			completionRate: history.CompletionRate, nominalCores: history.Cores, age: now.Sub(history.joinedAt),
		}
		if described.IsHealthy {
			reportedLoad += history.Served + history.Waiting
			arrivalRate += history.ArrivalRate
			cores += history.Cores
			roundTrips = append(roundTrips, history.roundTrip)
		} else if history.ReportedAt.IsZero() {
			joiningCount++
		}
		nodes[node.Id] = described
		snapshot.Nodes = append(snapshot.Nodes, described)
	}
	if arrivalRate*cluster.HeartbeatInterval.Seconds() < float64(min(len(roundTrips), maxIdleArrivalCount)) && now.Sub(t.firstReportAt) > cooldown {
		t.idleAt = now
	}
	if len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		snapshot.roundTrip = roundTrips[(len(roundTrips)-1)/2]
		t.overload.setLimit(now, reportedLoad/cores, snapshot.targetUtilization)
	}
	receivers := snapshot.getReceivers()
	t.observeSaturation(now, receivers)
	snapshot.isClusterSaturated = t.isClusterSaturated(now)
	t.markSlowNodes(now, receivers)
	t.limitCapacities(now, receivers)
	snapshot.Ranges = t.describeRanges(now, state, nodes)
	snapshot.hasOrphans = slices.ContainsFunc(state.Ranges, func(current *cluster.Range) bool { return nodes[current.Owner] == nil })
	for _, node := range snapshot.Nodes {
		if node.isNew && (snapshot.hasOrphans || snapshot.isBurstInTransit) {
			t.nodes[node.ID].joinedAt = now
		}
		node.spreadLoad(t.nodes[node.ID].unattributedLoad / t.getCoverage(now))
	}
	snapshot.computeMeans(joiningCount)
	t.raiseRefusingLoads(snapshot)
	t.prepareStages(snapshot, joiningCount)
	if snapshot.isBackgroundDue && 2*snapshot.meanLoad > t.config.TargetUtilization {
		for _, node := range snapshot.Nodes { // its share may have been in transit when it joined
			node.isNew = node.isNew || now.Sub(t.nodes[node.ID].joinedAt) < returnDelay && 3*snapshot.getPrice(node) < 1
		}
	}
	if now.Sub(t.prunedAt) >= returnDelay {
		t.prunedAt = now
		maps.DeleteFunc(t.ranges, func(_ uint64, history *rangeHistory) bool { return now.Sub(history.seenAt) >= returnDelay })
		maps.DeleteFunc(t.nodes, func(id uint64, _ *nodeHistory) bool { return state.IsFenced(id) })
	}
	return snapshot
}

// spreadLoad adds an equal part of added to each range of the node.
func (n *Node) spreadLoad(added float64) {
	for _, current := range n.ranges {
		current.Load += added / float64(len(n.ranges))
		n.Load += added / float64(len(n.ranges))
	}
}

// describeRanges also adds each range to its node.
func (t *Tracker) describeRanges(now time.Time, state *cluster.State, nodes map[uint64]*Node) []Range {
	coverage := t.getCoverage(now)
	// source is nonzero for a range in transit, which reports nothing and therefore keeps its last load.
	assign := func(assigned *cluster.Range, history *rangeHistory, source uint64) usage {
		if source != 0 {
			history.load = average{history.load.getValue(history.changedAt), now}
			history.inTransitAt = now
			for _, id := range []uint64{source, assigned.Owner} {
				if node := nodes[id]; node != nil {
					node.transferCount++
				}
			}
		}
		used := usage{history.load.getValue(t.getReportTime(assigned.Owner)) / coverage, getSize(assigned, history.sizeBytes)}
		if node := nodes[assigned.Owner]; node != nil {
			node.add(used, 1)
			node.RangeCount++
		}
		return used
	}
	targets := map[uint64]*Node{}
	for _, intent := range state.Intents {
		for _, output := range intent.Outputs {
			assign(output, t.getRange(now, output.Id), intent.Source)
			targets[output.Id] = nodes[output.Owner]
		}
	}
	ranges, reshaping := make([]Range, len(state.Ranges)), draft.GetInputIDs(state)
	for index, current := range state.Ranges {
		history, node := t.getRange(now, current.Id), nodes[current.Owner]
		history.updateBackoff(now)
		described := &ranges[index]
		*described = Range{
			Range: current, SizeBytes: history.sizeBytes, IsBusy: true, IsIndivisible: history.sizeBytes <= 0 || history.sizeBytes == history.indivisibleBytes,
			samples: history.samples, changedAt: history.changedAt, warmAt: history.warmAt, previousOwners: history.previousOwners, node: node,
		}
		hasBurst := now.Sub(history.burstAt) < load.FastTimeConstant
		if hasBurst && (reshaping[current.Id] || current.IsPending()) { // the split follows the move at once
			history.burstAt = now
			t.needsPlan = true
		}
		if reshaping[current.Id] {
			described.Load = history.load.value
			described.node = targets[current.Id]
			continue
		}
		described.usage = assign(current, history, current.Source)
		if node != nil && node.IsHealthy && !current.IsPending() && now.Sub(history.declinedAt) >= load.FastTimeConstant {
			age := now.Sub(history.changedAt)
			described.IsBusy = false
			described.isHeld = age < history.splitBackoff || now.Sub(history.commandedAt) < manualPlacementTime && !node.isSaturated && !node.isSlow && !node.isLimited()
			described.hasBurst = hasBurst && age >= history.splitBackoff
			// Without earlier reports, a range is not known to have been cold.
			described.isNewlyHot = described.hasBurst && now.Sub(t.firstReportAt) > cooldown && isNewHotRange(history.wasSplitByLoad, len(history.samples))
			node.ranges = append(node.ranges, described)
		}
	}
	return ranges
}

// computeMeans lets the size of an average node count as the load that raises the mean to half of the target utilization,
// and at least as the least load of a child range.
func (s *Snapshot) computeMeans(joiningCount int) {
	s.hasJoiningNodes = joiningCount > 0
	var total usage
	var cores, receiverCount float64
	for _, node := range s.Nodes {
		if node.IsHealthy {
			total.add(node.usage, 1)
		}
		if node.canReceive() && !node.isSlow {
			cores += node.Cores
			receiverCount++
		}
	}
	cores = max(1, cores*(1+float64(joiningCount)/max(receiverCount, 1)))
	idleWeight := s.targetUtilization / 2
	s.meanLoad = total.Load / cores
	s.meanSize = max(total.size, receiverCount, 1) / cores
	s.sizeLoad = max(minChildShare*s.targetUtilization, idleWeight-s.meanLoad) / s.meanSize
	s.meanWeight = max(s.meanLoad+s.sizeLoad*total.size/cores, idleWeight)
	s.meanRangeWeight = s.getWeight(total) / float64(max(len(s.Ranges), 1))
}
