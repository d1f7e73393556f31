package policy

import (
	"math"
	"time"

	"spate/internal/cluster"
)

const (
	// An otherwise idle node spends up to maxIdleOverhead cores, and maxRequestOverhead per request, on log
	// writes, packets and wake-ups.
	maxIdleOverhead    = 0.15
	maxRequestOverhead = time.Millisecond
	// CPU time above maxOperationCost per operation is background work, which does not grow with the request rate.
	maxOperationCost = 2 * time.Millisecond
	// A node has a queue if it refuses requests or delays them for saturatedQueueDelay. It is saturated if it has had one for
	// most of fastTimeConstant, while using saturatedUtilization of its cores. Below that, requests wait for locks or storage.
	saturatedQueueDelay  = 10 * time.Millisecond
	saturatedUtilization = 0.6
	// minUsableCores is what any workload can use of a larger node. Above that, the engine's mutex may be the limit.
	minUsableCores = 2
	// Loads are averaged over slowTimeConstant, and over fastTimeConstant while they are known to be changing.
	slowTimeConstant = 2 * time.Second
	fastTimeConstant = 300 * time.Millisecond
	// Costs change more slowly than rates, so that a flush or a compaction does not make the ranges look hot.
	costTimeConstant = 2 * slowTimeConstant
)

// getSmoothing returns the weight in a moving average of a value that held for elapsed.
func getSmoothing(elapsed, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-max(elapsed, 0).Seconds()/timeConstant.Seconds())
}

// RemoveOverhead returns the cores that requestRate would take on a saturated node, given that it takes
// usedCores now.
//
// A busier node puts more requests into each log write, packet and wake-up, so CPU time is concave in the
// request rate: a node at half of its core serves about a fifth of what it can. The overhead is taken to be
// the idle share of the CPU time, unless there are too few requests to cause that much. Whatever the
// workload, the estimate reaches the node's cores when its CPU time does. See journal/demand-estimate.md.
func RemoveOverhead(usedCores, cores, requestRate float64) float64 {
	idleShare := max(0, 1-usedCores/cores)
	return usedCores - idleShare*min(usedCores, maxIdleOverhead+requestRate*maxRequestOverhead.Seconds())
}

// unitCost is a moving average of the load per event and second.
type unitCost struct{ load, rate float64 }

func (c *unitCost) observe(load, rate, smoothing float64) {
	c.load += (load - c.load) * smoothing
	c.rate += (rate - c.rate) * smoothing
}

func (c *unitCost) getSeconds() float64 {
	return min(c.load/max(c.rate, 1), maxOperationCost.Seconds())
}

type nodeHistory struct {
	cores                float64
	joinedAt, reportedAt time.Time
	// served and unserved are the load that the node completed and left waiting in its latest report.
	served, unserved float64
	// offered is the average of their sum. It includes work that belongs to no range.
	offered float64
	// arrivalRate and completionRate cover about one heartbeat interval.
	arrivalRate, completionRate float64
	operationCost, arrivalCost  unitCost
	// queuedShare and usedCores are fast averages of the time with a queue and of the CPU time.
	queuedShare, usedCores float64
	hasQueue, isSaturated  bool
	// backloggedAt is when a queue had last been there for most of fastTimeConstant.
	backloggedAt time.Time
	// transferredAt is when the node last gave up or took a range.
	transferredAt time.Time
}

// updateSaturation returns the cores that the node can use.
func (h *nodeHistory) updateSaturation(interval time.Duration, usedCores float64) (usableCores float64) {
	smoothing := getSmoothing(interval, fastTimeConstant)
	h.usedCores += (usedCores - h.usedCores) * smoothing
	h.queuedShare *= 1 - smoothing
	if h.hasQueue {
		h.queuedShare += smoothing
	}
	isBacklogged := h.queuedShare > saturatedUtilization
	if isBacklogged {
		h.backloggedAt = h.reportedAt
	}
	usableCores = min(h.cores, max(h.usedCores, minUsableCores))
	h.isSaturated = isBacklogged && h.usedCores >= saturatedUtilization*usableCores
	if h.isSaturated {
		return usableCores
	}
	return h.cores
}

// observe records a heartbeat with a positive interval.
func (h *nodeHistory) observe(now time.Time, heartbeat *cluster.Heartbeat, operationCount float64) {
	interval, requests := time.Duration(heartbeat.IntervalNanos), heartbeat.Requests
	arrivalRate := float64(requests.GetArrivalCount()) / interval.Seconds()
	remoteRate := float64(requests.GetRemoteArrivalCount()) / interval.Seconds()
	completionRate := float64(requests.GetCompletedCount()) / interval.Seconds()
	queueDelay := time.Duration(requests.GetQueueDelayNanos())
	// CPU time is accounted in ticks, so a short interval can show more than the node has.
	usedCores := min(time.Duration(max(heartbeat.CpuNanos, 0)).Seconds()/interval.Seconds(), h.cores)
	h.reportedAt = now
	h.hasQueue = requests.GetRefusedCount() > 0 || queueDelay >= saturatedQueueDelay
	usableCores := h.updateSaturation(interval, usedCores)
	usedCores = min(usedCores, usableCores)
	h.served = RemoveOverhead(usedCores, usableCores, completionRate+remoteRate) * h.cores / usableCores
	h.unserved = 0
	costSmoothing := getSmoothing(interval, costTimeConstant)
	if h.isSaturated {
		costSmoothing = getSmoothing(interval, fastTimeConstant)
		// Clients with a full connection pool wait in the queue instead of sending more.
		hidden := h.served * min(queueDelay.Seconds()/fastTimeConstant.Seconds(), 1)
		h.unserved = max(hidden, h.arrivalCost.getSeconds()*(arrivalRate+remoteRate)-h.served)
		// The cost may date from a time with few requests. No arrival costs more than a completed request does now.
		h.unserved = min(h.unserved, max(hidden, h.served*(arrivalRate/max(completionRate, 1)-1)))
	} else {
		h.arrivalCost.observe(h.served, arrivalRate+remoteRate, costSmoothing)
	}
	h.operationCost.observe(h.served, operationCount/interval.Seconds(), costSmoothing)
	h.offered += (h.served + h.unserved - h.offered) * getSmoothing(interval, slowTimeConstant)
	rateSmoothing := min(1, interval.Seconds()/cluster.HeartbeatInterval.Seconds())
	h.arrivalRate += (arrivalRate - h.arrivalRate) * rateSmoothing
	h.completionRate += (completionRate - h.completionRate) * rateSmoothing
}
