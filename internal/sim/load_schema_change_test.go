package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

const createLoadTables = `CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1);
	CREATE TABLE archive (id int, kind int DEFAULT 1 REFERENCES kinds); CREATE TABLE audit (id int); CREATE TABLE unused (id int);
	CREATE TABLE limits (id int); INSERT INTO limits VALUES (99); CREATE TABLE rates (id int); INSERT INTO rates VALUES (3);
	CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT max(id) FROM limits); END';
	CREATE FUNCTION get_rate() RETURNS int RETURN (SELECT max(id) FROM rates);
	CREATE TABLE loaded (id int CHECK (id < get_limit()), rate int DEFAULT get_rate());
	CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		INSERT INTO archive (id) VALUES (NEW.id); IF NEW.id < 0 THEN DELETE FROM unused; END IF; RETURN NEW; END$$;
	CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (id) VALUES (NEW.id); RETURN NEW; END';
	CREATE TRIGGER archive_row AFTER INSERT ON loaded FOR EACH ROW EXECUTE FUNCTION archive_row();
	CREATE TRIGGER audit_row AFTER INSERT ON archive FOR EACH ROW EXECUTE FUNCTION audit_row()`

// startLoad begins a COPY into the table loaded. finishLoad sends it the row 7.
func (s *sqlScenario) startLoad() (finishLoad func() error) {
	loader := s.openSession()
	frontend := loader.conn.Frontend() // CopyFrom blocks on a mutex, which stops virtual time
	results := loader.conn.Exec(s.ctx, "COPY loaded (id) FROM STDIN")
	time.Sleep(convergenceDelay)
	return func() error {
		frontend.Send(&pgproto3.CopyData{Data: []byte("7\n")})
		frontend.Send(&pgproto3.CopyDone{})
		require.NoError(s.t, frontend.Flush())
		return results.Close()
	}
}

func TestConcurrentIndexAbortsNoCopyWhoseTriggerUsesTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.NoError(t, s.changeArchiveDuringLoad("CREATE INDEX CONCURRENTLY ON archive (id)"))
		s.requireIndexedRow("archive", 10)
	})
}

func (s *sqlScenario) requireIndexedRow(table string, id int) {
	reader, query := s.openSession(), fmt.Sprintf("SELECT count(*) FROM %s WHERE id = %d", table, id)
	require.Contains(s.t, reader.requireRows("EXPLAIN "+query), table+"_id_idx")
	require.Equal(s.t, "[1]", reader.requireRows(query))
}

func TestAdditiveSchemaChangeAbortsNoCopyWhoseRoutinesUseTable(t *testing.T) {
	for _, change := range []string{"ALTER TABLE %s ADD note text", "CREATE INDEX CONCURRENTLY ON %s (id)"} {
		for _, table := range []string{"archive", "kinds", "audit", "limits", "rates"} {
			t.Run(fmt.Sprintf(change, table), func(t *testing.T) {
				runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
					migrator := s.openSession(createLoadTables)
					finishLoad := s.startLoad()
					migration := migrator.startScript(fmt.Sprintf(change, table))
					time.Sleep(2 * time.Second)
					require.NoError(t, finishLoad())
					require.NoError(t, migration.wait(t))
					require.Equal(t, "[7 3]", migrator.requireRows("SELECT id, rate FROM loaded JOIN archive USING (id) JOIN audit USING (id)"))
				})
			})
		}
	}
}

func TestConcurrentIndexAbortsNoCopyThatBeginsDuringBuild(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession(createLoadTables, "BEGIN", "INSERT INTO archive VALUES (1)")
		build := s.openSession().startScript("CREATE UNIQUE INDEX CONCURRENTLY ON archive (id)")
		build.requireBlocked(t)
		finishLoad := s.startLoad()
		writer.requireRows("COMMIT")
		require.NoError(t, build.wait(t))
		require.NoError(t, finishLoad())
		s.requireIndexedRow("archive", 7)
		writer.requireSQLState("23505", "INSERT INTO archive VALUES (7)")
	})
}

func TestCopyDelaysOnlyChangesThatWouldAbortIt(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, "CREATE INDEX existing ON archive (id)", "CREATE ROLE guest")
		reader := s.openSession("BEGIN", "TABLE counters")
		finishLoad := s.startLoad()
		s.openSession("TRUNCATE unused", "CREATE INDEX CONCURRENTLY IF NOT EXISTS existing ON archive (id)", "CREATE INDEX CONCURRENTLY ON counters (total)")
		s.openSession("SET ROLE guest").requireSQLState("42501", "CREATE INDEX CONCURRENTLY ON archive (kind)")
		migrator.requireRows("SET statement_timeout = '1s'")
		migrator.requireSQLState("57014", "CREATE INDEX CONCURRENTLY ON archive (kind)")
		require.NoError(t, finishLoad())
		reader.requireRows("COMMIT")
	})
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-concurrent-index-ignores-lock-timeout.md.
func TestKnownBugConcurrentIndexIgnoresLockTimeout(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0)")
		s.openSession("SET lock_timeout = '1s'", "SET statement_timeout = '5s'").requireSQLState("57014", "CREATE INDEX CONCURRENTLY ON counters (total)")
	})
}
