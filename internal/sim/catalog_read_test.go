package sim

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// sqlSession is a connection whose statements are never retried.
type sqlSession struct{ *sqlClient }

// openSession runs each of statements as one request.
func (s *sqlScenario) openSession(statements ...string) sqlSession {
	session := sqlSession{newSQLClient(s.t, s.Cluster, rand.New(rand.NewPCG(2, 2)))}
	session.mustRunScript("SELECT")
	for _, statement := range statements {
		session.requireRows(statement)
	}
	return session
}

// connectToDatabase opens another connection to the proxy of s, which the caller must close.
func (s sqlSession) connectToDatabase(name string) *pgconn.PgConn {
	config, err := pgconn.ParseConfig(connectionString + " dbname=" + name)
	require.NoError(s.t, err)
	s.process.configureDialing(config, s.proxy)
	conn, err := pgconn.ConnectConfig(s.t.Context(), config)
	require.NoError(s.t, err)
	return conn
}

// fetchRows returns the rows of the last statement of script.
func (s sqlSession) fetchRows(script string) (string, error) {
	results, err := s.conn.Exec(s.proxy.Context(), script).ReadAll()
	if err != nil {
		return "", err
	}
	return strings.Join(formatRows(results[len(results)-1]), ""), nil
}

func (s sqlSession) requireRows(script string) string {
	s.t.Helper()
	rows, err := s.fetchRows(script)
	require.NoError(s.t, err, script)
	return rows
}

func (s sqlSession) requireSQLState(expected, script string) {
	s.t.Helper()
	_, err := s.fetchRows(script)
	require.Equal(s.t, expected, getSQLState(err), "%s: %v", script, err)
}

func (s sqlSession) startScript(script string) pendingCall {
	return startCall(func() error {
		_, err := s.fetchRows(script)
		return err
	})
}

func TestCascadeFollowsRewriteThatCommitsDuringItsStatement(t *testing.T) {
	for _, statement := range []string{"CREATE TEMPORARY TABLE scratch (id int)", "PERFORM setval('numbers', 5)"} {
		t.Run(statement, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				deleter := s.openSession(`CREATE SEQUENCE numbers;
					CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES counters ON DELETE CASCADE, amount int);
					INSERT INTO children VALUES (1, 1, 1);
					CREATE FUNCTION lock_catalog() RETURNS bool LANGUAGE plpgsql AS $$BEGIN ` + statement + `; RETURN true; END$$`)
				migration := s.openSession("BEGIN", "ALTER TABLE children ALTER amount TYPE text")
				deletion := deleter.startScript("DELETE FROM counters WHERE id = 1 AND lock_catalog()")
				deletion.requireBlocked(t)
				migration.requireRows("COMMIT")
				require.NoError(t, deletion.wait(t))
				require.Equal(t, "[0]", deleter.requireRows("SELECT count(*) FROM children"))
			})
		})
	}
}

func TestReadOfSystemCatalogIsValidated(t *testing.T) {
	const (
		readColumns = "SELECT data_type FROM information_schema.columns WHERE table_name = 'prices'"
		write       = "UPDATE counters SET total = total + 1 WHERE id = 0"
	)
	for name, test := range map[string]struct{ read, change, action, expectedState string }{
		"type change":               {readColumns, "ALTER TABLE prices ALTER amount TYPE text", write, "40001"},
		"new table":                 {"SELECT to_regclass('markers')", "CREATE TABLE markers ()", write, "40001"},
		"added column before DDL":   {readColumns, "ALTER TABLE prices ADD note text", "CREATE TABLE markers ()", "40001"},
		"added column before write": {readColumns, "ALTER TABLE prices ADD note text", "INSERT INTO prices VALUES (1); COMMIT", "40001"},
		"other added column":        {readColumns, "ALTER TABLE counters ADD note text", "INSERT INTO prices VALUES (1)", ""},
		"temporary table":           {readColumns, "CREATE TEMPORARY TABLE scratch (id serial)", "CREATE TABLE markers ()", ""},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				reader := s.openSession("CREATE TABLE prices (amount numeric)", "BEGIN", test.read)
				s.openSession(test.change)
				reader.requireSQLState(test.expectedState, test.action)
				reader.requireRows("COMMIT")
			})
		})
	}
}

