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
func (s *sqlScenario) startLoad() (finishLoad func() error) { return s.startLoadIn(s.openSession()) }

func (s *sqlScenario) startLoadIn(loader sqlSession) (finishLoad func() error) {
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
	markParallel(t)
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

const createArchiveIndex = "CREATE INDEX CONCURRENTLY ON archive (id)"

// openLoad returns a session whose open transaction has loaded one row.
func (s *sqlScenario) openLoad() sqlSession {
	loader := s.openSession("BEGIN")
	require.NoError(s.t, s.startLoadIn(loader)())
	return loader
}

func TestConcurrentIndexAwaitsLaterLoadWithoutCatalogLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables)
		first := s.openLoad()
		build := migrator.startScript(createArchiveIndex)
		build.requireBlocked(t)
		second := s.openLoad()
		first.requireRows("COMMIT")
		time.Sleep(10 * time.Second)
		s.openSession("SET statement_timeout = '1s'", "CREATE TEMP TABLE report (id int)")
		second.requireRows("CREATE TEMP TABLE staging (id int); COMMIT")
		require.NoError(t, build.wait(t))
		require.Equal(t, "[2]", migrator.requireRows("SELECT count(*) FROM archive WHERE id = 7"))
	})
}

func TestLoadCreatesTemporaryTableWhileGateIsClosed(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables)
		first := s.openLoad()
		build := migrator.startScript(createArchiveIndex)
		build.requireBlocked(t)
		second := s.openLoad()
		first.requireRows("COMMIT")
		time.Sleep(100 * time.Millisecond)
		second.requireRows("CREATE TEMP TABLE staging (id int); COMMIT")
		require.NoError(t, build.wait(t))
	})
}

func TestConcurrentIndexEndsUnderOverlappingLoads(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables)
		earlier := s.openLoad()
		build := migrator.startScript(createArchiveIndex)
		for range 6 {
			time.Sleep(10 * time.Second)
			later := s.openLoad()
			earlier.requireRows("ROLLBACK")
			earlier = later
		}
		require.NoError(t, build.wait(t))
	})
}

func TestConcurrentIndexObeysLockTimeout(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const listIndexes = "SELECT count(*), bool_or(indisvalid) FROM pg_index WHERE indrelid = 'archive'::regclass"
		migrator := s.openSession(createLoadTables, "SET lock_timeout = '1s'", "SET statement_timeout = '20s'")
		loader := s.openLoad()
		migrator.requireSQLState("55P03", createArchiveIndex)
		loader.requireRows("COMMIT")
		writer := s.openSession("BEGIN", "INSERT INTO archive VALUES (5)")
		migrator.requireSQLState("55P03", createArchiveIndex)
		writer.requireRows("COMMIT")
		require.Equal(t, "[1 f]", migrator.requireRows(listIndexes))
		migrator.requireRows("DROP INDEX archive_id_idx")
		migrator.requireRows(createArchiveIndex)
		s.requireIndexedRow("archive", 5)
	})
}

func TestLockTimeoutBoundsBackfillButNotFinalStep(t *testing.T) {
	markParallel(t)
	for statement, expectedState := range map[string]string{
		"UPDATE archive SET id = 2 WHERE id = 1": "55P03", "INSERT INTO archive VALUES (1)": "55P03", "CREATE TEMP TABLE staging (id int)": "",
	} {
		t.Run(statement, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				writer := s.openSession(createLoadTables, "INSERT INTO archive VALUES (1)", "BEGIN", "INSERT INTO archive VALUES (5)")
				build := s.openSession("SET lock_timeout = '20s'").startScript("CREATE UNIQUE INDEX CONCURRENTLY ON archive (id)")
				build.requireBlocked(t)
				blocker := s.openSession("BEGIN", statement)
				writer.requireRows("COMMIT")
				time.Sleep(25 * time.Second)
				blocker.requireRows("COMMIT")
				require.Equal(t, expectedState, getSQLState(build.wait(t)))
			})
		})
	}
}

