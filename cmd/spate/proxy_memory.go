package main

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"spate/internal/sql/types"
)

// configureProxyHeap keeps the heap within GOMEMLIMIT, the control group and the machine. It returns MemoryBytes and GetMemoryUsage
// of proxy.Config.
func configureProxyHeap() (memoryBytes int64, getUsage func() float64) {
	memoryBytes = computeHeapLimit(debug.SetMemoryLimit(-1), memlimit.FromCgroup, memlimit.FromSystem)
	debug.SetMemoryLimit(memoryBytes)
	return memoryBytes, func() float64 { return float64(types.GetLiveHeapSize()) / float64(memoryBytes) }
}

// computeHeapLimit returns the minimum of runtimeLimit and heapLimitPercent of each limit that providers report.
func computeHeapLimit(runtimeLimit int64, providers ...memlimit.Provider) int64 {
	limit := uint64(runtimeLimit)
	for _, getLimit := range providers {
		if byteCount, err := getLimit(); err == nil && byteCount > 0 {
			limit = min(limit, byteCount/100*heapLimitPercent)
		}
	}
	return int64(limit)
}
