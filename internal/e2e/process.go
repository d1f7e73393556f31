package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"spate/internal/ops/dev"
)

// Process is a running process of a cluster.
type Process struct {
	PID           int
	Role          string
	ResidentBytes int64
	IsStopped     bool
	Arguments     []string
}

// ListProcesses returns the processes whose command line names the cluster's directory. Unlike the status,
// it needs no controller and includes no process that has exited.
func (c *Cluster) ListProcesses() (processes []Process, err error) {
	output, err := exec.Command("ps", "-Aww", "-o", "pid=,rss=,stat=,args=").Output()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	isDataDirectory := func(path string) bool {
		return path == string(c.Directory) || filepath.Dir(path) == string(dev.GetGenerationDirectory(c.Directory, ""))
	}
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		if len(fields) < 5 || filepath.Base(fields[3]) != filepath.Base(executable) || !slices.ContainsFunc(fields, isDataDirectory) {
			continue
		}
		pid, _ := strconv.Atoi(fields[0])
		kibibytes, _ := strconv.ParseInt(fields[1], 10, 64)
		processes = append(processes, Process{pid, fields[4], kibibytes << 10, fields[2][0] == 'T', fields[5:]})
	}
	return processes, nil
}

// signalPIDs skips a process that has exited, because another program may have its ID by now.
func (c *Cluster) signalPIDs(signal syscall.Signal, pids ...int) error {
	processes, err := c.ListProcesses()
	for _, process := range processes {
		if slices.Contains(pids, process.PID) {
			_ = syscall.Kill(process.PID, signal) // it may have exited
		}
	}
	return err
}
