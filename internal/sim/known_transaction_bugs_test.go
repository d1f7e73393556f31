package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bugs/schema-changes/create-index-aborts-open-writer.md.
func TestKnownBugCreateIndexAbortsLongOpenWriter(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("CREATE INDEX ON counters (total)")
		writer.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bugs/schema-changes/create-index-aborts-open-writer.md.
func TestKnownBugCreateIndexAbortsWriterThatBeginsDuringBuild(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		earlyWriter := s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		build := s.openSession().startScript("CREATE INDEX ON counters (total)")
		build.requireBlocked(t)
		lateWriter := s.openSession("BEGIN", "INSERT INTO counters VALUES (6, 0)")
		earlyWriter.requireRows("COMMIT")
		require.NoError(t, build.wait(t))
		lateWriter.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bugs/schema-changes/add-column-commits-serialization-cycle.md.
func TestKnownBugAddColumnAbortsLongOverlappingUsers(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.Equal(t, "40001", getSQLState(s.addColumnUnderLoad(12*time.Second)))
	})
}

// See journal/bugs/schema-changes/add-column-commits-serialization-cycle.md.
func TestKnownBugAddColumnAbortsWriterThatListedColumns(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", countColumns, "INSERT INTO counters VALUES (5, 0)")
		s.openSession(addNote)
		writer.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bugs/schema-changes/stable-filter-of-system-table-conflicts.md.
func TestKnownBugStableFilterOfSystemTableConflictsWithRejectedRow(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		migrator := s.openSession("CREATE SCHEMA other")
		startWriter := func(index int, query string) sqlSession {
			writer := s.openSession("BEGIN", query, fmt.Sprintf("INSERT INTO counters VALUES (%d, 0)", 5+index))
			migrator.requireRows(fmt.Sprintf("CREATE TABLE other.unrelated%d (id int)", index))
			return writer
		}
		const listTables = "SELECT tablename FROM pg_tables WHERE "
		startWriter(0, listTables+"schemaname = 'public'").requireRows("COMMIT")
		startWriter(10, "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace").requireRows("COMMIT")
		startWriter(11, "SELECT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public'").requireSQLState("40001", "COMMIT")
		for index, filter := range []string{
			"schemaname = ANY (current_schemas(false))", "schemaname IN (SELECT unnest(ARRAY['public']))", `to_jsonb(schemaname) = '"public"'`,
		} {
			startWriter(1+index, listTables+filter).requireSQLState("40001", "COMMIT")
		}
	})
}

// See journal/bugs/cluster/writer-waits-for-copy-of-unreachable-node.md.
func TestKnownBugWriteSentToFailedNodeWaitsForSeal(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const increment = "UPDATE counters SET total = total + 1 WHERE id = 1"
		writer := s.openSession(increment, increment)
		s.pauseAllControllers()
		s.nodes[1].Process.Pause(false)
		write := writer.startScript(increment)
		time.Sleep(5 * time.Second)
		write.requireBlocked(t)
		for _, controller := range s.ListControllers() {
			controller.Resume()
		}
		require.Contains(t, []string{"", "40001"}, getSQLState(write.wait(t)))
	})
}

// See journal/bugs/cluster/write-waits-for-recovery-of-paused-node.md.
func TestKnownBugCommitInSealedLogWaitsForRecovery(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		increment, recovery := s.startIncrementInSealedLog("id = 0")
		time.Sleep(10 * time.Second)
		increment.requireBlocked(t)
		recovery.release()
		require.NoError(t, increment.wait(t))
	})
}

// See journal/bugs/locks/retry-lock-deadlocks-queue-worker.md. The abort keeps the waiter from starving.
func TestKnownBugQueueWorkerWithManyConflictsAbortsHolderOfRow(t *testing.T) {
	const toleratedCount = 32
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession("CREATE TABLE jobs (id int PRIMARY KEY, is_done bool)", "INSERT INTO jobs SELECT generate_series(1, 99), false")
		const lock, complete = "SELECT FROM jobs WHERE id = %d FOR UPDATE", "UPDATE jobs SET is_done = true WHERE id = %d"
		holder := s.openSession("BEGIN", fmt.Sprintf(lock, 1))
		claim := s.openSession("BEGIN").startScript("SELECT id FROM jobs WHERE NOT is_done ORDER BY id LIMIT 1 FOR UPDATE")
		for id := 1; id <= toleratedCount; id++ {
			time.Sleep(100 * time.Millisecond)
			nextHolder := s.openSession("BEGIN", fmt.Sprintf(lock, id+1))
			holder.requireRows(fmt.Sprintf(complete, id))
			holder.requireRows("COMMIT")
			holder = nextHolder
		}
		claim.requireBlocked(t)
		holder.requireSQLState("40001", fmt.Sprintf(complete, toleratedCount+1))
		require.NoError(t, claim.wait(t))
	})
}

// See journal/bugs/cluster/read-only-fails-in-rolling-restart.md.
func TestKnownBugReadOnlyTransactionWithLockIsLostWithItsNode(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		reader, _ := s.loseReaderCoordinator("SELECT pg_advisory_xact_lock(1)")
		reader.requireSQLState("40001", "SELECT total FROM counters")
	})
}

// See journal/bugs/locks/add-column-deadlock-stalls-writers-4-seconds.md.
func TestKnownBugDeadlockWithAddColumnLastsUntilGateTimeouts(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0")
		migrator := s.openSession("BEGIN", addNote, "UPDATE counters SET note = 2")
		holder.requireRows("SELECT * FROM counters WHERE id = 0")
		write := holder.startScript("UPDATE counters SET total = 1 WHERE id = 1; COMMIT")
		write.requireBlocked(t)
		start := time.Now() // simulated time
		migrator.requireRows("COMMIT")
		require.InDelta(t, 4, time.Since(start).Seconds(), 1)
		require.Equal(t, "40001", getSQLState(write.wait(t)))
	})
}
