package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCursorKeepsNoLockOnRejectedRow(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for _, mode := range []string{"UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"} {
			holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT id FROM counters WHERE id IN (0, 1, 2) AND (id + total)::text LIKE '1' FOR "+mode)
			require.Equal(t, "[1]", holder.requireRows("FETCH ALL claims"))
			require.Equal(t, "[0][2]", s.openSession().requireRows(listUnlockedCounters), mode)
			holder.requireRows("ROLLBACK")
		}
	})
}

func TestCursorOverSortedKeyListLocksRowsAtTheirFetch(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession("UPDATE counters SET total = -id")
		for _, wait := range []string{"FOR UPDATE", "FOR UPDATE NOWAIT", "FOR UPDATE SKIP LOCKED", "FOR SHARE", "FOR KEY SHARE"} {
			holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT id FROM counters WHERE id IN (0, 1, 2) ORDER BY total "+wait, "SAVEPOINT unlocked")
			require.Equal(t, "[2]", holder.requireRows("FETCH claims"))
			require.Equal(t, "[0][1]", s.openSession().requireRows(listUnlockedCounters), wait)
			require.Equal(t, "[0][1]", s.openSession().requireRows("SELECT id FROM counters WHERE id IN (0, 1) ORDER BY id FOR UPDATE NOWAIT"), wait)
			holder.requireRows("ROLLBACK TO unlocked; DELETE FROM counters WHERE id = 1")
			require.Equal(t, "[0]", holder.requireRows("FETCH ALL claims"))
			require.Equal(t, "[2]", s.openSession().requireRows(listUnlockedCounters))
			holder.requireRows("ROLLBACK")
		}
	})
}

// With children, a condition that the owner cannot test makes FOR UPDATE lock in two steps.
func TestCursorOverSortedKeyListReturnsLatestVersions(t *testing.T) {
	for _, condition := range []string{"total > 0", "total + id > id"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.createChildren("id", "")
			s.openSession("ALTER TABLE counters ADD note text")
			holder := s.openSession("BEGIN", "SELECT FROM counters WHERE id IN (0, 1, 2)", "SELECT FROM counters WHERE id = 0 FOR UPDATE")
			s.openSession("UPDATE counters SET total = id WHERE id > 0")
			holder.requireRows("DECLARE claims CURSOR FOR SELECT id, note FROM counters WHERE id IN (0, 1, 2) AND " + condition + " ORDER BY -code FOR UPDATE")
			require.Equal(t, "[2 ]", holder.requireRows("FETCH claims"))
			require.Equal(t, "[1]", s.openSession().requireRows(listUnlockedCounters))
			s.openSession("SET lock_timeout = '100ms'", "UPDATE counters SET note = 'changed' WHERE id = 1")
			require.Equal(t, "[1 changed]", holder.requireRows("FETCH ALL claims"))
			require.Empty(t, s.openSession().requireRows(listUnlockedCounters))
		})
	}
}

func TestCursorOverSortedKeyListTestsRowAtItsFetch(t *testing.T) {
	for _, condition := range []string{"total >= 0", "total + id >= id"} {
		for total, expected := range map[string][2]string{"9": {"[1 9]", "[0]"}, "-9": {"", "[0][1]"}} {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.createChildren("id", "")
				writer := s.openSession("BEGIN", insertChild, "UPDATE counters SET total = "+total+" WHERE id = 1")
				holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT id, total FROM counters WHERE id IN (1, 2) AND "+condition+" ORDER BY code DESC FOR UPDATE")
				require.Equal(t, "[2 0]", holder.requireRows("FETCH claims"))
				time.AfterFunc(time.Second, func() { writer.requireRows("COMMIT") })
				require.Equal(t, expected[0], holder.requireRows("FETCH claims"), condition)
				require.Equal(t, expected[1], s.openSession().requireRows(listUnlockedCounters), condition)
				s.openSession().requireSQLState("55P03", "SELECT FROM counters WHERE id = 2 FOR KEY SHARE NOWAIT")
			})
		}
	}
}

func TestCursorOverSortedKeyListComputesNoSortKeyOfRejectedRow(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT id FROM counters WHERE id IN (0, 1, 2) AND id + total > 0 ORDER BY 2 / id FOR UPDATE")
		require.Equal(t, "[2][1]", holder.requireRows("FETCH ALL claims"))
	})
}

