package policy

import (
	"maps"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

const (
	// settleTime is how long a node's reports still reflect the pause and the burst of a handoff.
	settleTime    = 200 * time.Millisecond
	pruneInterval = 10 * time.Second
	// steadyTime is long enough for every range to have rested.
	steadyTime = restTime + 2*time.Second
)

// Node is a live node as it will be when the recorded intents have completed.
type Node struct {
	ID    uint64
	Cores float64
	// Load is the sum over its ranges.
	Load       Load
	RangeCount int
	IsDraining bool
	// IsHealthy reports that the node answers, and can therefore give up and take ranges.
	IsHealthy   bool
	IsSaturated bool
	// IsSettling reports that Load is unreliable because of a recent handoff.
	IsSettling bool

	// weight is the sum of Range.getWeight.
	weight float64
	// transferCount counts the ranges on their way to or from the node.
	transferCount  int
	ranges         []*Range
	saturatedSince time.Time
	joinedAt       time.Time
	// isSteady reports that the load is still near a level at which no plan moved anything.
	isSteady bool
}

func (n *Node) getUtilization(horizon Horizon) float64 { return n.Load[horizon] / n.Cores }

func (n *Node) canReceive() bool { return n.IsHealthy && !n.IsDraining }

// Range is a range with its load.
type Range struct {
	*cluster.Range
	Load Load
	// SizeBytes is negative while unknown.
	SizeBytes int64
	// IsBusy reports that the range can take no intent now.
	IsBusy bool

	samples                    []Sample
	changedAt, warmAt, burstAt time.Time
	previousOwner              uint64
	node                       *Node // nil unless the owner is live
}

// bytesPerWeight is the size that costs a node as much as owning one more range.
const bytesPerWeight = 64 << 20

func getWeight(sizeBytes int64) float64 { return 1 + float64(max(sizeBytes, 0))/bytesPerWeight }

func (r *Range) getWeight() float64 { return getWeight(r.SizeBytes) }

// Snapshot is the input of one plan. Planning modifies it.
type Snapshot struct {
	// Nodes ascend by ID, and Ranges by route.
	Nodes  []*Node
	Ranges []Range

	now         time.Time
	config      Config
	isOversized bool
}

// updateSteadyLoad reports whether load is near a level at which every plan left the cluster as it was.
// Without that, noise would sooner or later tip a node that rests near a threshold.
func (h *nodeHistory) updateSteadyLoad(now time.Time, load float64, reshapedAt time.Time) bool {
	if load > h.steadyLoad*hysteresisRatio || load < h.steadyLoad/hysteresisRatio || reshapedAt.After(h.steadySince) {
		h.steadyLoad, h.steadySince = load, now
	}
	return now.Sub(h.steadySince) > steadyTime
}

// TakeSnapshot joins state with the load history.
func (t *Tracker) TakeSnapshot(now time.Time, state *cluster.State, isHealthy func(node uint64) bool) *Snapshot {
	snapshot := &Snapshot{now: now, config: t.config, isOversized: t.IsOversized, Ranges: make([]Range, len(state.Ranges))}
	nodes := make(map[uint64]*Node, len(state.Nodes))
	for _, node := range state.Nodes {
		if node.IsLive() {
			history := t.getNode(node)
			if history.joinedAt.IsZero() {
				history.joinedAt, t.reshapedAt = now, now
			}
			nodes[node.Id] = &Node{
				ID: node.Id, Cores: history.cores, IsDraining: node.State == cluster.NodeState_DRAINING,
				IsHealthy: isHealthy(node.Id), IsSaturated: !history.saturatedSince.IsZero(),
				saturatedSince: history.saturatedSince, joinedAt: history.joinedAt,
			}
			snapshot.Nodes = append(snapshot.Nodes, nodes[node.Id])
		}
	}
	transitLoads := map[uint64]float64{}
	// assign adds a range to its owner. source is nonzero for a range in transit, which reports nothing
	// and therefore keeps its last load.
	assign := func(assigned *cluster.Range, history *rangeHistory, source uint64) Load {
		if source != 0 {
			history.load.updatedAt = now
			for _, id := range []uint64{source, assigned.Owner} {
				if node := nodes[id]; node != nil {
					node.transferCount++
					transitLoads[id] += history.load.value[Recent]
				}
			}
		}
		load := history.load.get(t.getReportTime(assigned.Owner))
		if node := nodes[assigned.Owner]; node != nil {
			node.Load, node.RangeCount = node.Load.add(load), node.RangeCount+1
			node.weight += getWeight(history.sizeBytes)
		}
		return load
	}
	for _, intent := range state.Intents {
		for _, output := range intent.Outputs {
			assign(output, t.getRange(now, output.Id), intent.Source)
		}
	}
	reshaping := draft.GetInputIDs(state)
	for index, current := range state.Ranges {
		history, node := t.getRange(now, current.Id), nodes[current.Owner]
		described := &snapshot.Ranges[index]
		*described = Range{
			Range: current, Load: history.load.value, SizeBytes: history.sizeBytes, samples: history.samples,
			changedAt: history.changedAt, warmAt: history.warmAt, burstAt: history.burstAt, previousOwner: history.previousOwner, node: node,
			IsBusy: true,
		}
		if reshaping[current.Id] {
			continue
		}
		described.Load = assign(current, history, current.Source)
		if node != nil && node.IsHealthy && !current.IsPending() && now.Sub(history.declinedAt) >= declineBackoff {
			described.IsBusy, node.ranges = false, append(node.ranges, described)
		}
	}
	for _, node := range snapshot.Nodes {
		history := t.nodes[node.ID]
		if transitLoads[node.ID] > t.config.getMinPieceLoad(node.Cores) {
			history.handoffAt = now
		}
		node.IsSettling = now.Sub(history.handoffAt) < settleTime
		node.isSteady = history.updateSteadyLoad(now, node.Load[Sustained], t.reshapedAt)
	}
	if now.Sub(t.prunedAt) >= pruneInterval {
		t.prunedAt = now
		maps.DeleteFunc(t.ranges, func(_ uint64, history *rangeHistory) bool { return now.Sub(history.seenAt) >= pruneInterval })
		maps.DeleteFunc(t.nodes, func(id uint64, _ *nodeHistory) bool { return state.IsFenced(id) })
	}
	return snapshot
}