func TestDoNothingSkipsDuplicateInUnfinishedIndex(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession("CREATE TABLE orders (id int PRIMARY KEY, token int)", "BEGIN", "INSERT INTO orders VALUES (0, 0)")
		build := s.openSession().startScript("CREATE UNIQUE INDEX CONCURRENTLY ON orders (token)")
		build.requireBlocked(t)
		client := s.openSession("INSERT INTO orders VALUES (1, 5)", "INSERT INTO orders VALUES (2, 5) ON CONFLICT DO NOTHING",
			"INSERT INTO orders VALUES (3, 5), (4, 6), (5, 6), (6, NULL), (7, NULL) ON CONFLICT DO NOTHING",
			"UPDATE orders SET token = 7 WHERE id = 1", "INSERT INTO orders VALUES (8, 5), (9, 7) ON CONFLICT DO NOTHING")
		client.requireSQLState("42P10", "INSERT INTO orders VALUES (2, 5) ON CONFLICT (token) DO NOTHING")
		client.requireSQLState("23505", "INSERT INTO orders VALUES (2, 5) ON CONFLICT (id) DO NOTHING")
		writer.requireRows("COMMIT")
		require.NoError(t, build.wait(t))
		require.Equal(t, "[{0,1,4,6,7,8}]", client.requireRows("SELECT array_agg(id ORDER BY id) FROM orders"))
	})
}

func TestLoadHoldsOnlyTablesOfSchemasThatItCanName(t *testing.T) {
	const createTenant = `CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.history (id int);
		CREATE FUNCTION %[1]s.record(id int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO %[1]s.history VALUES (id); END'`
	for _, test := range []struct{ statement, functionClause, sessionPath string }{
		{"INSERT INTO tenant_a.history VALUES (7)", "", "public"},
		{"INSERT INTO history VALUES (7)", "", "public, tenant_a"},
		{"INSERT INTO history VALUES (7)", "SET search_path = tenant_a", "public"},
		{"PERFORM record(7)", "", "public, tenant_a"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				migrator := s.openSession(createLoadTables, fmt.Sprintf(createTenant, "tenant_a"), fmt.Sprintf(createTenant, "tenant_b"),
					fmt.Sprintf("CREATE OR REPLACE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql %s AS 'BEGIN %s; RETURN NEW; END'",
						test.functionClause, test.statement))
				finishLoad := s.startLoadIn(s.openSession("SET search_path = " + test.sessionPath))
				s.openSession("SET statement_timeout = '5s'", "CREATE INDEX CONCURRENTLY ON tenant_b.history (id)", "ALTER TABLE tenant_b.history ADD note text")
				build := migrator.startScript("CREATE INDEX CONCURRENTLY ON tenant_a.history (id)")
				build.requireBlocked(t)
				require.NoError(t, finishLoad())
				require.NoError(t, build.wait(t))
				require.Equal(t, "[1]", migrator.requireRows("SELECT count(*) FROM tenant_a.history WHERE id = 7"))
			})
		})
	}
}

func TestLoadHoldsTableOfPathThatItsTriggerSets(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, `CREATE SCHEMA tenant; CREATE TABLE tenant.history (id int);
			CREATE OR REPLACE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS
			$$BEGIN PERFORM set_config('search_path', 'tenant, public', true); INSERT INTO history VALUES (7); RETURN NEW; END$$`)
		finishLoad := s.startLoad()
		build := migrator.startScript("CREATE INDEX CONCURRENTLY ON tenant.history (id)")
		build.requireBlocked(t)
		require.NoError(t, finishLoad())
		require.NoError(t, build.wait(t))
	})
}

func TestLoadHoldsTableOfPathThatNestedTriggerInherits(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, `CREATE SCHEMA tenant; CREATE TABLE tenant.history (id int);
			CREATE FUNCTION record_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO history VALUES (7); RETURN NEW; END$$;
			CREATE TRIGGER record_row AFTER INSERT ON archive FOR EACH ROW EXECUTE FUNCTION record_row();
			ALTER FUNCTION archive_row() SET search_path = tenant, public`)
		finishLoad := s.startLoad()
		build := migrator.startScript("CREATE INDEX CONCURRENTLY ON tenant.history (id)")
		build.requireBlocked(t)
		require.NoError(t, finishLoad())
		require.NoError(t, build.wait(t))
	})
}

func TestAddColumnAwaitsLaterLoadWithoutCatalogLock(t *testing.T) {
	for _, script := range []string{"%s", "BEGIN; %s; COMMIT"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			migrator := s.openSession(createLoadTables)
			first := s.openLoad()
			migration := migrator.startScript(fmt.Sprintf(script, "ALTER TABLE archive ADD note text"))
			migration.requireBlocked(t)
			second := s.openLoad()
			first.requireRows("COMMIT")
			time.Sleep(time.Second)
			s.openSession("SET lock_timeout = '10s'", "CREATE TEMP TABLE report (id int)")
			second.requireRows("CREATE TEMP TABLE totals (id int); COMMIT")
			require.NoError(t, migration.wait(t))
		})
	}
}

