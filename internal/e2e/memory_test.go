//go:build faults

package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/ops/admin"
)

// TestMeasureMemory prints how long a compute node takes to start, and its resident memory when idle and under
// loads that each need more than its limit. It asserts nothing about either.
func TestMeasureMemory(t *testing.T) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	for index := range *measureCount {
		t.Run(strconv.Itoa(index+1), measureMemory)
	}
}

func measureMemory(t *testing.T) {
	const rowCount, connectionCount = 4_000_000, 64
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--node-cores", "2", "--memory-limit", *measureMemoryLimit)
	pid := waitUntilConverged(c, 1)[0].PID
	observe := func(name string, load func() error) {
		require.NoError(t, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0), "reset the peak")
		start := time.Now()
		err := load()
		t.Logf("%-28s peak %4d MiB, %4.1f s, error: %v", name, readResidentPeak(t, pid)>>20, time.Since(start).Seconds(), err)
	}
	runOnConnections := func(count int, run func(conn *pgx.Conn, index int) error) func() error {
		return func() error {
			var group errgroup.Group
			for index := range count {
				conn := c.Connect()
				group.Go(func() error { return run(conn, index) })
			}
			return group.Wait()
		}
	}
	copyRows := func(table string, connectionCount int) func() error {
		return runOnConnections(connectionCount, func(conn *pgx.Conn, index int) error {
			count := rowCount / connectionCount
			_, err := conn.CopyFrom(t.Context(), pgx.Identifier{table}, []string{"id", "label"}, pgx.CopyFromSlice(count, func(row int) ([]any, error) {
				return []any{index*count + row, fmt.Sprintf("%080d", row*7919%count)}, nil
			}))
			return err
		})
	}
	queryRanges := func(query string) func() error {
		return runOnConnections(connectionCount, func(conn *pgx.Conn, index int) error {
			const count = rowCount / connectionCount
			return conn.PgConn().Exec(t.Context(), fmt.Sprintf(query, index*count, (index+1)*count)).Close()
		})
	}

	observe("idle", func() error { time.Sleep(5 * time.Second); return nil })
	_, err := c.Connect().Exec(t.Context(), "CREATE TABLE serial_rows (id int PRIMARY KEY, label text); CREATE TABLE parallel_rows (id int PRIMARY KEY, label text)")
	require.NoError(t, err)
	observe("one COPY", copyRows("serial_rows", 1))
	observe("parallel COPYs", copyRows("parallel_rows", connectionCount))
	observe("parallel cold aggregates", queryRanges("SELECT max(label) FROM serial_rows WHERE id >= %d AND id < %d"))
	observe("parallel cold scans", queryRanges("SELECT * FROM serial_rows WHERE id >= %d AND id < %d"))
	observe("parallel sorts", queryRanges("SELECT * FROM serial_rows WHERE id >= %d AND id < %d AND id %% 2 = 0 ORDER BY label"))
	var s *sale
	observe("loading an on-sale", func() error {
		s = loadSale(t, c, "--rate 60000 --duration 8s --rows 5000000 --partitions 512 --connections 8000 --queue-timeout 300ms")
		return nil
	})
	observe("overload", func() error {
		result, _ := s.run(func() {}) // the run is void
		t.Logf("%d of %d requests completed", result.All.CompletedCount, result.All.RequestCount)
		return nil
	})
	require.Equal(t, pid, c.ListServing(admin.RoleCompute)[0].PID, "the node has been replaced")
	t.Logf("another node was ready %v after its start", measureStart(c).Round(time.Millisecond))
}

func readResidentPeak(t *testing.T, pid int) (byteCount int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(line, &byteCount)
	require.NoError(t, err)
	return byteCount << 10
}

// measureStart returns the time from the start of a compute process until it can coordinate transactions.
func measureStart(c *Cluster) time.Duration {
	process := exec.CommandContext(c.t.Context(), executable, "compute", "--data-dir", string(c.Directory))
	output, err := process.StderrPipe()
	require.NoError(c.t, err)
	start := time.Now()
	require.NoError(c.t, process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), "msg=ready") {
			return time.Since(start)
		}
	}
	require.NoError(c.t, io.ErrUnexpectedEOF, "the node has exited")
	return 0
}
