package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bug-k19-create-index-aborts-open-writer.md.
func TestKnownBugCreateIndexAbortsLongOpenWriter(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("CREATE INDEX ON counters (total)")
		writer.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bug-k19-create-index-aborts-open-writer.md.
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

// See journal/bug-locks-outlive-acknowledged-commit.md.
func TestKnownBugSkipLockedSkipsRowOfCommitOnCutLink(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.commitOverCutLink()
		value, err := s.begin(s.nodes[1]).Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.Skip})
		require.NoError(t, err)
		require.Nil(t, value)
	})
}

// See journal/bug-add-column-commits-serialization-cycle.md.
func TestKnownBugAddColumnAbortsLongOverlappingUsers(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.Equal(t, "40001", getSQLState(s.addColumnUnderLoad(12*time.Second)))
	})
}

// See journal/bug-additive-schema-change-aborts-copy.md.
func TestKnownBugGrantAbortsCopyWhoseTriggerUsesTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.Equal(t, "40001", getSQLState(s.changeArchiveDuringLoad("GRANT SELECT ON archive TO PUBLIC")))
	})
}

// See journal/bug-add-column-commits-serialization-cycle.md.
func TestKnownBugAddColumnAbortsWriterThatListedColumns(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", countColumns, "INSERT INTO counters VALUES (5, 0)")
		s.openSession(addNote)
		writer.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bug-k15-read-only-fails-in-rolling-restart.md.
func TestKnownBugIdleReadOnlyTransactionLosesVersionsWithItsNode(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		reader, _ := s.loseReaderCoordinator("SELECT")
		for range 3 {
			s.openSession("UPDATE counters SET total = total + 1")
			time.Sleep(5 * time.Second)
		}
		reader.requireSQLState("40001", "SELECT total FROM counters")
	})
}
