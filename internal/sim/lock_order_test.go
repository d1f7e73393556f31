package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The lock is on another node than the coordinator, so the request for it can be buffered.
func TestSequenceValueFollowsHolderOfWrittenKey(t *testing.T) {
	markParallel(t)
	const deletion, logEvent = "DELETE FROM counters WHERE id = 1", "INSERT INTO events (kind) VALUES ('waiter');"
	const takeSurplus = "FOR n IN 1..5 LOOP INSERT INTO events (kind) VALUES ('earlier'); END LOOP;"
	for _, test := range []struct{ lock, body string }{
		{deletion, "INSERT INTO counters VALUES (1, 0);"},
		{deletion, takeSurplus + "INSERT INTO counters VALUES (1, 0);"},
		{"SELECT FROM counters WHERE id = 1 FOR UPDATE", "UPDATE counters SET total = total + 1 WHERE id = 1;"},
		{"SELECT FROM counters WHERE id = 1 FOR UPDATE", takeSurplus + "UPDATE counters SET total = total + 1 WHERE id = 1;"},
	} {
		for _, timeout := range []string{"0", "60000"} { // A timeout rules out speculation.
			t.Run(test.body+timeout, func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					waiter := s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE); CREATE TABLE events (id bigserial, kind text)",
						"SET statement_timeout = "+timeout)
					for range 3 { // A delta is buffered once it has applied.
						waiter.requireRows("SELECT FROM counters WHERE id = 0; UPDATE counters SET total = total + 1 WHERE id = 1")
					}
					holder := s.openSession("BEGIN", test.lock)
					waiter.requireRows("BEGIN; SELECT FROM counters WHERE id = 0")
					call := waiter.startScript("DO $$BEGIN " + test.body + logEvent + " END$$")
					call.requireBlocked(t)
					holder.requireRows("INSERT INTO events (kind) VALUES ('holder'); COMMIT")
					require.NoError(t, call.wait(t))
					require.Equal(t, "[holder][waiter]", waiter.requireRows("COMMIT; SELECT kind FROM events WHERE kind <> 'earlier' ORDER BY id"))
				})
			})
		}
	}
}

func TestMergeLocksMatchedRow(t *testing.T) {
	const merge = "MERGE INTO counters USING (VALUES (0), (1), (2)) source (id) ON source.id = counters.id WHEN MATCHED AND total = 0 THEN "
	for action, expected := range map[string]string{"UPDATE SET total = 0": "[0 0][1 5][2 0]", "UPDATE SET total = 9": "[0 9][1 5][2 9]", "DELETE": "[1 5]"} {
		t.Run(action, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder, merger := s.openSession("BEGIN", "UPDATE counters SET total = 5 WHERE id = 1"), s.openSession("BEGIN", "SELECT")
				call := merger.startScript(merge + action)
				call.requireBlocked(t)
				holder.requireRows("COMMIT")
				require.NoError(t, call.wait(t))
				holder.requireSQLState("55P03", "SELECT FROM counters WHERE id = 2 FOR UPDATE NOWAIT")
				holder.requireRows("SELECT FROM counters WHERE id = 1 FOR UPDATE NOWAIT")
				require.Equal(t, expected, merger.requireRows("COMMIT; SELECT id, total FROM counters ORDER BY id"))
			})
		})
	}
}

func TestRejectedRowKeepsOnlyEarlierLocks(t *testing.T) {
	markParallel(t)
	for earlier, expected := range map[string]string{
		"UPDATE tickets SET stock = stock - 1 WHERE id = 1 AND stock >= 1": "[1]",
		"SELECT FROM tickets WHERE id = 1 FOR KEY SHARE":                   "[1]",
		"SELECT FROM tickets WHERE id = 1 FOR SHARE":                       "",
		"SELECT FROM tickets WHERE id = 1 FOR NO KEY UPDATE":               "",
	} {
		for _, condition := range []string{"buyer = 2", "abs(buyer) = 2"} {
			t.Run(earlier+condition, func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					s.openSession(createTickets, "BEGIN", earlier, "UPDATE tickets SET buyer = 1 WHERE id = 1 AND "+condition)
					require.Equal(t, expected, s.openSession().requireRows("SELECT id FROM tickets WHERE id = 1 FOR NO KEY UPDATE SKIP LOCKED"))
				})
			})
		}
	}
}

func TestInterruptedParallelLockRoundKeepsNoRejectedRow(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("INSERT INTO counters SELECT g, 0 FROM generate_series(3, 9) g", "SELECT pg_advisory_lock(1)",
			"BEGIN", "SELECT FROM counters WHERE id = 9 FOR UPDATE")
		update := s.openSession().startScript(
			"UPDATE counters SET total = 1 WHERE id IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9) AND abs(total) = 7; SELECT pg_advisory_xact_lock(1)")
		update.requireBlocked(t)
		holder.requireRows("COMMIT")
		update.requireBlocked(t)
		require.Equal(t, "[10]", holder.requireRows("SELECT count(*) FROM (SELECT FROM counters FOR UPDATE SKIP LOCKED) free"))
		holder.requireRows("SELECT pg_advisory_unlock(1)")
		require.NoError(t, update.wait(t))
	})
}

const (
	declareLockingCursor = "DECLARE claims CURSOR FOR WITH locked AS (SELECT id FROM counters ORDER BY id FOR UPDATE)"
	listUnlockedCounters = "SELECT id FROM counters ORDER BY id FOR UPDATE SKIP LOCKED"
)

