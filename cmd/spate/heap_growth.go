package main

import (
	"runtime/metrics"
	"time"
)

const (
	populateInterval = 100 * time.Millisecond
	// Pages are populated at 1/populateRateDivisor of the allocation rate. A collection raises the goal at once, and a burst
	// of faults would coincide with its sweep.
	populateRateDivisor = 3
	// populateStepBytes bounds the time for which one call keeps the kernel's lock on the mappings.
	populateStepBytes = 2 << 20
	// minPopulatedGoalBytes exceeds the collector's goal on an idle node, whose memory must not rise.
	minPopulatedGoalBytes = 64 << 20
)

// heapUsage holds byte counts of Go's heap.
type heapUsage struct{ allocated, retained, goal uint64 }

func readHeapUsage() heapUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	usage := heapUsage{allocated: samples[0].Value.Uint64(), goal: samples[1].Value.Uint64()}
	for _, sample := range samples[2:] {
		usage.retained += sample.Value.Uint64()
	}
	return usage
}

// advanceResidentBytes returns how much of the heap should be resident. previous and residentBytes are from populateInterval before u.
func (u heapUsage) advanceResidentBytes(previous heapUsage, residentBytes uint64) uint64 {
	residentBytes = max(residentBytes, u.retained)
	if u.goal < minPopulatedGoalBytes {
		return residentBytes
	}
	return max(residentBytes, min(residentBytes+(u.allocated-previous.allocated)/populateRateDivisor, u.goal))
}

// populateHeapAhead spreads the page faults of a growing heap over a collector's cycle. Requests would take them all in its last seconds,
// while they hold latches, at up to 7 ms each in a virtual machine. blocks is the result of mapHeap. See journal/decisions/huge-pages.md.
func populateHeapAhead(blocks []uintptr) {
	totalBytes := uint64(len(blocks)) * heapBlockBytes
	var offset, residentBytes uint64
	for previous := readHeapUsage(); residentBytes < totalBytes; {
		time.Sleep(populateInterval)
		usage := readHeapUsage()
		residentBytes = min(usage.advanceResidentBytes(previous, residentBytes), totalBytes)
		// Go has touched the retained bytes itself.
		offset = max(offset, usage.retained/populateStepBytes*populateStepBytes)
		for ; offset+populateStepBytes <= residentBytes; offset += populateStepBytes {
			if populatePages(blocks[offset/heapBlockBytes]+uintptr(offset%heapBlockBytes), populateStepBytes) != nil {
				return // the kernel lacks the feature
			}
		}
		previous = usage
	}
}
