package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func TestDeclinedMoveAbortsNoTransaction(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		writer := s.beginWith(s.nodes[0], kv.Options{IsRerunnable: true}).put(0, 1)
		holder := s.begin(s.nodes[0])
		holder.takePinnedLock(encodeKey(ledgerIndex, 0, 1))
		move := startCall(func() error {
			return s.Admin.MovePartition(s.ctx, s.getView().FindRange(encodeRoute(0)).Id, s.nodes[2].ID)
		})
		time.Sleep(5 * time.Second)
		move.requireBlocked(t)
		require.NoError(t, writer.commit())
		require.NoError(t, holder.commit())
		require.NoError(t, move.wait(t))
	})
}

func TestSplitInTransactionOfBulkWriteReturns(t *testing.T) {
	options := getScenarioOptions()
	options.IsPlacementManual = true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		client := startSQLClient(t, s.Cluster)
		client.mustRunScript("CREATE TABLE seats (id int PRIMARY KEY, pad text)")
		client.mustRunScript("BEGIN; INSERT INTO seats SELECT i, repeat('x', 4000) FROM generate_series(1, 4000) i")
		rangeCount := len(s.getView().Ranges)
		_, err := client.runScript("SET LOCAL statement_timeout = '5s'; SELECT spate_split('seats', i::text) FROM generate_series(500, 3500, 500) i; COMMIT")
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(s.getView().Ranges), rangeCount+7)
		require.EqualValues(t, 4000, parseInteger(client.mustRunScript("SELECT count(*) FROM seats")[0].Rows[0][0]))
	})
}

// The 100 partitions that the transaction reads move one after another, as in a long drain.
func TestTransactionThatMovesAbortCommitsAtRetry(t *testing.T) {
	const read, write = "SELECT sum(total) FROM counters", "INSERT INTO summary VALUES (1)"
	for _, test := range []struct {
		isInteractive bool
		seconds       float64
	}{{false, 0.4}, {false, 5}, {true, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			options := getScenarioOptions()
			options.IsPlacementManual = true
			runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
				client := startSQLClient(t, s.Cluster)
				client.mustRunScript("CREATE TABLE counters (id int PRIMARY KEY, total int); CREATE TABLE summary (id int); " +
					"INSERT INTO counters SELECT id, 0 FROM generate_series(0, 999) id")
				group := splitTable(client, "counters", 10, 1000)
				ctx, stop := context.WithCancel(s.ctx)
				var movers sync.WaitGroup
				defer movers.Wait()
				defer stop()
				movers.Go(func() {
					for index := int64(0); index < 100 && ctxtime.Sleep(ctx, 200*time.Millisecond); index++ {
						moved := s.getView().FindRange(keys.AppendInteger(slices.Clone(group), 10*index+5))
						_ = s.Admin.MovePartition(ctx, moved.Id, s.nodes[(slices.Index(s.nodes, s.findNode(moved.Owner))+1)%len(s.nodes)].ID)
					}
				})
				start, sleep := time.Now(), fmt.Sprintf("SELECT pg_sleep(%g)", test.seconds)
				if test.isInteractive {
					runAttempt := func() error {
						return client.runTransaction(func() error {
							_, err := client.runScript(read)
							if err == nil {
								_, err = client.runScript(sleep + "; " + write)
							}
							return err
						})
					}
					require.ErrorContains(t, runAttempt(), "40001")
					require.NoError(t, runAttempt())
				} else {
					_, err := client.runScript(read + "; " + sleep + "; " + write)
					require.NoError(t, err)
				}
				require.Greater(t, time.Since(start).Seconds(), 2*test.seconds, "no attempt was aborted")
				require.Less(t, time.Since(start).Seconds(), 3*test.seconds+1.5)
			})
		})
	}
}

func TestMoveProtectionIsBounded(t *testing.T) {
	const protection = 20 * time.Second
	for name, test := range map[string]struct {
		trigger                  func(*scenario)
		minDuration, maxDuration time.Duration
	}{
		"expiry":   {func(s *scenario) { s.move(encodeRoute(0), s.nodes[2]) }, protection - time.Second, protection + 3*time.Second},
		"SIGTERM":  {func(s *scenario) { s.nodes[0].Leave() }, 12 * time.Second, 15 * time.Second},
		"failover": {func(s *scenario) { s.nodes[0].Process.Kill(false) }, 0, 2 * time.Second},
		"overload": {func(s *scenario) {
			time.AfterFunc(300*time.Millisecond, s.nodes[0].ReportOverload)
			s.move(encodeRoute(0), s.nodes[2])
		}, 0, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.beginWith(s.nodes[1], kv.Options{IsRerunnable: true, MoveProtection: protection}).read(0, kv.Snapshot)
				start := time.Now()
				test.trigger(s)
				s.waitForOwner(0, s.nodes[0])
				require.GreaterOrEqual(t, time.Since(start), test.minDuration)
				require.Less(t, time.Since(start), test.maxDuration)
			})
		})
	}
}
