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

// PostgreSQL gives 09:00:00+09.
func TestKnownBugBufferedCursorEvaluatesWithTimeZoneOfDeclare(t *testing.T) {
	assertTranscript(t, "BEGIN; DECLARE times CURSOR FOR SELECT timestamptz '2030-01-01Z'::text AS t; SET timezone = 'Asia/Tokyo'", `> Q fetch times
< Columns[t:25:0] ["2030-01-01 00:00:00+00"] Done[FETCH 1] Ready[T]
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