func TestOnlyReportedCompilationErrorDependsOnWholeCatalog(t *testing.T) {
	const groupedQuery = "SELECT amount / 10, count(*) FROM prices GROUP BY amount / 10"
	objectRows := "INSERT INTO relations VALUES ('prices')" + strings.Repeat(", ('prices')", 5000)
	for name, test := range map[string]struct{ statement, statementState, change, expectedState string }{
		"discarded template":     {groupedQuery, "", "CREATE TABLE markers ()", ""},
		"discarded literal rows": {objectRows, "", "CREATE TABLE markers ()", ""},
		"change of used table":   {groupedQuery, "", "ALTER TABLE prices RENAME amount TO cost", "40001"},
		"reported error":         {"SELECT 1 FROM markers", "42P01", "CREATE TABLE markers ()", "40001"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				writer := s.openSession("CREATE TABLE prices (amount int); CREATE TABLE relations (relation regclass)",
					"BEGIN", "UPDATE counters SET total = 1 WHERE id = 0", "SAVEPOINT attempt")
				if writer.requireSQLState(test.statementState, test.statement); test.statementState != "" {
					writer.requireRows("ROLLBACK TO attempt")
				}
				s.openSession(test.change)
				writer.requireSQLState(test.expectedState, "COMMIT")
			})
		})
	}
}

func TestCatalogIsAsRecentAsRowsAndLocks(t *testing.T) {
	for name, statements := range map[string][2]string{
		"new table":    {"SELECT total FROM counters WHERE id = 1 FOR SHARE", "SELECT count(*) FROM markers"},
		"system table": {"SELECT pg_advisory_xact_lock(1)", "SELECT count(*) FROM pg_class WHERE relname = 'markers'"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				reader := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0")
				s.openSession("CREATE TABLE markers AS SELECT 1 AS id; UPDATE counters SET total = 1 WHERE id = 1")
				reader.requireRows(statements[0])
				require.Equal(t, "[1]", reader.requireRows(statements[1]))
			})
		})
	}
}

func TestCounterUpdateFromCursorMaintainsConcurrentIndex(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		writer := s.openSession(`CREATE FUNCTION add_one(key int) RETURNS int LANGUAGE plpgsql AS
			$$BEGIN UPDATE counters SET total = total + 1 WHERE id = key; RETURN key; END$$`,
			"BEGIN", "DECLARE additions CURSOR FOR SELECT add_one(g) FROM generate_series(-1, 0) g", "FETCH additions")
		s.openSession("CREATE INDEX CONCURRENTLY ON counters (total)")
		writer.requireSQLState("40001", "FETCH additions")
	})
}

func TestStableFunctionInCursorReadsRowsFromBeforeIndexBuild(t *testing.T) {
	for _, change := range []string{"CREATE INDEX ON counters (total)", "ALTER TABLE counters ALTER total TYPE numeric"} {
		t.Run(change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.openSession("CREATE TABLE unused (a int UNIQUE, b int UNIQUE)") // takes the index IDs of the scenario's rows
				session := s.openSession(`CREATE FUNCTION count_rows(key int) RETURNS bigint STABLE LANGUAGE plpgsql AS
					$$BEGIN RETURN (SELECT count(*) FROM counters WHERE total = key); END$$`,
					"BEGIN", "DECLARE counts CURSOR FOR SELECT count_rows(g), random() < 2 FROM generate_series(0, 1) g", change)
				require.Equal(t, "[3 t][0 t]", session.requireRows("FETCH ALL FROM counts"))
			})
		})
	}
}

func TestAdditiveSchemaChangeAbortsNoCopy(t *testing.T) {
	for _, change := range []string{"ALTER TABLE counters ADD note text", "CREATE INDEX CONCURRENTLY ON counters (total)"} {
		t.Run("load: "+change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				loader := s.openSession()
				frontend := loader.conn.Frontend() // CopyFrom blocks on a mutex, which stops virtual time
				results := loader.conn.Exec(s.ctx, "COPY counters (id, total) FROM STDIN")
				time.Sleep(convergenceDelay)
				migration := s.openSession().startScript(change)
				time.Sleep(2 * time.Second)
				frontend.Send(&pgproto3.CopyData{Data: []byte("10\t7\n11\t7\n")})
				frontend.Send(&pgproto3.CopyDone{})
				require.NoError(t, frontend.Flush())
				require.NoError(t, results.Close())
				require.NoError(t, migration.wait(t))
				require.Equal(t, "[2]", loader.requireRows("SELECT count(*) FROM counters WHERE total = 7"))
			})
		})
		t.Run("export: "+change, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				const export = "COPY (SELECT repeat('x', 1000000), pg_sleep(1) FROM counters) TO STDOUT"
				exporter := s.openSession()
				call := startCall(func() error {
					_, err := exporter.conn.CopyTo(s.ctx, io.Discard, export)
					return err
				})
				time.Sleep(1500 * time.Millisecond)
				s.openSession(change)
				require.NoError(t, call.wait(t))
			})
		})
	}
}

