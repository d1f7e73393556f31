package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	lockParent = "SELECT FROM counters WHERE id = 1 FOR UPDATE"
	// insertChild is coordinated by another node than the owner of its parent.
	insertChild = "INSERT INTO children VALUES (0, DEFAULT, 1)"
)

// createChildren adds a table on the first node whose rows reference column of counters. code equals id.
func (s *sqlScenario) createChildren(column, action string) {
	s.client.mustRunScript("ALTER TABLE counters ADD code int UNIQUE; UPDATE counters SET code = id")
	s.client.mustRunScript(fmt.Sprintf(`CREATE TABLE children (slot int, id uuid DEFAULT gen_random_uuid(), parent int, PRIMARY KEY (slot, id));
		ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES counters (%s) %s`, column, action))
	s.client.mustRunScript("SELECT spate_split('children', '0')")
	ranges := s.getView().Ranges
	s.move(ranges[len(ranges)-1].Start, s.nodes[0])
	time.Sleep(convergenceDelay)
}

// copyParent repeats insertChild until a read copy serves its check.
func (s *sqlScenario) copyParent() {
	copyReads, inserter := &s.nodes[0].Engine.Statistics.CopyReads, s.openSession()
	time.Sleep(time.Second)
	for range 20 {
		inserter.requireRows(insertChild)
	}
	previousCount := copyReads.Load()
	inserter.requireRows(insertChild)
	require.Greater(s.t, copyReads.Load(), previousCount)
}

// runReferenceScenarios runs test for a primary and a secondary key, with and without a read copy of the parent.
func runReferenceScenarios(t *testing.T, action string, test func(t *testing.T, s *sqlScenario, column string)) {
	for _, column := range []string{"id", "code"} {
		for _, isCopied := range []bool{false, true} {
			t.Run(fmt.Sprint(column, " ", isCopied), func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					if s.createChildren(column, action); isCopied {
						s.copyParent()
						s.client.mustRunScript("DELETE FROM children")
					}
					test(t, s, column)
				})
			})
		}
	}
}

func TestInsertWaitsForLockOfReferencedRow(t *testing.T) {
	runReferenceScenarios(t, "", func(t *testing.T, s *sqlScenario, _ string) {
		holder := s.openSession("BEGIN", lockParent+" NOWAIT")
		s.openSession("SET lock_timeout = '100ms'").requireSQLState("55P03", insertChild)
		single, block := s.openSession().startScript(insertChild), s.openSession("BEGIN").startScript(insertChild)
		single.requireBlocked(t)
		block.requireBlocked(t)
		holder.requireRows(insertChild)
		require.Equal(t, "[1]", holder.requireRows("SELECT count(*) FROM children"))
		holder.requireRows("COMMIT")
		require.NoError(t, single.wait(t))
		require.NoError(t, block.wait(t))
	})
}

func TestInsertFailsAfterAwaitedRemovalOfReferencedKey(t *testing.T) {
	for _, removal := range []string{"DELETE FROM counters WHERE id = 1", "UPDATE counters SET code = 7, id = 7 WHERE id = 1"} {
		runReferenceScenarios(t, "", func(t *testing.T, s *sqlScenario, _ string) {
			holder := s.openSession("BEGIN", removal)
			single, block := s.openSession().startScript(insertChild), s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0").startScript(insertChild)
			single.requireBlocked(t)
			block.requireBlocked(t)
			holder.requireRows("COMMIT")
			require.Equal(t, "23503", getSQLState(single.wait(t)))
			require.Equal(t, "23503", getSQLState(block.wait(t)))
		})
	}
}

