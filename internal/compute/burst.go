package compute

import (
	"bytes"
	"sync"
	"time"

	"spate/internal/cluster"
)

const (
	// A burst begins when a range has received burstRatio times its mean count of requests since the last
	// report, and burstSlack more. meanCountWeight is the weight of one report in that mean count.
	burstRatio      = 4
	burstSlack      = 8
	meanCountWeight = 0.125
	// A burst is signaled once it has minBurstRouteCount requests and has lasted minBurstDuration. Until maxSamplingDuration it
	// also needs routesPerNode requests for each node of the cluster, so that one split gives even subranges.
	minBurstRouteCount  = 48
	maxBurstRouteCount  = 768
	routesPerNode       = 12
	minBurstDuration    = 8 * time.Millisecond
	maxSamplingDuration = 30 * time.Millisecond
)

// burstDetector notices from arrivals that a range has become hot. CPU time and queue delay show that about
// 100 ms later, because the first requests wait for storage. See journal/decisions/hot-shift.md.
type burstDetector struct {
	mu     sync.Mutex
	ranges map[uint64]*arrivals
	// count and meanCount are the sums over ranges.
	count, meanCount float64
	// sampleSize is the number of requests at which a burst is signaled before maxSamplingDuration.
	sampleSize int
}

func (d *burstDetector) setNodeCount(nodeCount int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sampleSize = min(routesPerNode*nodeCount, maxBurstRouteCount)
}

// arrivals describes the requests for one range since the last report.
type arrivals struct {
	count, meanCount float64
	// The other fields describe the requests of a burst.
	burstCount int
	startedAt  time.Time
	routes     [][]byte
	isSignaled bool
}

// countArrival reports whether this request makes a burst ready to be reported.
func (d *burstDetector) countArrival(rangeID uint64, route []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	a := d.ranges[rangeID]
	if a == nil {
		a = &arrivals{}
		d.ranges[rangeID] = a
	}
	a.count++
	d.count++
	// After a stall of a proxy or a client, the requests for all ranges arrive together.
	otherGrowth := max(1, (d.count-a.count)/max(d.meanCount-a.meanCount, burstSlack))
	if a.count <= burstRatio*otherGrowth*a.meanCount+burstSlack {
		return false
	}
	a.burstCount++
	if a.burstCount == 1 {
		a.startedAt = time.Now()
	}
	if len(a.routes) < maxBurstRouteCount {
		a.routes = append(a.routes, bytes.Clone(route))
	}
	if a.isSignaled || a.burstCount < minBurstRouteCount || !a.hasMeasurableBurst() || a.burstCount < d.sampleSize && a.isSampling() {
		return false
	}
	a.isSignaled = true
	return true
}

func (a *arrivals) hasMeasurableBurst() bool {
	return a.burstCount >= burstSlack && time.Since(a.startedAt) >= minBurstDuration
}

func (a *arrivals) isSampling() bool {
	return a.burstCount > 0 && time.Since(a.startedAt) < maxSamplingDuration
}

// takeBursts returns the bursts since the previous call. Unless one has been signaled, those that have just begun continue.
func (d *burstDetector) takeBursts() (bursts []*cluster.Burst) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count, d.meanCount = 0, 0
	// The ranges of a show that was split earlier become hot together, and the first to signal ends the count of all.
	totalCount, isSignaled := 0, false
	for _, a := range d.ranges {
		isSignaled = isSignaled || a.isSignaled
		if a.hasMeasurableBurst() {
			totalCount += a.burstCount
		}
	}
	for id, a := range d.ranges {
		if !isSignaled && a.isSampling() {
			d.count += a.count
			d.meanCount += a.meanCount
			continue
		}
		if totalCount >= minBurstRouteCount && a.hasMeasurableBurst() {
			bursts = append(bursts, &cluster.Burst{RangeId: id, RequestRate: float64(a.burstCount) / time.Since(a.startedAt).Seconds(), Routes: a.routes})
		}
		*a = arrivals{meanCount: a.meanCount + (a.count-a.meanCount)*meanCountWeight}
		if a.meanCount < meanCountWeight/2 {
			delete(d.ranges, id)
		}
		d.meanCount += a.meanCount
	}
	return bursts
}
