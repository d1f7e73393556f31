package compute

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"spate/internal/base/wakeup"
)

const (
	// Unless garbage may take garbagePercent of Go's memory limit, the collector runs almost continuously.
	garbagePercent = 15
	// The cache keeps at least 1/minCacheDivisor of its share.
	minCacheDivisor = 4
	// A sweep takes the time of requests in proportion to the garbage, so a node collects after targetGarbageBytes although it has
	// memory for more. See journal/decisions/huge-pages.md.
	targetGarbageBytes = 320 << 20
	// MaxGCPercent lets a small heap grow to four times its live size.
	MaxGCPercent = 300
)

// computeGCPercent returns the GOGC that leaves at least garbageBytes to garbage, up to MaxGCPercent.
func computeGCPercent(liveBytes, garbageBytes int64) int {
	return int(min(MaxGCPercent, 100*garbageBytes/max(liveBytes, 1)+1))
}

// RunHeapLimiter shrinks the cache after each collection by what requests use beyond their shares, and lets it grow back. With
// setsGCPercent it also schedules the next one. It is for a process with one node and a memory limit in Go's runtime, and returns when the node stops.
func (n *Node) RunHeapLimiter(setsGCPercent bool) {
	minGarbageBytes, maxCacheBytes := debug.SetMemoryLimit(-1)/100*garbagePercent, n.config.MemoryBytes/cacheDivisor
	garbageBytes := max(targetGarbageBytes, minGarbageBytes)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for collected := make(chan struct{}, 1); ; {
		// An object with a pointer has an allocation of its own, so the next collection frees it.
		runtime.AddCleanup(new(*byte), wakeup.Send, collected)
		select {
		case <-collected:
		case <-n.ctx.Done():
			return
		}
		if setsGCPercent {
			metrics.Read(samples)
			debug.SetGCPercent(computeGCPercent(int64(samples[0].Value.Uint64()), garbageBytes))
		}
		metrics.Read(samples)
		liveBytes, goalBytes, capacity := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), maxCacheBytes
		if goalBytes-liveBytes < min(liveBytes, garbageBytes) { // the memory limit sets the goal
			capacity = min(capacity, n.Engine.Files.GetCacheBytes()+goalBytes-liveBytes-minGarbageBytes)
		}
		n.Engine.Files.SetCacheCapacity(max(capacity, maxCacheBytes/minCacheDivisor))
	}
}
