package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

const (
	createArchiveTrigger = `CREATE TABLE archive (document jsonb);
		CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO archive VALUES (to_jsonb(NEW)); RETURN NEW; END$$;
		CREATE TRIGGER archive_row AFTER INSERT ON counters FOR EACH ROW EXECUTE FUNCTION archive_row()`
	addNote      = "ALTER TABLE counters ADD note int DEFAULT 1"
	countColumns = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'counters'"
)

func TestAddColumnFollowsWriterWhoseTriggerCopiedRow(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession(createArchiveTrigger, "BEGIN", "INSERT INTO counters VALUES (5, 0)")
		migration := s.openSession().startScript(addNote + `; UPDATE archive SET document = document || '{"note": 1}'`)
		time.Sleep(10 * time.Second)
		migration.requireBlocked(t)
		s.openSession("BEGIN", "INSERT INTO counters VALUES (6, 0)", "COMMIT", "CREATE TABLE markers ()")
		writer.requireRows("CREATE TEMPORARY TABLE scratch ()")
		writer.requireRows("COMMIT")
		require.NoError(t, migration.wait(t))
		require.Equal(t, "[t][t]", writer.requireRows("SELECT document ? 'note' FROM archive"))
	})
}

func TestAddColumnWaitsOnlyForUsersOfAllColumns(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		user := s.openSession(`CREATE TABLE parents (id int PRIMARY KEY, label text); INSERT INTO parents VALUES (1);
			CREATE TABLE items (id int REFERENCES parents ON DELETE CASCADE); INSERT INTO items VALUES (1);
			CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'`)
		migrator, columnCount := s.openSession("SET lock_timeout = '300ms'"), 0
		requireOutcome := func(expectedState string, statements ...string) {
			for _, statement := range statements {
				user.requireRows("BEGIN; " + statement)
				columnCount++
				migrator.requireSQLState(expectedState, fmt.Sprintf("ALTER TABLE items ADD c%d int -- %s", columnCount, statement))
				user.requireRows("ROLLBACK")
			}
		}
		requireOutcome("55P03", "TABLE items", "SELECT to_jsonb(items) FROM items", "SELECT * FROM parents JOIN items USING (id)",
			"INSERT INTO items VALUES (1) RETURNING *", "UPDATE items SET id = 1 RETURNING old.*", "SELECT FROM parents NATURAL JOIN items",
			"SELECT (SELECT label FROM items) FROM parents", "SELECT (NULL::items).*", "COPY items TO STDOUT",
			"DO $$DECLARE item items%ROWTYPE; BEGIN item.id = 1; PERFORM to_jsonb(item); END$$")
		requireOutcome("", "SELECT id, count(*) FROM items GROUP BY id", "INSERT INTO items SELECT * FROM generate_series(1, 1)", "TABLE parents",
			"SET TRANSACTION READ ONLY; TABLE items")
		user.requireRows("CREATE TRIGGER keep_row AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION keep_row()")
		requireOutcome("55P03", "DELETE FROM parents")
	})
}

func TestTransactionFromBeforeAddColumnCanUseAllColumns(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const readRow = "SELECT * FROM counters WHERE id = 0"
		writer := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0")
		outdatedReader := s.openSession("CREATE TABLE markers ()", "BEGIN", "SELECT total FROM counters WHERE id = 0", "SELECT count(*) FROM markers")
		s.openSession(addNote, "INSERT INTO markers DEFAULT VALUES")
		require.Equal(t, "[0 0]", outdatedReader.requireRows(readRow))
		outdatedReader.requireRows("COMMIT")
		require.Equal(t, "[0 0 1]", writer.requireRows(readRow))
		writer.requireRows("INSERT INTO counters VALUES (5, 0)")
		writer.requireRows("COMMIT")
	})
}

func TestCommitOfAddColumnWaitsForLaterUser(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession("BEGIN", addNote)
		writer := s.openSession("BEGIN", "INSERT INTO counters VALUES (5, 0) RETURNING *")
		commit := migrator.startScript("COMMIT")
		time.Sleep(10 * time.Second)
		commit.requireBlocked(t)
		s.openSession("BEGIN", "INSERT INTO counters VALUES (6, 0) RETURNING *", "COMMIT")
		writer.requireRows("COMMIT")
		require.NoError(t, commit.wait(t))
	})
}

