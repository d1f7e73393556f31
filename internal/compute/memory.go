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
)

// RunCacheLimiter shrinks the cache after each collection by what requests use beyond their shares, and lets it
// grow back. It is for a process with one node and a memory limit in Go's runtime, and returns when the node stops.
func (n *Node) RunCacheLimiter() {
	minGarbageBytes, maxCacheBytes := debug.SetMemoryLimit(-1)/100*garbagePercent, n.config.MemoryBytes/cacheDivisor
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for collected := make(chan struct{}, 1); ; {
		// An object with a pointer has an allocation of its own, so the next collection frees it.
		runtime.AddCleanup(new(*byte), wakeup.Send, collected)
		select {
		case <-collected:
		case <-n.ctx.Done():
			return
		}
		metrics.Read(samples)
		liveBytes, goalBytes, capacity := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), maxCacheBytes
		if goalBytes < 2*liveBytes { // the memory limit sets the goal
			capacity = min(capacity, n.Engine.Files.GetCacheBytes()+goalBytes-liveBytes-minGarbageBytes)
		}
		n.Engine.Files.SetCacheCapacity(max(capacity, maxCacheBytes/minCacheDivisor))
	}
}
