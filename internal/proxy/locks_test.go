package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/proxy"
	"spate/internal/sim"
)

// releaseDelay lets a release reach the owner of the lock.
const releaseDelay = 100 * time.Millisecond

func queryBoolean(t *testing.T, conn *pgx.Conn, call string) bool {
	t.Helper()
	defer time.Sleep(releaseDelay)
	return queryInteger(t, conn, "SELECT ("+call+")::int") == 1
}

func TestSessionLocksStackAndOutliveTransactions(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		first, second := p.connect(t), p.connect(t)
		execute(t, first, "BEGIN; SELECT pg_advisory_lock(7)")
		execute(t, first, "ROLLBACK")
		_, err := first.Exec(t.Context(), "SELECT pg_advisory_lock(7); SELECT 1 / 0")
		requireCode(t, "22012", err)
		time.Sleep(time.Minute)
		for range 2 {
			assert.False(t, queryBoolean(t, second, "pg_try_advisory_lock(7) OR pg_try_advisory_lock_shared(7) OR pg_try_advisory_xact_lock(7)"))
			assert.False(t, queryBoolean(t, second, "pg_advisory_unlock(7)"))
			assert.True(t, queryBoolean(t, first, "pg_advisory_unlock(7)"))
		}
		assert.False(t, queryBoolean(t, first, "pg_advisory_unlock(7)"))

		for _, release := range []string{"SELECT pg_advisory_unlock_all()", "DISCARD ALL"} {
			holder := p.connect(t)
			assert.True(t, queryBoolean(t, holder, "pg_try_advisory_lock_shared(7) AND pg_try_advisory_lock(0, 7)"))
			assert.True(t, queryBoolean(t, first, "pg_try_advisory_lock_shared(7) AND pg_advisory_unlock_shared(7)"))
			_, err = first.Exec(t.Context(), "SET LOCAL lock_timeout = '1s'; SELECT pg_advisory_lock(7)")
			requireCode(t, "55P03", err)
			_, err = holder.Exec(t.Context(), "SELECT pg_advisory_xact_lock(7)")
			requireCode(t, "0A000", err)
			execute(t, holder, release)
			time.Sleep(releaseDelay)
		}
		assert.True(t, queryBoolean(t, first, "pg_try_advisory_lock(7)"))
		require.NoError(t, first.Close(t.Context()))
		execute(t, second, "SELECT pg_advisory_lock(7)")
		_, err = second.Exec(t.Context(), "SELECT pg_advisory_lock(g) FROM generate_series(1, 2000) g")
		requireCode(t, "54000", err)
	})
}

func TestRetriedRequestLocksOnce(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		createSpreadTable(t, p, p.connect(t))
		var clients sync.WaitGroup
		for index := range 8 {
			conn := p.connect(t)
			clients.Go(func() {
				_, err := conn.Exec(t.Context(), "UPDATE counters SET total = (SELECT sum(total) + 1 FROM counters) WHERE id = $1::int * 12 "+
					"RETURNING pg_advisory_lock(id)", index)
				var isFirstHeld, isSecondHeld bool
				assert.NoError(t, err)
				assert.NoError(t, conn.QueryRow(t.Context(), "SELECT pg_advisory_unlock($1), pg_advisory_unlock($1)", index*12).Scan(&isFirstHeld, &isSecondHeld))
				assert.Equal(t, [2]bool{true, false}, [2]bool{isFirstHeld, isSecondHeld})
			})
		}
		clients.Wait()
	})
}

// lockFaults ends the transactions that have a lock at the owner of the advisory locks.
var lockFaults = map[string]func(t *testing.T, p *testProxy, owner, other *sim.Node){
	"kill":              func(_ *testing.T, _ *testProxy, owner, _ *sim.Node) { owner.Process.Kill(false) },
	"unresponsive kill": func(_ *testing.T, _ *testProxy, owner, _ *sim.Node) { owner.Process.Kill(true) },
	"move": func(t *testing.T, p *testProxy, _, other *sim.Node) {
		require.NoError(t, p.cluster.Admin.MovePartition(t.Context(), p.cluster.State.Locate(lockRoute).Id, other.ID))
	},
}

var lockRoute = keys.AppendInteger(keys.AppendGroup(nil, keys.SystemGroup), 7)