// This test is expected to fail: it passes while its bug shows. See journal/bugs/locks/concurrent-index-holds-catalog-lock-during-load.md.
func TestKnownBugAddColumnHoldsCatalogLockDuringLaterLoad(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, "BEGIN; ALTER TABLE archive ADD note text")
		load := s.openLoad()
		migration := migrator.startScript("COMMIT")
		time.Sleep(time.Second)
		s.openSession("SET lock_timeout = '10s'").requireSQLState("55P03", "CREATE TEMP TABLE report (id int)")
		load.requireRows("COMMIT")
		require.NoError(t, migration.wait(t))
	})
}

func TestLoadHoldsTablesNamedBesideUpsertOrDynamicSQL(t *testing.T) {
	for _, statements := range []string{"INSERT INTO audit (id) VALUES (7) ON CONFLICT DO NOTHING", "EXECUTE 'SELECT 1'; INSERT INTO audit (id) VALUES (7)"} {
		t.Run(statements, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				migrator := s.openSession(createLoadTables,
					"CREATE OR REPLACE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "+statements+"; RETURN NEW; END$$")
				for _, change := range []string{"ALTER TABLE audit ADD note text", "CREATE INDEX CONCURRENTLY ON audit (id)"} {
					finishLoad := s.startLoad()
					migration := migrator.startScript(change)
					time.Sleep(2 * time.Second)
					require.NoError(t, finishLoad())
					require.NoError(t, migration.wait(t))
				}
				require.Equal(t, "[2]", migrator.requireRows("SELECT count(*) FROM audit WHERE id = 7"))
			})
		})
	}
}

const createDomain = `CREATE FUNCTION count_records() RETURNS bigint STABLE RETURN (SELECT count(*) FROM records);
	CREATE DOMAIN amount AS int CHECK (VALUE >= count_records());`

func TestLoadHoldsTablesThatItReachesIndirectly(t *testing.T) {
	markParallel(t)
	const replaceTrigger = "CREATE OR REPLACE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$"
	for name, setup := range map[string]string{
		"domain":                    createDomain + "ALTER TABLE loaded ALTER id TYPE amount",
		"cast in a check":           createDomain + "ALTER TABLE loaded ADD CHECK (id::amount IS NOT NULL)",
		"cast in a default":         createDomain + "CREATE DOMAIN price AS amount; ALTER TABLE loaded ALTER rate SET DEFAULT (('{3}'::int[])::price[])[1]",
		"field of a composite type": createDomain + "CREATE TYPE offer AS (price amount); ALTER TABLE loaded ADD CHECK (ROW(id)::offer IS NOT NULL)",
		"row type of a table":       createDomain + "CREATE TABLE offers (price amount); ALTER TABLE loaded ADD CHECK (ROW(id)::offers IS NOT NULL)",
		"row type of a view":        createDomain + "CREATE VIEW offers AS SELECT NULL::amount AS price; ALTER TABLE loaded ADD CHECK (ROW(id)::offers IS NOT NULL)",
		"generated column":          createDomain + "ALTER TABLE loaded ADD price int GENERATED ALWAYS AS (id::amount) STORED",
		"index expression":          createDomain + "CREATE INDEX ON loaded ((id::amount))",
		"index predicate":           createDomain + "CREATE INDEX ON loaded (id) WHERE id::amount > 0",
		"array of a renamed row type": createDomain + `CREATE TABLE offers (price amount);
			ALTER TABLE loaded ADD CHECK (ARRAY[ROW(id)]::_offers IS NOT NULL AND 'offers'::regclass IS NOT NULL); ALTER TABLE offers RENAME TO "Bids"`,
		"trigger condition": createDomain + `CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NEW; END$$;
			CREATE TRIGGER keep BEFORE INSERT ON loaded FOR EACH ROW WHEN (NEW.id::amount IS NOT NULL) EXECUTE FUNCTION keep_row()`,
		"referential action": `CREATE TABLE shows (id int PRIMARY KEY); CREATE TABLE dates (id int PRIMARY KEY REFERENCES shows ON DELETE CASCADE);
			ALTER TABLE records ADD FOREIGN KEY (id) REFERENCES dates ON DELETE CASCADE;
			INSERT INTO shows VALUES (1), (2); INSERT INTO dates TABLE shows; INSERT INTO records TABLE dates;` +
			fmt.Sprintf(replaceTrigger, "DELETE FROM shows WHERE id = (SELECT max(id) FROM shows)"),
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				migrator := s.openSession(createLoadTables, "CREATE TABLE records (id int)", setup)
				for _, change := range []string{"CREATE INDEX CONCURRENTLY ON records (id)", "ALTER TABLE records ADD note text"} {
					finishLoad := s.startLoad()
					s.openSession("TRUNCATE unused")
					migration := migrator.startScript(change)
					time.Sleep(2 * time.Second)
					require.NoError(t, finishLoad(), change)
					require.NoError(t, migration.wait(t))
				}
			})
		})
	}
}

