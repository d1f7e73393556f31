package proxy_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/protocol"
	"spate/internal/sim"
)

// createSpreadTable creates a table of 100 rows, and gives a part of it to every node.
func createSpreadTable(t *testing.T, p *testProxy, conn *pgx.Conn) {
	execute(t, conn, `CREATE TABLE counters (id int PRIMARY KEY, total bigint NOT NULL);
		CREATE TABLE events (id int REFERENCES counters, token bigint, PRIMARY KEY (id, token));
		INSERT INTO counters SELECT generate_series(0, 99), 0`)
	nodes := p.cluster.ListNodes()
	for index, node := range nodes {
		p.cluster.Split(t, getRoute(int64(index*100/len(nodes))), getRoute(int64((index+1)*100/len(nodes))))
		if located := p.cluster.State.Locate(getRoute(int64(index * 100 / len(nodes)))); located.Owner != node.ID {
			require.NoError(t, p.cluster.Admin.MovePartition(t.Context(), located.Id, node.ID))
		}
	}
	time.Sleep(100 * time.Millisecond) // lets every process observe the moves
}

// getRoute returns the route of a row of the first table.
func getRoute(id int64) []byte {
	return keys.AppendInteger(keys.AppendGroup(nil, keys.FirstUserID), id)
}

func findOwner(t *testing.T, p *testProxy, id int64) *sim.Node {
	owner := p.cluster.State.Locate(getRoute(id)).Owner
	for _, node := range p.cluster.ListAllNodes() {
		if node.ID == owner {
			return node
		}
	}
	require.FailNow(t, "range has no owner")
	return nil
}

// runWriters has clients insert unique tokens until inject returns. It checks that every acknowledged
// token exists once, that no refused one exists, and returns the number of refusals.
func runWriters(t *testing.T, p *testProxy, isInteractive bool, inject func()) (refusedCount int64) {
	const statement = `WITH inserted AS (INSERT INTO events VALUES ($1, $2))
		UPDATE counters SET total = total + 1 WHERE id = $3 RETURNING $2::bigint`
	var (
		clients           sync.WaitGroup
		isDone            atomic.Bool
		lastToken         atomic.Int64
		refused, tokenSum atomic.Int64
	)
	for range 12 {
		conn := p.connect(t)
		clients.Go(func() {
			for !isDone.Load() {
				token, returned := lastToken.Add(1), int64(0)
				// One transaction in three spans nodes.
				arguments := []any{token * 7 % 100, token, (token*7 + token%3/2*50) % 100}
				var err error
				if isInteractive {
					err = pgx.BeginFunc(t.Context(), conn, func(tx pgx.Tx) error {
						return tx.QueryRow(t.Context(), statement, arguments...).Scan(&returned)
					})
				} else {
					err = conn.QueryRow(t.Context(), statement, arguments...).Scan(&returned)
				}
				if report, ok := errors.AsType[*pgconn.PgError](err); ok && report.Code == "40001" {
					refused.Add(1)
				} else if !assert.NoError(t, err) || !assert.Equal(t, token, returned) {
					return
				} else {
					tokenSum.Add(token)
				}
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	inject()
	isDone.Store(true)
	clients.Wait()
	conn, committedCount := p.connect(t), lastToken.Load()-refused.Load()
	require.Equal(t, committedCount, queryInteger(t, conn, "SELECT count(*) FROM events"))
	require.Equal(t, committedCount, queryInteger(t, conn, "SELECT sum(total)::bigint FROM counters"))
	require.Equal(t, tokenSum.Load(), queryInteger(t, conn, "SELECT sum(token)::bigint FROM events"))
	return refused.Load()
}

func TestOutcomeIsExactWhenNodesFail(t *testing.T) {
	faults := map[string]func(*testProxy, *sim.Process){
		"reset":      func(p *testProxy, node *sim.Process) { p.process.ResetConnections(node) },
		"kill":       func(_ *testProxy, node *sim.Process) { node.Kill(false) },
		"power loss": func(_ *testProxy, node *sim.Process) { node.Kill(true) },
		"pause":      func(_ *testProxy, node *sim.Process) { node.Pause(true); time.AfterFunc(3*time.Second, node.Resume) },
		"lost replies": func(p *testProxy, node *sim.Process) {
			node.SetCut(p.process, true)
			time.AfterFunc(3*time.Second, func() { node.SetCut(p.process, false) })
		},
		"no storage": func(_ *testProxy, node *sim.Process) {
			node.SetCutFromStorage(true)
			time.AfterFunc(3*time.Second, func() { node.SetCutFromStorage(false) })
		},
	}
	for name, inject := range faults {
		for style, isInteractive := range map[string]bool{"autocommit": false, "interactive": true} {
			t.Run(name+"/"+style, func(t *testing.T) {
				t.Parallel()
				runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
					createSpreadTable(t, p, p.connect(t))
					refusedCount := runWriters(t, p, isInteractive, func() {
						for id := range int64(2) {
							owner := findOwner(t, p, id*50).Process
							p.cluster.WaitForCommitInFlight(t, owner)
							inject(p, owner)
							time.Sleep(4 * time.Second)
						}
					})
					if name == "reset" || name == "kill" {
						assert.Positive(t, p.counters.Lookups.Load())
						assert.True(t, isInteractive || refusedCount == 0, "%d statements failed", refusedCount)
					}
				})
			})
		}
	}
}

func TestScalingIsInvisible(t *testing.T) {
	runWithOptions(t, sim.Options{Seed: 1, NodeCount: 3}, func(t *testing.T, p *testProxy) {
		createSpreadTable(t, p, p.connect(t))
		assert.Zero(t, runWriters(t, p, false, func() {
			for _, count := range []int{5, 3} {
				require.NoError(t, p.cluster.Admin.Scale(t.Context(), uint32(count)))
				sim.WaitUntil(t, "the node count has changed", func() bool { return len(p.cluster.ListNodes()) == count })
				time.Sleep(time.Second)
			}
		}))
	})
}

func TestLostReply(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		// The connections break while the commit is waiting for storage.
		update := func(resultBytes int) (result string, err error) {
			const statement = "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING repeat('x', $1)"
			_, err = conn.Prepare(t.Context(), statement, statement)
			require.NoError(t, err)
			time.AfterFunc(10*time.Millisecond, func() { p.process.ResetConnections(findOwner(t, p, 1).Process) })
			return result, conn.QueryRow(t.Context(), statement, resultBytes).Scan(&result)
		}
		result, err := update(3)
		require.NoError(t, err)
		assert.Equal(t, "xxx", result)
		assert.Equal(t, [2]int64{1, 0}, [2]int64{p.counters.Lookups.Load(), p.counters.Reruns.Load()})

		_, err = update(100_000)
		requireCode(t, "40003", err)
		assert.EqualValues(t, 1, p.counters.UnknownOutcomes.Load())
		assert.EqualValues(t, 2, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))
	})
}

