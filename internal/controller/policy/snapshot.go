package policy

import (
	"maps"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

const (
	pruneInterval = 10 * time.Second
	// minCooldown is the time in which a node works off the backlog of a handoff.
	minCooldown = time.Second
	// bytesPerSizeUnit is the data that costs a node as much as owning one more range.
	bytesPerSizeUnit = 64 << 20
	// The size of an average node counts as the load that raises the mean to idleWeightShare of the target
	// utilization, and at least as the least piece load.
	idleWeightShare = 0.5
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
	ID         uint64
	Cores      float64
	RangeCount int
	IsDraining bool
	// IsHealthy reports that the node answers, and can therefore give up and take ranges.
	IsHealthy bool

	// isBacklogged reports a lasting queue within slowTimeConstant, whatever its cause.
	isSaturated, isBacklogged, hasBurst bool
	// isInCooldown reports that the effect of a recent transfer has not been measured yet.
	isInCooldown bool
	// isNew reports that the node has just joined, and takes its share from all others.
	isNew          bool
	arrivalSeconds float64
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

	samples           []Sample
	links             []link
	changedAt, warmAt time.Time
	previousOwners    [2]uint64
	hasBurst          bool
	// isHeld reports that a command or a split has just placed the range.
	isHeld bool
	// node is the owner, or the target of a planned or recorded move. It is nil unless that node is live.
	node *Node
}

// Snapshot is the input of one plan. Planning modifies it.
type Snapshot struct {
	// Nodes ascend by ID, and Ranges by route.
	Nodes  []*Node
	Ranges []Range

	now    time.Time
	config Config
	// joinedAt is the time of the first report of the newest node.
	joinedAt time.Time
	// sizeLoad is the load that one unit of size counts as.
	sizeLoad float64
	// meanLevel and meanSize are the weight and the size per core if all ranges were spread evenly, over the joining nodes too.
	meanLevel, meanSize float64
}

func (s *Snapshot) getWeight(used usage) float64 { return used.Load + s.sizeLoad*used.size }

// getPrice returns the cost of one more unit of weight on node. It is 1 at the mean.
func (s *Snapshot) getPrice(node *Node) float64 {
	return s.getWeight(node.usage) / node.Cores / s.meanLevel
}

// TakeSnapshot joins state with the load history.
func (t *Tracker) TakeSnapshot(now time.Time, state *cluster.State, isHealthy func(node uint64) bool) *Snapshot {
	snapshot := &Snapshot{now: now, config: t.config}
	nodes := make(map[uint64]*Node, len(state.Nodes))
	joiningCount := int(max(t.ExpectedNextNodeID, state.NextNodeId) - state.NextNodeId)
	for _, node := range state.Nodes {
		if !node.IsLive() {
			continue
		}
		history := t.getNode(node)
		described := &Node{
			ID: node.Id, Cores: history.cores, IsDraining: node.State == cluster.NodeState_DRAINING, IsHealthy: isHealthy(node.Id),
			isSaturated: history.isSaturated, isBacklogged: now.Sub(history.backloggedAt) < slowTimeConstant,
			arrivalSeconds: history.arrivalCost.getSeconds(),
			isNew:          now.Sub(history.joinedAt) < minCooldown,
		}
		if history.joinedAt.After(snapshot.joinedAt) {
			snapshot.joinedAt = history.joinedAt
		}
		cooldown := costTimeConstant
		if history.isSaturated {
			cooldown = minCooldown
		}
		described.isInCooldown = now.Sub(history.transferredAt) < cooldown
		if !described.IsHealthy && history.reportedAt.IsZero() {
			joiningCount++
		}
		nodes[node.Id] = described
		snapshot.Nodes = append(snapshot.Nodes, described)
	}
	snapshot.Ranges = t.describeRanges(now, state, nodes)
	t.coAccess.linkRanges(now, state, snapshot.Ranges)
	snapshot.computeMeanLevel(joiningCount)
	if now.Sub(t.prunedAt) >= pruneInterval {
		t.prunedAt = now
		maps.DeleteFunc(t.ranges, func(_ uint64, history *rangeHistory) bool { return now.Sub(history.seenAt) >= pruneInterval })
		maps.DeleteFunc(t.nodes, func(id uint64, _ *nodeHistory) bool { return state.IsFenced(id) })
	}
	return snapshot
}

// describeRanges also adds each range to its node.
func (t *Tracker) describeRanges(now time.Time, state *cluster.State, nodes map[uint64]*Node) []Range {
	// source is nonzero for a range in transit, which reports nothing and therefore keeps its last load.
	assign := func(assigned *cluster.Range, history *rangeHistory, source uint64) usage {
		if source != 0 {
			history.load = average{history.load.getValue(history.changedAt), now}
			for _, id := range []uint64{source, assigned.Owner} {
				if node := nodes[id]; node != nil {
					node.transferCount++
				}
			}
		}
		used := usage{history.load.getValue(t.getReportTime(assigned.Owner)), getSize(assigned, history.sizeBytes)}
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
		described := &ranges[index]
		*described = Range{
			Range: current, SizeBytes: history.sizeBytes, IsBusy: true, samples: history.samples,
			changedAt: history.changedAt, warmAt: history.warmAt, previousOwners: history.previousOwners, node: node,
		}
		if reshaping[current.Id] {
			described.Load = history.load.value
			described.node = targets[current.Id]
			continue
		}
		described.usage = assign(current, history, current.Source)
		if node != nil && node.IsHealthy && !current.IsPending() && now.Sub(history.declinedAt) >= fastTimeConstant {
			described.IsBusy = false
			isInBackoff := now.Sub(history.changedAt) < history.splitBackoff
			described.isHeld = isInBackoff || history.isManual && now.Sub(history.changedAt) < steadyTime && !node.isSaturated
			node.ranges = append(node.ranges, described)
			described.hasBurst = !isInBackoff && now.Sub(history.burstAt) < fastTimeConstant
			node.hasBurst = node.hasBurst || described.hasBurst
		}
	}
	return ranges
}

func (s *Snapshot) computeMeanLevel(joiningCount int) {
	var total usage
	var cores, receiverCount float64
	for _, node := range s.Nodes {
		if node.IsHealthy {
			total.add(node.usage, 1)
		}
		if node.canReceive() {
			cores += node.Cores
			receiverCount++
		}
	}
	cores = max(1, cores*(1+float64(joiningCount)/max(receiverCount, 1)))
	loadLevel := total.Load / cores
	sizeLevel := max(s.config.getMinPieceLoad(1), idleWeightShare*s.config.TargetUtilization-loadLevel)
	s.meanSize = max(total.size, receiverCount, 1) / cores
	s.sizeLoad = sizeLevel / s.meanSize
	s.meanLevel = max(loadLevel+s.sizeLoad*total.size/cores, idleWeightShare*s.config.TargetUtilization)
}