func forEachLockFault(t *testing.T, test func(t *testing.T, p *testProxy, inject func())) {
	for name, fault := range lockFaults {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, 4, func(t *testing.T, p *testProxy) {
				createSpreadTable(t, p, p.connect(t))
				test(t, p, func() {
					var owner, other *sim.Node
					for _, node := range p.cluster.ListNodes() {
						if node.ID == p.cluster.State.Locate(lockRoute).Owner {
							owner = node
						} else {
							other = node
						}
					}
					fault(t, p, owner, other)
				})
			})
		})
	}
}

func TestLockSurvivesMovesAndNodeFailures(t *testing.T) {
	forEachLockFault(t, func(t *testing.T, p *testProxy, inject func()) {
		holder, waiter, other := p.connect(t), p.connect(t), p.connect(t)
		execute(t, holder, "SELECT pg_advisory_lock(7)")
		granted := startStatement(t, waiter, "SELECT pg_advisory_lock(7)")
		inject()
		time.Sleep(20 * time.Second)
		require.Empty(t, granted)
		assert.False(t, queryBoolean(t, other, "pg_try_advisory_lock(7) OR pg_try_advisory_xact_lock(7)"))
		execute(t, holder, "UPDATE counters SET total = 1 WHERE id = 1")
		assert.True(t, queryBoolean(t, holder, "pg_advisory_unlock(7)"))
		require.NoError(t, <-granted)
	})
}

func TestLockSurvivesEveryNodeButOne(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		holder, other := p.connect(t), p.connect(t)
		for key := range 8 {
			execute(t, holder, "SELECT pg_advisory_lock($1)", key)
		}
		for _, node := range p.cluster.ListNodes()[1:] {
			node.Process.Kill(false)
			for range 10 {
				time.Sleep(time.Second)
				var isGranted bool
				err := other.QueryRow(t.Context(), "SELECT bool_or(pg_try_advisory_lock(g)) FROM generate_series(0, 7) g").Scan(&isGranted)
				require.False(t, isGranted, err)
			}
		}
		assert.True(t, queryBoolean(t, holder, "SELECT bool_and(pg_advisory_unlock(g)) FROM generate_series(0, 7) g"))
		assert.True(t, queryBoolean(t, other, "SELECT bool_and(pg_try_advisory_lock(g)) FROM generate_series(0, 7) g"))
	})
}

func TestLockOfFailedProxyExpires(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		failing := startProxy(t, p.cluster, "failing", proxy.Config{})
		defer failing.stop()
		execute(t, failing.connect(t), "SELECT pg_advisory_lock(7)")
		failing.process.Kill(false)
		conn := p.connect(t)
		time.Sleep(time.Second)
		assert.False(t, queryBoolean(t, conn, "pg_try_advisory_lock(7)"))
		time.Sleep(6 * time.Second)
		assert.True(t, queryBoolean(t, conn, "pg_try_advisory_lock(7)"))
	})
}

func TestLostLockEndsConnection(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		isolated := startProxy(t, p.cluster, "isolated", proxy.Config{})
		defer isolated.stop()
		holder := isolated.connect(t)
		execute(t, holder, "SELECT pg_advisory_lock(7)")
		var nodes []*sim.Process
		for _, node := range p.cluster.ListNodes() {
			nodes = append(nodes, node.Process)
		}
		isolated.process.SetTwoWayCuts(nodes, true)
		for _, node := range nodes {
			isolated.process.ResetConnections(node)
		}
		execute(t, p.connect(t), "SELECT pg_advisory_lock(7)")
		isolated.process.SetTwoWayCuts(nodes, false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requireCode(t, "57P01", holder.PgConn().WaitForNotification(ctx))
		assert.False(t, queryBoolean(t, p.connect(t), "pg_try_advisory_lock(7)"), "the new holder keeps the lock")
	})
}

// startStatement returns once sql has had time to finish or to start waiting.
func startStatement(t *testing.T, conn *pgx.Conn, sql string) chan error {
	result := make(chan error, 1)
	go func() {
		_, err := conn.Exec(t.Context(), sql)
		result <- err
	}()
	time.Sleep(time.Second)
	return result
}