// addColumnUnderLoad returns the first error of writers whose transactions overlap and last for duration.
func (s *sqlScenario) addColumnUnderLoad(duration time.Duration) (err error) {
	const writerCount = 4
	var isDone atomic.Bool
	var calls []pendingCall
	for number := range writerCount {
		writer := s.openSession()
		calls = append(calls, startCall(func() (err error) {
			for id := 10 + number; err == nil && !isDone.Load(); id += writerCount {
				_, insertErr := writer.fetchRows(fmt.Sprintf("BEGIN; INSERT INTO counters VALUES (%d, 0) RETURNING *", id))
				time.Sleep(duration)
				_, commitErr := writer.fetchRows("COMMIT")
				err = cmp.Or(insertErr, commitErr)
			}
			return err
		}))
		time.Sleep(duration / writerCount)
	}
	s.openSession(addNote)
	isDone.Store(true)
	for _, call := range calls {
		err = cmp.Or(err, call.wait(s.t))
	}
	return err
}

func TestAddColumnAbortsNoneOfOverlappingUsers(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) { require.NoError(t, s.addColumnUnderLoad(time.Second)) })
}

// changeArchiveDuringLoad returns the error of a COPY whose trigger writes to the table archive while change runs.
func (s *sqlScenario) changeArchiveDuringLoad(change string) error {
	loader := s.openSession(`CREATE TABLE archive (id int);
			CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO archive VALUES (NEW.id); PERFORM pg_sleep(2); RETURN NEW; END$$;
			CREATE TRIGGER archive_row AFTER INSERT ON counters FOR EACH ROW EXECUTE FUNCTION archive_row()`)
	frontend := loader.conn.Frontend() // CopyFrom blocks on a mutex, which stops virtual time
	results := loader.conn.Exec(s.ctx, "COPY counters FROM STDIN")
	time.Sleep(convergenceDelay)
	frontend.Send(&pgproto3.CopyData{Data: []byte("10\t7\n")})
	frontend.Send(&pgproto3.CopyDone{})
	require.NoError(s.t, frontend.Flush())
	time.Sleep(time.Second)
	migration := s.openSession().startScript(change)
	err := results.Close()
	require.NoError(s.t, migration.wait(s.t))
	return err
}

func TestAddColumnAbortsNoCopyWhoseTriggerUsesTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		require.NoError(t, s.changeArchiveDuringLoad("ALTER TABLE archive ADD note text"))
	})
}

func TestAddColumnAbortsNoUserThatWaitsForDelayedOne(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const lock, read = "SELECT pg_advisory_xact_lock(1)", "SELECT * FROM counters WHERE id = 0"
		s.openSession("CREATE TABLE events (id int)")
		var isDone atomic.Bool
		var calls []pendingCall
		for _, order := range slices.Repeat([][2]string{{lock, read}, {read, lock}}, 4) {
			writer := s.openSession()
			calls = append(calls, startCall(func() (err error) {
				for err == nil && !isDone.Load() {
					for _, statement := range []string{"BEGIN", order[0], order[1], "INSERT INTO events VALUES (1)", "COMMIT"} {
						_, statementErr := writer.fetchRows(statement)
						err = cmp.Or(err, statementErr)
					}
				}
				return err
			}))
		}
		s.openSession(addNote)
		isDone.Store(true)
		for _, call := range calls {
			require.NoError(t, call.wait(t))
		}
	})
}

func TestListOfColumnsSerializesWithAddColumn(t *testing.T) {
	for name, earlierRead := range map[string]string{
		"rechecked":               "SELECT",
		"after a volatile read":   "SELECT count(*) FROM pg_stat_activity",
		"beyond the kept results": "DO 'BEGIN FOR i IN 1..1100 LOOP PERFORM FROM pg_namespace; END LOOP; END'",
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				writer := s.openSession("CREATE TABLE reports (column_count int)", "BEGIN", earlierRead, "INSERT INTO reports "+countColumns)
				reader, lateWriter := s.openSession("BEGIN", earlierRead, countColumns), s.openSession("BEGIN", earlierRead, countColumns)
				s.openSession(addNote+"; UPDATE reports SET column_count = column_count + 1", "INSERT INTO reports "+countColumns)
				writer.requireSQLState("40001", "COMMIT")
				reader.requireRows(countColumns)
				reader.requireRows("COMMIT")
				require.Equal(t, "[0 0 1]", lateWriter.requireRows("SELECT * FROM counters WHERE id = 0"))
				require.Equal(t, "[3]", lateWriter.requireRows(countColumns))
				lateWriter.requireSQLState("40001", "INSERT INTO reports VALUES (2); COMMIT")
			})
		})
	}
}