func TestCursorLocksRowsOfWithQueryAtTheirFetch(t *testing.T) {
	for _, reader := range []string{" TABLE locked", ", copied AS MATERIALIZED (TABLE locked) TABLE copied"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			worker, other := s.openSession("BEGIN", declareLockingCursor+reader, "SAVEPOINT attempt", "FETCH claims"), s.openSession()
			require.Equal(t, "[1][2]", other.requireRows(listUnlockedCounters))
			require.Equal(t, "[1]", worker.requireRows("ROLLBACK TO attempt; FETCH claims"))
			require.Equal(t, "[0][2]", other.requireRows(listUnlockedCounters))
		})
	}
}

func TestMergeActsOnEachRowBeforeLaterSideEffects(t *testing.T) {
	for _, action := range []string{
		"AND nextval('numbers') > 0 THEN INSERT VALUES (g, currval('numbers'))",
		"AND current_setting('app.last')::int = g - 1 THEN INSERT VALUES (g, set_config('app.last', g::text, false)::int - 10)",
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session := s.openSession("CREATE SEQUENCE numbers; SET app.last = 10", "MERGE INTO counters USING generate_series(11, 13) g ON id = g WHEN NOT MATCHED "+action)
			require.Equal(t, "[1][2][3]", session.requireRows("SELECT total FROM counters WHERE id > 10 ORDER BY id"), action)
		})
	}
}

// The routine reads a count before a concurrent commit, and the rows after it.
func TestLoopOverInconsistentReadsEnds(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		payer := s.openSession("INSERT INTO counters VALUES (3, 0), (4, 0); UPDATE counters SET total = 2 WHERE id = 1")
		expiry := s.openSession("SET statement_timeout = '10s'").startScript(`DO $$DECLARE remaining int; BEGIN
			UPDATE counters SET total = 1 WHERE id = 0;
			SELECT total INTO remaining FROM counters WHERE id = 1;
			PERFORM pg_sleep(0.5);
			WHILE remaining > 0 LOOP
				DELETE FROM counters WHERE id = (SELECT min(id) FROM counters WHERE id > 2);
				remaining := remaining - FOUND::int;
				PERFORM pg_sleep(0.01);
			END LOOP; END$$`)
		payer.requireRows("SELECT pg_sleep(0.2)")
		payer.requireRows("DELETE FROM counters WHERE id = 4; UPDATE counters SET total = 1 WHERE id = 1")
		require.NoError(t, expiry.wait(t))
	})
}

func TestCursorLocksJoinedRowsAtTheirFetch(t *testing.T) {
	for _, query := range []string{
		"SELECT id FROM counters JOIN holds USING (id) ORDER BY id FOR UPDATE",
		"SELECT id FROM counters JOIN holds USING (id) ORDER BY id FOR UPDATE SKIP LOCKED",
		"SELECT id FROM (SELECT id FROM counters ORDER BY id LIMIT 9 FOR UPDATE) locked LEFT JOIN holds USING (id) WHERE buyer IS NULL",
	} {
		t.Run(query, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				worker := s.openSession("CREATE TABLE holds (id int PRIMARY KEY, buyer int); INSERT INTO holds VALUES (0), (1), (2)", "BEGIN",
					"DECLARE claims CURSOR FOR "+query, "FETCH claims")
				require.Equal(t, "[1][2]", s.openSession().requireRows("SELECT id FROM counters ORDER BY id FOR UPDATE SKIP LOCKED"))
				require.Equal(t, "[2]", worker.requireRows("DELETE FROM counters WHERE id = 1; FETCH claims"))
			})
		})
	}
}

func TestMergeOfWideRowsStaysWithinStatementMemory(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE TABLE files (id int PRIMARY KEY, contents text)",
			"MERGE INTO files USING (SELECT g, repeat(g::text, 40000) FROM generate_series(1, 900) g OFFSET 0) source (id, contents) ON source.id = files.id "+
				"WHEN NOT MATCHED THEN INSERT VALUES (source.id, left(source.contents, 1))")
		require.Equal(t, "[900]", session.requireRows("SELECT count(*) FROM files"))
	})
}

func TestMergeConditionReadsSettingOfEarlierReturning(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.Equal(t, "[11][12][13]", s.openSession("SET app.last = 10").requireRows(`MERGE INTO counters USING generate_series(11, 13) g ON id = g
			WHEN NOT MATCHED AND current_setting('app.last')::int = g - 1 THEN INSERT VALUES (g, 0) RETURNING set_config('app.last', g::text, false)`))
	})
}

func TestMergeActionReadsSessionStateOfItsSourceRow(t *testing.T) {
	for write, read := range map[string]string{
		"nextval('numbers')":                            "currval('numbers')",
		"set_config('app.last', (g - 10)::text, false)": "current_setting('app.last')::int",
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session := s.openSession("CREATE SEQUENCE numbers", "MERGE INTO counters USING (SELECT g, "+write+
				" FROM generate_series(11, 13) g) source ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, "+read+")")
			require.Equal(t, "[1][2][3]", session.requireRows("SELECT total FROM counters WHERE id > 10 ORDER BY id"), read)
		})
	}
}

// The duration is in simulated time. One round trip for each of the 1,000 rows would take more than 2 s.
func TestCursorWithVolatileOutputBatchesLookups(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("INSERT INTO counters SELECT g, 0 FROM generate_series(10, 5000) g", "ANALYZE counters")
		for range 5 { // The node that runs the transaction varies.
			session.requireRows(`BEGIN; DECLARE export CURSOR FOR WITH requested AS MATERIALIZED (SELECT generate_series(0, 999) AS id)
				SELECT total, gen_random_uuid() FROM requested JOIN counters USING (id)`)
			start := time.Now()
			session.requireRows("FETCH ALL export")
			require.Less(t, time.Since(start), time.Second)
			session.requireRows("COMMIT")
		}
	})
}
