package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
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

// collapseExecutable maps the code and the constants of the executable with huge pages, which its processes share. A request
// runs code in about 700 small pages. It does nothing where the kernel or the file system lacks the feature.
func collapseExecutable() {
	const hugePageBytes = 2 << 20
	executable, err := os.Open("/proc/self/exe")
	if err != nil {
		return
	}
	defer executable.Close()
	_ = executable.Sync() // The kernel refuses dirty pages.
	process, _ := procfs.Self()
	path, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		start, end := (mapping.StartAddr+hugePageBytes-1)&^(hugePageBytes-1), mapping.EndAddr&^(hugePageBytes-1)
		if mapping.Pathname == path && !mapping.Perms.Write && start < end {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
