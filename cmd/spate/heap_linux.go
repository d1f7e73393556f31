package main

import (
	"os"
	"runtime/debug"
	"syscall"
)

// useHugePages asks for transparent huge pages on the addresses into which the heap will grow, without
// touching them. Most distributions give them only on request, and a transaction's accesses are so scattered
// that TLB misses dominate its cost in a virtual machine (journal/cpu-per-transaction.md).
func useHugePages(byteCount int64) {
	if os.Getenv("NOHUGE") != "" {
		return
	}
	_ = syscall.Madvise(make([]byte, byteCount), syscall.MADV_HUGEPAGE) // a kernel without them refuses
	debug.FreeOSMemory()
}
