package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLaterAllocationsKeepTheHugePageAdvice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	mapHeap(256<<20, 256<<20)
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

func TestPopulatedPagesAreResidentAndUnchanged(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, populateStepBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails if the kernel has no huge pages
	memory[0] = 7
	address := uintptr(unsafe.Pointer(&memory[0]))
	if err = populatePages(address, len(memory)); errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel cannot populate pages")
	}
	require.NoError(t, err)
	residency := make([]byte, len(memory)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	require.NotContains(t, residency, byte(0))
	require.EqualValues(t, 7, memory[0])
}

func TestResidentBytesFollowAllocationsUpToTheGoal(t *testing.T) {
	const goal = minPopulatedGoalBytes
	previous := heapUsage{allocated: 1000}
	require.EqualValues(t, 100, heapUsage{allocated: 1000, retained: 100, goal: goal}.advanceResidentBytes(previous, 0))
	require.EqualValues(t, 300, heapUsage{allocated: 1300, retained: 100, goal: goal}.advanceResidentBytes(previous, 200))
	require.EqualValues(t, goal, heapUsage{allocated: 10 * goal, retained: 100, goal: goal}.advanceResidentBytes(previous, 200))
	require.EqualValues(t, 100, heapUsage{allocated: 10 * goal, retained: 100, goal: goal - 1}.advanceResidentBytes(previous, 0))
}
