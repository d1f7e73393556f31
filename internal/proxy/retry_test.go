package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailedStatementThatIsRetriedKeepsEarlierWrites(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		const addEvent = "INSERT INTO events SELECT 1, coalesce(max(token), 0) + 1 FROM events WHERE id = 1"
		first, second := p.connect(t), p.connectWith(t, "spate.provisional_reads=on")
		createSpreadTable(t, p, first)
		execute(t, first, "BEGIN; UPDATE counters SET total = 1 WHERE id IN (3, 50, 99); "+addEvent)
		execute(t, second, "BEGIN; UPDATE counters SET total = 1 WHERE id = 2")
		committed := startStatement(t, second, addEvent+"; COMMIT")
		execute(t, first, "COMMIT")
		expected := int64(1)
		if err := <-committed; err != nil {
			requireCode(t, "40001", err)
			expected = 0
		}
		assert.Equal(t, expected, queryInteger(t, first, "SELECT total FROM counters WHERE id = 2"))
		assert.Equal(t, expected, queryInteger(t, first, "SELECT count(*) FROM events WHERE token = 2"))
	})
}

func TestErrorOfSpeculationIsRetried(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, `CREATE FUNCTION add_counter(code text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
			BEGIN INSERT INTO counters VALUES (99, 0); EXCEPTION WHEN unique_violation THEN RETURN 'exists'; END;
			RAISE USING ERRCODE = code; END $$`)
		for _, code := range []string{"P0001", "XX000"} {
			execute(t, conn, "BEGIN; UPDATE counters SET total = 1 WHERE id = 1")
			assert.Equal(t, "exists", queryText(t, conn, "SELECT add_counter('"+code+"')"))
			requireFailure(t, code, conn, "SAVEPOINT a; DO $$ BEGIN RAISE SQLSTATE '"+code+"'; END $$")
			execute(t, conn, "ROLLBACK TO a; COMMIT")
			assert.EqualValues(t, 1, queryInteger(t, conn, "UPDATE counters SET total = 0 WHERE id = 1 RETURNING old.total"))
		}
	})
}

func TestRetryRestoresSequenceState(t *testing.T) {
	for name, statements := range map[string][2]string{"transaction": {"", ""}, "statement": {"BEGIN; SELECT 1", "COMMIT"}} {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
				conn, other := p.connect(t), p.connect(t)
				createSpreadTable(t, p, conn)
				execute(t, conn, "CREATE SEQUENCE orders; CREATE SEQUENCE lines START 500; SELECT nextval('orders')")
				execute(t, conn, statements[0])
				completed := startStatement(t, conn, `INSERT INTO events SELECT total, lastval() FROM counters WHERE id = 1;
					SELECT nextval('lines'), pg_sleep(2); UPDATE counters SET total = total * 2 WHERE id = 1`)
				execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1")
				require.NoError(t, <-completed)
				execute(t, conn, statements[1])
				assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT token FROM events WHERE id = 7"))
				assert.GreaterOrEqual(t, queryInteger(t, conn, "SELECT lastval()"), int64(500))
			})
		})
	}
}

func TestSessionHasNoValueOfSequenceThatReusesOID(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, other := p.connect(t), p.connect(t)
		execute(t, conn, "BEGIN; CREATE SEQUENCE staging START 50; SELECT nextval('staging')")
		oid := queryInteger(t, conn, "SELECT 'staging'::regclass::oid::int8")
		execute(t, conn, "ROLLBACK")
		execute(t, other, "CREATE SEQUENCE orders")
		require.Equal(t, oid, queryInteger(t, conn, "SELECT 'orders'::regclass::oid::int8"))
		requireFailure(t, "55000", conn, "SELECT currval('orders')")
		requireFailure(t, "55000", conn, "SELECT lastval()")
		execute(t, conn, "SELECT setval('orders', 5)")
		requireFailure(t, "55000", conn, "SELECT lastval()")
		execute(t, conn, "SELECT nextval('orders')")
		execute(t, other, "ALTER SEQUENCE orders RESTART")
		assert.EqualValues(t, 12, queryInteger(t, conn, "SELECT currval('orders') + lastval()"), "a restart keeps both")
		execute(t, other, "DROP SEQUENCE orders")
		requireFailure(t, "55000", conn, "SELECT lastval()")
	})
}

