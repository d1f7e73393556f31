package controller

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/controller/allocator"
	"spate/internal/controller/draft"
)

// listDelegates returns the nodes that may replay a sealed log, the least loaded first.
func (l *leader) listDelegates() []*cluster.Node {
	nodes := slices.DeleteFunc(slices.Clone(l.client.GetView().Nodes), func(node *cluster.Node) bool {
		return node.State != cluster.NodeState_SERVING || !l.monitor.isHealthy(node.Id)
	})
	loads := map[*cluster.Node]float64{}
	for _, node := range nodes {
		loads[node] = l.monitor.getHealth(node.Id).requestRate
	}
	slices.SortStableFunc(nodes, func(a, b *cluster.Node) int { return cmp.Compare(loads[a], loads[b]) })
	return nodes
}

// recoverNode replays the log of a SEALED node and gives its ranges to others.
func (l *leader) recoverNode(view *cluster.View, key taskKey) error {
	if view.GetNode(key.id).GetState() != cluster.NodeState_SEALED {
		return nil
	}
	if err := l.checkWitnesses(view.State); err != nil {
		return err
	}
	checkpoint, err := l.recovery.Recover(l.ctx, key.id, l.term)
	if err != nil {
		return err
	}
	final, err := l.recovery.LoadFinal(l.ctx, key.id, checkpoint)
	if err != nil {
		return err
	}
	l.waitForStagedSuccessor(key.id)
	l.mustUpdate(func(d *draft.Draft) {
		d.MarkRecovered(key.id, checkpoint, final)
		l.orphans[key.id] = final
	})
	l.Logger.Info("node is recovered", "node", key.id)
	return nil
}

// regrantOrphans finds owners for the unowned first range, for ranges that reached a node after its
// recovery, and for those that no node could take then.
func (l *leader) regrantOrphans(view *cluster.View, key taskKey) (err error) {
	var final draft.Final
	if node := view.GetNode(key.id); node != nil {
		final, err = l.recovery.LoadFinal(l.ctx, node.Id, node.Checkpoint)
		if err != nil {
			return err
		}
	}
	if !l.hasHealthyNode(view) {
		l.waitForSuccessors()
		return nil // the reconciler starts the task again
	}
	return l.updateState(l.ctx, func(d *draft.Draft) error {
		l.orphans[key.id] = final
		return d.Regrant(key.id, final, func([]*cluster.Range) []uint64 { return nil }) // only reports a range that is in no log
	})
}

func (l *leader) hasHealthyNode(view *cluster.View) bool {
	return slices.ContainsFunc(view.Nodes, func(node *cluster.Node) bool { return node.IsLive() && l.monitor.isHealthy(node.Id) })
}

// waitForSuccessors waits for a healthy node, and then briefly for the nodes that were started with it, so
// that the first one to register does not get every range.
func (l *leader) waitForSuccessors() {
	const maxRegistrationSpread = 500 * time.Millisecond
	for !l.hasHealthyNode(l.client.GetView()) {
		if !ctxtime.Sleep(l.ctx, tickInterval) {
			return
		}
	}
	for deadline := time.Now().Add(maxRegistrationSpread); l.reports.startingNodeCount.Load() > 0 && time.Now().Before(deadline); {
		if !ctxtime.Sleep(l.ctx, tickInterval) {
			return
		}
	}
}

// regrantRanges empties l.orphans. All nodes of one update share a snapshot, which takes time in proportion to all ranges.
func (l *leader) regrantRanges(d *draft.Draft) {
	getSnapshot := sync.OnceValue(func() *allocator.Snapshot { return l.takeSnapshot(d.State) })
	for _, node := range slices.Sorted(maps.Keys(l.orphans)) {
		// regrantOrphans reports an error.
		_ = d.Regrant(node, l.orphans[node], func(orphans []*cluster.Range) []uint64 {
			if successor := l.findStagedSuccessor(d.State, node); successor != 0 {
				return slices.Repeat([]uint64{successor}, len(orphans))
			}
			return getSnapshot().ChooseSuccessors(orphans)
		})
	}
	clear(l.orphans)
}
