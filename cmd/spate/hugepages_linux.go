package main

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages makes the first heapBytes of the heap use transparent huge pages once they are touched. In a virtual machine,
// that nearly halves the time of a cache miss. Go never unmaps its heap and allocates at the lowest free address, so
// the advice on these untouched blocks applies to their successors. See journal/huge-pages.md.
func adviseHugePages(heapBytes int64) {
	const blockBytes = 32 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, heapBytes/blockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // fails if the kernel lacks the feature
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
