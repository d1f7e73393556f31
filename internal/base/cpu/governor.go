// Package cpu measures the CPU time of this process and fits GOMAXPROCS to it. It also waits for idle processors and prefetches memory.
package cpu

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"spate/internal/base/latency"
)

const (
	governorInterval = 50 * time.Millisecond
	// Processors are added when a tenth of the goroutines wait longer than maxRunDelay for one. That covers a
	// machine that gives a thread less than a whole core.
	maxRunDelay = 4 * time.Millisecond
	// One is removed when, for shrinkIntervals, the others would have stayed utilizationGap below their limit.
	utilizationGap  = 0.1
	shrinkIntervals = 10
)

// CoreCount is the number of cores that the process may use: GOMAXPROCS as it was at the start.
var CoreCount = runtime.GOMAXPROCS(0)

// Limits configures RunGovernor.
type Limits struct {
	MinCount, MaxCount int
	// MaxUtilization is the share of the current processors above which more are added.
	MaxUtilization float64
}

// governor chooses GOMAXPROCS from the load. A server runs many goroutines for a few microseconds each.
// With spare processors, the runtime spends more CPU time on waking threads and putting them to sleep than
// the server spends on requests: see journal/decisions/proxy-cpu.md.
type governor struct {
	Limits
	current, quietIntervals int
}

// updateProcessorCount takes the cores used and the delay of runnable goroutines in the last interval, and sets the
// number of processors for the next.
func (g *governor) updateProcessorCount(usedCores float64, runDelay time.Duration) {
	g.quietIntervals++
	switch {
	case usedCores > g.MaxUtilization*float64(g.current) || runDelay > maxRunDelay:
		g.current = min(g.MaxCount, g.current+max(1, g.current/2))
		g.quietIntervals = 0
	case usedCores > (g.MaxUtilization-utilizationGap)*float64(g.current-1) || runDelay > maxRunDelay/2:
		g.quietIntervals = 0
	case g.quietIntervals >= shrinkIntervals:
		g.current = max(g.MinCount, g.current-max(1, g.current/4))
		g.quietIntervals = 0
	}
}

// RunGovernor varies GOMAXPROCS within limits until ctx ends. A signal on surges, which may be nil, raises it to
// the maximum at once. It does nothing if the environment variable GOMAXPROCS is set.
func RunGovernor(ctx context.Context, limits Limits, surges <-chan struct{}) {
	if os.Getenv("GOMAXPROCS") != "" || limits.MinCount >= limits.MaxCount {
		return
	}
	g := &governor{Limits: limits, current: limits.MinCount}
	defer runtime.GOMAXPROCS(g.MaxCount)
	timer := time.NewTimer(governorInterval)
	defer timer.Stop()
	var delays runDelays
	for lastTime, lastCPUTime := time.Now(), ReadTime(); ; {
		runtime.GOMAXPROCS(g.current)
		select {
		case <-timer.C:
			now, cpuTime := time.Now(), ReadTime()
			g.updateProcessorCount(float64(cpuTime-lastCPUTime)/float64(now.Sub(lastTime)), delays.takePercentile())
			lastTime, lastCPUTime = now, cpuTime
			timer.Reset(governorInterval)
		case <-surges:
			g.current, g.quietIntervals = g.MaxCount, 0
		case <-ctx.Done():
			return
		}
	}
}

// runDelays reads the runtime's histogram of the time for which goroutines are runnable.
type runDelays struct {
	sample   [1]metrics.Sample
	previous []uint64
}

// takePercentile returns the 90th percentile since the previous call, or 0 if there are few samples.
func (d *runDelays) takePercentile() time.Duration {
	const minSampleCount = 20
	d.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(d.sample[:])
	histogram := d.sample[0].Value.Float64Histogram()
	if d.previous == nil {
		d.previous = make([]uint64, len(histogram.Counts))
	}
	defer copy(d.previous, histogram.Counts)
	added := d.previous
	for index, count := range histogram.Counts {
		added[index] = count - d.previous[index]
	}
	if latency.CountSamples(added) < minSampleCount {
		return 0
	}
	bucket, _ := latency.FindBucket(added, 0.9)
	return time.Duration(max(0, histogram.Buckets[bucket]) * float64(time.Second))
}

// ReadTime returns the user and system time of this process.
func ReadTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
