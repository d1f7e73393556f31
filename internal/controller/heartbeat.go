package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/layout"
	"spate/internal/objstore"
	"spate/internal/rpc"
	"spate/internal/wakeup"
)

const (
	// A silent node is alive if it has written growthProbeTime's worth of slots, and minGrowthProbeDistance
	// more, since its last heartbeat. One that was paused has written about half as many.
	growthProbeTime        = 200 * time.Millisecond
	minGrowthProbeDistance = 4
	// stallProbeDistance is more slots than are in flight while storage is fast, and fewer than a log starts
	// behind a stalled one.
	stallProbeDistance = 16
)

func (l *leader) handleHeartbeat(request rpc.Request, heartbeat *cluster.Heartbeat) {
	view, now := l.client.GetView(), time.Now()
	node := view.GetNode(heartbeat.Node)
	if view.IsFenced(heartbeat.Node) {
		request.Reply(&cluster.HeartbeatResponse{IsFenced: true})
		return
	} else if node == nil {
		request.Fail(fmt.Errorf("node %d has not registered", heartbeat.Node))
		return
	}
	l.trackerMu.Lock()
	isAlarmed := l.tracker.Observe(now, node, heartbeat)
	l.trackerMu.Unlock()
	request.Reply(l.monitor.observe(time.Now(), request.Conn, heartbeat, isAlarmed))
	if isAlarmed {
		wakeup.Send(l.alarm)
	}
	l.reports.usage.observe(usageSource{node: heartbeat.Node}, heartbeat.Usage)
}

func (l *leader) handleProxyHeartbeat(request rpc.Request, heartbeat *cluster.ProxyHeartbeat) {
	key := processKey{heartbeat.Address, heartbeat.Pid, heartbeat.Host}
	l.monitor.observeProcess(l.monitor.proxies, key, heartbeat.UnreachableNodes)
	l.reports.usage.observe(usageSource{process: key}, heartbeat.Usage)
	request.Reply(nil)
}

func (l *leader) handleStandbyHeartbeat(request rpc.Request, heartbeat *StandbyHeartbeat) {
	key := processKey{address: heartbeat.Address, pid: heartbeat.Pid}
	l.monitor.observeProcess(l.monitor.standbys, key, nil)
	l.standbyWitness.observe(heartbeat.Witness)
	l.reports.usage.observe(usageSource{process: key}, heartbeat.Usage)
	request.Reply(nil)
}

// detectFailures never blocks, because a late tick counts as a pause of the controller.
func (l *leader) detectFailures() {
	suspicions, late := l.monitor.check(time.Now(), l.client.GetView())
	for _, suspected := range suspicions {
		l.background.Go(func() { l.fence(suspected.node, suspected.reason) })
	}
	for _, node := range late {
		l.startTask(taskKey{kind: probeTask, id: node.Id}, l.probe)
	}
}

// fence marks a live node SEALING. The reconciler does the rest.
func (l *leader) fence(node uint64, reason string) {
	l.recordDecision(fmt.Sprintf("seal node %d", node), reason)
	l.background.Go(func() { _ = l.checkAtomicity() }) // seal reuses the result, so the check overlaps the update
	l.mustUpdate(func(d *draft.Draft) { d.SetLiveState(node, cluster.NodeState_SEALING) })
}

// probe finds out whether a silent node has exited or still writes its log, and whether a node with a stalled
// log is cut off from storage.
func (l *leader) probe(view *cluster.View, key taskKey) error {
	node, before := view.GetNode(key.id), l.monitor.getHealth(key.id)
	if !node.IsLive() {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, lateThreshold)
	defer cancel()
	findSlot := func(slot uint64) error {
		_, err := l.Store.Head(ctx, layout.Slot.Name(node.Id, slot))
		return err
	}
	isGone, hasLogged := isRefused(l.ctx, l.pool, node.GetPeer()), false
	growthSlot := max(before.durableSlot, before.probedSlot) + minGrowthProbeDistance + uint64(before.slotRate*growthProbeTime.Seconds())
	switch {
	case isGone:
	case time.Since(before.heardAt) >= lateThreshold:
		hasLogged = findSlot(growthSlot) == nil
	case before.logStall >= stallThreshold:
		// A seal would not help if storage is slow with the stalled slot, which the seal must replace, or
		// if the node's later slots arrive.
		stalledErr := findSlot(before.durableSlot)
		isCutOff := (stalledErr == nil || errors.Is(stalledErr, objstore.ErrNotFound)) &&
			errors.Is(findSlot(before.durableSlot+stallProbeDistance), objstore.ErrNotFound)
		l.monitor.editHealth(node.Id, func(current *health) { current.isCutOff = isCutOff && current.durableSlot == before.durableSlot })
	}
	l.monitor.editHealth(node.Id, func(current *health) {
		if !current.heardAt.Equal(before.heardAt) {
			return
		}
		if current.isRefused = isGone; hasLogged {
			current.probedSlot, current.loggedAt = growthSlot, time.Now()
		}
	})
	return nil
}