func TestStatementAfterFailedSpeculationHasNoEffect(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		conn, other := p.connect(t), p.connect(t)
		createSpreadTable(t, p, conn)
		partitionID := p.cluster.State.Locate(getRoute(10)).Id
		for _, call := range []string{"spate_split('counters', '10')", fmt.Sprintf("pg_terminate_backend(%d)", other.PgConn().PID())} {
			requireFailure(t, "23505", conn, "INSERT INTO events VALUES (1, 1); INSERT INTO counters VALUES (99, 0); SELECT "+call)
		}
		assert.Equal(t, partitionID, p.cluster.State.Locate(getRoute(10)).Id)
		execute(t, other, "SELECT 1")
	})
}

func TestAdditiveSchemaChangeDoesNotAbortStatementWithCommit(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		conn, migrator := p.connect(t), p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "CREATE TABLE children (id int REFERENCES counters DEFERRABLE INITIALLY DEFERRED)")
		for _, change := range []string{"GRANT SELECT ON counters TO PUBLIC", "COMMENT ON TABLE counters IS 'x'", "ALTER TABLE counters ADD note text"} {
			execute(t, conn, "BEGIN; UPDATE counters SET total = total + 1 WHERE id = 1")
			execute(t, migrator, change)
			execute(t, conn, "UPDATE counters SET total = total + 1 WHERE id = 99; COMMIT")
		}
		execute(t, conn, "BEGIN; INSERT INTO children VALUES (-1)")
		execute(t, migrator, "COMMENT ON TABLE counters IS 'y'")
		requireFailure(t, "23503", conn, "UPDATE counters SET total = total + 1 WHERE id = 99; COMMIT")
		assert.EqualValues(t, 6, queryInteger(t, conn, "SELECT sum(total)::bigint FROM counters"))
	})
}

func TestQueryStringWithCommandIsRetried(t *testing.T) {
	const (
		earlier = "INSERT INTO events VALUES (0, 0); COMMIT; "
		read    = "INSERT INTO events SELECT id, total FROM counters WHERE id = 1; "
		write   = "; SELECT pg_sleep(2); UPDATE counters SET total = total + 1 WHERE id = 1"
	)
	for text, expectedCode := range map[string]string{
		earlier + "BEGIN; " + read + "SET LOCAL app.step = 2" + write + "; COMMIT": "",
		earlier + "BEGIN; SAVEPOINT a; " + read + "RELEASE a; SAVEPOINT b" + write: "",
		earlier + read + "DISCARD PLANS; DISCARD SEQUENCES" + write:                "",
		earlier + read + "SHOW timezone" + write:                                   "",
		earlier + read + "PREPARE q AS SELECT" + write:                             "",
		earlier + read + "SELECT pg_advisory_lock(7); SHOW timezone" + write:       "",
	} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn, other := p.connect(t), p.connect(t)
			createSpreadTable(t, p, conn)
			time.AfterFunc(time.Second, func() { execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1") })
			results, err := conn.PgConn().Exec(t.Context(), text).ReadAll()
			if expectedCode != "" {
				requireCode(t, expectedCode, err)
				return
			}
			require.NoError(t, err, text)
			assert.Len(t, results, strings.Count(text, ";")+1)
			assert.Equal(t, "0,7", queryText(t, conn, "SELECT string_agg(token::text, ',' ORDER BY token) FROM events"))
			assert.EqualValues(t, 8, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 1"))
		})
	}
}

