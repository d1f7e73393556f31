package controller

import (
	"context"
	"maps"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/latency"
	"spate/internal/cluster"
)

const (
	// usageRetention is how long an unresponsive process can return without its totals being counted again.
	usageRetention = time.Hour
	// latencyWindowPoints is the number of load points over which latency quantiles are taken.
	latencyWindowPoints = 5
	maxPointInterval    = 3 * time.Second
)

// usageName is the object that holds a UsageSnapshot for a controller that has no predecessor to copy one from.
const usageName = "cluster/usage"

// loadUsage leaves the totals at 0 if they cannot be read, because a controller must start without them too.
func (p *process) loadUsage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	snapshot := &UsageSnapshot{}
	if cluster.ReadObject(ctx, p.Store, usageName, snapshot) == nil {
		p.usage.restoreSnapshot(snapshot)
	}
}

// runUsageWrites stores the totals after each second with commits. An idle cluster writes nothing.
func (l *leader) runUsageWrites() {
	for storedCount := uint64(0); ctxtime.Sleep(l.ctx, time.Second); {
		total := l.usage.getTotal()
		count := total.SingleNodeCommits + total.MultiNodeCommits
		if count > storedCount && l.isTermConfirmed() && cluster.WriteObject(l.ctx, l.Store, usageName, l.usage.takeSnapshot()) == nil {
			storedCount = count
		}
	}
}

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
	window       []usageSample
	isFirstPoint bool
}

func (u *usageTotals) observeUsage(source usageSource, usage *cluster.Usage) {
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

func (u *usageTotals) takeSnapshot() *UsageSnapshot {
	u.mu.Lock()
	defer u.mu.Unlock()
	snapshot := &UsageSnapshot{Total: u.total.CloneVT()}
	for source, sample := range u.latest {
		snapshot.Samples = append(snapshot.Samples, &UsageSample{
			Node: source.node, Address: source.process.address, Pid: source.process.pid, Host: source.process.host,
			Usage: sample.usage, AgeNanos: int64(time.Since(sample.time)),
		})
	}
	return snapshot
}

func (u *usageTotals) restoreSnapshot(snapshot *UsageSnapshot) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.total.Reset()
	u.total.AddIncrease(nil, snapshot.GetTotal())
	u.latest = map[usageSource]usageSample{}
	for _, sample := range snapshot.GetSamples() {
		source := usageSource{sample.Node, processKey{sample.Address, sample.Pid, sample.Host}}
		u.latest[source] = usageSample{sample.Usage, time.Now().Add(-time.Duration(sample.AgeNanos))}
	}
}

// resetWindow makes the next load point the first of a term.
func (u *usageTotals) resetWindow() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.window = nil
	u.isFirstPoint = true
}

// completePoint sets the storage request rates and the latency quantiles of the next load point, if it can.
func (u *usageTotals) completePoint(point *LoadPoint) (isComplete bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(u.latest, func(_ usageSource, sample usageSample) bool { return now.Sub(sample.time) > usageRetention })
	if u.isFirstPoint {
		u.isFirstPoint = false
		return false // the first heartbeats of a term carry totals from before it
	}
	if len(u.window) > 0 && now.Sub(u.window[len(u.window)-1].time) > maxPointInterval {
		u.window = nil
		return false // this process was paused, and the heartbeats of that time have yet to be counted
	}
	isComplete = len(u.window) > 0
	if isComplete {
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
	return isComplete
}
