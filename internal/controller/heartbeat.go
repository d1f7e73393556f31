package controller

import (
	"context"
	"fmt"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/layout"
	"spate/internal/rpc"
)

// growthProbeDistance is more slots than a node writes in one heartbeat interval, plus those in flight.
const growthProbeDistance = 48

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
		signal(l.alarm)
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
	l.mustUpdate(func(d *draft.Draft) { d.SetLiveState(node, cluster.NodeState_SEALING) })
}

// probe finds out whether a silent node has exited, or still writes its log.
func (l *leader) probe(view *cluster.View, key taskKey) error {
	node, before := view.GetNode(key.id), l.monitor.getHealth(key.id)
	if !node.IsLive() {
		return nil
	}
	isGone, isLogGrowing := isRefused(l.ctx, l.pool, node.GetPeer()), before.isLogGrowing
	if !isGone && !isLogGrowing && time.Since(before.heardAt) >= lateThreshold {
		ctx, cancel := context.WithTimeout(l.ctx, lateThreshold)
		_, err := l.Store.Head(ctx, layout.Slot.Name(node.Id, before.durableSlot+growthProbeDistance))
		cancel()
		isLogGrowing = err == nil
	}
	l.monitor.editHealth(node.Id, func(current *health) {
		if current.heardAt.Equal(before.heardAt) {
			current.isRefused, current.isLogGrowing = isGone, isLogGrowing
		}
	})
	return nil
}