const replaceTriggerWithDynamicSQL = `CREATE OR REPLACE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS
	$$BEGIN EXECUTE 'INSERT INTO archive VALUES (1)'; RETURN NEW; END$$`

func TestLoadWithDynamicSQLHoldsNoUnrelatedTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, replaceTriggerWithDynamicSQL, "CREATE TEMPORARY TABLE cart (id int); SET lock_timeout = '1s'")
		finishLoad := s.startLoad()
		migrator.requireRows("ALTER TABLE cart ADD note text; ALTER TABLE unused ADD note text")
		migrator.requireRows("CREATE INDEX CONCURRENTLY ON unused (id)")
		require.NoError(t, finishLoad())
	})
}

// See journal/bugs/schema-changes/additive-schema-change-aborts-copy.md.
func TestKnownBugConcurrentIndexAbortsCopyWhoseDynamicSQLUsesTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, replaceTriggerWithDynamicSQL)
		finishLoad := s.startLoad()
		migrator.requireRows("CREATE INDEX CONCURRENTLY ON archive (id)")
		require.Equal(t, "40001", getSQLState(finishLoad()))
	})
}

func TestRegclassDefaultMakesLoadHoldNoTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, "CREATE TABLE records (id int); SET lock_timeout = '1s'",
			createDomain+`CREATE TABLE offers (price amount); CREATE VIEW prices AS TABLE offers;
			ALTER TABLE loaded ADD source oid DEFAULT 'offers'::regclass CHECK (source <> 'prices'::regclass)`)
		finishLoad := s.startLoad()
		migrator.requireRows("ALTER TABLE records ADD note text")
		require.NoError(t, finishLoad())
	})
}

// See journal/bugs/schema-changes/regclass-default-of-load-holds-unrelated-table.md.
func TestKnownBugColumnNamedLikeRegclassTargetMakesCopyHoldUnusedTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(createLoadTables, "CREATE TABLE records (id int); SET lock_timeout = '1s'",
			createDomain+"CREATE TABLE offers (price amount); ALTER TABLE loaded ADD offers oid CHECK (offers <> 'offers'::regclass)")
		finishLoad := s.startLoad()
		migrator.requireSQLState("55P03", "ALTER TABLE records ADD note text")
		require.NoError(t, finishLoad())
	})
}

// See journal/bugs/schema-changes/routine-parameter-name-makes-copy-hold-table.md.
func TestKnownBugVariableNamedLikeTableMakesCopyHoldUnusedTable(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		migrator := s.openSession(`CREATE TABLE tags (id int); SET lock_timeout = '1s';
			CREATE FUNCTION join_tags(tags text[]) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT array_to_string(tags, ' ')$$;
			CREATE FUNCTION join_items(text[]) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$DECLARE tags text := array_to_string($1, ' '); BEGIN RETURN tags; END$$`)
		for _, definition := range []string{
			"CREATE INDEX ON loaded (join_tags(labels))",
			"CREATE INDEX ON loaded (join_items(labels))",
			"ALTER TABLE loaded ADD search_text text GENERATED ALWAYS AS (join_tags(labels)) STORED",
			"ALTER TABLE loaded ADD CHECK (join_tags(labels) <> '')",
		} {
			migrator.requireRows("DROP TABLE IF EXISTS loaded; CREATE TABLE loaded (id int, labels text[]); " + definition)
			finishLoad := s.startLoad()
			migrator.requireSQLState("55P03", "ALTER TABLE tags ADD note text")
			require.NoError(t, finishLoad(), definition)
		}
	})
}
