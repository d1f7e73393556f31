package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"spate/internal/ops/datadir"
)

// readMachine returns the machine's CPU and network counters, its free disk and memory, and the CPU time of each process with a pid file in directory.
func readMachine(directory datadir.Directory) (map[string]float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, statErr := proc.Stat()
	devices, devicesErr := proc.NetDev()
	pidPaths, globErr := filepath.Glob(directory.Join("*", "*.pid"))
	cpu := stat.CPUTotal
	values := map[string]float64{
		"cpu_busy_total":  cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ,
		"cpu_idle_total":  cpu.Idle + cpu.Iowait,
		"cpu_steal_total": cpu.Steal,
	}
	for name, device := range devices {
		values["network_sent_bytes_total{device="+name+"}"] = float64(device.TxBytes)
		values["network_sent_packets_total{device="+name+"}"] = float64(device.TxPackets)
		values["network_received_bytes_total{device="+name+"}"] = float64(device.RxBytes)
		values["network_dropped_packets_total{device="+name+"}"] = float64(device.RxDropped + device.TxDropped)
	}
	if usage, err := vfs.Default.GetDiskUsage(directory.Join()); err == nil {
		values["disk_free_bytes"] = float64(usage.AvailBytes)
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		values["memory_available_bytes"] = float64(*memory.MemAvailableBytes)
	}
	if self, err := proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			values["network_retransmissions_total"] = *snmp.RetransSegs
		}
	}
	for _, path := range pidPaths {
		name := strings.TrimSuffix(filepath.Base(path), ".pid")
		if filepath.Base(filepath.Dir(path)) == "instances" {
			name = "compute"
		}
		if stat, err := readProcess(proc, path); err == nil { // otherwise the process has exited
			values[fmt.Sprintf("process_cpu_total{command=%s,pid=%d}", name, stat.PID)] = stat.CPUTime()
		}
	}
	return values, errors.Join(statErr, devicesErr, globErr)
}

func readProcess(proc procfs.FS, pidPath string) (procfs.ProcStat, error) {
	contents, readErr := os.ReadFile(pidPath)
	text := strings.TrimSpace(string(contents))
	pid, parseErr := strconv.Atoi(text[strings.LastIndexByte(text, ' ')+1:])
	process, err := proc.Proc(pid)
	if err := errors.Join(readErr, parseErr, err); err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