func TestLockOfReferencedRowWaitsForOpenInsert(t *testing.T) {
	runReferenceScenarios(t, "", func(t *testing.T, s *sqlScenario, column string) {
		inserter := s.openSession("BEGIN; SAVEPOINT unlocked", insertChild)
		s.openSession().requireSQLState("55P03", lockParent+" NOWAIT")
		s.openSession("SET lock_timeout = '100ms'").requireSQLState("55P03", "UPDATE counters SET "+column+" = 7 WHERE id = 1")
		require.Equal(t, "[0][2]", s.openSession().requireRows("SELECT id FROM counters ORDER BY id FOR UPDATE SKIP LOCKED"))
		inserter.requireRows("ROLLBACK TO unlocked")
		s.openSession(lockParent + " NOWAIT")

		inserter.requireRows(insertChild)
		holder := s.openSession("BEGIN")
		lock := holder.startScript(lockParent)
		lock.requireBlocked(t)
		inserter.requireRows("UPDATE counters SET total = total + 1 WHERE id = 1")
		inserter.requireRows("COMMIT")
		require.NoError(t, lock.wait(t))
		require.Equal(t, "[1]", holder.requireRows("SELECT count(*) FROM children"))
	})
}

func TestDeletionSeesChildOfAwaitedInsert(t *testing.T) {
	for action, expectedState := range map[string]string{"": "23503", "ON DELETE CASCADE": ""} {
		runReferenceScenarios(t, action, func(t *testing.T, s *sqlScenario, _ string) {
			inserter, deleter := s.openSession("BEGIN", insertChild), s.openSession("BEGIN", "SELECT FROM children WHERE slot = 5 AND id = gen_random_uuid()")
			deletion := deleter.startScript("DELETE FROM counters WHERE id = 1")
			deletion.requireBlocked(t)
			inserter.requireRows("COMMIT")
			if require.Equal(t, expectedState, getSQLState(deletion.wait(t))); expectedState == "" {
				deleter.requireRows("COMMIT")
				require.Empty(t, deleter.requireRows("TABLE children"))
			}
		})
	}
}

func TestRequestWithCopiedParentYieldsToLaterLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "")
		s.copyParent()
		s.client.mustRunScript("DELETE FROM children")
		insert := s.openSession().startScript(insertChild + "; SELECT pg_sleep(0.2)")
		time.Sleep(100 * time.Millisecond)
		holder := s.openSession("BEGIN", lockParent)
		time.Sleep(time.Second)
		insert.requireBlocked(t)
		require.Empty(t, s.openSession().requireRows("TABLE children"))
		holder.requireRows("COMMIT")
		require.NoError(t, insert.wait(t))
	})
}

func TestInsertsAndUpdatesOfReferencedRowDoNotBlockEachOther(t *testing.T) {
	runReferenceScenarios(t, "", func(_ *testing.T, s *sqlScenario, _ string) {
		const start, increment = "BEGIN; SET LOCAL lock_timeout = '100ms'", "UPDATE counters SET total = total + 1 WHERE id = 1"
		first, second := s.openSession(start, insertChild), s.openSession(start, increment, insertChild)
		first.requireRows(increment)
		first.requireRows("COMMIT")
		second.requireRows("COMMIT")
		for _, lock := range []string{"UPDATE counters SET total = 5, code = code WHERE id = 1", "SELECT FROM counters FOR NO KEY UPDATE", "SELECT FROM counters FOR SHARE"} {
			inserter := s.openSession(start, insertChild)
			holder := s.openSession(start, lock)
			s.openSession(start, insertChild, "COMMIT")
			holder.requireRows("COMMIT")
			inserter.requireRows("COMMIT")
		}
	})
}

func TestCheckOfForeignKeyIgnoresOpenInsertOfParent(t *testing.T) {
	runReferenceScenarios(t, "", func(_ *testing.T, s *sqlScenario, _ string) {
		s.openSession("BEGIN", "INSERT INTO counters VALUES (7, 0, 7)")
		s.openSession().requireSQLState("23503", "INSERT INTO children VALUES (0, DEFAULT, 7)")
	})
}

func TestNewForeignKeyIgnoresLockOfReferencedRow(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.client.mustRunScript("CREATE TABLE children (parent int); INSERT INTO children VALUES (1); ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES counters NOT VALID")
		s.openSession("BEGIN", lockParent)
		s.openSession("SET lock_timeout = '100ms'", "ALTER TABLE children VALIDATE CONSTRAINT children_parent_fkey")
	})
}

