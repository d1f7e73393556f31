package e2e

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
	"spate/internal/ops/upgrade"
)

// writerResult describes what one client of startWriters has seen.
type writerResult struct {
	acknowledgedCount, unknownCount, reconnectionCount int
	longestPause                                       time.Duration
}

// startWriters starts clients that insert rows, and reconnect to dsn at once. The result stops them, and checks that the table has
// each acknowledged row and that no client has reconnected twice. It returns the longest time between two commits of a client.
func startWriters(t *testing.T, dsn string, count int) (stop func() time.Duration) {
	ctx := t.Context()
	conn, err := pgx.Connect(ctx, dsn)
	require.NoError(t, err)
	_, err = conn.Exec(ctx, "CREATE TABLE writes (writer int, id int, PRIMARY KEY (writer, id))")
	require.NoError(t, errors.Join(err, conn.Close(ctx)))
	running, stopWriters := context.WithCancel(ctx)
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	results := make([]writerResult, count)
	for writer := range results {
		conn, err := pgx.Connect(ctx, dsn)
		require.NoError(t, err)
		writers.Go(func() {
			result, committedAt := &results[writer], time.Now()
			for id := 0; ctx.Err() == nil; id++ {
				_, err := conn.Exec(ctx, "INSERT INTO writes VALUES ($1, $2)", writer, id)
				if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == "40001" {
					continue
				} else if err != nil {
					result.unknownCount++
					result.reconnectionCount++
					if conn, err = pgx.Connect(ctx, dsn); !assert.NoError(t, err) {
						return
					}
					continue
				}
				result.acknowledgedCount++
				result.longestPause, committedAt = max(result.longestPause, time.Since(committedAt)), time.Now()
				if running.Err() != nil {
					break
				}
				time.Sleep(20 * time.Millisecond)
			}
			var rowCount int
			assert.NoError(t, conn.QueryRow(ctx, "SELECT count(*) FROM writes WHERE writer = $1", writer).Scan(&rowCount))
			assert.GreaterOrEqual(t, rowCount, result.acknowledgedCount)
			assert.LessOrEqual(t, rowCount, result.acknowledgedCount+result.unknownCount)
			assert.NoError(t, conn.Close(ctx))
		})
	}
	return func() (longestPause time.Duration) {
		stopWriters()
		writers.Wait()
		for _, result := range results {
			require.Equal(t, 1, result.reconnectionCount)
			longestPause = max(longestPause, result.longestPause)
		}
		t.Logf("longest pause: %v", longestPause)
		return longestPause
	}
}

// countStagedProcesses returns the number of processes that use the directory of an upgrade.
func countStagedProcesses(t *testing.T, c *Cluster) int {
	processes, err := c.ListProcesses()
	require.NoError(t, err)
	return len(slices.DeleteFunc(processes, func(p Process) bool { return slices.Contains(p.Arguments, string(c.Directory)) }))
}

func (c *Cluster) rereadDSN() {
	dsn, err := os.ReadFile(c.Directory.Join(datadir.DSNFile))
	require.NoError(c.t, err)
	c.DSN = strings.TrimSpace(string(dsn))
}

func TestManualUpgradesDevCluster(t *testing.T) {
	c, directory := startManualCluster(t)
	stopWriters, storage := startWriters(t, c.DSN, 4), c.ListServing(admin.RoleStorage)
	c.Run("upgrade", "prepare")
	WaitUntil(t, time.Minute, "the new processes run", func() bool { return countStagedProcesses(t, c) >= 4 })
	c.Run("upgrade", "abandon")
	WaitUntil(t, time.Minute, "the new processes have exited", func() bool { return countStagedProcesses(t, c) == 0 })
	for _, line := range readManualCommands(t, "guides/upgrades.md", "spate dev") {
		runManualCommand(t, directory, strings.Replace(line, "/opt/spate-2/spate", "spate", 1))
	}
	stopWriters()
	require.Equal(t, storage, c.ListServing(admin.RoleStorage))

	formerDSN, formerClient := c.DSN, c.NewAdminClient()
	c.Run("upgrade", "--new-credentials")
	_, err := pgx.Connect(t.Context(), formerDSN)
	require.ErrorContains(t, err, "28P01")
	require.ErrorContains(t, formerClient.Send(t.Context(), "GET", "/v1/status", nil, nil), "token is missing or wrong")
	c.rereadDSN()
	rowCount := countBranchRows(t, c, "writes")
	c.Signal(syscall.SIGKILL, storage[0])
	WaitUntil(t, time.Minute, "the adopted storage node is replaced", func() bool {
		serving := c.ListServing(admin.RoleStorage)
		return len(serving) == len(storage) && serving[0].PID != storage[0].PID
	})

	c.Run("upgrade", "prepare", "--new-credentials")
	c.KillEverything()
	c.Start()
	require.Equal(t, rowCount, countBranchRows(t, c, "writes"))
	require.NoDirExists(t, string(dev.GetGenerationDirectory(c.Directory, "")))
	require.Zero(t, c.Stop())
	_, err = c.TryRun("upgrade", "--timeout", "1s")
	require.ErrorContains(t, err, "does not respond")
}

func TestDevClusterCompletesInterruptedSwitchAtItsNextStart(t *testing.T) {
	c := StartCluster(t, smallClusterArguments...)
	_, err := c.Connect().Exec(t.Context(), "CREATE TABLE seats AS SELECT generate_series(1, 10) id")
	require.NoError(t, err)
	for _, isFenced := range []bool{false, true} {
		formerPassword, nodes := c.Connect().Config().Password, c.GetStatus().Nodes
		store, err := c.Directory.OpenStoreForUpgrade(t.Context())
		require.NoError(t, err)
		// The stopped supervisor starts no staged process, so the test makes each step.
		require.NoError(t, c.process.Process.Signal(syscall.SIGSTOP))
		t.Cleanup(func() { _ = c.process.Process.Signal(syscall.SIGCONT) }) // It has normally exited.
		c.Run("upgrade", "prepare", "--new-credentials")
		pending, err := upgrade.ReadPending(t.Context(), store)
		require.NoError(t, err)
		require.NoError(t, pending.SetPhase(t.Context(), store, cluster.Switching))
		if isFenced { // The update of the phase fails, because pending is outdated.
			require.NoError(t, pending.Switch(t.Context(), store, false))
		}
		c.Signal(syscall.SIGKILL, nodes...)
		require.NoError(t, c.process.Process.Kill())
		<-c.exited
		c.Start()
		require.NotEqual(t, formerPassword, c.Connect().Config().Password)
		require.Equal(t, 10, countBranchRows(t, c, "seats"))
	}
}