func TestSavepointDoesNotReviveLostTransaction(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "BEGIN; UPDATE counters SET total = 1 WHERE id = 1; SAVEPOINT a")
		findOwner(t, p, 1).Process.Kill(false)
		_, err := conn.Exec(t.Context(), "SELECT 1")
		requireCode(t, "40001", err)
		execute(t, conn, "ROLLBACK TO a")
		_, err = conn.Exec(t.Context(), "COMMIT")
		requireCode(t, "40001", err)
		assert.Zero(t, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))
	})
}

func TestLostTransactionIsReportedAfterParse(t *testing.T) {
	const update = "UPDATE counters SET total = total + 1 WHERE id = 2"
	for _, next := range []string{update, "COMMIT"} {
		runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			createSpreadTable(t, p, conn)
			execute(t, conn, "BEGIN; UPDATE counters SET total = 1 WHERE id = 1")
			findOwner(t, p, 1).Process.Kill(false)
			_, err := conn.Prepare(t.Context(), update, update)
			require.NoError(t, err)
			_, err = conn.Exec(t.Context(), next)
			requireCode(t, "40001", err)
			execute(t, conn, "ROLLBACK")
			execute(t, conn, update)
			assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT sum(total)::bigint FROM counters"))
		})
	}
}

func TestCommandAfterParseDoesNotRunOutsideLostTransaction(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "BEGIN; UPDATE counters SET total = 1 WHERE id = 1")
		findOwner(t, p, 1).Process.Kill(false)
		results, err := conn.PgConn().Exec(t.Context(), "PREPARE q AS SELECT total FROM counters WHERE id = 1; EXECUTE q").ReadAll()
		for _, result := range results {
			require.Empty(t, result.Rows)
		}
		requireCode(t, "40001", err)
	})
}

