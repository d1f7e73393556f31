// Package cpu measures the CPU time of this process and fits GOMAXPROCS to it.
package cpu

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	governorInterval = 50 * time.Millisecond
	// Processors are added above maxUtilization, or when a tenth of the goroutines wait longer than
	// maxRunDelay for one. The second rule covers a machine that gives a thread less than a whole core.
	maxUtilization = 0.9
	maxRunDelay    = 4 * time.Millisecond
	// One is removed when the others could have done the work at minUtilization for shrinkIntervals.
	minUtilization  = 0.8
	shrinkIntervals = 10
)

// CoreCount is the number of cores that the process may use: GOMAXPROCS as it was at the start.
var CoreCount = runtime.GOMAXPROCS(0)

// governor chooses GOMAXPROCS from the load. A server runs many goroutines for a few microseconds each.
// With spare processors, the runtime spends more CPU time on waking threads and putting them to sleep than
// the server spends on requests: see journal/proxy-cpu.md.
type governor struct {
	limit, current int
	quietIntervals int
}

// update takes the cores used and the delay of runnable goroutines in the last interval, and returns the
// number of processors for the next.
func (g *governor) update(usedCores float64, runDelay time.Duration) int {
	g.quietIntervals++
	switch {
	case usedCores > maxUtilization*float64(g.current) || runDelay > maxRunDelay:
		g.current, g.quietIntervals = min(g.limit, g.current+max(1, g.current/2)), 0
	case usedCores > minUtilization*float64(g.current-1) || runDelay > maxRunDelay/2:
		g.quietIntervals = 0
	case g.quietIntervals >= shrinkIntervals:
		g.current, g.quietIntervals = max(1, g.current-max(1, g.current/4)), 0
	}
	return g.current
}

// RunGovernor varies GOMAXPROCS between minCount and CoreCount until ctx ends. It does nothing if the
// environment variable GOMAXPROCS is set.
func RunGovernor(ctx context.Context, minCount int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	minCount = min(max(minCount, 1), CoreCount)
	g := &governor{limit: CoreCount, current: minCount}
	defer runtime.GOMAXPROCS(g.limit)
	runtime.GOMAXPROCS(g.current)
	var delays runDelays
	for lastTime, lastCPUTime := time.Now(), ReadTime(); ctx.Err() == nil; {
		time.Sleep(governorInterval)
		now, cpuTime := time.Now(), ReadTime()
		g.current = max(minCount, g.update(float64(cpuTime-lastCPUTime)/float64(now.Sub(lastTime)), delays.takePercentile()))
		runtime.GOMAXPROCS(g.current)
		lastTime, lastCPUTime = now, cpuTime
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
	var total, seen uint64
	for index, count := range histogram.Counts {
		total += count - d.previous[index]
	}
	for index, count := range histogram.Counts {
		if seen += count - d.previous[index]; total >= minSampleCount && seen >= total-total/10 {
			return time.Duration(max(0, histogram.Buckets[index]) * float64(time.Second))
		}
	}
	return 0
}

// ReadTime returns the user and system time of this process.
func ReadTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
