package controller

import (
	"fmt"
	"time"

	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/controller/liveness"
	"spate/internal/rpc"
)

// loadReportQueueLength covers several seconds of the heartbeats of 1,000 nodes.
const loadReportQueueLength = 1 << 15

// loadReport is a heartbeat on its way to the balancer.
type loadReport struct {
	receivedAt time.Time
	node       *cluster.Node
	heartbeat  *cluster.Heartbeat
}

// handleHeartbeat responds without the balancer's lock, which a snapshot of a large cluster holds for long.
func (l *leader) handleHeartbeat(request rpc.Request, heartbeat *cluster.Heartbeat) {
	view, now := l.client.GetView(), time.Now()
	node := view.GetNode(heartbeat.Node)
	l.durableSlots.observeCounts(heartbeat.PeerDurableSlots)
	if view.IsFenced(heartbeat.Node) {
		l.durableSlots.observeCounts(map[uint64]uint64{heartbeat.Node: heartbeat.DurableSlot})
		request.Reply(&cluster.HeartbeatResponse{IsFenced: true})
		return
	} else if node == nil {
		request.Fail(fmt.Errorf("node %d has not registered", heartbeat.Node))
		return
	}
	response := l.monitor.observeHeartbeat(now, request.Conn, heartbeat)
	if !response.NeedsSlot && l.getStorageStall() >= storageTimeout { // proxies observe an outage from the sentinels' writes
		_, response.NeedsSlot = cluster.SearchByID(view.ListSentinels(), node.Id)
	}
	request.Reply(response)
	select {
	case l.loadReports <- loadReport{now, node, heartbeat}:
	case <-l.ctx.Done():
	}
}

// runLoadReports passes heartbeats to the balancer and to the usage totals.
func (l *leader) runLoadReports() {
	for {
		select {
		case report := <-l.loadReports:
			l.observeLoad(report.receivedAt, report.node, report.heartbeat)
		case <-l.ctx.Done():
			return
		}
	}
}

func (l *leader) observeLoad(now time.Time, node *cluster.Node, heartbeat *cluster.Heartbeat) {
	// The balancer plans a node's share when it sees its first heartbeat, so it sees none until the node can receive.
	hasJoined := len(heartbeat.Partitions) > 0 || heartbeat.IsReady && l.monitor.isHealthy(node.Id)
	l.trackerMu.Lock()
	hasJoined = hasJoined || !l.tracker.GetLoad(node).ReportedAt.IsZero()
	isAlarmed := hasJoined && l.tracker.Observe(now, node, heartbeat)
	l.trackerMu.Unlock()
	l.monitor.setAlarmed(node.Id, isAlarmed)
	if isAlarmed {
		wakeup.Send(l.alarm)
	}
	l.usage.observeUsage(usageSource{node: heartbeat.Node}, heartbeat.Usage)
}

func (l *leader) handleProxyHeartbeat(request rpc.Request, heartbeat *cluster.ProxyHeartbeat) {
	key := processKey{heartbeat.Address, heartbeat.Pid, heartbeat.Host}
	l.proxyRegistry.ObserveHeartbeat(request.Conn, heartbeat.ProxyId)
	l.monitor.observeProxy(key, heartbeat, heartbeat.Host == l.HostName)
	l.reports.slowTime.addReports(heartbeat.SlowTimes)
	l.usage.observeUsage(usageSource{process: key}, heartbeat.Usage)
	l.durableSlots.observeCounts(heartbeat.DurableSlots)
	request.Reply(nil)
}

func (l *leader) handleStandbyHeartbeat(request rpc.Request, heartbeat *StandbyHeartbeat) {
	key := processKey{address: heartbeat.Address, pid: heartbeat.Pid}
	l.monitor.observeStandby(key, heartbeat.Zone)
	l.standbyWitness.observeStandby(heartbeat.Witness, heartbeat.Zone != l.Zone)
	l.usage.observeUsage(usageSource{process: key}, heartbeat.Usage)
	response := &StandbyResponse{DemandHistory: l.demandHistory.Load().Encode(time.Now()), Usage: l.usage.takeSnapshot()}
	if loads := l.sharedLoads.Load(); loads != nil {
		response.RangeIds, response.RangeLoads = loads.IDs, loads.Loads
	}
	response.StorageStallNanos = int64(l.getStorageStall())
	l.monitor.updateDetector(func(detector *liveness.Detector) {
		response.IsIsolated = detector.IsIsolated() || detector.HasLostProxies()
	})
	request.Reply(response)
}

func (l *leader) shareRangeLoads() {
	l.trackerMu.Lock()
	defer l.trackerMu.Unlock()
	l.sharedLoads.Store(new(l.tracker.GetRangeLoads(time.Now())))
}

// detectFailures never blocks, because a late tick counts as a pause of the controller.
func (l *leader) detectFailures() {
	view := l.client.GetView()
	found := l.monitor.checkNodes(time.Now(), view)
	for _, failure := range found.failures {
		if !failure.HasExited {
			l.reportFaultyInstance(view.GetNode(failure.Node).Instance)
		}
		if failure.CanDrain {
			l.background.Go(func() { l.recordDecision(fmt.Sprintf("replace node %d", failure.Node), failure.Reason) })
		} else {
			l.background.Go(func() { l.fenceNode(failure.Node, failure.Reason) })
		}
	}
	for _, probe := range found.probes {
		l.background.Go(func() { l.probeLog(probe) })
	}
	for _, id := range found.disconnected {
		l.startTask(taskKey{kind: probeTask, id: id}, l.probeListener)
	}
}

// fenceNode marks a live node SEALING, unless a storage stall has made reason obsolete. The reconciler does the rest.
func (l *leader) fenceNode(node uint64, reason string) {
	l.recordFailure(node, reason)
	l.background.Go(func() { _ = l.checkAtomicity() }) // seal reuses the result, so the check overlaps the update
	decidedAt := time.Now()
	l.mustUpdate(func(d *draft.Draft) {
		isWithdrawn := false
		if time.Since(decidedAt) >= storageTimeout {
			l.monitor.updateDetector(func(detector *liveness.Detector) { isWithdrawn = detector.WithdrawFailure(time.Now(), node) })
		}
		if isWithdrawn {
			l.recordDecision(fmt.Sprintf("keep node %d", node), "storage has delayed its seal, and it sends heartbeats")
		} else {
			d.SetLiveState(node, cluster.NodeState_SEALING)
		}
	})
}
