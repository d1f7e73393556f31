package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

func TestRollbackToSavepointReleasesLaterLocks(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "SELECT pg_advisory_xact_lock(1) FROM counters WHERE id = 0 FOR UPDATE",
			"SELECT FROM counters WHERE id = 1 FOR SHARE", "SAVEPOINT nested", "SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)",
			"UPDATE counters SET total = 5 RETURNING *", "ROLLBACK TO nested")
		other := s.openSession()
		require.Equal(t, "[f t]", other.requireRows("SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)"))
		require.Equal(t, "[2]", other.requireRows("SELECT id FROM counters FOR UPDATE SKIP LOCKED"))
		require.Equal(t, "[1][2]", other.requireRows("SELECT id FROM counters ORDER BY id FOR SHARE SKIP LOCKED"))
		require.Equal(t, "[t]", holder.requireRows("SELECT pg_try_advisory_lock(2)"))

		// The holder has read the row that it has unlocked.
		other.requireRows("UPDATE counters SET total = 1 WHERE id = 2")
		holder.requireRows("UPDATE counters SET total = 1 WHERE id = 0")
		holder.requireSQLState("40001", "COMMIT")
	})
}

func TestKeyShareLockBlocksOnlyChangesOfKeys(t *testing.T) {
	const keyShare = "SELECT id FROM users WHERE id = 1 FOR KEY SHARE"
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		holder := s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
			"CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, name text); INSERT INTO users VALUES (1, 'a', 'a')")
		other := s.openSession("SET lock_timeout = 100")
		for statement, expectedState := range map[string]string{
			"SELECT FROM users WHERE id = 1 FOR UPDATE":        "55P03",
			"UPDATE users SET email = 'b' WHERE id = 1":        "55P03",
			"DELETE FROM users WHERE id = 1":                   "55P03",
			"SELECT FROM users WHERE id = 1 FOR NO KEY UPDATE": "",
			"UPDATE users SET name = 'b' WHERE id = 1":         "",
		} {
			for _, order := range [][2]string{{keyShare, statement}, {statement, keyShare}} {
				holder.requireRows("BEGIN;" + order[0])
				other.requireSQLState(expectedState, "BEGIN;"+order[1])
				holder.requireRows("ROLLBACK")
				other.requireRows("ROLLBACK")
			}
		}
	})
}

func TestRolledBackDuplicateInsertValidatesOnlyExistence(t *testing.T) {
	const update, read = "UPDATE counters SET total = 1 WHERE id = 1", "SELECT total FROM counters WHERE id = 1"
	const insert = "INSERT INTO counters VALUES (1, 5)"
	const caughtInsert = "DO $$BEGIN " + insert + "; EXCEPTION WHEN unique_violation THEN NULL; END$$;"
	for name, test := range map[string]struct{ earlierScript, concurrentWrite, expectedState string }{
		"update":             {"SELECT", update, ""},
		"delete":             {"SELECT", "DELETE FROM counters WHERE id = 1", "40001"},
		"key change":         {"SELECT", "UPDATE counters SET id = 9 WHERE id = 1", "40001"},
		"earlier FOR UPDATE": {read + " FOR UPDATE", update, "40001"},
		"earlier FOR SHARE":  {read + " FOR SHARE", update, "40001"},
		"later read":         {caughtInsert + read, update, "40001"},
		"later FOR UPDATE":   {caughtInsert + read + " FOR UPDATE", update, "40001"},
		"later SKIP LOCKED":  {caughtInsert + "SELECT total FROM counters FOR UPDATE SKIP LOCKED", update, "40001"},
		"later FOR SHARE":    {caughtInsert + read + " FOR SHARE", update, "40001"},
		"later delta":        {caughtInsert + "UPDATE counters SET total = total - 1 WHERE id = 1 AND total > 0", update, "40001"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				holder := s.openSession("BEGIN", "UPDATE counters SET total = 1 WHERE id = 0", "SAVEPOINT nested", test.earlierScript)
				holder.requireSQLState("23505", insert)
				holder.requireRows("ROLLBACK TO nested")
				s.openSession(test.concurrentWrite)
				holder.requireSQLState(test.expectedState, "COMMIT")
			})
		})
	}
}

