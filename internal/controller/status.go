package controller

import (
	"cmp"
	"context"
	fmt "fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/gc"
	"spate/internal/controller/liveness"
	"spate/internal/controller/load"
)

const (
	decisionHistoryLength = 100
	loadHistoryLength     = 300
	hotKeyCount           = 10
	// rateSettlingTime is how long the moving averages of a new term, which start at 0, take to reach 95% of the rates.
	rateSettlingTime = 3 * rateWindow
	// maxPendingDuration is how long a range may be in transit before it counts as unserved.
	maxPendingDuration = 2 * time.Second
)

// reports holds what only Status needs.
type reports struct {
	startingNodeCount atomic.Uint32
	history           atomic.Pointer[gc.HistoryStatus]
	slowTime          slowTimeTotals

	mu          sync.Mutex
	decisions   []*Decision
	loadHistory []*LoadPoint
	// pendingSince holds, by range ID, when each range in transit was first seen so.
	pendingSince map[uint64]time.Time
}

func appendBounded[T any](items []T, item T, maxLength int) []T {
	return append(items[max(0, len(items)+1-maxLength):], item)
}

func (l *leader) recordDecision(action, reason string) {
	l.appendDecision(&Decision{Action: action, Reason: reason})
}

func (l *leader) recordFailure(node uint64, reason string) {
	l.appendDecision(&Decision{Action: fmt.Sprintf("seal node %d", node), Reason: reason, FailedNode: node})
}

func (l *leader) appendDecision(decision *Decision) {
	l.Logger.Info(decision.Action, "reason", decision.Reason)
	l.reports.mu.Lock()
	defer l.reports.mu.Unlock()
	decision.UnixNanos = time.Now().UnixNano()
	l.reports.decisions = appendBounded(l.reports.decisions, decision, decisionHistoryLength)
}

func (l *leader) getOfferedLoad(node *cluster.Node) float64 {
	l.trackerMu.Lock()
	defer l.trackerMu.Unlock()
	return l.tracker.GetLoad(node).Offered
}

// describeCacheShortage returns Status.CacheShortage.
func (l *leader) describeCacheShortage(view *cluster.View) string {
	l.trackerMu.Lock()
	defer l.trackerMu.Unlock()
	var total load.Cache
	for _, node := range view.Nodes {
		if node.IsLive() {
			total.Add(l.tracker.GetLoad(node).Cache)
		}
	}
	switch {
	case total.IsThrashing():
		return fmt.Sprintf("a request misses the full caches %.1f times", total.GetMissesPerRequest())
	case total.GetIndexShare() > 2*load.MaxIndexShare:
		return fmt.Sprintf("the indexes of the data files need %.0f%% of the caches", 100*total.GetIndexShare())
	}
	return ""
}

func (l *leader) describeNode(node *cluster.Node) *NodeStatus {
	status := &NodeStatus{Id: node.Id, State: node.State, Address: node.Address, Instance: node.Instance, Pid: node.Pid, Cores: node.Cores, Zone: node.Zone}
	if node.IsLive() {
		state := l.monitor.getHealth(node.Id)
		status.IsReady = l.monitor.isReady(node.Id)
		status.Load = l.getOfferedLoad(node)
		status.RequestRate = state.requestRate
		status.RefusalRate = state.refusalRate
		status.QueueDelayNanos = int64(state.queueDelay)
		status.MemoryBytes = state.memoryBytes
	}
	return status
}

func (l *leader) recordLoadPoint() {
	view := l.client.GetView()
	point := &LoadPoint{UnixNanos: time.Now().UnixNano(), PartitionCount: uint32(len(view.Ranges))}
	for _, node := range view.Nodes {
		if node.IsLive() {
			status := l.describeNode(node)
			point.NodeCount++
			point.Load += status.Load
			point.RequestRate += status.RequestRate
			point.RefusalRate += status.RefusalRate
		}
	}
	l.usage.observeUsage(usageSource{process: processKey{address: l.Address, pid: int64(os.Getpid())}}, cluster.NewUsage(l.Store))
	l.reports.slowTime.completePoint(point)
	if !l.usage.completePoint(point) || time.Since(l.electedAt) < rateSettlingTime {
		return // the history has a gap in place of rates that are too low
	}
	l.reports.mu.Lock()
	defer l.reports.mu.Unlock()
	l.reports.loadHistory = appendBounded(l.reports.loadHistory, point, loadHistoryLength)
}

func (l *leader) recordPendingRanges() {
	l.reports.mu.Lock()
	defer l.reports.mu.Unlock()
	pendingSince := map[uint64]time.Time{}
	for _, current := range l.client.GetView().Ranges {
		if current.IsPending() {
			pendingSince[current.Id] = cmp.Or(l.reports.pendingSince[current.Id], time.Now())
		}
	}
	l.reports.pendingSince = pendingSince
}

