package main

import (
	"math"
	"sort"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/load"
)

const (
	// Every node has one core. When it is saturated, a request costs requestSeconds of it, varying by costNoise.
	requestSeconds = 80e-6
	costNoise      = 0.1
	// A node spends idleLoad without requests, and up to slotLoad on log writes, of which there are at most
	// slotRate a second. A request that finds it idle costs wakeRatio times its usual cost on top.
	idleLoad    = 0.02
	slotLoad    = 0.12
	slotRate    = 150
	wakeRatio   = 2
	sampleCount = 64
	// Ranges with fewer requests in a tick send no samples, which the tracker would discard.
	minSampledCount = 25
	// remoteCostRatio is the cost of an operation for another node, relative to a request.
	remoteCostRatio = 0.5
	// A request is delayed if it waits for delayThreshold. A node refuses what would wait for maxQueueDelay.
	delayThreshold = 50 * time.Millisecond
	maxQueueDelay  = 500 * time.Millisecond
	// speedCorrelation is that of a node's speed in consecutive ticks.
	speedCorrelation = 0.95
	// A node starts a compaction about every compactionInterval, which takes compactionLoad for compactionTime.
	compactionInterval = 10 * time.Second
	compactionTime     = 400 * time.Millisecond
	compactionLoad     = 0.25
	// Above busyUtilization, a real node needs hundreds of milliseconds to work off the queue of a flush.
	busyUtilization = 0.75
	// With trace.hasHandoffCosts, an intent costs its source intentCost, and a request costs a new node coldCostRatio times its
	// usual cost on top. That excess decays over coldRequestCount requests.
	intentCost       = 300 * time.Microsecond
	coldCostRatio    = 4
	coldRequestCount = 1500
	// See trace.stolenShare.
	stealInterval = 20 * time.Second
	stealTime     = 8 * time.Second
)

// node models the CPU and the queue of a compute node.
type node struct {
	// backlog is the work in the queue, in requests.
	backlog                       float64
	registeredAt, compactingUntil time.Time
	// slowdown is the logarithm of the factor by which requests cost more on this node now.
	slowdown float64
	hasShare bool
	// servedCount counts all requests so far.
	servedCount float64
	// The remaining fields describe the current tick.
	arrivalCount, remoteCount float64
	isBusy                    bool
	heartbeat                 *cluster.Heartbeat
}

// getUtilization returns the CPU share that a node uses for requestRate. The curve is fitted to nodes under the
// on-sale workload, and is not the one that the policy assumes.
func getUtilization(requestRate, cost float64) float64 {
	fixedLoad, load := idleLoad+slotLoad*(1-math.Exp(-requestRate/slotRate)), requestRate*cost
	return fixedLoad + (1-fixedLoad)*load*(1+wakeRatio)/(1+wakeRatio*load)
}

// findTargetRate returns the request rate at which the policy sees a node at targetUtilization.
func findTargetRate(targetUtilization float64) float64 {
	return float64(sort.Search(1/requestSeconds, func(rate int) bool {
		return load.RemoveOverhead(getUtilization(float64(rate), requestSeconds), 1, float64(rate)) >= targetUtilization
	}))
}

// serveArrivals completes the heartbeat, and returns the number of arrivals that were delayed or refused.
// cost is the elapsed time of a request, of which coreShare counts as CPU time.
func (n *node) serveArrivals(now time.Time, cost, coreShare float64, areRefusalsRetried bool) (delayedCount float64) {
	offered, capacity := n.arrivalCount+remoteCostRatio*n.remoteCount, tick.Seconds()/cost
	served := min(n.backlog+offered, capacity)
	refused := max(0, n.backlog+offered-served-maxQueueDelay.Seconds()/cost)
	n.backlog += offered - served
	n.servedCount += served
	if !areRefusalsRetried {
		n.backlog -= refused
	}
	servedRatio, queueDelay := served/max(offered, 1), min(time.Duration(n.backlog*cost*float64(time.Second)), maxQueueDelay)
	for _, partition := range n.heartbeat.Partitions {
		partition.OperationCount = uint64(math.Ceil(float64(partition.OperationCount) * servedRatio))
	}
	utilization := getUtilization(served/tick.Seconds(), cost)
	n.isBusy = utilization > busyUtilization
	if now.Before(n.compactingUntil) {
		utilization = min(1, utilization+compactionLoad)
	}
	n.heartbeat.CpuNanos = int64(coreShare * utilization * float64(tick))
	n.heartbeat.Requests = &cluster.RequestLoad{
		ArrivalCount: uint64(n.arrivalCount), RemoteArrivalCount: uint64(n.remoteCount),
		CompletedCount: uint64(n.arrivalCount * servedRatio), RefusedCount: uint64(refused), QueueDelayNanos: int64(queueDelay),
	}
	if queueDelay < delayThreshold {
		return 0
	}
	return n.arrivalCount + n.remoteCount
}