func TestFailedSubtransactionReleasesItsLocksAtOnce(t *testing.T) {
	for statement, expectedState := range map[string]string{"SELECT 1 / 0": "22012", "SELECT pg_sleep(10)": "57014", "RELEASE missing": "3B001", "SELEC": "42601"} {
		t.Run(expectedState, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.openSession("SET statement_timeout = '1s'", "BEGIN", "UPDATE counters SET total = 1 WHERE id = 1", "SAVEPOINT first",
					"UPDATE counters SET total = 2 WHERE id = 2", "SAVEPOINT second", "UPDATE counters SET total = 3", "SELECT pg_advisory_xact_lock(1)")
				holder.requireSQLState(expectedState, statement)
				other := s.openSession()
				require.Equal(t, "[0]", other.requireRows("SELECT id FROM counters FOR UPDATE SKIP LOCKED"))
				require.Equal(t, "[t]", other.requireRows("SELECT pg_try_advisory_xact_lock(1)"))
				holder.requireRows("ROLLBACK TO second; COMMIT")
				require.Equal(t, "[0][1][2]", other.requireRows("SELECT total FROM counters ORDER BY id"))
			})
		})
	}
}

func TestHolderOfOtherCounterIsNoPartOfDeadlock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const takeSeat = "UPDATE shows SET seats = seats - 1 WHERE id = 1 AND seats >= 1"
		holder := s.openSession("CREATE TABLE shows (id int PRIMARY KEY, seats int, views int); INSERT INTO shows VALUES (1, 1, 0)", "BEGIN", takeSeat)
		viewer := s.openSession("BEGIN", "UPDATE shows SET views = views + 1 WHERE id = 1")
		buyer := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0 FOR UPDATE")
		purchase, view := buyer.startScript(takeSeat), viewer.startScript("SELECT FROM counters WHERE id = 0 FOR UPDATE")
		purchase.requireBlocked(t)
		view.requireBlocked(t)
		holder.requireRows("ROLLBACK")
		require.NoError(t, purchase.wait(t))
		buyer.requireRows("COMMIT")
		require.NoError(t, view.wait(t))
	})
}

func TestKeyShareLockValidatesSelectedColumns(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "SELECT * FROM counters WHERE id = 0 FOR KEY SHARE",
			"SAVEPOINT nested", "SELECT FROM counters WHERE id = 1 FOR KEY SHARE", "UPDATE counters SET total = 1 WHERE id = 2")
		other := s.openSession("SET lock_timeout = 100", "UPDATE counters SET total = 7 WHERE id = 0")
		other.requireSQLState("55P03", "DELETE FROM counters WHERE id = 0")
		holder.requireSQLState("40001", "COMMIT")

		holder.requireRows("BEGIN; UPDATE counters SET total = 8 WHERE id = 0; DELETE FROM counters WHERE id = 1")
		require.Equal(t, "[0 7][2 0]", other.requireRows("SELECT * FROM counters ORDER BY id FOR KEY SHARE SKIP LOCKED"))
	})
}

func TestRollbackToSavepointWeakensShareLockToKeyShare(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("BEGIN", "SELECT FROM counters FOR KEY SHARE", "SAVEPOINT nested", "SELECT FROM counters FOR SHARE", "ROLLBACK TO nested")
		other := s.openSession("SET lock_timeout = 100", "UPDATE counters SET total = 7 WHERE id = 0")
		other.requireSQLState("55P03", "DELETE FROM counters WHERE id = 0")
		other.requireSQLState("55P03", "SELECT FROM counters FOR UPDATE")
	})
}

func TestRollbackToSavepointReleasesReservationAndValidatesItsCondition(t *testing.T) {
	const takeSeat = "UPDATE counters SET total = total - 1 WHERE id = 1 AND total >= 1;"
	for name, test := range map[string]struct{ earlierScript, concurrentScript, expectedState, expectedTotal string }{
		"lock":                {"SELECT", "SELECT FROM counters WHERE id = 1 FOR UPDATE NOWAIT", "", "[2]"},
		"one seat":            {"SELECT", takeSeat, "", "[1]"},
		"last seat":           {"SELECT", takeSeat + takeSeat, "40001", "[0]"},
		"overwrite":           {"SELECT", "UPDATE counters SET total = 0 WHERE id = 1", "40001", "[0]"},
		"remote, one seat":    {"DELETE FROM counters WHERE id = 0", takeSeat, "", "[1]"},
		"remote, last seat":   {"DELETE FROM counters WHERE id = 0", takeSeat + takeSeat, "40001", "[0]"},
		"earlier reservation": {takeSeat, takeSeat, "40001", "[1]"},
		"earlier, increment":  {takeSeat, "UPDATE counters SET total = total + 1 WHERE id = 1", "", "[2]"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				other := s.openSession("SET lock_timeout = 100", "UPDATE counters SET total = 2")
				holder := s.openSession("BEGIN", test.earlierScript, "SAVEPOINT nested", takeSeat, "ROLLBACK TO nested")
				other.requireRows(test.concurrentScript)
				if name == "earlier reservation" {
					other.requireSQLState("55P03", takeSeat)
				}
				holder.requireSQLState(test.expectedState, "COMMIT")
				require.Equal(t, test.expectedTotal, other.requireRows("SELECT total FROM counters WHERE id = 1"))
			})
		})
	}
}

