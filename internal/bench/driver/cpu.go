package driver

import (
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// readOwnCPU returns the user and system time of this process.
func readOwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readProcessTreeCPU returns the user and system time of the processes rootPIDs and all their
// descendants, those that have exited included.
func readProcessTreeCPU(rootPIDs []int) (time.Duration, error) {
	if len(rootPIDs) == 0 {
		return 0, nil
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, fmt.Errorf("measuring server CPU time needs /proc: %w", err)
	}
	ticks, children := map[int]int{}, map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil { // otherwise the process has just exited
			ticks[stat.PID] = int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	const tickDuration = 10 * time.Millisecond // USER_HZ is 100 on every Linux architecture that Go supports
	var total time.Duration
	visited := map[int]bool{}
	for pending := append([]int(nil), rootPIDs...); len(pending) > 0; pending = pending[1:] {
		pid := pending[0]
		if _, ok := ticks[pid]; !ok {
			return 0, fmt.Errorf("no process has pid=%d", pid)
		}
		if !visited[pid] {
			visited[pid] = true
			total += time.Duration(ticks[pid]) * tickDuration
			pending = append(pending, children[pid]...)
		}
	}
	return total, nil
}
