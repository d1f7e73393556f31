package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseReaderCoordinator starts a READ ONLY transaction that runs script, and stops the node that coordinates it.
func (s *sqlScenario) loseReaderCoordinator(script string) (reader sqlSession, transactionTime string) {
	reader = s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 0")
	time.Sleep(time.Second) // its clock round is verified
	reader.requireRows(script)
	transactionTime = reader.requireRows("SELECT now()")
	s.openSession("UPDATE counters SET total = 1")
	s.nodes[0].Leave()
	WaitUntil(s.t, "the node has left", s.nodes[0].Process.IsDead)
	return reader, transactionTime
}

func TestReadOnlyTransactionContinuesOnAnotherNode(t *testing.T) {
	markParallel(t)
	for name, resume := range map[string]func(*testing.T, sqlSession){
		"query":       func(*testing.T, sqlSession) {},
		"ROLLBACK TO": func(_ *testing.T, reader sqlSession) { reader.requireRows("ROLLBACK TO nested") },
		"Parse": func(t *testing.T, reader sqlSession) {
			_, err := reader.conn.Prepare(t.Context(), "count", "SELECT count(*) FROM counters", nil)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader, transactionTime := s.loseReaderCoordinator("SAVEPOINT nested")
				resume(t, reader)
				require.Equal(t, "[0][0][0]", reader.requireRows("SELECT total FROM counters"))
				require.Equal(t, transactionTime, reader.requireRows("SELECT now()"))
				reader.requireSQLState("25006", "DELETE FROM counters")
				time.Sleep(10 * time.Second)
				reader.requireRows("ROLLBACK TO nested")
				require.Equal(t, "[0]", reader.requireRows("SELECT sum(total) FROM counters"))
				reader.requireRows("COMMIT")
				require.Equal(t, "[3]", reader.requireRows("SELECT sum(total) FROM counters"))
			})
		})
	}
}

func TestReadOnlyTransactionWithQuickStatementsContinuesOnAnotherNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 0", "SELECT total FROM counters WHERE id = 0")
		time.Sleep(2 * time.Second)
		s.openSession("UPDATE counters SET total = 1")
		s.nodes[0].Process.Kill(false)
		time.Sleep(10 * time.Second)
		require.Equal(t, "[0][0][0]", reader.requireRows("SELECT total FROM counters"))
	})
}

func TestReadOnlyTransactionContinuesOnlyWithoutLocksAndSchemaChanges(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct{ script, concurrentScript, statement, expectedState string }{
		"commit":            {"SELECT", "SELECT", "COMMIT", ""},
		"advisory lock":     {"SELECT pg_advisory_xact_lock(1)", "SELECT", "COMMIT", "40001"},
		"table lock":        {"LOCK TABLE counters IN ACCESS SHARE MODE", "BEGIN; LOCK TABLE counters NOWAIT; COMMIT", "COMMIT", "40001"},
		"undone table lock": {"LOCK TABLE counters IN ACCESS SHARE MODE; ROLLBACK TO nested", "SELECT", "COMMIT", ""},
		"schema change":     {"SELECT", "TRUNCATE counters", "TABLE counters", "40001"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				reader, _ := s.loseReaderCoordinator("SAVEPOINT nested;" + test.script)
				s.openSession(test.concurrentScript)
				reader.requireSQLState(test.expectedState, test.statement)
				if test.statement != "COMMIT" {
					reader.requireSQLState("40001", "ROLLBACK TO nested;"+test.statement)
				}
			})
		})
	}
}

func TestTransactionWithNotificationDoesNotContinueOnAnotherNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		sender := s.openSession("BEGIN", "SELECT pg_notify('jobs', 'a'), repeat('x', 300000) FROM counters WHERE id = 0", "SET TRANSACTION READ ONLY")
		time.Sleep(time.Second) // its clock round is verified
		sender.requireRows("SELECT")
		s.nodes[0].Leave()
		WaitUntil(t, "the node has left", s.nodes[0].Process.IsDead)
		sender.requireSQLState("40001", "COMMIT")
	})
}

func TestIdleReadOnlyTransactionKeepsVersionsWithoutItsNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader, _ := s.loseReaderCoordinator("SELECT")
		for range 3 {
			s.openSession("UPDATE counters SET total = total + 1")
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, "[0][0][0]", reader.requireRows("SELECT total FROM counters"))
	})
}

func TestFailedReadOnlySubtransactionContinuesOnAnotherNode(t *testing.T) {
	markParallel(t)
	for name, script := range map[string]string{"no lock": "SELECT", "advisory lock": "SELECT pg_advisory_xact_lock(1)"} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 0", script, "SAVEPOINT nested")
				time.Sleep(time.Second) // its clock round is verified
				reader.requireSQLState("22012", "SELECT 1 / total FROM counters")
				s.openSession("UPDATE counters SET total = 1")
				s.nodes[0].Leave()
				WaitUntil(t, "the node has left", s.nodes[0].Process.IsDead)
				reader.requireSQLState("25P02", "SELECT total FROM counters")
				reader.requireRows("ROLLBACK TO nested")
				if name == "advisory lock" {
					reader.requireSQLState("40001", "SELECT total FROM counters")
					return
				}
				require.Equal(t, "[0][0][0]", reader.requireRows("SELECT total FROM counters"))
				reader.requireRows("COMMIT")
			})
		})
	}
}
