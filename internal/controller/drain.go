package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

const (
	// A drained node is sealed once it has coordinated nothing for drainedIdleTime. One that is slow or has
	// received SIGTERM is also sealed after drainedTimeout, which aborts its open transactions as retryable.
	drainedIdleTime = time.Second
	drainedTimeout  = 30 * time.Second
	// Each seal takes 96 PUTs, and schema changes wait until the node is recovered. So drained nodes are sealed in groups of
	// maxSealingCount, sealingPause after the last recovery. See journal/decisions/mass-scale-in.md.
	maxSealingCount = 2
	sealingPause    = 100 * time.Millisecond
)

// drainer retires the nodes that leave. It never calls the provisioner, which may not respond.
type drainer struct {
	*leader
	// drainedAt holds the time since which each draining node has had no range.
	drainedAt  map[uint64]time.Time
	nextSealAt time.Time
}

func newDrainer(l *leader) *drainer { return &drainer{leader: l, drainedAt: map[uint64]time.Time{}} }

func (r *drainer) advanceDrains() {
	for _, node := range r.client.GetView().Nodes {
		if node.State == cluster.NodeState_SERVING && r.monitor.getHealth(node.Id).isLeaving {
			r.setState([]uint64{node.Id}, cluster.NodeState_DRAINING, "drain", "it received SIGTERM, or is being replaced")
		}
	}
	r.sealDrained()
}

// sealDrained ends the nodes that have given up every range. Their logs are sealed and recovered like
// those of failed nodes, so a range that reaches one late is not lost.
func (r *drainer) sealDrained() {
	view, now := r.client.GetView(), time.Now()
	if !slices.ContainsFunc(view.Nodes, func(node *cluster.Node) bool { return node.State == cluster.NodeState_DRAINING }) {
		clear(r.drainedAt)
		return
	}
	isReferenced := draft.GetReferencedNodes(view.State)
	isDrained := func(id uint64) bool {
		return view.GetNode(id).GetState() == cluster.NodeState_DRAINING && !isReferenced[id]
	}
	maps.DeleteFunc(r.drainedAt, func(id uint64, _ time.Time) bool { return !isDrained(id) })
	var finished []uint64
	if slices.ContainsFunc(view.Nodes, (*cluster.Node).IsRecovering) {
		r.nextSealAt = now.Add(scaleInterval + sealingPause)
	}
	for _, node := range view.Nodes {
		if !isDrained(node.Id) {
			continue
		}
		if r.drainedAt[node.Id].IsZero() {
			r.drainedAt[node.Id] = now
		}
		if now.Before(r.nextSealAt) || len(finished) == maxSealingCount {
			continue
		}
		drainedTime := now.Sub(r.drainedAt[node.Id])
		state := r.monitor.getHealth(node.Id)
		if min(drainedTime, now.Sub(state.activeAt)) >= drainedIdleTime || state.isLeaving && drainedTime >= drainedTimeout {
			finished = append(finished, node.Id)
		}
	}
	if len(finished) == 0 {
		return
	}
	r.recordDecision(fmt.Sprintf("seal nodes %v", finished), "they are drained")
	r.mustUpdate(func(d *draft.Draft) {
		for _, id := range finished {
			if d.GetNode(id).GetState() == cluster.NodeState_DRAINING { // the scaler may have resumed it
				r.monitor.markDrained(id)
				d.SetLiveState(id, cluster.NodeState_SEALING)
			}
		}
	})
}
