package main

import (
	"os"
	"runtime/debug"

	"spate/internal/compute"
	"spate/internal/sql/types"
)

const (
	// heapLimitPercent of a node's memory limit is the target of Go's collector; the rest covers its overshoot.
	heapLimitPercent = 88
	// executableBytes covers the resident pages of the executable, which Go's limit does not count.
	executableBytes = 32 << 20
	// Beyond maxLivePercent of the collector's target, it would run continuously and still miss that.
	maxLivePercent = 95
	// Huge pages cover up to hugePagePercent of the memory limit. The kernel may refill what Go has released of one, so
	// the top of the heap, where Go releases first, has small pages. maxHugePageBytes bounds the runtime's metadata at the start.
	hugePagePercent  = 70
	maxHugePageBytes = 8 << 30
	// From this memory limit on, the margin above the collector's target covers the executable's unused code.
	minCollapseMemoryBytes = 512 << 20
	heapBlockBytes         = 32 << 20
)

func configureHeap(memoryLimit int64) {
	runtimeLimit := memoryLimit - executableBytes
	heapLimit := runtimeLimit * heapLimitPercent / 100
	blocks := mapHeap(min(heapLimit, maxHugePageBytes), (memoryLimit-fixedMemoryBytes)*hugePagePercent/100)
	if memoryLimit >= minCollapseMemoryBytes {
		go collapseExecutable()
		go populateHeapAhead(blocks)
	}
	debug.SetMemoryLimit(heapLimit)
	types.SetMemoryLimit(memoryLimit)
	types.LimitHeapSize(heapLimit*maxLivePercent/100, runtimeLimit)
	if !hasGCPercentVariable() {
		debug.SetGCPercent(compute.MaxGCPercent)
	}
}

func hasGCPercentVariable() bool { return os.Getenv("GOGC") != "" }
