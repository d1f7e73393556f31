package policy

import (
	"time"

	"spate/internal/cluster"
)

const (
	// An otherwise idle node spends up to maxIdleOverhead cores, and maxRequestOverhead per request, on log
	// writes, packets and wake-ups.
	maxIdleOverhead    = 0.15
	maxRequestOverhead = time.Millisecond
	// A node is saturated if it refuses requests or queues them for saturatedQueueDelay, while using at
	// least saturatedUtilization of its cores. Below that, the cause is not one that more CPU removes.
	saturatedQueueDelay  = 10 * time.Millisecond
	saturatedUtilization = 0.4
	// Saturation for less than backlogTime may be the backlog after a stall. After that, a queue of
	// doublingQueueDelay or more counts as twice the served load.
	backlogTime        = 600 * time.Millisecond
	doublingQueueDelay = 200 * time.Millisecond
	// maxOfferedRatio bounds offered load relative to served load, because refused clients retry.
	maxOfferedRatio = 4
)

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

// observeLoad returns the load that the node served, and the further load that it would have had to serve to
// complete every request in time. It updates h.saturatedSince.
func (h *nodeHistory) observeLoad(now time.Time, heartbeat *cluster.Heartbeat) (served, unserved float64) {
	interval, requests := time.Duration(heartbeat.IntervalNanos).Seconds(), heartbeat.Requests
	// CPU time is accounted in ticks, so a short interval can show more than the node has.
	usedCores := min(time.Duration(max(heartbeat.CpuNanos, 0)).Seconds()/interval, 1.25*h.cores)
	served = RemoveOverhead(usedCores, h.cores, float64(requests.GetCompletedCount())/interval)
	queueDelay := time.Duration(requests.GetQueueDelayNanos())
	if usedCores < saturatedUtilization*h.cores || (requests.GetRefusedCount() == 0 && queueDelay < saturatedQueueDelay) {
		h.saturatedSince = time.Time{}
		return served, 0
	}
	if h.saturatedSince.IsZero() {
		h.saturatedSince = now
	}
	ratio := 1 + float64(requests.GetRefusedCount())/float64(max(requests.GetCompletedCount(), 1))
	// A standing queue hides demand, because clients wait in it instead of sending more. The requests of a
	// backlog that drains are counted when they are served.
	if now.Sub(h.saturatedSince) >= backlogTime {
		ratio *= 1 + min(queueDelay.Seconds()/doublingQueueDelay.Seconds(), 1)
	}
	return served, served * (min(ratio, maxOfferedRatio) - 1)
}
