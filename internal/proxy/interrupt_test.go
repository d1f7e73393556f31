package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const declareLargeCursor = "DECLARE large CURSOR FOR SELECT repeat('x', 1000) FROM generate_series(1, 3000)"

// declareSlowCursor opens a cursor without side effects, each of whose 10 rows takes a second and fills a reply.
func declareSlowCursor(t *testing.T, conn *pgx.Conn) {
	execute(t, conn, `CREATE FUNCTION pad_slowly(int) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN lpad($1::text, 300000); END'`)
	execute(t, conn, "BEGIN; SAVEPOINT outer_block; DECLARE slow CURSOR FOR SELECT pad_slowly(n) FROM generate_series(1, 10) n; SAVEPOINT a")
}

func countAffectedRows(t *testing.T, conn *pgx.Conn, sql string) int64 {
	t.Helper()
	tag, err := conn.Exec(t.Context(), sql)
	require.NoError(t, err)
	return tag.RowsAffected()
}

// requireTimeout checks that sql fails after timeout of virtual time.
func requireTimeout(t *testing.T, conn *pgx.Conn, sql string, timeout time.Duration) {
	t.Helper()
	start := time.Now()
	_, err := conn.Exec(t.Context(), sql)
	require.ErrorContains(t, err, "statement timeout")
	assert.InDelta(t, timeout, time.Since(start), float64(200*time.Millisecond))
}

func TestInterruptedStatementLeavesEarlierCursor(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		declareSlowCursor(t, conn)
		cancelled := startStatement(t, conn, "SELECT pg_sleep(60)")
		require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
		requireCode(t, "57014", <-cancelled)
		requireTimeout(t, conn, "ROLLBACK TO a; SET statement_timeout = 500; SELECT pg_sleep(60)", 500*time.Millisecond)
		assert.EqualValues(t, 10, countAffectedRows(t, conn, "ROLLBACK TO a; MOVE ALL slow"))
	})
}

func TestTimeoutAppliesToEachFetch(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connectWith(t, "statement_timeout=2500")
		declareSlowCursor(t, conn)
		for range 2 {
			assert.EqualValues(t, 2, countAffectedRows(t, conn, "MOVE 2 slow"))
		}
		requireTimeout(t, conn, "MOVE ALL slow", 2500*time.Millisecond)
		requireFailure(t, "55000", conn, "ROLLBACK TO a; MOVE ALL slow")
		execute(t, conn, "ROLLBACK TO a; SELECT 1; COMMIT")
	})
}

func TestTimeoutCoversAllAttempts(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, other := p.connectWith(t, "statement_timeout=5s"), p.connect(t)
		createSpreadTable(t, p, other)
		updated := startStatement(t, other, "SELECT pg_sleep(2); UPDATE counters SET total = 1 WHERE id = 1")
		requireTimeout(t, conn, "DO 'BEGIN INSERT INTO events SELECT id, total FROM counters WHERE id = 1; PERFORM pg_sleep(4); END'", 5*time.Second)
		require.NoError(t, <-updated)
		execute(t, conn, "SELECT pg_sleep(4); SELECT pg_sleep(4)")
		assert.Zero(t, queryInteger(t, conn, "SELECT count(*) FROM events"))
	})
}

func TestTimeoutEndsLockWaitOfCommit(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, holder := p.connectWith(t, "statement_timeout=2s"), p.connect(t)
		execute(t, conn, "CREATE TABLE children (id int); CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS")
		ended := startStatement(t, holder, "BEGIN; CREATE TABLE other (); SELECT pg_sleep(60); ROLLBACK")
		requireTimeout(t, conn, "WITH s AS (INSERT INTO staged VALUES (1)) INSERT INTO children VALUES (1)", 2*time.Second)
		execute(t, conn, "BEGIN; INSERT INTO staged VALUES (1); INSERT INTO children VALUES (1)")
		requireTimeout(t, conn, "COMMIT", 2*time.Second)
		require.NoError(t, <-ended)
		assert.Zero(t, queryInteger(t, conn, "SELECT count(*) FROM children"))
	})
}

func TestTimeoutNeverFailsTransactionThatCommits(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		observer := p.connect(t)
		createSpreadTable(t, p, observer)
		committedCount := 0
		for timeout := range 40 {
			conn := p.connectWith(t, fmt.Sprintf("statement_timeout=%d", timeout+1))
			if _, err := conn.Exec(t.Context(), "UPDATE counters SET total = total + 1 WHERE id IN (1, 99) AND pg_sleep(0.001) IS NOT NULL"); err != nil {
				requireCode(t, "57014", err)
			} else {
				committedCount++
			}
		}
		assert.True(t, committedCount > 0 && committedCount < 40, "%d commits", committedCount)
		assert.EqualValues(t, 2*committedCount, queryInteger(t, observer, "SELECT sum(total)::bigint FROM counters"))
	})
}

