package proxy_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These tests are expected to fail: each passes while its bug shows. See journal/bugs/sessions/remaining-session-differences.md.

// assertTranscript replays script, which has the format of TestTranscripts, after the statements of setup.
func assertTranscript(t *testing.T, setup, script string) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, setup)
		assert.Equal(t, script, runScript(t, conn.PgConn(), script, time.Second))
	})
}

// PostgreSQL sends the result of the first statement before the error.
func TestKnownBugConflictReplacesEarlierResults(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "BEGIN; SELECT total FROM counters WHERE id = 1")
		execute(t, p.connect(t), "UPDATE counters SET total = 7 WHERE id = 1")
		const script = "> Q select 1; update counters set total = total * 2 where id = 1\n< ERROR[40001] Ready[E]\n"
		assert.Equal(t, script, runScript(t, conn.PgConn(), script, time.Second))
	})
}

// runWithPausedProxy runs setup in a session with parameters, and then test while the proxy of that session is paused.
func runWithPausedProxy(t *testing.T, p *testProxy, parameters, setup string, test func(*pgx.Conn)) {
	paused := startProxy(t, p.cluster, "paused", proxyDefaults)
	defer paused.stop()
	conn := paused.connectWith(t, parameters)
	execute(t, conn, setup)
	time.Sleep(time.Second)
	paused.process.Pause(false)
	defer paused.process.Resume()
	test(conn)
}

func TestIdleClientOfPausedProxyLosesLockWithoutNotice(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		runWithPausedProxy(t, p, "", "SELECT pg_advisory_lock(7)", func(holder *pgx.Conn) {
			execute(t, p.connectWith(t, "statement_timeout=1min"), "SELECT pg_advisory_lock(7)")
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			assert.True(t, pgconn.Timeout(holder.PgConn().WaitForNotification(ctx)))
		})
	})
}

func TestNewNodeAndControllerIgnoreSessionsOfPausedProxy(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		other := p.connect(t)
		execute(t, other, "CREATE DATABASE test")
		paused := startProxy(t, p.cluster, "paused", proxyDefaults)
		defer paused.stop()
		const selectValue = "SELECT value + $1 FROM items"
		conn := paused.connectWith(t, "dbname=test")
		execute(t, conn, "CREATE TABLE items AS SELECT 1 AS value")
		assert.EqualValues(t, 1, queryInteger(t, conn, selectValue, 0))
		time.Sleep(time.Second)
		func() {
			paused.process.Pause(false)
			defer paused.process.Resume()
			requireFailure(t, "55006", other, "DROP DATABASE test")
			for _, controller := range p.cluster.ListControllers() {
				controller.Kill(false)
			}
			p.cluster.StartController()
			p.cluster.KillNodes()
			time.Sleep(time.Minute)
			execute(t, other, "DROP DATABASE test")
		}()

		// The session reads neither its dropped database nor a new one of that name.
		execute(t, other, "CREATE DATABASE test")
		execute(t, p.connectWith(t, "dbname=test"), "CREATE TABLE items AS SELECT 2 AS value")
		time.Sleep(10 * time.Second)
		requireFailure(t, "3D000", conn, selectValue, 0)
		requireFailure(t, "3D000", conn, "INSERT INTO items VALUES (3)")
	})
}

// See journal/bugs/resource-limits/suspended-portal-holds-statement-memory.md.
func TestKnownBugPortalWithSideEffectsHoldsRowsOfWindow(t *testing.T) {
	runWithSpillingNode(t, func(t *testing.T, p *testProxy) {
		execute(t, p.connect(t), "CREATE SEQUENCE numbers")
		requireCode(t, "57014", sortBesideSuspendedPortals(t, p, "nextval('numbers')"))
	})
}

// See journal/bugs/resource-limits/lock-waiters-block-unrelated-large-messages.md.
func TestKnownBugLockWaitersWithOwnWaitersBlockTheirHolder(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		usagePercent.Store(30)
		var results []<-chan error
		requireCode(t, "53200", sendBesideLockWaiters(t, p, "pg_advisory_xact_lock", func(waiter *pgx.Conn) {
			lock := fmt.Sprintf("SELECT pg_advisory_xact_lock(%d)", 2+len(results))
			execute(t, waiter, lock)
			results = append(results, startStatement(t, p.connect(t), lock))
		}))
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

// See journal/bugs/locks/advisory-queue-order-reported-as-deadlock.md.
func TestKnownBugOrderOfAdvisoryQueueIsReportedAsDeadlock(t *testing.T) {
	const lockShared, update = "SELECT pg_advisory_xact_lock_shared(1)", "UPDATE counters SET total = 1 WHERE id = 1"
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		holder, exclusiveWaiter, sharedWaiter := p.connect(t), p.connect(t), p.connect(t)
		createSpreadTable(t, p, holder)
		execute(t, holder, "BEGIN; "+lockShared)
		locked := startStatement(t, exclusiveWaiter, "SELECT pg_advisory_xact_lock(1)")
		execute(t, sharedWaiter, "BEGIN; "+update)
		queued := startStatement(t, sharedWaiter, lockShared)
		updated := startStatement(t, holder, update)
		requireCode(t, "40001", <-queued)
		require.NoError(t, <-updated)
		execute(t, holder, "COMMIT")
		require.NoError(t, <-locked)
	})
}