func TestReadOfSystemCatalogIgnoresOtherDatabases(t *testing.T) {
	for change, expectedState := range map[string]string{"CREATE TABLE markers ()": "", "CREATE ROLE clerk": "40001"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			reader := s.openSession("CREATE DATABASE other", "BEGIN", "SELECT count(*) FROM pg_class, pg_roles")
			config, err := pgconn.ParseConfig(connectionString + " dbname=other")
			require.NoError(t, err)
			reader.process.configureDialing(config, reader.proxy)
			other, err := pgconn.ConnectConfig(t.Context(), config)
			require.NoError(t, err)
			defer other.Close(t.Context())
			require.NoError(t, other.Exec(t.Context(), change).Close())
			reader.requireSQLState(expectedState, "CREATE TABLE markers ()")
		})
	}
}

func TestNameLookupIsValidated(t *testing.T) {
	markParallel(t)
	const insert = "INSERT INTO counters VALUES (5, 0)"
	for name, test := range map[string]struct{ write, change, expectedState string }{
		"new table":        {insert, "CREATE TABLE tenant.counters AS TABLE public.counters", "40001"},
		"new schema":       {insert, "CREATE SCHEMA absent; CREATE VIEW absent.counters AS SELECT", "40001"},
		"renamed schema":   {insert, "ALTER SCHEMA staged RENAME TO absent", "40001"},
		"moved table":      {insert, "ALTER TABLE staged.counters SET SCHEMA tenant", "40001"},
		"renamed own":      {"INSERT INTO staged.counters VALUES (1)", "ALTER SCHEMA staged RENAME TO retired", "40001"},
		"new overload":     {"INSERT INTO counters VALUES (5, length('a'::varchar))", "CREATE FUNCTION later.length(varchar) RETURNS int RETURN 7", "40001"},
		"new type":         {"INSERT INTO counters VALUES (5, 0::amount)", "CREATE DOMAIN tenant.amount AS int CHECK (VALUE > 0)", "40001"},
		"new sequence":     {"INSERT INTO counters VALUES (5, nextval('numbers'))", "CREATE SEQUENCE tenant.numbers", "40001"},
		"later schema":     {insert, "CREATE TABLE later.counters ()", ""},
		"other name":       {insert, "CREATE TABLE tenant.markers ()", ""},
		"other kind":       {insert, "CREATE FUNCTION tenant.counters() RETURNS int RETURN 1", ""},
		"temporary table":  {insert, "CREATE TEMPORARY TABLE counters ()", ""},
		"qualified lookup": {"INSERT INTO public.counters VALUES (5, 0)", "CREATE TABLE tenant.counters ()", ""},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				writer := s.openSession(`CREATE SCHEMA tenant; CREATE SCHEMA later; CREATE SCHEMA staged; CREATE TABLE staged.counters (id int);
					CREATE DOMAIN amount AS int; CREATE SEQUENCE numbers`, "SET search_path = absent, tenant, public, later", "BEGIN", test.write)
				s.openSession(test.change)
				writer.requireSQLState(test.expectedState, "COMMIT")
			})
		})
	}
}

// The reader is the connection on which a migration tool holds its lock and keeps its history, while it migrates on another.
func TestReadOfSystemCatalogConflictsOnlyIfItsResultChanges(t *testing.T) {
	markParallel(t)
	const findHistory = `SELECT EXISTS (SELECT 1 FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
		WHERE n.nspname = 'public' AND c.relname = 'history' AND c.relkind = 'r')`
	const migration = "CREATE SCHEMA sales; CREATE TABLE sales.orders (id serial PRIMARY KEY); ALTER TABLE counters ADD note text; DROP TABLE prices"
	for name, test := range map[string]struct{ read, change, expectedState string }{
		"join":             {findHistory, migration, ""},
		"parameter":        {"PREPARE find (varchar) AS SELECT FROM pg_class WHERE relname = $1; EXECUTE find ('history')", migration, ""},
		"function":         {"SELECT to_regclass('history'), to_regclass('markers'), pg_backend_pid()", migration, ""},
		"definition":       {"SELECT column_default FROM information_schema.columns WHERE table_name LIKE 'hist%'", migration, ""},
		"unused column":    {"SELECT attname FROM pg_attribute WHERE attname = 'amount'", "ALTER TABLE prices ALTER amount TYPE text", ""},
		"used column":      {"SELECT atttypid FROM pg_attribute WHERE attname = 'amount'", "ALTER TABLE prices ALTER amount TYPE text", "40001"},
		"joined column":    {strings.ReplaceAll(findHistory, "history", "prices"), "CREATE SCHEMA sales; ALTER TABLE prices SET SCHEMA sales", "40001"},
		"new row":          {"PREPARE find (text) AS SELECT FROM pg_class WHERE relname = $1; EXECUTE find ('orders'); EXECUTE find ('x')", migration, "40001"},
		"removed row":      {"SELECT count(*) FROM pg_tables WHERE tablename IN ('prices', 'history')", migration, "40001"},
		"changed function": {"SELECT to_regclass('prices')", migration, "40001"},
	} {
		const write = "SELECT * FROM history FOR UPDATE; INSERT INTO history VALUES (1)"
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				s.openSession("CREATE TABLE prices (amount numeric); CREATE TABLE history (version int DEFAULT 1); CREATE TABLE events (id int)")
				reader := s.openSession("BEGIN", "SELECT pg_try_advisory_xact_lock(1)", test.read, "SELECT version FROM history")
				writer := s.openSession("BEGIN", test.read, "INSERT INTO events VALUES (1)")
				s.openSession(test.change)
				reader.requireSQLState(test.expectedState, write)
				reader.requireRows("COMMIT")
				writer.requireSQLState(test.expectedState, "COMMIT")
			})
		})
	}
}

