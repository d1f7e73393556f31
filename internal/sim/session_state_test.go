package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaisedOutcomeCodeKeepsTransactionBlock(t *testing.T) {
	for _, code := range []string{"40003", "40001"} {
		t.Run(code, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				raiseAndCommit := "DO $$BEGIN RAISE SQLSTATE '" + code + "'; END$$; COMMIT"
				session := s.openSession("BEGIN", "INSERT INTO counters VALUES (7, 0)", "SAVEPOINT first")
				session.requireSQLState(code, raiseAndCommit)
				session.requireRows("ROLLBACK TO first; INSERT INTO counters VALUES (8, 0); COMMIT; BEGIN")
				session.requireSQLState(code, raiseAndCommit)
				session.requireSQLState("25P02", "INSERT INTO counters VALUES (9, 0)")
				require.Equal(t, "[7][8]", session.requireRows("ROLLBACK; SELECT id FROM counters WHERE id > 2 ORDER BY id"))
			})
		})
	}
}

func TestTimedOutAdvisoryLockCallLeavesNoLock(t *testing.T) {
	for _, function := range []string{"pg_advisory_lock", "pg_try_advisory_lock"} {
		t.Run(function, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session, observer := s.openSession("SELECT pg_advisory_lock(2)"), s.openSession()
				failureCount := 0
				for _, timeout := range []string{"2", "8", "16", "24", "32", "40", "60", "500"} {
					session.requireRows("SET statement_timeout = " + timeout)
					_, err := session.fetchRows("SELECT " + function + "(1)")
					session.requireRows("RESET statement_timeout")
					expected := "[f f]"
					if err != nil {
						require.Equal(t, "57014", getSQLState(err))
						failureCount, expected = failureCount+1, "[t f]"
					}
					require.Equal(t, expected, observer.requireRows("SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)"), timeout)
					session.requireRows("SELECT pg_advisory_unlock(1)")
				}
				require.True(t, failureCount > 0 && failureCount < 8, "failureCount=%d", failureCount)
			})
		})
	}
}

func TestRoutineObeysItsOwnSettings(t *testing.T) {
	const setTimeout, lockRow = "PERFORM set_config('lock_timeout', '100ms', true);", "UPDATE counters SET id = 9 WHERE id = 1;"
	for body, expectedState := range map[string]string{
		setTimeout + lockRow:                        "55P03",
		setTimeout + "PERFORM pg_advisory_lock(1);": "55P03",
		"BEGIN " + setTimeout + " RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END;" + lockRow:            "57014",
		setTimeout + "PERFORM set_config('lock_timeout', '0', true);" + lockRow:                       "57014",
		"PERFORM set_config('transaction_read_only', 'on', true); DELETE FROM counters WHERE id = 2;": "25006",
	} {
		t.Run(body, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				session := s.openSession("CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$BEGIN "+body+" END$$", "SET statement_timeout = '2s'")
				s.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1) FROM counters WHERE id = 1 FOR UPDATE")
				session.requireSQLState(expectedState, "SELECT run()")
				session.requireSQLState(expectedState, "BEGIN; DECLARE calls CURSOR FOR SELECT run() FROM generate_series(1, 2); FETCH calls")
			})
		})
	}
}

func TestLateReadOnlyFixesSnapshot(t *testing.T) {
	for _, declaration := range []string{"SET TRANSACTION READ ONLY", "SELECT set_config('transaction_read_only', 'on', true)"} {
		t.Run(declaration, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession("BEGIN", "SELECT count(*) FROM counters WHERE id = 0", declaration, "SELECT total FROM counters WHERE id = 1")
				s.openSession("UPDATE counters SET total = 1")
				require.Equal(t, "[0]", reader.requireRows("SELECT total FROM counters WHERE id = 2"))
				reader.requireRows("COMMIT")
			})
		})
	}
}

func TestLateReadOnlyKeepsSnapshotOfChangedRead(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0")
		s.openSession("UPDATE counters SET total = 1 WHERE id = 0")
		require.Equal(t, "[0]", reader.requireRows("SET TRANSACTION READ ONLY; SELECT total FROM counters WHERE id = 0"))
		reader.requireRows("COMMIT")
	})
}
