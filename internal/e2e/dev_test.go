package e2e

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

func listPartitions(t *testing.T, c *Cluster) (partitions []admin.Partition) {
	require.NoError(t, json.Unmarshal(c.Run("partitions", "list", "--json"), &partitions))
	return partitions
}

func requireSeatSum(t *testing.T, conn *pgx.Conn) {
	var sum int
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT sum(seat_id) FROM seats").Scan(&sum))
	require.Equal(t, 500500, sum)
}

func TestDevCluster(t *testing.T) {
	c := StartCluster(t, "--min-nodes", "2", "--storage-latency", "1ms-3ms")
	conn := c.Connect()
	_, err := conn.Exec(t.Context(), `CREATE TABLE seats (seat_id int PRIMARY KEY); INSERT INTO seats SELECT generate_series(1, 1000)`)
	require.NoError(t, err)

	t.Run("status lists every role", func(t *testing.T) {
		WaitUntil(t, time.Minute, "the standby has reported", func() bool { return len(c.GetStatus().ListNodes(admin.RoleController, "standby")) == 1 })
		status := c.GetStatus()
		require.Len(t, status.ListNodes(admin.RoleController, "active"), 1)
		require.Len(t, status.ListNodes(admin.RoleStorage, admin.StateServing), 3)
		require.Len(t, status.ListNodes(admin.RoleProxy, admin.StateServing), 1)
		require.Contains(t, string(c.Run("status")), "compute")
	})

	t.Run("psql connects", func(t *testing.T) {
		if _, err := exec.LookPath("psql"); err != nil {
			t.Skip("psql is not in PATH")
		}
		output, err := exec.Command("psql", c.DSN, "-Atc", "SELECT count(*) FROM seats").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "1000\n", string(output))
	})

	t.Run("partitions split, move and merge", func(t *testing.T) {
		_, err := conn.Exec(t.Context(), "SELECT spate_split('seats', '300'), spate_split('seats', '600')")
		require.NoError(t, err)
		var id string
		for _, partition := range listPartitions(t, c) {
			if strings.HasSuffix(partition.Start, "300") {
				id = strconv.FormatUint(partition.ID, 10)
			}
		}
		for _, node := range c.ListServing(admin.RoleCompute) {
			c.Run("partitions", "move", id, node.ID)
			requireSeatSum(t, conn)
		}
		c.Run("partitions", "merge", id)
		requireSeatSum(t, conn)
		counters := c.GetStatus().Counters
		require.Positive(t, counters["moves"]*counters["splits"]*counters["merges"], counters)
		_, err = c.TryRun("partitions", "move", "999999", "1")
		require.ErrorContains(t, err, "999999")
	})

	t.Run("scaling keeps the connection", func(t *testing.T) {
		for _, count := range []int{3, 2} {
			c.Run("scale", strconv.Itoa(count))
			WaitUntil(t, time.Minute, "the node count is reached", func() bool { return len(c.ListServing(admin.RoleCompute)) == count })
			requireSeatSum(t, conn)
		}
		c.Run("scale", "auto")
	})

	t.Run("listeners refuse strangers", func(t *testing.T) {
		config, err := pgx.ParseConfig(c.DSN)
		require.NoError(t, err)
		config.Password = "wrong"
		_, err = pgx.ConnectConfig(t.Context(), config)
		require.ErrorContains(t, err, "28P01")

		adminURL, err := os.ReadFile(c.Directory.Join(datadir.AdminURLFile))
		require.NoError(t, err)
		store, err := c.Directory.ReadStore()
		require.NoError(t, err)
		for url, expected := range map[string]int{
			strings.TrimSpace(string(adminURL)) + "/v1/status": http.StatusUnauthorized,
			store.Endpoints[0] + "/spate?list-type=2":          http.StatusForbidden,
		} {
			response, err := http.Get(url)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, url)
		}

		withoutCertificate, err := c.Directory.ReadClientTLS()
		require.NoError(t, err)
		stream, err := tls.Dial("tcp", c.ListServing(admin.RoleCompute)[0].Address, withoutCertificate)
		require.NoError(t, err)
		defer stream.Close()
		_, err = io.ReadAll(stream)
		require.ErrorContains(t, err, "certificate required")
	})

	t.Run("a second dev on the directory is refused", func(t *testing.T) {
		_, err := c.TryRun("dev", "--port", "0", "--admin-port", "0")
		require.ErrorContains(t, err, "another `spate dev`")
	})

	t.Run("data and credentials survive SIGKILL of every process", func(t *testing.T) {
		before, err := pgx.ParseConfig(c.DSN)
		require.NoError(t, err)
		c.KillEverything()
		c.Start()
		require.Contains(t, c.DSN, before.Password)
		requireSeatSum(t, c.Connect())
	})

	t.Run("SIGTERM stops every process", func(t *testing.T) {
		nodes := c.GetStatus().Nodes
		require.Zero(t, c.Stop())
		for _, node := range nodes {
			WaitUntil(t, 10*time.Second, node.ID+" has exited", func() bool { return syscall.Kill(node.PID, 0) != nil || isZombie(node.PID) })
		}
	})
}

// isZombie covers an orphan in a container whose first process does not reap.
func isZombie(pid int) bool {
	state, _ := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
	return strings.HasPrefix(string(state), "Z")
}
