package main

import (
	"os"
	"runtime/debug"
)

const (
	// heapLimitPercent of a node's memory limit is the target of Go's collector; the rest covers its overshoot.
	heapLimitPercent = 88
	// executableBytes covers the resident pages of the executable, which Go's limit does not count.
	executableBytes = 24 << 20
	// gcPercent lets the heap grow to four times its live size, as long as the memory limit allows.
	gcPercent = 300
)

func configureHeap(memoryLimit int64) {
	debug.SetMemoryLimit((memoryLimit - executableBytes) * heapLimitPercent / 100)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
