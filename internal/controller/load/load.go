// Package load estimates the load of a compute node from its heartbeats. Load is the number of CPU cores that the work
// would take on a saturated node. See journal/decisions/demand-estimate.md.
package load

import (
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
)

const (
	// SlowTimeConstant is that of the moving averages of loads.
	SlowTimeConstant = 2 * time.Second
	// FastTimeConstant applies to values that are known to be changing.
	FastTimeConstant = 300 * time.Millisecond
	// AssumedRequestCost is the load of a request until nodes are busy enough to measure it. It is that of a short
	// transaction on cold caches.
	AssumedRequestCost = 150 * time.Microsecond
	// MaxUnitCost bounds the load of a request or an operation. CPU time beyond it is background work.
	MaxUnitCost = 2 * time.Millisecond

	// An otherwise idle node spends up to maxIdleOverhead cores, and half of MaxUnitCost per request, on log
	// writes, packets and wake-ups.
	maxIdleOverhead = 0.15
	// A node has a queue if it refuses requests or delays them for saturatedQueueDelay. It is saturated if it has had one for
	// most of FastTimeConstant, while using saturatedUtilization of its cores. Below that, requests wait for locks or storage.
	saturatedQueueDelay  = 10 * time.Millisecond
	saturatedUtilization = 0.6
	// minUsableCores is what any workload can use of a larger node. Above that, a mutex may be the limit.
	minUsableCores = 2
	longQueueDelay = 40 * time.Millisecond
	stealMemory    = 8 * time.Second
)

// RemoveOverhead returns the cores that requestRate would take on a saturated node, given that it takes
// usedCores now.
//
// A busier node puts more requests into each log write, packet and wake-up, so CPU time is concave in the
// request rate: a node at half of its core serves about a fifth of what it can. The overhead is taken to be
// the idle share of the CPU time, unless there are too few requests to cause that much. Whatever the
// workload, the estimate reaches the node's cores when its CPU time does.
func RemoveOverhead(usedCores, cores, requestRate float64) float64 {
	idleShare := max(0, 1-usedCores/cores)
	return usedCores - idleShare*min(usedCores, maxIdleOverhead+requestRate*MaxUnitCost.Seconds()/2)
}

// unitCost holds the moving averages of a load and of the rate of the events that cause it. They change more slowly than
// other averages, so that a flush, a compaction or a stall of the machine does not make a node's ranges look hot.
type unitCost struct{ load, rate float64 }

func (c *unitCost) observeLoad(load, rate float64, interval time.Duration) {
	decay.UpdateAverage(&c.load, load, interval, 2*SlowTimeConstant)
	decay.UpdateAverage(&c.rate, rate, interval, 2*SlowTimeConstant)
}

// Node is the load of one node. Only Cores must be set before the first call to Observe.
type Node struct {
	Cores      float64
	ReportedAt time.Time
	// Served is the load that the node completed in its latest report, and Unserved that of the further arrivals.
	Served, Unserved float64
	// Waiting is Unserved, or more if a queue shows that clients with a full connection pool would send more.
	Waiting float64
	// Offered is the average of Served plus Waiting. It includes work that belongs to no range.
	Offered float64
	// ArrivalRate and CompletionRate cover about one heartbeat interval.
	ArrivalRate, CompletionRate float64
	HasQueue, IsSaturated       bool
	// BackloggedAt is when a queue had last been there for most of FastTimeConstant.
	BackloggedAt time.Time
	// HasLongQueue reports a queue that has lasted for about two reports, and delays requests for longQueueDelay.
	HasLongQueue bool
	// IsRefusing describes the latest report.
	IsRefusing bool
	// StolenShare is that of the heartbeats. It rises within a second, and falls with the time constant stealMemory.
	StolenShare float64
	// LostShare is the part of Cores that the allocator does not count.
	LostShare float64
	Cache     Cache

	operationCost, arrivalCost unitCost
	// queuedShare and usedCores are fast averages of the time with a queue and of the CPU time.
	queuedShare, usedCores float64
	recentStolenShare      float64
}

// GetOperationCost returns the load of one operation per second on a range.
func (n *Node) GetOperationCost() float64 {
	return min(n.operationCost.load/max(n.operationCost.rate, 1), MaxUnitCost.Seconds())
}

