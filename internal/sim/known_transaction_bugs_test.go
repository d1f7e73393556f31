package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bug-add-column-commits-serialization-cycle.md.
func TestKnownBugTriggerRowLacksConcurrentlyAddedColumn(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession(`CREATE TABLE archive (document jsonb);
			CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO archive VALUES (to_jsonb(NEW)); RETURN NEW; END$$;
			CREATE TRIGGER archive_row AFTER INSERT ON counters FOR EACH ROW EXECUTE FUNCTION archive_row()`,
			"BEGIN", "INSERT INTO counters VALUES (5, 0)")
		s.openSession(`ALTER TABLE counters ADD note int DEFAULT 1; UPDATE archive SET document = document || '{"note": 1}'`)
		writer.requireRows("COMMIT")
		require.Equal(t, "[f]", writer.requireRows("SELECT document ? 'note' FROM archive"), "every serial order gives true")
	})
}

// See journal/bug-undecided-schema-change-stops-all-nodes.md.
func TestKnownBugUndecidedSchemaChangeBlocksUnrelatedTransactions(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		for _, controller := range s.ListControllers() {
			controller.Pause(false)
		}
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		startCall(s.beginSchemaChange().commit)
		prepare.waitForHit(nil)
		s.nodes[1].Process.Pause(false)
		time.Sleep(5 * time.Second)
		_, err := s.nodes[0].Engine.Begin(s.ctx, kv.Options{})
		requireRetryable(t, kv.Move, err)
	})
}

// See journal/bug-k15-read-only-fails-in-rolling-restart.md.
func TestKnownBugReadOnlyTransactionEndsWithItsCoordinator(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 0")
		s.nodes[0].Leave()
		WaitUntil(t, "the coordinator has left", func() bool { return s.getView().IsFenced(s.nodes[0].ID) })
		reader.requireSQLState("40001", "SELECT total FROM counters WHERE id = 1")
	})
}

// See journal/bug-columns-beyond-62-conflict-with-each-other.md.
func TestKnownBugColumnsBeyond62Conflict(t *testing.T) {
	var columns []string
	for number := range 70 {
		columns = append(columns, fmt.Sprintf("c%d int", number+1))
	}
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		reader := s.openSession("CREATE TABLE wide ("+strings.Join(columns, ", ")+"); INSERT INTO wide VALUES (1)",
			"BEGIN", "SELECT c64 FROM wide", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("UPDATE wide SET c69 = 1")
		reader.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bug-scan-conflicts-with-rows-outside-its-comparison.md.
func TestKnownBugNumericComparisonConflictsWithEveryRow(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		reader := s.openSession("CREATE TABLE items (price numeric)", "BEGIN", "SELECT FROM items WHERE price > 100", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("INSERT INTO items VALUES (1)")
		reader.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bug-k19-create-index-aborts-open-writer.md.
func TestKnownBugCreateIndexAbortsLongOpenWriter(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("CREATE INDEX ON counters (total)")
		writer.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bug-catalog-reads-not-validated.md.
func TestKnownBugUnrelatedSchemaChangeAbortsReaderOfSystemTables(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("BEGIN", "SELECT to_regclass('counters')", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("CREATE TABLE unrelated ()")
		writer.requireSQLState("40001", "COMMIT")
	})
}

// See journal/bug-key-share-lock-does-not-protect-keys.md.
func TestKnownBugKeyShareBlocksUpdateOfSelectedColumn(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("BEGIN", "SELECT * FROM counters WHERE id = 0 FOR KEY SHARE")
		s.openSession("SET lock_timeout = '1s'").requireSQLState("55P03", "UPDATE counters SET total = 7 WHERE id = 0")
	})
}

// See journal/bug-savepoint-rollback-keeps-locks.md.
func TestKnownBugFailedSubtransactionKeepsLocksUntilRollback(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 1", "SAVEPOINT first", "SELECT total FROM counters WHERE id = 0 FOR UPDATE").
			requireSQLState("22012", "SELECT 1 / 0")
		s.openSession().requireSQLState("55P03", "SELECT total FROM counters WHERE id = 0 FOR UPDATE NOWAIT")
	})
}