func TestForUpdateStrengthensOwnLock(t *testing.T) {
	const lockKey = "SELECT FROM counters WHERE id = 1 FOR KEY SHARE NOWAIT"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for _, weakLock := range []string{"UPDATE counters SET total = 5 WHERE id = 1", "SELECT FROM counters WHERE id = 1 FOR NO KEY UPDATE"} {
			for _, condition := range []string{"id = 1", "id BETWEEN 1 AND 1"} {
				strongLock := "SELECT id FROM counters WHERE " + condition + " FOR UPDATE"
				writer, reader := s.openSession("BEGIN", weakLock, "SAVEPOINT weak"), s.openSession("BEGIN", lockKey)
				require.Empty(t, writer.requireRows(strongLock+" SKIP LOCKED"))
				lock := writer.startScript(strongLock)
				lock.requireBlocked(t)
				reader.requireRows("COMMIT")
				require.NoError(t, lock.wait(t))
				writer.requireRows("SAVEPOINT strong; " + strongLock + "; ROLLBACK TO strong")
				reader.requireSQLState("55P03", lockKey)
				writer.requireRows("ROLLBACK TO weak")
				reader.requireRows(lockKey)
				reader.requireSQLState("55P03", "SELECT FROM counters WHERE id = 1 FOR SHARE NOWAIT")
				writer.requireRows("COMMIT")
			}
		}
	})
}

func TestRetriedHolderOfSharedLocksDoesNotStarve(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for _, firstRead := range []string{"SELECT * FROM counters WHERE id = 1", "SELECT * FROM counters WHERE id = 1 FOR KEY SHARE"} {
			client, writer := s.openSession(), s.openSession()
			for attemptCount, isCommitted := 1, false; !isCommitted; attemptCount++ {
				require.LessOrEqual(t, attemptCount, 3)
				client.requireRows("BEGIN; " + firstRead)
				update := writer.startScript("UPDATE counters SET total = total + 1 WHERE id = 1; COMMIT; UPDATE counters SET total = total + 1 WHERE id = 2")
				time.Sleep(400 * time.Millisecond)
				isCommitted = client.startScript("SELECT * FROM counters WHERE id = 2 FOR SHARE").wait(t) == nil
				client.requireRows("COMMIT")
				require.NoError(t, update.wait(t))
			}
		}
	})
}

func TestRetriedWaiterKeepsItsPositionInQueueOfRow(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		startLock := func(txn kv.Txn) pendingCall {
			call := startCall(func() error {
				_, err := txn.Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive})
				return err
			})
			call.requireBlocked(t)
			return call
		}
		holder, firstAttempt, younger := s.begin(s.nodes[0]).put(1, 1), s.begin(s.nodes[0]), s.begin(s.nodes[0])
		priority := firstAttempt.GetPriority()
		firstAttempt.Rollback()
		youngerLock := startLock(younger)
		retry, err := s.nodes[0].Engine.Begin(s.ctx, kv.Options{Priority: priority})
		require.NoError(t, err)
		retryLock := startLock(retry)
		holder.Rollback()
		youngerLock.requireBlocked(t)
		require.NoError(t, retryLock.wait(t))
		retry.Rollback()
		require.NoError(t, youngerLock.wait(t))
	})
}

func TestDoNothingConflictsWithInsertAndDeleteOfItsKey(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		other := s.openSession("CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE, note text); INSERT INTO users VALUES (1, 'a')", "SET lock_timeout = '1s'")
		for _, rows := range []string{"(1, 'x')", "(2, 'a')", "(1, 'x'), (1, 'x')", "(1, 'a'), (1, 'a')"} {
			holder := s.openSession("BEGIN")
			require.Empty(t, holder.requireRows("INSERT INTO users VALUES "+rows+" ON CONFLICT DO NOTHING RETURNING id"))
			other.requireRows("DELETE FROM users")
			holder.requireSQLState("40001", "UPDATE counters SET total = total + 1; COMMIT")
			other.requireRows("INSERT INTO users VALUES (1, 'a')")
		}
		for ending, expectedNote := range map[string]string{"COMMIT": "[first]", "ROLLBACK": "[second]"} {
			for _, change := range []string{"", "INSERT INTO users VALUES (5, 'e', 'second'); COMMIT; BEGIN; DELETE FROM users WHERE id = 5;"} {
				first := s.openSession("BEGIN;" + change + "INSERT INTO users VALUES (5, 'e', 'first') ON CONFLICT DO NOTHING")
				second := s.openSession().startScript("INSERT INTO users VALUES (5, 'e', 'second') ON CONFLICT DO NOTHING")
				second.requireBlocked(t)
				first.requireRows(ending)
				require.NoError(t, second.wait(t))
				require.Equal(t, expectedNote, other.requireRows("DELETE FROM users WHERE id = 5 RETURNING note"))
			}
		}
		deleter := s.openSession("BEGIN; DELETE FROM users")
		insert := s.openSession().startScript("INSERT INTO users VALUES (1, 'a', 'new') ON CONFLICT DO NOTHING")
		insert.requireBlocked(t)
		deleter.requireRows("COMMIT")
		require.NoError(t, insert.wait(t))
		require.Equal(t, "[new]", other.requireRows("SELECT note FROM users"))
	})
}