// GetArrivalCost returns the load of one request per second. It tends to AssumedRequestCost on a node with so few requests
// that its CPU time could be background work.
func (n *Node) GetArrivalCost() float64 {
	assumedRate := 1 / MaxUnitCost.Seconds()
	return (n.arrivalCost.load + assumedRate*AssumedRequestCost.Seconds()) / (n.arrivalCost.rate + assumedRate)
}

// updateSaturation returns the cores that the node can use.
func (n *Node) updateSaturation(interval time.Duration, usedCores float64) (usableCores float64) {
	var queued float64
	if n.HasQueue {
		queued = 1
	}
	decay.UpdateAverage(&n.queuedShare, queued, interval, FastTimeConstant)
	decay.UpdateAverage(&n.usedCores, usedCores, interval, FastTimeConstant)
	isBacklogged := n.queuedShare > saturatedUtilization
	if isBacklogged {
		n.BackloggedAt = n.ReportedAt
	}
	usableCores = min(n.Cores, max(n.usedCores, minUsableCores))
	n.IsSaturated = isBacklogged && n.usedCores >= saturatedUtilization*usableCores*(1-n.recentStolenShare/2)
	if n.IsSaturated {
		return usableCores
	}
	return n.Cores
}

// Observe records a heartbeat with a positive interval.
func (n *Node) Observe(now time.Time, heartbeat *cluster.Heartbeat) {
	interval, requests := time.Duration(heartbeat.IntervalNanos), heartbeat.Requests
	arrivalRate := float64(requests.GetArrivalCount()) / interval.Seconds()
	remoteRate := float64(requests.GetRemoteArrivalCount()) / interval.Seconds()
	completionRate := float64(requests.GetCompletedCount()) / interval.Seconds()
	queueDelay := time.Duration(requests.GetQueueDelayNanos())
	// CPU time is accounted in ticks, so a short interval can show more than the node has.
	usedCores := min(time.Duration(max(heartbeat.CpuNanos, 0)).Seconds()/interval.Seconds(), n.Cores)
	if n.ReportedAt.IsZero() {
		n.ArrivalRate = arrivalRate
		n.CompletionRate = completionRate
	}
	n.ReportedAt = now
	n.IsRefusing = requests.GetRefusedCount() > 0
	n.HasQueue = n.IsRefusing || queueDelay >= saturatedQueueDelay
	n.Cache.observeReport(heartbeat.Cache, completionRate, interval)
	decay.UpdateAverage(&n.recentStolenShare, float64(heartbeat.StolenShare), interval, SlowTimeConstant/2)
	decay.UpdateAverage(&n.StolenShare, n.recentStolenShare, interval, stealMemory)
	n.StolenShare = max(n.StolenShare, n.recentStolenShare)
	usableCores := n.updateSaturation(interval, usedCores)
	n.HasLongQueue = queueDelay >= longQueueDelay && n.queuedShare > 2*saturatedUtilization/3
	n.Served = RemoveOverhead(min(usedCores, usableCores), usableCores, completionRate+remoteRate) * n.Cores / usableCores
	n.Unserved, n.Waiting = 0, 0
	if n.IsSaturated {
		// The cost may date from a time with few requests. No arrival costs more than a completed request does now.
		arriving := min(n.GetArrivalCost()*(arrivalRate+remoteRate), n.Served*arrivalRate/max(completionRate, 1))
		n.Unserved = max(0, arriving-n.Served)
		n.Waiting = max(n.Unserved, n.Served*min(queueDelay.Seconds()/FastTimeConstant.Seconds(), 1))
	}
	if !n.HasQueue {
		n.arrivalCost.observeLoad(min(n.Served, (arrivalRate+remoteRate)*MaxUnitCost.Seconds()), arrivalRate+remoteRate, interval)
	}
	var operationCount uint64
	for _, partition := range heartbeat.Partitions {
		operationCount += partition.OperationCount
	}
	n.operationCost.observeLoad(n.Served, float64(operationCount)/interval.Seconds(), interval)
	decay.UpdateAverage(&n.Offered, n.Served+n.Waiting, interval, SlowTimeConstant)
	weight := min(1, interval.Seconds()/cluster.HeartbeatInterval.Seconds())
	n.ArrivalRate += (arrivalRate - n.ArrivalRate) * weight
	n.CompletionRate += (completionRate - n.CompletionRate) * weight
}
