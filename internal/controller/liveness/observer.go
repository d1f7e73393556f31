package liveness

import (
	"maps"
	"time"

	"spate/internal/cluster"
)

// PollInterval is the period at which a standby polls each node.
const PollInterval = 2 * cluster.HeartbeatInterval

// Observer holds what a standby's polls show, so that a heartbeat gap counts from its start and not from the takeover. The zero
// value is ready. It is not safe for concurrent use.
type Observer struct {
	nodes map[uint64]*observedNode
	// unreliableAt is when the standby was last paused, or lacked responses of half of the nodes.
	checkedAt, unreliableAt time.Time
}

type observedNode struct {
	respondedAt time.Time
	log         logEvidence
}

// getDueTime returns the time at which the node would last have sent a heartbeat.
func (n *observedNode) getDueTime() time.Time {
	return n.respondedAt.Add(PollInterval - cluster.HeartbeatInterval)
}

func (n *observedNode) isLate(now time.Time) bool { return now.Sub(n.getDueTime()) >= lateThreshold }

// ObserveResponse records the response to a poll.
func (o *Observer) ObserveResponse(now time.Time, id, durableSlot uint64) {
	if o.nodes == nil {
		o.nodes = map[uint64]*observedNode{}
	}
	n := o.nodes[id]
	if n == nil {
		n = &observedNode{respondedAt: now}
		o.nodes[id] = n
	}
	n.log.observeHeartbeat(now, now.Sub(n.respondedAt), &cluster.Heartbeat{DurableSlot: durableSlot})
	n.respondedAt = now
}

// Check finds out whether the fault may be the standby's own. Call it several times per PauseThreshold.
func (o *Observer) Check(now time.Time, view *cluster.View) {
	maps.DeleteFunc(o.nodes, func(id uint64, _ *observedNode) bool { return view.IsFenced(id) })
	liveCount, promptCount := 0, 0
	for _, entry := range view.Nodes {
		if entry.IsLive() {
			liveCount++
		}
		if n := o.nodes[entry.Id]; n != nil && !n.isLate(now) {
			promptCount++
		}
	}
	if 2*promptCount <= liveCount || now.Sub(o.checkedAt) > PauseThreshold {
		o.unreliableAt = now
	}
	o.checkedAt = now
}

// InheritHeartbeatGaps continues the heartbeat gaps that observer saw before this term, and returns the durable slots of those nodes.
// After a cut at the standby, nodes return one by one, so it inherits none for a while.
func (d *Detector) InheritHeartbeatGaps(now time.Time, view *cluster.View, observer *Observer) (durableSlots map[uint64]uint64) {
	if observer.Check(now, view); now.Sub(observer.unreliableAt) < maxHeartbeatGap {
		return nil
	}
	durableSlots = map[uint64]uint64{}
	for id, observed := range observer.nodes {
		if observed.isLate(now) {
			n := d.getNode(now, id)
			// The rest of the longer timeouts remains for a node that only the standby had lost.
			n.heartbeatAt = now.Add(-min(now.Sub(observed.getDueTime()), cutTimeout))
			n.log.durableSlot, n.log.slotRate = observed.log.durableSlot, observed.log.slotRate
			durableSlots[id] = n.log.durableSlot
		}
	}
	return durableSlots
}