func TestSignalDuringCommitStopsQueryString(t *testing.T) {
	for function, code := range map[string]string{"pg_cancel_backend": "57014", "pg_terminate_backend": "57P01"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn, observer := p.connect(t), p.connect(t)
			createSpreadTable(t, p, conn)
			ended := startStatement(t, conn, strings.Repeat("BEGIN; UPDATE counters SET total = total + 1 WHERE id = 1; COMMIT;", 200))
			execute(t, observer, fmt.Sprintf("SELECT %s(%d)", function, conn.PgConn().PID()))
			totalAtSignal := queryInteger(t, observer, "SELECT total FROM counters WHERE id = 1")
			requireCode(t, code, <-ended)
			assert.LessOrEqual(t, queryInteger(t, observer, "SELECT total FROM counters WHERE id = 1"), totalAtSignal+1)
		})
	}
}

func TestIdleSessionWithCursorIgnoresCancellation(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "BEGIN; "+declareLargeCursor)
		require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
		time.Sleep(time.Second)
		assert.EqualValues(t, 3000, countAffectedRows(t, conn, "MOVE ALL large"))
	})
}

func TestRollbackToSavepointOutlastsTimeout(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		declareSlowCursor(t, conn)
		execute(t, conn, `ROLLBACK; BEGIN; SET statement_timeout = 100; SAVEPOINT a; SET statement_timeout = 0; CREATE TABLE undone ();
			DECLARE slow CURSOR FOR SELECT pad_slowly(n) FROM generate_series(1, 10) n`)
		execute(t, conn, "ROLLBACK TO a; RELEASE a; COMMIT")
		requireFailure(t, "42P01", conn, "TABLE undone")
	})
}

func TestTimeoutIgnoresIdleTimeAfterFetch(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connectWith(t, "statement_timeout=1s")
		for _, column := range []string{"1", "random()"} {
			execute(t, conn, "BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 300000), "+column+" FROM generate_series(1, 3); MOVE c")
			time.Sleep(time.Minute)
			assert.EqualValues(t, 2, countAffectedRows(t, conn, "MOVE ALL c"))
			execute(t, conn, "COMMIT")
		}
	})
}

func TestTimeoutExcludesRemainingRowsOfCursor(t *testing.T) {
	const query = " FOR SELECT pad_slowly(n)%s FROM generate_series(1, 10) n"
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connectWith(t, "statement_timeout=2500")
		declareSlowCursor(t, conn)
		assert.EqualValues(t, 10, countAffectedRows(t, conn, "SELECT 1; MOVE ALL slow"))
		execute(t, conn, "COMMIT")
		for _, column := range []string{"", ", random()"} {
			execute(t, conn, fmt.Sprintf("DECLARE held CURSOR WITH HOLD"+query, column))
			assert.EqualValues(t, 10, countAffectedRows(t, conn, "MOVE ALL held"))
			execute(t, conn, "CLOSE held")
		}
		execute(t, conn, fmt.Sprintf("BEGIN; DECLARE unstable CURSOR"+query, ", random()"))
		requireTimeout(t, conn, "MOVE ALL unstable", 2500*time.Millisecond)
	})
}

func TestTimeoutExcludesStopOfDiscardedQuery(t *testing.T) {
	for _, statements := range []string{"COMMIT", "CLOSE slow; SELECT 1"} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn := p.connect(t)
			declareSlowCursor(t, conn)
			execute(t, conn, "SET statement_timeout = 200; "+statements)
		})
	}
}

func TestShutdownCancelsOverdueRequests(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		holder, stopping := p.connect(t), startProxy(t, p.cluster, "stopping", proxyDefaults)
		defer stopping.stop()
		execute(t, holder, "CREATE TABLE items (id int); SELECT pg_advisory_lock(1)")
		var results []chan error
		for _, text := range []string{"SELECT pg_advisory_lock(1)", "SELECT pg_sleep(60)", "BEGIN; SELECT pg_sleep(60)", "INSERT INTO items VALUES (1); SELECT pg_sleep(60)"} {
			results = append(results, startStatement(t, stopping.connect(t), text))
		}
		stopping.stop()
		for _, result := range results {
			requireCode(t, "57P01", <-result)
		}
		time.Sleep(time.Minute)
		assert.Zero(t, queryInteger(t, holder, "SELECT count(*) FROM items"))
	})
}

func TestShutdownReportsUnknownOutcomeOnlyForPossibleCommit(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		reader, writer := p.connect(t), p.connect(t)
		execute(t, writer, "CREATE TABLE items (id int)")
		for _, controller := range p.cluster.ListControllers() {
			controller.Pause(false)
			defer controller.Resume()
		}
		node := p.cluster.ListNodes()[0].Process
		node.Pause(false)
		defer node.Resume()
		written := startStatement(t, writer, "INSERT INTO items VALUES (1)")
		read := startStatement(t, reader, "TABLE items")
		p.stop()
		requireCode(t, "40003", <-written)
		assert.Regexp(t, "SQLSTATE (40001|57P01)", <-read)
	})
}