// runBesideConflict runs statements between a read and a write of a row that another session changes meanwhile. conn holds the lock 6 twice before.
func runBesideConflict(t *testing.T, p *testProxy, statements string) (conn *pgx.Conn, err error) {
	conn, other := p.connect(t), p.connect(t)
	createSpreadTable(t, p, conn)
	execute(t, conn, "SELECT pg_advisory_lock(6), pg_advisory_lock(6)")
	time.AfterFunc(time.Second, func() { execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1") })
	const read, write = "INSERT INTO events SELECT id, total FROM counters WHERE id = 1; ", "; SELECT pg_sleep(2); UPDATE counters SET total = total + 1 WHERE id = 1"
	return conn, conn.PgConn().Exec(t.Context(), read+statements+write).Close()
}

func TestReplayCountsEachChangeOfSessionLocksOnce(t *testing.T) {
	for statements, expectedCounts := range map[string][2]int64{
		"SELECT pg_advisory_lock(7)":                                          {2, 1},
		"SELECT pg_advisory_lock(7); SET LOCAL app.step = 2":                  {2, 1},
		"SELECT pg_advisory_lock(6); SET LOCAL app.step = 2":                  {3, 0},
		"SELECT pg_advisory_unlock(6), pg_advisory_lock(7); SET app.step = 2": {1, 1},
	} {
		runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
			conn, err := runBesideConflict(t, p, statements)
			require.NoError(t, err, statements)
			for index, expectedCount := range expectedCounts {
				unlock := fmt.Sprintf("SELECT count(*) FILTER (WHERE pg_advisory_unlock(%d + 0 * n)) FROM generate_series(1, 9) n", 6+index)
				assert.Equal(t, expectedCount, queryInteger(t, conn, unlock), statements)
			}
			assert.EqualValues(t, 1, queryInteger(t, p.connect(t), "SELECT (pg_try_advisory_lock(6) AND pg_try_advisory_lock(7))::int"))
		})
	}
}

// Expected to fail: see journal/bugs/sessions/session-command-disables-server-retry.md. The test passes while the bug shows.
func TestKnownBugSessionUnlockBeforeCommandPreventsRetry(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, err := runBesideConflict(t, p, "SELECT pg_advisory_unlock_all(); SET LOCAL app.step = 2")
		requireCode(t, "40001", err)
		assert.Zero(t, queryInteger(t, conn, "SELECT count(*) FROM events"))
	})
}

// Expected to fail: see journal/bugs/sequences/server-retry-leaves-gaps-in-gapless-sequence.md. The test passes while the bug shows.
func TestKnownBugRetryLeavesGapInSequence(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, other := p.connect(t), p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "CREATE TABLE invoices (number smallserial PRIMARY KEY, total int)")
		completed := startStatement(t, conn, "INSERT INTO invoices (total) SELECT total FROM counters WHERE id = 1; SELECT pg_sleep(2)")
		execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1")
		require.NoError(t, <-completed)
		assert.EqualValues(t, 2, queryInteger(t, conn, "SELECT number FROM invoices"), "1 means that the bug is fixed")
	})
}

func TestQueryStringThatWritesThroughQueryIsRetried(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, other := p.connect(t), p.connect(t)
		createSpreadTable(t, p, conn)
		time.AfterFunc(1500*time.Millisecond, func() { execute(t, other, "UPDATE counters SET total = 7 WHERE id = 1") })
		results, err := conn.PgConn().Exec(t.Context(), `BEGIN; SELECT total FROM counters WHERE id = 1; SET LOCAL app.step = 2;
			SELECT pg_sleep(2); WITH changed AS (UPDATE counters SET total = 2 * total + 1 WHERE id = 2) SELECT 1; COMMIT`).ReadAll()
		require.NoError(t, err)
		assert.Equal(t, "7", string(results[1].Rows[0][0]))
		assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT total FROM counters WHERE id = 2"))
	})
}

func TestDroppedNoticesAreReported(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		frontend := p.connect(t).PgConn().Frontend()
		frontend.Send(&pgproto3.Query{String: "DO $$BEGIN FOR n IN 1..18 LOOP RAISE NOTICE '%', repeat('x', 1000000); END LOOP; END$$"})
		require.NoError(t, frontend.Flush())
		var lastCode string
		for {
			message, err := frontend.Receive()
			require.NoError(t, err)
			notice, isNotice := message.(*pgproto3.NoticeResponse)
			if !isNotice {
				break
			}
			lastCode = notice.Code
		}
		assert.Equal(t, "54000", lastCode)
	})
}
