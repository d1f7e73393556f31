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
	// A burst is signaled once it has minBurstRouteCount requests and has lasted minBurstDuration.
	minBurstRouteCount = 48
	maxBurstRouteCount = 768
	minBurstDuration   = 8 * time.Millisecond
)

// burstDetector notices from arrivals that a range has become hot. CPU time and queue delay show that about
// 100 ms later, because the first requests wait for storage. See journal/hot-shift.md.
type burstDetector struct {
	mu     sync.Mutex
	ranges map[uint64]*arrivals
	// count and meanCount are the sums over ranges.
	count, meanCount float64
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
	if a.isSignaled || a.burstCount < minBurstRouteCount || time.Since(a.startedAt) < minBurstDuration {
		return false
	}
	a.isSignaled = true
	return true
}

func (a *arrivals) hasMeasurableBurst() bool {
	return a.burstCount >= burstSlack && time.Since(a.startedAt) >= minBurstDuration
}

// takeBursts returns the bursts since the previous call.
func (d *burstDetector) takeBursts() (bursts []*cluster.Burst) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count, d.meanCount = 0, 0
	// The ranges of a show that was split earlier become hot together, and the first to signal ends the count of all.
	totalCount := 0
	for _, a := range d.ranges {
		if a.hasMeasurableBurst() {
			totalCount += a.burstCount
		}
	}
	for id, a := range d.ranges {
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
