package controller

import (
	"maps"
	"sync"
	"time"

	"spate/internal/base/latency"
	"spate/internal/cluster"
)

const (
	// usageRetention is how long a silent process can return without its totals being counted again.
	usageRetention = time.Hour
	// latencyWindowPoints is the number of load points over which latency quantiles are taken.
	latencyWindowPoints = 5
	maxPointInterval    = 3 * time.Second
)

// usageSource identifies a compute node by its ID, or else a process.
type usageSource struct {
	node    uint64
	process processKey
}

type usageSample struct {
	usage *cluster.Usage
	time  time.Time
}

// usageTotals adds up the totals that heartbeats carry, and keeps those of processes that have ended.
type usageTotals struct {
	mu     sync.Mutex
	total  cluster.Usage
	latest map[usageSource]usageSample
	// window holds the total at each recent load point.
	window []usageSample
}

func (u *usageTotals) observe(source usageSource, usage *cluster.Usage) {
	if usage == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.latest == nil {
		u.latest = map[usageSource]usageSample{}
	}
	u.total.AddIncrease(u.latest[source].usage, usage)
	u.latest[source] = usageSample{usage, time.Now()}
}

func (u *usageTotals) getTotal() *cluster.Usage {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.total.CloneVT()
}

// completePoint sets the storage request rates and the latency quantiles of the next load point.
func (u *usageTotals) completePoint(point *LoadPoint) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(u.latest, func(_ usageSource, sample usageSample) bool { return now.Sub(sample.time) > usageRetention })
	if len(u.window) == 0 && len(u.latest) <= 1 {
		return // the first heartbeats of a term carry totals from before it
	}
	if len(u.window) > 0 && now.Sub(u.window[len(u.window)-1].time) > maxPointInterval {
		u.window = nil
		return // this process was paused, and the heartbeats of that time have yet to be counted
	}
	if len(u.window) > 0 {
		last, sinceLast, inWindow := u.window[len(u.window)-1], &cluster.Usage{}, &cluster.Usage{}
		sinceLast.AddIncrease(last.usage, &u.total)
		for _, count := range sinceLast.StorageRequests {
			point.StorageRequestRates = append(point.StorageRequestRates, float32(float64(count)/now.Sub(last.time).Seconds()))
		}
		point.ErrorRate = float64(sinceLast.ClientErrors) / now.Sub(last.time).Seconds()
		inWindow.AddIncrease(u.window[0].usage, &u.total)
		point.P50Nanos = int64(latency.EstimateQuantile(inWindow.LatencyCounts, 0.5))
		point.P99Nanos = int64(latency.EstimateQuantile(inWindow.LatencyCounts, 0.99))
	}
	u.window = appendBounded(u.window, usageSample{u.total.CloneVT(), now}, latencyWindowPoints)
}