func TestNameLookupIsValidatedAgainstGrantOfSchema(t *testing.T) {
	for _, grant := range []string{"GRANT USAGE ON SCHEMA tenant TO clerk", "GRANT manager TO clerk"} {
		runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
			administrator := s.openSession(`CREATE ROLE clerk; CREATE ROLE manager; CREATE SCHEMA tenant AUTHORIZATION manager;
				CREATE TABLE tenant.counters (); CREATE TABLE events (id int); GRANT ALL ON counters, events TO clerk`)
			const settings = "SET ROLE clerk; SET search_path = tenant, public"
			affected := s.openSession(settings, "BEGIN", "INSERT INTO counters VALUES (5, 0)")
			unaffected := s.openSession(settings, "BEGIN", "INSERT INTO events VALUES (1)")
			administrator.requireRows(grant)
			affected.requireSQLState("40001", "COMMIT")
			unaffected.requireRows("COMMIT")
		})
	}
}

func TestAdditiveSchemaChangeAbortsNoStreamedQueryOfWriter(t *testing.T) {
	const outputs = "repeat('x', 1000000), pg_sleep(1)"
	for statement, expectedState := range map[string]string{
		"SELECT " + outputs + " FROM counters":                  "",
		"COPY (SELECT " + outputs + " FROM counters) TO STDOUT": "",
		// The rest of an update would drop the values of the new column.
		"COPY (UPDATE counters SET total = id RETURNING " + outputs + ") TO STDOUT":                              "40001",
		"COPY (WITH changed AS (UPDATE counters SET total = id) SELECT " + outputs + " FROM counters) TO STDOUT": "40001",
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			export := s.openSession("CREATE TABLE exports (id int)", "BEGIN", "INSERT INTO exports VALUES (1)").startScript(statement)
			time.Sleep(1500 * time.Millisecond)
			s.openSession("ALTER TABLE counters ADD note text")
			require.Equal(t, expectedState, getSQLState(export.wait(t)), statement)
		})
	}
}

func TestDeclaredTypesAndAliasCastsAreValidated(t *testing.T) {
	for _, test := range []struct{ read, change, expectedState string }{
		{"SELECT get_amount()", "CREATE DOMAIN tenant.amount AS int", "40001"},
		{"SELECT get_price()", "CREATE TABLE tenant.prices (price int)", "40001"},
		{"SELECT get_price()", "ALTER TABLE prices ALTER price TYPE int", "40001"},
		{"SELECT get_price()", "ALTER TABLE prices ADD note text", ""},
		{"DO 'DECLARE result amount; BEGIN END'", "CREATE DOMAIN tenant.amount AS int NOT NULL", "40001"},
		{"SELECT id::oid::regclass::text FROM registry", "ALTER TABLE prices RENAME TO fares", "40001"},
		{"SELECT id::oid::regclass::text FROM registry", "ALTER TABLE prices DROP price", ""},
		{"SELECT 'amount[]'::regtype::oid", "DROP DOMAIN amount", "40001"},
		{"SELECT ('{prices}'::regclass[])[1]::oid", "DROP TABLE prices", "40001"},
		{"SELECT 'get_price'::regproc::oid", "DROP FUNCTION get_price", "40001"},
		{"SELECT 'tenant'::regnamespace::oid", "DROP SCHEMA tenant", "40001"},
	} {
		t.Run(test.read+", "+test.change, func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				// The first read fills the caches.
				writer := s.openSession(`CREATE SCHEMA tenant; CREATE DOMAIN amount AS numeric; CREATE TABLE prices (price numeric);
					CREATE TABLE registry AS SELECT 'prices'::regclass::oid::int8 AS id;
					CREATE FUNCTION get_amount() RETURNS text LANGUAGE plpgsql AS 'DECLARE result amount := 1.55; BEGIN RETURN result; END';
					CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS 'DECLARE result prices.price%TYPE := 1.55; BEGIN RETURN result; END'`,
					"SET search_path = tenant, public", test.read, "BEGIN", test.read, "INSERT INTO counters VALUES (5, 0)")
				s.openSession(test.change)
				writer.requireSQLState(test.expectedState, "COMMIT")
			})
		})
	}
}