func TestCursorOverSortedKeyListFailsAfterChangeOfSortKey(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT id FROM counters WHERE id IN (1, 2) ORDER BY total + id FOR UPDATE")
		require.Equal(t, "[1]", holder.requireRows("FETCH claims"))
		s.openSession("SET lock_timeout = '100ms'", "UPDATE counters SET total = -9 WHERE id = 2")
		holder.requireSQLState("40001", "FETCH claims")
	})
}

func TestSortedCursorReturnsRowOfRolledBackUpdate(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for _, condition := range []string{"id BETWEEN 1 AND 2", "id IN (1, 2)"} {
			holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT id FROM counters WHERE "+condition+" ORDER BY -id FOR UPDATE",
				"SAVEPOINT unchanged", "UPDATE counters SET total = 4 WHERE id = 1")
			require.Equal(t, "[2]", holder.requireRows("FETCH claims"))
			holder.requireRows("ROLLBACK TO unchanged")
			require.Equal(t, "[1]", holder.requireRows("FETCH claims"), condition)
			holder.requireRows("ROLLBACK")
		}
	})
}

func TestRejectedRowKeepsOnlyItsEarlierSharedLock(t *testing.T) {
	const reject, update = "SELECT FROM counters WHERE id IN (0, 1) AND (id + total)::text LIKE 'x' FOR SHARE", "UPDATE counters SET total = 2 * total + 1 WHERE id = 1"
	const lock = "SELECT FROM counters WHERE id = 1 FOR "
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", lock+"KEY SHARE", reject)
		s.openSession(lock + "NO KEY UPDATE NOWAIT")
		s.openSession().requireSQLState("55P03", lock+"UPDATE NOWAIT")
		write := s.openSession().startScript(update)
		time.Sleep(3 * time.Second) // longer than an implicit lock of an idle transaction lasts
		require.NoError(t, write.wait(t))
		holder.requireSQLState("40001", "UPDATE counters SET total = 1 WHERE id = 2; COMMIT") // the rejection depends on total

		s.openSession("BEGIN", lock+"KEY SHARE", lock+"SHARE", reject)
		s.openSession().requireSQLState("55P03", lock+"NO KEY UPDATE NOWAIT")
	})
}

func TestUpdateOfUnfetchedRowDoesNotFailCursorOverSortedKeyList(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "")
		for _, condition := range []string{"", "AND code + id > 0"} {
			holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT * FROM counters WHERE id IN (1, 2) "+condition+" ORDER BY -code FOR UPDATE")
			require.NotEmpty(t, holder.requireRows("FETCH claims"))
			update := s.openSession().startScript("UPDATE counters SET total = 2 * total + 1 WHERE id = 1")
			time.Sleep(10 * time.Second) // longer than an implicit lock of an idle transaction lasts
			require.NotEmpty(t, holder.requireRows("FETCH claims"))
			holder.requireRows("UPDATE counters SET total = 9 WHERE id = 2; COMMIT")
			require.NoError(t, update.wait(t))
		}
	})
}

func TestRejectedSharedRowKeepsLockOfSubquery(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		for _, mode := range []string{"SHARE", "KEY SHARE"} {
			holder := s.openSession("BEGIN", `SELECT (SELECT total FROM counters parent WHERE parent.id = counters.id + 1 FOR UPDATE)
				FROM counters WHERE id IN (0, 1) AND (id + total)::text LIKE '0' FOR `+mode)
			s.openSession().requireSQLState("55P03", "SELECT FROM counters WHERE id = 1 FOR SHARE NOWAIT")
			holder.requireRows("ROLLBACK")
		}
	})
}

