package sim

import (
	"io"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bug-k15-read-only-fails-in-rolling-restart.md.
func TestKnownBugReadOnlyTransactionEndsWithItsCoordinator(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 0")
		for _, node := range s.nodes { // The proxy may have chosen any of them.
			node.Leave()
			WaitUntil(t, "the node has left", func() bool { return s.getView().IsFenced(node.ID) })
		}
		reader.requireSQLState("40001", "SELECT total FROM counters WHERE id = 1")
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

// See journal/bug-additive-schema-change-aborts-copy.md.
func TestKnownBugAddColumnAbortsCopyWhoseTriggerUsesTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		loader := s.openSession(`CREATE TABLE archive (id int);
			CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO archive VALUES (NEW.id); PERFORM pg_sleep(2); RETURN NEW; END$$;
			CREATE TRIGGER archive_row AFTER INSERT ON counters FOR EACH ROW EXECUTE FUNCTION archive_row()`)
		frontend := loader.conn.Frontend() // CopyFrom blocks on a mutex, which stops virtual time
		results := loader.conn.Exec(s.ctx, "COPY counters FROM STDIN")
		time.Sleep(convergenceDelay)
		frontend.Send(&pgproto3.CopyData{Data: []byte("10\t7\n")})
		frontend.Send(&pgproto3.CopyDone{})
		require.NoError(t, frontend.Flush())
		time.Sleep(time.Second)
		s.openSession("ALTER TABLE archive ADD note text")
		require.Equal(t, "40001", getSQLState(results.Close()))
	})
}

// See journal/bug-additive-schema-change-aborts-copy.md.
func TestKnownBugAddColumnAbortsExportOfWriter(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		exporter := s.openSession("CREATE TABLE exports (id int)", "BEGIN", "INSERT INTO exports VALUES (1)")
		export := startCall(func() error {
			_, err := exporter.conn.CopyTo(s.ctx, io.Discard, "COPY (SELECT repeat('x', 1000000), pg_sleep(1) FROM counters) TO STDOUT")
			return err
		})
		time.Sleep(1500 * time.Millisecond)
		s.openSession("ALTER TABLE counters ADD note text")
		require.Equal(t, "40001", getSQLState(export.wait(t)))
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

// See journal/bug-advisory-waiter-blocks-move.md.
func TestKnownBugWaiterForAdvisoryLockBlocksMove(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("SELECT pg_advisory_lock(42)")
		wait := s.openSession().startScript("SELECT pg_advisory_xact_lock(42)")
		wait.requireBlocked(t)
		startCall(func() error { return s.Admin.MovePartition(s.ctx, s.getView().Ranges[0].Id, s.nodes[0].ID) })
		time.Sleep(10 * time.Second)
		require.Equal(t, s.nodes[2].ID, s.getView().Ranges[0].Owner)
		holder.requireRows("SELECT pg_advisory_unlock(42)")
		require.NoError(t, wait.wait(t))
	})
}
