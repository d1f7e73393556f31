package main

import (
	"runtime/metrics"
	"time"
)

const (
	populateInterval = 100 * time.Millisecond
	// populateLeadIntervals is how far, at the current allocation rate, resident pages precede the heap.
	populateLeadIntervals = 20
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

// computeResidentBytes returns how much of the heap should be resident. previous is the usage populateInterval before u.
func (u heapUsage) computeResidentBytes(previous heapUsage) uint64 {
	return min(u.retained+populateLeadIntervals*(u.allocated-previous.allocated), u.goal)
}

// populateHeapAhead takes the page faults of a growing heap, which requests would otherwise take while they hold latches. In a virtual
// machine they cost up to 7 ms each. blocks is the result of mapHeap. It returns once all are resident. See journal/huge-pages.md.
func populateHeapAhead(blocks []uintptr) {
	for offset, previous := uint64(0), readHeapUsage(); offset < uint64(len(blocks))*heapBlockBytes; {
		time.Sleep(populateInterval)
		usage := readHeapUsage()
		end := min(usage.computeResidentBytes(previous), uint64(len(blocks))*heapBlockBytes)
		if usage.goal < minPopulatedGoalBytes {
			end = 0
		}
		// Go has touched the retained bytes itself.
		offset = max(offset, usage.retained/populateStepBytes*populateStepBytes)
		for ; offset+populateStepBytes <= end; offset += populateStepBytes {
			if populatePages(blocks[offset/heapBlockBytes]+uintptr(offset%heapBlockBytes), populateStepBytes) != nil {
				return // the kernel lacks the feature
			}
		}
		previous = usage
	}
}