func TestLockByKeyTestsLatestVersion(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "")
		for _, query := range []string{
			"SELECT id FROM counters WHERE id = 1 AND total > id FOR UPDATE", "SELECT id FROM counters WHERE code = 1 AND total > id FOR UPDATE",
			"SELECT id FROM counters WHERE id IN (1, 2) AND total > id FOR UPDATE", "DELETE FROM counters WHERE id = 1 AND total > id RETURNING id",
			"SELECT id FROM counters WHERE id IN (1, 2) AND total > 0 ORDER BY -code FOR UPDATE",
			"SELECT id FROM counters WHERE id IN (1, 2) AND total > id ORDER BY -code FOR UPDATE",
		} {
			s.openSession("INSERT INTO counters VALUES (1, 0, 1) ON CONFLICT (id) DO UPDATE SET total = 0")
			holder := s.openSession("BEGIN", "SELECT FROM counters WHERE id IN (0, 1, 2)", "UPDATE counters SET total = 0 WHERE id = 0")
			s.openSession("UPDATE counters SET total = 5 WHERE id = 1")
			require.Equal(t, "[1]", holder.requireRows(query), query)
			s.openSession("SET lock_timeout = '100ms'").requireSQLState("55P03", insertChild)
			holder.requireRows("COMMIT")
		}
	})
}

func TestConditionalCursorTestsRowAgainAfterWaitForInserter(t *testing.T) {
	for _, test := range []struct{ keys, duringWait, total, expectedRows, expectedUnlocked string }{
		{"1", "CREATE TABLE unrelated ()", "5", "[5]", "[0][2]"},
		{"0, 1", "SELECT", "5", "[5]", "[2]"},
		{"0, 1", "SELECT", "-5", "", "[1][2]"},
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.createChildren("id", "")
			holder := s.openSession("BEGIN", "DECLARE claims CURSOR FOR SELECT total FROM counters WHERE id IN ("+test.keys+") AND total + id >= 0 FOR UPDATE")
			if test.keys != "1" {
				holder.requireRows("FETCH claims")
			}
			inserter := s.openSession("BEGIN", insertChild)
			var rows string
			fetch := startCall(func() (err error) {
				rows, err = holder.fetchRows("FETCH claims")
				return err
			})
			fetch.requireBlocked(t)
			s.openSession(test.duringWait)
			inserter.requireRows("UPDATE counters SET total = " + test.total + " WHERE id = 1")
			inserter.requireRows("COMMIT")
			require.NoError(t, fetch.wait(t))
			require.Equal(t, test.expectedRows, rows)
			require.Equal(t, test.expectedUnlocked, s.openSession().requireRows(listUnlockedCounters))
			if test.expectedRows == "" { // the rejection is validated
				s.openSession("UPDATE counters SET total = 0 WHERE id = 1")
				holder.requireSQLState("40001", "UPDATE counters SET total = 1 WHERE id = 0; COMMIT")
			}
		})
	}
}

func TestConditionalLockHoldsNoLaterRowWhileItWaitsForInserter(t *testing.T) {
	for _, order := range []string{"id", "-code"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.createChildren("id", "")
			inserter, holder := s.openSession("BEGIN", insertChild), s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0")
			lock := holder.startScript("SELECT FROM counters WHERE id IN (1, 2) AND total + id >= 0 ORDER BY " + order + " FOR UPDATE")
			lock.requireBlocked(t)
			inserter.requireRows("UPDATE counters SET total = 2 * total + 1 WHERE id = 2")
			inserter.requireRows("COMMIT")
			require.NoError(t, lock.wait(t))
			require.Equal(t, "[0]", s.openSession().requireRows(listUnlockedCounters))
		})
	}
}

func TestInserterUpdatesItsParentWhileConditionalLockWaitsForIt(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "")
		for _, query := range []string{
			"id = 1 AND total + id > 0", "code = 1 AND total + id > 0", "id IN (1, 2) AND total + id > 0", "id IN (0, 1) AND total + id >= 0 ORDER BY id",
			"id IN (1, 2) AND total + id > 0 ORDER BY -code",
		} {
			holder, inserter := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0"), s.openSession("BEGIN", insertChild)
			lock := holder.startScript("SELECT FROM counters WHERE " + query + " FOR UPDATE")
			lock.requireBlocked(t)
			inserter.requireRows("UPDATE counters SET total = 2 * total + 1 WHERE id = 1")
			inserter.requireRows("COMMIT")
			require.NoError(t, lock.wait(t))
			holder.requireRows("UPDATE counters SET total = 0 WHERE id = 1; COMMIT")
		}
	})
}