// countUnservedRanges returns Status.UnservedPartitionCount. It requires l.reports.mu.
func (l *leader) countUnservedRanges(view *cluster.View) (count uint32) {
	isUnreachable := map[uint64]bool{}
	l.monitor.updateDetector(func(detector *liveness.Detector) {
		for _, node := range view.Nodes {
			isUnreachable[node.Id] = detector.IsUnreachableForAllProxies(time.Now(), node.Id) || !detector.IsHealthy(time.Now(), node.Id)
		}
	})
	for _, current := range view.Ranges {
		since, wasPending := l.reports.pendingSince[current.Id]
		if isUnreachable[current.Owner] || current.IsPending() && wasPending && time.Since(since) >= maxPendingDuration {
			count++
		}
	}
	return count
}

func (m *monitor) listProcesses(processes map[processKey]processReport, isActive bool) (statuses []*ProcessStatus) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, report := range processes {
		statuses = append(statuses, &ProcessStatus{Address: key.address, Pid: key.pid, Host: key.host, Zone: report.zone, IsActive: isActive})
	}
	slices.SortFunc(statuses, func(a, b *ProcessStatus) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Address, b.Address), cmp.Compare(a.Pid, b.Pid))
	})
	return statuses
}

func (l *leader) describeHistory() *HistoryStatus {
	status := &HistoryStatus{PeriodNanos: int64(l.HistoryPeriod)}
	if reported := l.reports.history.Load(); reported != nil {
		status.ByteCount, status.ObjectCount = reported.ByteCount, reported.ObjectCount
		status.BranchCount, status.BranchByteCount = uint32(reported.BranchCount), reported.BranchByteCount
		if !reported.Start.IsZero() {
			status.StartUnixNanos = max(reported.Start.UnixNano(), time.Now().UnixNano()-status.PeriodNanos)
		}
	}
	return status
}

func (l *leader) getStatus(context.Context, *cluster.Empty) (*Status, error) {
	view := l.client.GetView()
	self := &ProcessStatus{Address: l.Address, Zone: l.Zone, Pid: int64(os.Getpid()), IsActive: true}
	status := &Status{
		Version: view.Version, Term: view.Term, PartitionCount: uint32(len(view.Ranges)), Counters: view.Counters,
		Controllers: append([]*ProcessStatus{self}, l.monitor.listProcesses(l.monitor.standbys, false)...),
		Proxies:     l.monitor.listProcesses(l.monitor.proxies, true),
		MinNodes:    uint32(l.Policy.MinNodes), MaxNodes: uint32(l.Policy.MaxNodes), PinnedNodeCount: view.PinnedNodeCount,
		StartingNodeCount: l.reports.startingNodeCount.Load(), Usage: l.usage.getTotal(), IsTermNew: time.Since(l.electedAt) < processTimeout,
	}
	status.CacheShortage = l.describeCacheShortage(view)
	status.ShortenedLogNodes = l.durableSlots.listShortenedLogs()
	status.NodeFloors = removeExpiredFloors(view.NodeFloors)
	status.History = l.describeHistory()
	for _, node := range view.Nodes {
		status.Nodes = append(status.Nodes, l.describeNode(node))
		if node.IsLive() && l.monitor.getHealth(node.Id).withheldShare > maxWithheldShare {
			status.StarvedNodes = append(status.StarvedNodes, node.Id)
		}
		l.monitor.updateDetector(func(detector *liveness.Detector) {
			if detector.HasEntryOutage(time.Now(), node.Id) {
				status.EntryOutageNodes = append(status.EntryOutageNodes, node.Id)
			}
		})
	}
	for _, current := range l.takeSnapshot(view.State).Ranges {
		if index, ok := cluster.SearchByID(view.Nodes, current.Owner); ok {
			status.Nodes[index].PartitionCount++
			status.Nodes[index].SizeBytes += max(current.SizeBytes, 0)
		}
		if current.IsBusy {
			status.BusyPartitionCount++
		}
	}
	l.reports.mu.Lock()
	defer l.reports.mu.Unlock()
	status.UnservedPartitionCount = l.countUnservedRanges(view)
	status.Decisions = slices.Clone(l.reports.decisions)
	status.LoadHistory = slices.Clone(l.reports.loadHistory)
	return status, nil
}

func (l *leader) listPartitions(context.Context, *cluster.Empty) (*PartitionList, error) {
	const hotPartitionCount = 16
	snapshot := l.takeSnapshot(l.client.GetView().State)
	list, ranges := &PartitionList{}, snapshot.Ranges
	for _, key := range snapshot.ListHotKeys(hotKeyCount) {
		list.HotKeys = append(list.HotKeys, &HotKey{Prefix: []byte(key.Prefix), Share: key.Share})
	}
	var loadedIndexes []int
	for index, current := range ranges {
		if current.Load > 0 {
			loadedIndexes = append(loadedIndexes, index)
		}
		list.Partitions = append(list.Partitions, &PartitionStatus{
			Range: current.Range, Load: current.Load, SizeBytes: current.SizeBytes, IsBusy: current.IsBusy,
		})
	}
	slices.SortFunc(loadedIndexes, func(a, b int) int { return cmp.Compare(list.Partitions[b].Load, list.Partitions[a].Load) })
	for _, index := range loadedIndexes[:min(len(loadedIndexes), hotPartitionCount)] {
		list.Partitions[index].HottestRoute, list.Partitions[index].HottestShare = ranges[index].FindHottestRoute(time.Now())
	}
	return list, nil
}
