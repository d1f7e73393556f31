package compute

import (
	"bytes"
	"sync"
	"time"

	"spate/internal/cluster"
)

const (
	// A burst begins when a range has received burstRatio times its usual count of requests since the last
	// report, and burstSlack more. usualCountWeight is the weight of one report in that usual count.
	burstRatio       = 4
	burstSlack       = 8
	usualCountWeight = 0.125
	// A burst is reported once it has minBurstRouteCount requests and has lasted minBurstDuration.
	minBurstRouteCount = 48
	maxBurstRouteCount = 768
	minBurstDuration   = 8 * time.Millisecond
)

// burstDetector notices from arrivals that a range has become hot. CPU time and queue delay show that about
// 100 ms later, because the first requests wait for storage. See journal/hot-shift.md.
type burstDetector struct {
	mu     sync.Mutex
	ranges map[uint64]*arrivals
	// count and usualCount are the sums over ranges.
	count, usualCount float64
}

// arrivals describes the requests for one range since the last report.
type arrivals struct {
	count, usualCount float64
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
	a.count, d.count = a.count+1, d.count+1
	// After a stall of a proxy or a client, the requests for all ranges arrive together.
	otherGrowth := max(1, (d.count-a.count)/max(d.usualCount-a.usualCount, burstSlack))
	if a.count <= burstRatio*otherGrowth*a.usualCount+burstSlack {
		return false
	}
	if a.burstCount++; a.burstCount == 1 {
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

// takeBursts returns the bursts since the previous call.
func (d *burstDetector) takeBursts() (bursts []*cluster.Burst) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count, d.usualCount = 0, 0
	for id, a := range d.ranges {
		if a.isSignaled {
			bursts = append(bursts, &cluster.Burst{RangeId: id, RequestRate: float64(a.burstCount) / time.Since(a.startedAt).Seconds(), Routes: a.routes})
		}
		if *a = (arrivals{usualCount: a.usualCount + (a.count-a.usualCount)*usualCountWeight}); a.usualCount < usualCountWeight/2 {
			delete(d.ranges, id)
		}
		d.usualCount += a.usualCount
	}
	return bursts
}
