package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestLaterAllocationsKeepTheHugePageAdvice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	adviseHugePages(256 << 20)
	allocated := make([]byte, 64<<20)
	address := uintptr(unsafe.Pointer(&allocated[len(allocated)/2]))

	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var containsAddress bool
	var flags []string
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		count, _ := fmt.Sscanf(line, "%x-%x", &start, &end)
		if count == 2 {
			containsAddress = start <= address && address < end
		} else if containsAddress && strings.HasPrefix(line, "VmFlags:") {
			flags = strings.Fields(line)
		}
	}
	require.Contains(t, flags, "hg")
}