func TestAdditiveChangeAbortsNoWriterWhoseListOfColumnsIsUnchanged(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession("CREATE TABLE reports (column_count int); INSERT INTO reports VALUES (0)", "BEGIN", countColumns)
		s.openSession("ALTER TABLE reports ADD note text", "GRANT SELECT ON counters TO PUBLIC", "CREATE INDEX CONCURRENTLY ON counters (total)",
			"UPDATE reports SET column_count = 1")
		writer.requireRows("UPDATE reports SET column_count = 2")
		s.openSession("COMMENT ON TABLE counters IS 'totals'", "UPDATE counters SET total = 1 WHERE id = 0")
		writer.requireRows("UPDATE counters SET total = total * 2 WHERE id = 0")
		writer.requireRows("COMMIT")
	})
}

func TestAddColumnCommitsWhileHolderWaitsForItsLock(t *testing.T) {
	markParallel(t)
	for _, statement := range []string{"UPDATE counters SET total = 1 WHERE id = %d", "CREATE TEMPORARY TABLE scratch%d ()"} {
		for _, isHolderOlder := range []bool{false, true} {
			for id := range 3 {
				t.Run(fmt.Sprintf(statement+", older holder: %t", id, isHolderOlder), func(t *testing.T) {
					runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
						holder := s.openSession("BEGIN")
						if isHolderOlder {
							holder.requireRows("SELECT total FROM counters WHERE id = 0")
						}
						migrator := s.openSession("BEGIN", addNote, "UPDATE counters SET note = 2")
						holder.requireRows("SELECT * FROM counters WHERE id = 0")
						write := holder.startScript(fmt.Sprintf(statement+"; COMMIT", id))
						write.requireBlocked(t)
						require.NoError(t, migrator.startScript("COMMIT").wait(t))
						require.Equal(t, "40001", getSQLState(write.wait(t)))
					})
				})
			}
		}
	}
}

func TestGrantAndCommentAbortNoCopyWhoseTriggerUsesTable(t *testing.T) {
	for change, expectedState := range map[string]string{
		"GRANT SELECT ON archive TO PUBLIC":                                         "",
		"COMMENT ON TABLE archive IS 'rows'":                                        "",
		"REVOKE ALL ON archive FROM CURRENT_USER":                                   "40001",
		"GRANT SELECT ON archive TO PUBLIC; ALTER TABLE archive ADD CHECK (id < 0)": "40001",
	} {
		t.Run(change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				err := s.changeArchiveDuringLoad(change)
				require.Equal(t, expectedState, getSQLState(err))
				require.Equal(t, expectedState == "", err == nil)
			})
		})
	}
}

func TestAddColumnAbortsNoStreamingReaderThatUsesAllColumnsLate(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		reader := s.openSession(`CREATE FUNCTION read_row() RETURNS text STABLE LANGUAGE plpgsql AS
			'BEGIN RETURN (SELECT c::text FROM counters c WHERE id = 0); END'`, "BEGIN", "SELECT 1")
		export := reader.startScript("SELECT repeat('x', 1000000), pg_sleep(1), CASE WHEN g = 4 THEN read_row() END FROM generate_series(1, 4) g")
		time.Sleep(1500 * time.Millisecond)
		s.openSession(addNote)
		require.NoError(t, export.wait(t))
		reader.requireRows("COMMIT")
	})
}

func TestUnrelatedSchemaChangeAbortsNoWriterThatReadIntervalDefault(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession("CREATE TABLE holds (duration interval DEFAULT '15 minutes')")
		writer := s.openSession("SET IntervalStyle = iso_8601")
		for _, query := range []string{
			"SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'holds'::regclass",
			"SELECT column_default FROM information_schema.columns WHERE table_name = 'holds'",
		} {
			writer.requireRows("BEGIN; UPDATE counters SET total = total + 1")
			require.Equal(t, "['PT15M'::interval]", writer.requireRows(query))
			migrator.requireRows("COMMENT ON TABLE counters IS $$" + query + "$$")
			writer.requireRows("COMMIT")
		}
	})
}
