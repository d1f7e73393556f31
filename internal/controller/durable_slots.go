package controller

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"spate/internal/cluster"
)

// durableSlots holds the highest count of durable slots that any process has reported for each node's log. Only these counts
// show that storage has undone both copies of the last slots, or has skipped their conditions. See spec/double_fault.pml.
type durableSlots struct {
	mu     sync.Mutex
	byNode map[uint64]uint64
	// shortenedLogs holds the nodes whose recorded end is below a count that arrived later.
	shortenedLogs []uint64
}

func (d *durableSlots) observeCounts(counts map[uint64]uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for node, count := range counts {
		if count > d.byNode[node] {
			d.byNode[node] = count
		}
	}
}

func (d *durableSlots) getCount(node uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byNode[node]
}

func (d *durableSlots) listShortenedLogs() []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.shortenedLogs)
}

// findShortenedLogs returns each shortened log once. It also drops the counts of removed nodes.
func (d *durableSlots) findShortenedLogs(view *cluster.View) (found []*cluster.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.byNode, func(id, _ uint64) bool { return view.GetNode(id) == nil && view.IsFenced(id) })
	for _, node := range view.Nodes {
		if node.State >= cluster.NodeState_SEALED && d.byNode[node.Id] > node.EndSlot && !slices.Contains(d.shortenedLogs, node.Id) {
			d.shortenedLogs, found = append(d.shortenedLogs, node.Id), append(found, node)
		}
	}
	return found
}

// getDurableSlot returns a slot below which every slot of the log of node was durable.
func (l *leader) getDurableSlot(node *cluster.Node) uint64 {
	return max(l.durableSlots.getCount(node.Id), l.monitor.getHealth(node.Id).durableSlot, node.Checkpoint.GetReplaySlot())
}

// reportShortenedLogs cannot stop a recovery, because outcomes and votes already depend on the recorded end.
func (l *leader) reportShortenedLogs() {
	for _, node := range l.durableSlots.findShortenedLogs(l.client.GetView()) {
		reason := fmt.Sprintf("its log was sealed at slot %d, but %d slots were durable", node.EndSlot, l.getDurableSlot(node))
		l.Logger.Error("object storage has lost acknowledged commits", "node", node.Id, "reason", reason)
		l.recordDecision(fmt.Sprintf("report lost commits of node %d", node.Id), reason)
	}
}
