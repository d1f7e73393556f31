package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockTableExcludesWriters(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.client.mustRunScript("CREATE VIEW totals AS SELECT total FROM counters")
		for _, lock := range []string{"LOCK counters IN SHARE MODE", "LOCK counters IN SHARE ROW EXCLUSIVE MODE", "LOCK totals"} {
			for _, write := range []string{"UPDATE counters SET total = total + 1 WHERE id = 1", "INSERT INTO counters VALUES (7, 0)", "DELETE FROM counters WHERE id = 7"} {
				holder, writer := s.openSession("BEGIN", lock), s.openSession()
				before := holder.requireRows("TABLE counters")
				pending := writer.startScript(write)
				pending.requireBlocked(t)
				require.Equal(t, before, s.openSession().requireRows("TABLE counters"))
				holder.requireRows("COMMIT")
				require.NoError(t, pending.wait(t))
			}
		}
	})
}

func TestLockTableWaitsForWritersAndSeesTheirCommits(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer, holder := s.openSession("BEGIN", "UPDATE counters SET total = 5 WHERE id = 2"), s.openSession("BEGIN")
		pending := holder.startScript("LOCK counters")
		time.Sleep(time.Second)
		writer.requireRows("COMMIT")
		require.NoError(t, pending.wait(t))
		require.Equal(t, "[5]", holder.requireRows("SELECT total FROM counters WHERE id = 2"))
		holder.requireRows("UPDATE counters SET total = total + 1")
		holder.requireRows("COMMIT")
	})
}

func TestLockTableModesConflict(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		modes := []string{"SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"}
		holder, other := s.openSession(), s.openSession()
		for _, held := range modes {
			holder.requireRows("BEGIN; SAVEPOINT unlocked; LOCK counters IN " + held + " MODE")
			for _, requested := range modes {
				if lock := "BEGIN; LOCK counters IN " + requested + " MODE NOWAIT"; held == "SHARE" && requested == held {
					other.requireRows(lock)
				} else {
					other.requireSQLState("55P03", lock)
				}
				other.requireRows("ROLLBACK")
			}
			holder.requireRows("ROLLBACK TO unlocked")
			other.requireRows("BEGIN; LOCK counters IN SHARE UPDATE EXCLUSIVE MODE NOWAIT; COMMIT")
			holder.requireRows("ROLLBACK")
		}
		holder.requireRows("BEGIN READ ONLY; LOCK counters; SELECT count(*) FROM counters; COMMIT")
	})
}

// See journal/decisions/lock-table.md.
func TestKnownBugLockTableAdmitsForUpdate(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("BEGIN", "LOCK counters IN EXCLUSIVE MODE")
		s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 1 FOR UPDATE NOWAIT")
	})
}

// See journal/decisions/lock-table.md.
func TestKnownBugLockTableIgnoresLockTimeoutForOpenWriter(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		start := time.Now()
		s.openSession("SET lock_timeout = '300ms'", "BEGIN", "LOCK counters")
		require.Greater(t, time.Since(start), 4*time.Second)
	})
}