func TestWaitForPartitionIsBounded(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		for _, controller := range p.cluster.ListControllers() {
			controller.Kill(false)
		}
		p.cluster.KillNodes()
		time.Sleep(100 * time.Millisecond)
		start := time.Now()
		_, err := conn.Exec(t.Context(), "UPDATE counters SET total = 1")
		requireCode(t, "40001", err)
		assert.InDelta(t, protocol.MaxPartitionWait, time.Since(start), float64(10*time.Millisecond))
	})
}

func TestLocksOfAbsentClientsAreReleased(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const lock = "BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE"
		waiter := p.connect(t)
		createSpreadTable(t, p, waiter)
		waitForLock := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := waiter.Exec(ctx, lock+"; COMMIT")
			require.NoError(t, err)
		}
		holder := p.connect(t)
		execute(t, holder, lock)
		require.NoError(t, holder.PgConn().Conn().Close())
		waitForLock()

		other := startProxy(t, p.cluster, "other", proxyDefaults)
		defer other.stop()
		execute(t, other.connect(t), lock)
		other.process.Pause(false)
		defer other.process.Resume()
		waitForLock()
	})
}

func TestReaderNeedsNoOutcomeOfPausedNode(t *testing.T) {
	const query = "SELECT total FROM counters WHERE id = 1"
	for first, second := range map[string]string{query: query, "BEGIN; " + query: "COMMIT", "BEGIN; SELECT 1": query + "; COMMIT"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			createSpreadTable(t, p, conn)
			execute(t, conn, first)
			for _, process := range append(p.cluster.ListControllers(), p.cluster.PickNode().Process) {
				process.Kill(true)
			}
			start := time.Now()
			requireFailure(t, "40001", conn, second)
			assert.LessOrEqual(t, time.Since(start), protocol.MaxPartitionWait+10*time.Millisecond)
		})
	}
}

func TestStreamingReaderNeedsNoOutcomeOfLostNode(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		declareSlowCursor(t, conn)
		failed := startStatement(t, conn, "ROLLBACK; SELECT pad_slowly(n) FROM generate_series(1, 10) n")
		time.Sleep(2 * time.Second)
		for _, process := range append(p.cluster.ListControllers(), p.cluster.PickNode().Process) {
			process.Kill(true)
		}
		requireCode(t, "40001", <-failed)
	})
}

// Each query is new to the proxy, which expects it not to write.
func TestQueryThatWritesCommitsOnceAfterLostReply(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, node := p.connect(t), p.cluster.PickNode().Process
		createSpreadTable(t, p, conn)
		execute(t, conn, `CREATE FUNCTION add() RETURNS int LANGUAGE sql AS 'UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING id';
			CREATE FUNCTION add_indirectly() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN add(); END'`)
		for _, query := range []string{"SELECT add()", "SELECT add_indirectly()", "SELECT add(); COMMIT"} {
			if query == "SELECT add(); COMMIT" {
				execute(t, conn, "BEGIN; SELECT 1")
			}
			time.AfterFunc(10*time.Millisecond, func() { p.process.ResetConnections(node) })
			execute(t, conn, query)
			time.Sleep(time.Second)
		}
		assert.EqualValues(t, 3, p.counters.Lookups.Load())
		assert.EqualValues(t, 3, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))
	})
}

// Drivers ignore the errors of these commands, and the tag ROLLBACK of a COMMIT.
func TestCleanupCommandsLeaveLossToCommit(t *testing.T) {
	for _, isReported := range []bool{false, true} {
		runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			createSpreadTable(t, p, conn)
			execute(t, conn, "BEGIN; UPDATE counters SET total = 1 WHERE id = 1; DECLARE c CURSOR FOR SELECT 1; SAVEPOINT a; SELECT 1")
			findOwner(t, p, 1).Process.Kill(false)
			if isReported {
				requireFailure(t, "40001", conn, "SELECT 1")
			}
			for _, command := range []string{"ROLLBACK TO a", "RELEASE a", "DEALLOCATE ALL", "CLOSE c", "RESET ROLE", "SHOW timezone"} {
				execute(t, conn, command)
			}
			requireFailure(t, "40001", conn, "COMMIT")
		})
	}
}
