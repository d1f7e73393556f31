package sim

import (
	"fmt"
	"testing"
	"time"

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

func TestRepeatableReadOutlastsChainAndReset(t *testing.T) {
	for _, command := range []string{"COMMIT AND CHAIN", "ROLLBACK AND CHAIN", "RESET ALL"} {
		t.Run(command, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", command, "SELECT total FROM counters WHERE id = 0")
				s.openSession("UPDATE counters SET total = 1")
				require.Equal(t, "[0]", reader.requireRows("SELECT pg_advisory_xact_lock(1); SELECT total FROM counters WHERE id = 1"))
			})
		})
	}
}

func TestStatementsThatWouldKeepNoEffectAreRefused(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		session := s.openSession("DO $$BEGIN LOCK TABLE counters; END$$", "LOCK TABLE counters; SELECT")
		session.requireSQLState("25P01", "LOCK TABLE counters")
		session.requireSQLState("0A000", "DECLARE held CURSOR WITH HOLD FOR WITH deleted AS (DELETE FROM counters RETURNING id) TABLE deleted")
		session.requireSQLState("42601", "DECLARE held CURSOR WITH HOLD FOR SELECT * INTO copies FROM counters")
		session.requireSQLState("0A000", "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM counters FOR UPDATE")
		session.requireRows("DECLARE held CURSOR WITH HOLD FOR TABLE counters")
	})
}

func TestRepeatedSetConfigKeepsLastValues(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const show = "SELECT current_setting('app.depth')"
		session := s.openSession("BEGIN", `DO $$BEGIN
			FOR n IN 1..6000 LOOP PERFORM set_config('app.depth', n::text, false), set_config('app.depth', (-n)::text, true); END LOOP;
			BEGIN PERFORM set_config('app.depth', 'undone', false); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END; END$$`)
		require.Equal(t, "[-6000]", session.requireRows(show))
		require.Equal(t, "[6000]", session.requireRows("COMMIT;"+show))
	})
}

// Each script would run again after the signal: at the owner of its first key, or after a conflict at the node or at the proxy.
func TestSignalIsNotRepeatedByRerun(t *testing.T) {
	const read, write = "SELECT total FROM counters WHERE id = 1;", "SELECT pg_sleep(1); UPDATE counters SET total = 2 * total WHERE id = 1"
	const signal = "INSERT INTO counters SELECT 7, pg_terminate_backend(%[1]s)::int;"
	for _, test := range []struct{ script, expectedState, expectedRows string }{
		{"INSERT INTO counters SELECT 7, 1 WHERE pg_terminate_backend(%s); " + read, "", "[1]"},
		{read + signal + write, "40001", ""},
		{"BEGIN;" + read + signal + "SET LOCAL lock_timeout = 0;" + write + "; COMMIT", "40001", ""},
	} {
		t.Run(test.script, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				victim, writer := s.openSession(), s.openSession()
				call := s.openSession().startScript(fmt.Sprintf(test.script, fmt.Sprint(victim.conn.PID())))
				time.Sleep(500 * time.Millisecond)
				writer.requireRows("UPDATE counters SET total = 1 WHERE id = 1")
				require.Equal(t, test.expectedState, getSQLState(call.wait(t)))
				require.Equal(t, test.expectedRows, writer.requireRows("SELECT total FROM counters WHERE id = 7"))
			})
		})
	}
}

func TestLockAfterReadOnlySavepointAdvancesSnapshot(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT report; SET TRANSACTION READ ONLY", "SELECT total FROM counters WHERE id = 0", "RELEASE report")
		s.openSession("SELECT pg_advisory_xact_lock(1); UPDATE counters SET total = 1 WHERE id = 1")
		require.Equal(t, "[1]", reader.requireRows("SELECT pg_advisory_xact_lock(1); SELECT total FROM counters WHERE id = 1"))
	})
}

func TestRequestWithSessionCommandIsRetried(t *testing.T) {
	markParallel(t)
	const read, write = "SELECT total FROM counters WHERE id = 1;", "SELECT pg_sleep(1); UPDATE counters SET total = 2 * total + 1 WHERE id = 1;"
	for script, expectedState := range map[string]string{
		"LISTEN sales;" + read + write:                                     "",
		read + "LISTEN sales;" + write:                                     "",
		read + "EXECUTE earlier; DEALLOCATE earlier;" + write:              "",
		read + "PREPARE later AS SELECT;" + write + "DEALLOCATE ALL":       "",
		"DECLARE own CURSOR FOR " + read + "FETCH own; CLOSE own;" + write: "",
		read + "FETCH held;" + write:                                       "40001",
		read + "CLOSE ALL;" + write:                                        "40001",
	} {
		t.Run(script, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				writer := s.openSession()
				call := s.openSession("PREPARE earlier AS SELECT", "DECLARE held CURSOR WITH HOLD FOR TABLE counters").startScript(script)
				time.Sleep(500 * time.Millisecond)
				writer.requireRows("UPDATE counters SET total = 1 WHERE id = 1")
				require.Equal(t, expectedState, getSQLState(call.wait(t)))
				require.Equal(t, map[string]string{"": "[3]", "40001": "[1]"}[expectedState], writer.requireRows(read))
			})
		})
	}
}

func TestSupersededSetConfigLeavesRoomForLaterOne(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("SELECT set_config('app.first', repeat('x', 40000), false)",
			"SELECT set_config('app.first', '', false), set_config('app.second', repeat('x', 40000), false), set_config('app.first', 'done', false)")
		require.Equal(t, "[done 40000]", session.requireRows("SELECT current_setting('app.first'), length(current_setting('app.second'))"))
	})
}

func TestSettingBeyondLimitFailsBeforeCommit(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("SELECT set_config('app.context', repeat('x', 60000), false)", "BEGIN; SET LOCAL app.context = ''")
		session.requireSQLState("54000", "INSERT INTO counters VALUES (7, 0); SELECT set_config('app.claims', repeat('y', 9000), false); COMMIT")
		require.Empty(t, session.requireRows("ROLLBACK; SELECT FROM counters WHERE id = 7"))
	})
}

func TestListenWaitsTwoSecondsForItsPartition(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session, start := s.openSession(), time.Now()
		s.pauseAllControllers()
		for _, node := range s.nodes {
			node.Process.Pause(false)
		}
		session.requireSQLState("40001", "LISTEN sales")
		require.Less(t, time.Since(start), 3*time.Second)
	})
}

func TestRolledBackDeferredCheckIgnoresOldOrphan(t *testing.T) {
	const undone = "SAVEPOINT attempt; INSERT INTO children VALUES (9); ROLLBACK TO attempt;"
	for script, expectedState := range map[string]string{
		undone: "",
		"INSERT INTO children VALUES (1);" + undone + "INSERT INTO children VALUES (2);": "",
		"INSERT INTO children VALUES (9);" + undone:                                      "23503",
		undone + "INSERT INTO children VALUES (9);":                                      "23503",
		"SAVEPOINT kept; INSERT INTO children VALUES (9); RELEASE kept;" + undone:        "23503",
		"DO $$BEGIN BEGIN INSERT INTO children VALUES (9); EXCEPTION WHEN OTHERS THEN END; BEGIN INSERT INTO children VALUES (1); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END; END$$;": "23503",
	} {
		t.Run(script, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				s.openSession("CREATE TABLE children (parent int); INSERT INTO children VALUES (9)",
					"ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES counters INITIALLY DEFERRED NOT VALID",
					"BEGIN", script).requireSQLState(expectedState, "COMMIT")
			})
		})
	}
}