func TestDeadlockThroughSessionLockIsDetected(t *testing.T) {
	const lockSession, lockRow = "SELECT pg_advisory_lock(%d)", "UPDATE counters SET total = 1 WHERE id = %d * 40"
	for name, locks := range map[string][2]string{
		"two session locks": {lockSession, lockSession},
		"row first":         {lockRow, lockSession},
		"row second":        {lockSession, lockRow},
		"transaction lock":  {lockSession, "SELECT pg_advisory_xact_lock(%d)"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
				conns := []*pgx.Conn{p.connect(t), p.connect(t)}
				createSpreadTable(t, p, conns[0])
				for index, conn := range conns {
					execute(t, conn, "BEGIN; "+fmt.Sprintf(locks[index], index))
				}
				first, second := startStatement(t, conns[0], fmt.Sprintf(locks[1], 1)), startStatement(t, conns[1], fmt.Sprintf(locks[0], 0))
				// The other session proceeds only once the victim has released its locks of both levels.
				var errs [2]error
				select {
				case errs[0] = <-first:
					require.NoError(t, conns[0].Close(t.Context()))
					errs[1] = <-second
				case errs[1] = <-second:
					require.NoError(t, conns[1].Close(t.Context()))
					errs[0] = <-first
				}
				require.NotEqual(t, errs[0] == nil, errs[1] == nil, "exactly one session fails: %v", errs)
				requireCode(t, "40001", errors.Join(errs[:]...))
			})
		})
	}
}

func TestNextvalWaitsForAlterSequence(t *testing.T) {
	for end, expectedCode := range map[string]string{"COMMIT": "2200H", "ROLLBACK": ""} {
		runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
			altering, advancing := p.connect(t), p.connect(t)
			execute(t, altering, "CREATE SEQUENCE numbers")
			execute(t, altering, "BEGIN; ALTER SEQUENCE numbers MAXVALUE 10")
			advanced := startStatement(t, advancing, "SELECT nextval('numbers') FROM generate_series(1, 15)")
			require.Empty(t, advanced)
			assert.EqualValues(t, 1, queryInteger(t, altering, "SELECT nextval('numbers')"))
			execute(t, altering, end)
			if expectedCode == "" {
				require.NoError(t, <-advanced)
			} else {
				requireCode(t, expectedCode, <-advanced)
			}
		})
	}
}

// The version is read and written in different transactions, so only the lock keeps a step from running twice.
func TestMigratorsApplyEachStepOnce(t *testing.T) {
	const stepCount = 60
	migrate := func(ctx context.Context, conn *pgx.Conn) (err error) {
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, "SELECT pg_advisory_lock(7)")
		for version := 0; err == nil && version < stepCount; {
			if err = conn.QueryRow(ctx, "SELECT total FROM counters WHERE id = 99").Scan(&version); err == nil && version < stepCount {
				_, err = conn.Exec(ctx, `WITH step AS (UPDATE counters SET total = total + 1 WHERE id = 98 AND pg_sleep(0.05) IS NOT NULL)
					UPDATE counters SET total = $1 WHERE id = 99`, version+1)
			}
		}
		return err
	}
	forEachLockFault(t, func(t *testing.T, p *testProxy, inject func()) {
		var migrators sync.WaitGroup
		for range 3 {
			migrators.Go(func() {
				for migrate(t.Context(), p.connect(t)) != nil {
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		inject()
		migrators.Wait()
		assert.EqualValues(t, stepCount, queryInteger(t, p.connect(t), "SELECT total FROM counters WHERE id = 98"))
	})
}

func TestSavepointRollbackRestoresConstraintModes(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "CREATE TABLE children (id int PRIMARY KEY REFERENCES counters DEFERRABLE)")
		for range 6 {
			for _, statement := range []string{
				"BEGIN", "SAVEPOINT a", "SET CONSTRAINTS ALL DEFERRED", "SAVEPOINT b", "SET CONSTRAINTS ALL IMMEDIATE", "ROLLBACK TO b",
				"INSERT INTO children VALUES (-1)", "ROLLBACK TO b", "INSERT INTO children VALUES (-1)", "ROLLBACK TO a",
			} {
				execute(t, conn, statement)
			}
			_, err := conn.Exec(t.Context(), "INSERT INTO children VALUES (-1)")
			requireCode(t, "23503", err)
			execute(t, conn, "ROLLBACK")
		}
	})
}