func TestOverlappingInsertsDoNotStarveDeletionOfTheirParent(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "ON DELETE CASCADE")
		var inserts []pendingCall
		for range 4 {
			inserter := s.openSession()
			inserts = append(inserts, startCall(func() (err error) {
				for count := 0; err == nil && count < 50; count++ {
					if _, err = inserter.fetchRows("BEGIN; " + insertChild); err == nil {
						_, err = inserter.fetchRows("SELECT pg_sleep(0.2); COMMIT")
					}
				}
				return err
			}))
			time.Sleep(60 * time.Millisecond)
		}
		s.openSession("SET statement_timeout = '3s'", "DELETE FROM counters WHERE id = 1")
		for _, insert := range inserts {
			require.Equal(t, "23503", getSQLState(insert.wait(t)))
		}
	})
}

func TestLockOfRejectedRowIgnoresInsertsOfChildren(t *testing.T) {
	const start = "BEGIN; SET LOCAL lock_timeout = '100ms'"
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.createChildren("id", "")
		for _, earlier := range []string{
			"SELECT", "UPDATE counters SET total = total + 1 WHERE id = 1", "UPDATE counters SET total = total * 2 WHERE id = 1",
			"SELECT FROM counters WHERE id = 1 FOR NO KEY UPDATE",
		} {
			for _, condition := range []string{"id = 1 AND total < 0", "id = 1 AND total::text LIKE 'x%'", "code = 1 AND total < 0", "code = 1 AND NOT EXISTS (TABLE counters)",
				"id = 1 AND NOT EXISTS (SELECT FROM counters other WHERE other.id = counters.id)"} {
				for _, statement := range []string{"DELETE FROM counters WHERE " + condition, "SELECT FROM counters WHERE " + condition + " FOR UPDATE"} {
					inserter := s.openSession(start, insertChild)
					rejecter := s.openSession(start, earlier, statement)
					s.openSession(start, insertChild, "ROLLBACK")
					rejecter.requireRows("ROLLBACK")
					inserter.requireRows("ROLLBACK")
				}
			}
			holder := s.openSession(start, earlier, "SELECT FROM counters WHERE id = 1 AND total >= 0 FOR UPDATE")
			s.openSession(start).requireSQLState("55P03", insertChild)
			holder.requireRows("ROLLBACK")
		}
	})
}

func TestInserterUpdatesItsParentWhileCascadeWaitsForIt(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.createChildren("id", "ON DELETE CASCADE")
		s.client.mustRunScript(`CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1);
			ALTER TABLE counters ADD owner int REFERENCES owners ON DELETE CASCADE; UPDATE counters SET owner = 1 WHERE id = 1`)
		deleter, inserter := s.openSession("BEGIN", "SELECT FROM owners WHERE id = 2"), s.openSession("BEGIN", insertChild)
		deletion := deleter.startScript("DELETE FROM owners")
		deletion.requireBlocked(t)
		inserter.requireRows("UPDATE counters SET total = 2 * total + 1 WHERE id = 1")
		inserter.requireRows("COMMIT")
		require.NoError(t, deletion.wait(t))
		require.Empty(t, deleter.requireRows("COMMIT; TABLE children"))
	})
}

// Validation would summarize the reads of so many parents, and then fail each retry at any insert between them.
func TestRetryLocksEveryParent(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession(createTickets, "INSERT INTO counters SELECT generate_series(3, 16386), 0", "CREATE TABLE children (parent int REFERENCES counters)")
		retry := s.openRetry()
		retry.requireRows("INSERT INTO children SELECT generate_series(2, 16386)")
		s.openSession().requireSQLState("55P03", "SELECT FROM counters WHERE id = 16386 FOR UPDATE NOWAIT")
		retry.requireRows("COMMIT")
	})
}
