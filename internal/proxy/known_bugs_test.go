package proxy_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
)

// These tests are expected to fail: each passes while its bug shows. See journal/bug-remaining-session-differences.md.

// assertTranscript replays script, which has the format of TestTranscripts, after the statements of setup.
func assertTranscript(t *testing.T, setup, script string) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, setup)
		assert.Equal(t, script, runScript(t, conn.PgConn(), script, time.Second))
	})
}

// PostgreSQL calls nextval once.
func TestKnownBugVolatilePortalRunsPastRowLimit(t *testing.T) {
	assertTranscript(t, "CREATE SEQUENCE numbers", `> P - select nextval('numbers') from generate_series(1, 3) | B - - | E - 1 | S
< ParseComplete BindComplete ["1"] PortalSuspended Ready[I]
> Q select lastval()
< Columns[lastval:20:0] ["3"] Done[SELECT 1] Ready[I]
`)
}

// PostgreSQL gives 09:00:00+09.
func TestKnownBugBufferedCursorKeepsTimeZoneOfDeclare(t *testing.T) {
	assertTranscript(t, "BEGIN; DECLARE times CURSOR FOR SELECT timestamptz '2030-01-01Z' AS t; SET timezone = 'Asia/Tokyo'", `> Q fetch times
< Columns[t:1184:0] ["2030-01-01 00:00:00+00"] Done[FETCH 1] Ready[T]
`)
}

// PostgreSQL gives 55006.
func TestKnownBugBufferedCursorAllowsDropTable(t *testing.T) {
	assertTranscript(t, "BEGIN; CREATE TABLE seats AS SELECT 1 AS id; DECLARE buffered CURSOR FOR TABLE seats", `> Q drop table seats; fetch buffered
< Done[DROP TABLE] Columns[id:23:0] ["1"] Done[FETCH 1] Ready[T]
`)
}

// PostgreSQL skips the row.
func TestKnownBugKeyShareCursorReturnsRowUpdatedByOwnTransaction(t *testing.T) {
	assertTranscript(t, `CREATE TABLE seats (id int PRIMARY KEY, price int); INSERT INTO seats VALUES (1, 10); COMMIT;
		BEGIN; DECLARE locking CURSOR FOR SELECT id FROM seats FOR KEY SHARE; UPDATE seats SET price = 20`, `> Q fetch locking
< Columns[id:23:0] ["1"] Done[FETCH 1] Ready[T]
`)
}

// PostgreSQL gives no row.
func TestKnownBugCursorListFailsWithOpenCursor(t *testing.T) {
	assertTranscript(t, "DECLARE held CURSOR WITH HOLD FOR SELECT 1", `> Q select 1 from pg_cursors where name = 'absent'
< Columns[?column?:23:0] ERROR[0A000] Ready[I]
`)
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

func TestKnownBugIdleClientOfPausedProxyLosesLockWithoutNotice(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		runWithPausedProxy(t, p, "", "SELECT pg_advisory_lock(7)", func(holder *pgx.Conn) {
			execute(t, p.connectWith(t, "statement_timeout=1min"), "SELECT pg_advisory_lock(7)")
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			assert.True(t, pgconn.Timeout(holder.PgConn().WaitForNotification(ctx)))
		})
	})
}

func TestKnownBugNewNodeAndControllerIgnoreSessionsOfPausedProxy(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		other := p.connect(t)
		execute(t, other, "CREATE DATABASE test")
		runWithPausedProxy(t, p, "dbname=test", "SELECT 1", func(*pgx.Conn) {
			requireFailure(t, "55006", other, "DROP DATABASE test")
			for _, controller := range p.cluster.ListControllers() {
				controller.Kill(false)
			}
			p.cluster.StartController()
			p.cluster.KillNodes()
			time.Sleep(time.Minute)
			execute(t, other, "DROP DATABASE test")
		})
	})
}
