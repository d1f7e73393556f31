package main

import (
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// mapHeap maps heapBytes of the heap without touching them, and returns the ascending addresses of their blocks. The first hugePageBytes
// get transparent huge pages, which in a virtual machine nearly halves the time of a cache miss. Go never unmaps its heap and allocates
// at the lowest free address, so the advice on these blocks applies to their successors. See journal/decisions/huge-pages.md.
func mapHeap(heapBytes, hugePageBytes int64) (addresses []uintptr) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, heapBytes/heapBlockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, heapBlockBytes)
		addresses = append(addresses, reflect.ValueOf(blocks[index]).Pointer())
		if int64(index) < hugePageBytes/heapBlockBytes {
			_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // fails if the kernel lacks the feature
		}
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
	slices.Sort(addresses)
	return addresses
}

// populatePages makes memory resident without changing it.
func populatePages(address uintptr, byteCount int) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, uintptr(byteCount), unix.MADV_POPULATE_WRITE); errno != 0 {
		return errno
	}
	return nil
}

// collapseExecutable maps the code of the executable with huge pages, which its processes share. A request runs code in about
// 700 small pages. It does nothing where the kernel or the file system lacks the feature.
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
		if mapping.Pathname == path && mapping.Perms.Execute && start < end {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
