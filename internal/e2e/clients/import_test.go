//go:build faults

package clients

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/e2e"
	"spate/internal/ops/admin"
)

// TestImportLargerThanMemory loads more data in one COPY than all compute nodes together may hold.
func TestImportLargerThanMemory(t *testing.T) {
	const memoryLimitMiB, rowBytes = 128, 26 * 40
	const rowCount = 4 * memoryLimitMiB << 20 / rowBytes
	c := e2e.StartCluster(t, "--min-nodes", "2", "--max-nodes", "2", "--memory-limit", fmt.Sprint(memoryLimitMiB, "MiB"), "--storage-latency", "0")
	conn := c.Connect()
	execute(t, conn, "CREATE TABLE scans (scan_id int PRIMARY KEY, payload text)")

	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		buffered := bufio.NewWriter(writer)
		for index := range rowCount {
			fmt.Fprint(buffered, index, "\t")
			for range rowBytes / 26 {
				fmt.Fprint(buffered, rand.Text()) // 26 characters that compress poorly
			}
			fmt.Fprintln(buffered)
		}
		writer.CloseWithError(buffered.Flush())
	}()
	_, err := conn.PgConn().CopyFrom(t.Context(), reader, "COPY scans FROM STDIN")
	require.NoError(t, err)
	require.Equal(t, rowCount*rowBytes, queryInteger(t, conn, "SELECT sum(length(payload)) FROM scans"))

	for _, node := range append(c.ListServing(admin.RoleCompute), c.ListServing(admin.RoleProxy)...) {
		require.Less(t, getPeakResidentMiB(t, node.PID), 2*memoryLimitMiB, node.Role)
	}
}

func getPeakResidentMiB(t *testing.T, pid int) int { return readStatusMiB(t, pid, "VmHWM") }

func readStatusMiB(t *testing.T, pid int, name string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(status), name+":")
	var sizeKiB int
	_, err = fmt.Sscan(field, &sizeKiB)
	require.NoError(t, err)
	return sizeKiB >> 10
}

const wideRowMemoryLimitMiB = 128

// measureWideRowPeakMiB returns a node's peak resident memory after 60 inserts of 4 MB and scanCount scans.
func measureWideRowPeakMiB(t *testing.T, scanCount int) int {
	c := e2e.StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--memory-limit", fmt.Sprint(wideRowMemoryLimitMiB, "MiB"))
	conn := c.Connect()
	execute(t, conn, "CREATE TABLE documents (id serial PRIMARY KEY, body text)")
	for range 60 {
		execute(t, conn, "INSERT INTO documents (body) VALUES (repeat('x', 4000000))")
	}
	for range scanCount {
		execute(t, conn, "SELECT sum(length(body)) FROM documents")
	}
	peakMiB := getPeakResidentMiB(t, c.ListServing(admin.RoleCompute)[0].PID)
	t.Logf("peak resident memory: %d MiB", peakMiB)
	return peakMiB
}

func TestWideRowsStayNearMemoryLimit(t *testing.T) {
	require.LessOrEqual(t, measureWideRowPeakMiB(t, 0), wideRowMemoryLimitMiB*11/10) // The limit of Go's collector is soft.
}

func TestScansOfWideRowsStayNearMemoryLimit(t *testing.T) {
	require.LessOrEqual(t, measureWideRowPeakMiB(t, 8), wideRowMemoryLimitMiB*11/10)
}

// This test bounds the excess that TestKnownBugWritersOfWideRowsWaitWithUncountedValues shows.
// The kernel can reclaim the pages of the executable, and maps more or fewer of them by the state of its cache.
func TestConcurrentWideRowsStayNearMemoryLimit(t *testing.T) {
	c := e2e.StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--memory-limit", fmt.Sprint(wideRowMemoryLimitMiB, "MiB"))
	execute(t, c.Connect(), "CREATE TABLE documents (id serial PRIMARY KEY, body text)")
	var writers errgroup.Group
	for range 8 {
		conn := c.Connect()
		writers.Go(func() error {
			for range 8 {
				_, err := conn.Exec(t.Context(), "INSERT INTO documents (body) VALUES (repeat('x', 4000000))")
				if failure, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || failure.Code != "40001" && failure.Code != "53200") {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	const executableMiB = 16
	pid := c.ListServing(admin.RoleCompute)[0].PID
	peakMiB, fileMiB := getPeakResidentMiB(t, pid), readStatusMiB(t, pid, "RssFile")
	t.Logf("peak resident memory: %d MiB, with %d MiB of files", peakMiB, fileMiB)
	require.LessOrEqual(t, peakMiB-fileMiB+executableMiB, wideRowMemoryLimitMiB)
}