func TestDoNothingDoesNotBypassWaitingWriter(t *testing.T) {
	const insert = "INSERT INTO counters VALUES (1, 0) ON CONFLICT DO NOTHING"
	const lock = "SELECT FROM counters WHERE id = 1 FOR UPDATE"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", insert, lock)
		olderWrite := s.openSession("BEGIN").startScript(lock + "; UPDATE counters SET total = 1 WHERE id = 1; COMMIT")
		olderWrite.requireBlocked(t)
		youngerWrite := s.openSession("BEGIN").startScript(insert + ";" + lock + "; UPDATE counters SET total = 2 WHERE id = 1; COMMIT")
		youngerWrite.requireBlocked(t)
		holder.requireRows("COMMIT")
		require.NoError(t, olderWrite.wait(t))
		require.NoError(t, youngerWrite.wait(t))
		require.Equal(t, "[2]", holder.requireRows("SELECT total FROM counters WHERE id = 1"))
	})
}

func TestDoNothingDoesNotDeadlockWithDeleteByLockHolder(t *testing.T) {
	const insertAndLock = "INSERT INTO counters VALUES (1, 7) ON CONFLICT DO NOTHING; SELECT FROM counters WHERE id = 1 FOR UPDATE"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", insertAndLock)
		// The delivered result prevents a retry by the server.
		waiter := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0").startScript(insertAndLock + "; COMMIT")
		waiter.requireBlocked(t)
		holder.requireRows("DELETE FROM counters WHERE id = 1; COMMIT")
		require.NoError(t, waiter.wait(t))
		require.Equal(t, "[7]", holder.requireRows("SELECT total FROM counters WHERE id = 1"))
	})
}

func TestDoNothingDoesNotDelayDelete(t *testing.T) {
	const insert = "INSERT INTO counters VALUES (1, 7) ON CONFLICT DO NOTHING"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", insert)
		deleter := s.openSession("SET statement_timeout = '500ms'", "BEGIN", "DELETE FROM counters WHERE id = 1")
		youngerInsert := s.openSession("BEGIN").startScript(insert + "; COMMIT")
		youngerInsert.requireBlocked(t)
		holder.requireRows("COMMIT")
		deleter.requireRows("COMMIT")
		require.NoError(t, youngerInsert.wait(t))
		require.Equal(t, "[7]", holder.requireRows("SELECT total FROM counters WHERE id = 1"))
	})
}

func TestScanOverUndoneDeltaIsValidated(t *testing.T) {
	for name, test := range map[string]struct{ concurrentWrite, expectedState string }{
		"row with the delta": {"UPDATE shows SET is_open = true WHERE id = 1", "40001"},
		"other row":          {"UPDATE shows SET is_open = true WHERE id = 2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
					"CREATE TABLE shows (id int PRIMARY KEY, sold int, is_open bool); INSERT INTO shows VALUES (1, 3, false), (2, 3, false)",
					"BEGIN", "SAVEPOINT nested", "UPDATE shows SET sold = sold + 10 WHERE id = 1")
				require.Equal(t, "[0]", reader.requireRows("SELECT count(*) FROM shows WHERE sold > 10 AND is_open = true"))
				reader.requireRows("ROLLBACK TO nested; UPDATE counters SET total = 1 WHERE id = 0")
				s.openSession(test.concurrentWrite)
				reader.requireSQLState(test.expectedState, "COMMIT")
			})
		})
	}
}

func TestScanWithoutConditionOnOwnDeltaHasNoConflict(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const increment = "UPDATE shows SET sold = sold + 1 WHERE id = 1"
		reader := s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)", // takes the index IDs of the scenario's rows
			"CREATE TABLE shows (id int PRIMARY KEY, sold int, venue int); INSERT INTO shows VALUES (1, 3, 1), (2, 5, 2)", "BEGIN", increment)
		require.Equal(t, "[5]", reader.requireRows("SELECT sum(sold) FROM shows WHERE venue = 2"))
		s.openSession(increment)
		reader.requireSQLState("", "COMMIT")
	})
}
