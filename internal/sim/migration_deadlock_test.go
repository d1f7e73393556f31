package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The migration waits for a holder on its own node and for one on another, and both wait for its row.
func TestAddColumnDeadlocksWithHoldersOnTwoNodes(t *testing.T) {
	const lock = "SELECT FROM counters WHERE id = 0 FOR UPDATE"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		local, remote := s.openSession("BEGIN", "SELECT * FROM counters WHERE id = 0"), s.openSession("BEGIN", "SELECT * FROM counters WHERE id = 1")
		migrator := s.openSession("BEGIN", lock)
		local.startScript(lock)
		remote.startScript(lock)
		migration := migrator.startScript(addNote + "; COMMIT")
		time.Sleep(10 * time.Second)
		require.Len(t, migration, 1, "the deadlock must have been detected on both nodes")
		require.NoError(t, migration.wait(t))
	})
}

// The commit of the migration waits for the range lock of a retry, which waits for the migration's row.
func TestCommitOfAddColumnIsProbed(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		retried := s.openSession("CREATE TABLE other (id int PRIMARY KEY)")
		for range 2 {
			retried.requireRows("BEGIN; SELECT total FROM counters WHERE id = 2; INSERT INTO counters VALUES (9, 0)")
			s.openSession("UPDATE counters SET total = total + 1 WHERE id = 2")
			retried.requireSQLState("40001", "COMMIT")
		}
		migrator := s.openSession("BEGIN", "UPDATE counters SET total = 77 WHERE id = 0", "ALTER TABLE other ADD note int")
		retried.requireRows("BEGIN; SELECT sum(total) FROM counters WHERE id < 1; INSERT INTO counters VALUES (9, 0)")
		lock := retried.startScript("SELECT FROM counters WHERE id = 0 FOR UPDATE")
		commit := migrator.startScript("COMMIT")
		time.Sleep(time.Second)
		require.Len(t, commit, 1, "the deadlock must have been detected")
		require.Equal(t, "40001", getSQLState(commit.wait(t)))
		require.NoError(t, lock.wait(t))
	})
}
