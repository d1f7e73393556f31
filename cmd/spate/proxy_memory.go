package main

import (
	"os"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/pbnjay/memory"

	"spate/internal/sql/types"
)

// containerLimitFiles hold the memory limit of a container in version 2 and version 1 of control groups.
var containerLimitFiles = []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}

// configureProxyHeap keeps the heap within GOMEMLIMIT, the container and the machine. It returns proxy.Config.GetMemoryUsage.
func configureProxyHeap() (getUsage func() float64) {
	limit := debug.SetMemoryLimit(-1)
	lowerLimit := func(byteCount uint64) {
		if byteCount > 0 {
			limit = int64(min(uint64(limit), byteCount/100*heapLimitPercent))
		}
	}
	lowerLimit(memory.TotalMemory())
	for _, path := range containerLimitFiles {
		text, _ := os.ReadFile(path)
		if byteCount, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			lowerLimit(byteCount)
		}
	}
	debug.SetMemoryLimit(limit)
	return func() float64 { return float64(types.GetLiveHeapSize()) / float64(limit) }
}
