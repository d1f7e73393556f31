package sql_test

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func TestSessionsDoNotShareDeclaredTypes(t *testing.T) {
	first := newClient(t, sql.Options{},
		"CREATE DOMAIN amount AS numeric(10, 2)",
		"CREATE FUNCTION round_amount() RETURNS text LANGUAGE plpgsql AS 'DECLARE rounded amount := 1.234; BEGIN RETURN rounded; END'",
		"CREATE VIEW rounded AS SELECT round_amount()",
		"CREATE TEMPORARY TABLE scratch ()",
		"CREATE DOMAIN pg_temp.amount AS int")
	assert.Equal(t, []string{"1"}, first.mustRun(t, "TABLE rounded"))
	assert.Equal(t, []string{"1.23"}, first.newSession().mustRun(t, "TABLE rounded"))
}

func (c *client) copyIn(txn kv.Txn, text, input string) error {
	statement, err := c.engine.Prepare(txn, &c.session, text, nil)
	if err == nil {
		_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{CopyInput: strings.NewReader(input)})
	}
	return err
}

func TestRoutinesOfCopySeeEarlierRows(t *testing.T) {
	c := newClient(t, sql.Options{},
		"CREATE TABLE invoices (id int PRIMARY KEY, number int)",
		"CREATE FUNCTION count_invoices() RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM invoices'",
		"ALTER TABLE invoices ALTER number SET DEFAULT count_invoices()")
	txn := c.begin()
	defer txn.Rollback()
	require.NoError(t, c.copyIn(txn, "COPY invoices (id) FROM STDIN", "1\n2\n3\n"))
	assert.Equal(t, []string{"1|0", "2|1", "3|2"}, c.runIn(txn, "TABLE invoices").rows)
	require.Nil(t, c.runIn(txn, "ALTER TABLE invoices ADD CHECK (count_invoices() < 4)").err)
	assert.ErrorContains(t, c.copyIn(txn, "COPY invoices FROM STDIN", "4\t0\n5\t0\n"), "violates check constraint")
}

// interceptingTxn calls beforeLock before each locking read of whole keys.
type interceptingTxn struct {
	kv.Txn
	beforeLock func()
}

func (t *interceptingTxn) intercept(options kv.ReadOptions) {
	if options.Mode == kv.Shared || options.Mode == kv.Exclusive {
		t.beforeLock()
	}
}

func (t *interceptingTxn) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	t.intercept(options)
	return t.Txn.Get(ctx, key, options)
}

func (t *interceptingTxn) GetBatch(ctx context.Context, keys [][]byte, options kv.ReadOptions) ([][]byte, error) {
	t.intercept(options)
	return t.Txn.GetBatch(ctx, keys, options)
}

func TestSkipLockedNeverReturnsRowThatChangedAfterItsJoin(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE customers (id int PRIMARY KEY)")
		c.mustRun(t, "CREATE TABLE jobs (id int PRIMARY KEY, customer int)")
		c.mustRun(t, "WITH c AS (INSERT INTO customers VALUES (1), (2), (3)) INSERT INTO jobs VALUES (1, 1), (2, 2)")
		for _, text := range []string{
			"SELECT customer, c.id FROM jobs LEFT JOIN customers c ON c.id = customer",
			"SELECT customer, c.id FROM jobs, LATERAL (SELECT max(id) AS id FROM customers WHERE id = customer) c",
			"SELECT customer, g FROM jobs, generate_series(customer, customer) g",
			"SELECT customer, id FROM jobs WHERE customer < 2.5 + random() / 10",
			"SELECT customer, id FROM jobs ORDER BY customer",
		} {
			c.mustRun(t, "UPDATE jobs SET customer = id")
			txn := &interceptingTxn{Txn: c.begin()}
			txn.beforeLock = func() {
				txn.beforeLock = func() {}
				c.newSession().mustRun(t, "UPDATE jobs SET customer = 3 WHERE id = 1")
				c.newSession().mustRun(t, "TABLE jobs")
			}
			result := c.runIn(txn, text+" FOR UPDATE OF jobs SKIP LOCKED")
			txn.Rollback()
			if strings.Contains(text, "random()") { // the row no longer matches
				require.Nil(t, result.err, text)
				assert.Equal(t, []string{"2|2"}, result.rows, text)
			} else {
				require.NotNil(t, result.err, text)
				assert.Equal(t, "40001", result.err.Code, text)
			}
		}
	})
}

func TestKeyShareCursorKeepsRowsWhoseOtherColumnsChange(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE shows (id int PRIMARY KEY, name text, sold int)")
		c.mustRun(t, "INSERT INTO shows VALUES (1, 'a', 0), (2, 'b', 0)")
		txn := &interceptingTxn{Txn: c.begin(), beforeLock: func() { c.newSession().mustRun(t, "UPDATE shows SET sold = sold + 1 WHERE id = 1") }}
		defer txn.Rollback()
		statement, err := c.engine.Prepare(txn, &c.session, "SELECT name FROM shows FOR KEY SHARE", nil)
		require.NoError(t, err)
		sink := &textSink{columns: statement.Columns}
		_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{
			Rows: sink, WaitForFetch: func() (kv.Savepoint, error) { return txn.CreateSavepoint(), nil },
		})
		require.NoError(t, err)
		assert.Equal(t, []string{"a", "b"}, sink.rows)
	})
}

func TestForeignKeyCheckScansChildOfAnyGroup(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE parents (id int PRIMARY KEY)")
		c.mustRun(t, "INSERT INTO parents VALUES (1)")
		var children strings.Builder
		for number := range 256 { // One of their groups has an ID that ends in 0xff.
			fmt.Fprintf(&children, "CREATE TABLE child%d (key%[1]d text PRIMARY KEY, parent int REFERENCES parents);", number)
		}
		c.mustRun(t, "DO 'BEGIN "+children.String()+" END'")
		c.mustRun(t, "DELETE FROM parents")
	})
}

func TestWithQueryLocksOnlyFetchedRows(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE jobs (id int PRIMARY KEY)")
		c.mustRun(t, "INSERT INTO jobs SELECT generate_series(1, 20)")
		for _, expected := range [][]string{{"1", "2"}, {"3", "4"}} {
			txn := c.begin()
			defer txn.Rollback()
			assert.Equal(t, expected, c.runIn(txn, "WITH free AS (SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED) TABLE free LIMIT 2").rows)
		}
	})
}

func TestDeclaredParameterChecksItsDomain(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE DOMAIN positive_count AS int CHECK (VALUE > 0)")
	oid, err := strconv.Atoi(c.mustRun(t, "SELECT oid FROM pg_type WHERE typname = 'positive_count'")[0])
	require.NoError(t, err)
	txn := c.begin()
	defer txn.Rollback()
	statement, err := c.engine.Prepare(txn, &c.session, "SELECT $1", []types.OID{types.OID(oid)})
	require.NoError(t, err)
	for value, expected := range []sqlerr.Code{sqlerr.CheckViolation, ""} {
		_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{Parameters: []types.Value{types.NewInt(int64(value))}})
		assert.Equal(t, expected, sqlerr.GetCode(err))
	}
}

func TestIndexKeysDoNotDependOnZoneOfSession(t *testing.T) {
	c := newClient(t, sql.Options{},
		"CREATE TABLE shows (start timestamptz)",
		"CREATE UNIQUE INDEX ON shows ((start AT TIME ZONE 'IST'))",
		"INSERT INTO shows VALUES ('2027-07-14 21:00Z')",
		"SELECT set_config('timezone', 'Asia/Kolkata', false)")
	requireCode(t, sqlerr.UniqueViolation, c.run("INSERT INTO shows VALUES ('2027-07-14 21:00Z')"), "the same instant")
}

func TestQueryReadsNoIndexOnAmbiguousZoneAbbreviation(t *testing.T) {
	for _, test := range []struct {
		zone, abbreviation string
		usesIndex          bool
	}{{"Asia/Kolkata", "IST", false}, {"Asia/Shanghai", "cst", false}, {"Asia/Manila", "PST", false}, {"Europe/Paris", "CET", true}, {"America/New_York", "EST", true}} {
		local := fmt.Sprintf("(start AT TIME ZONE '%s')::time", test.abbreviation)
		for _, definition := range []string{"((" + local + "))", "(id) WHERE " + local + " = '19:30'"} {
			c := newClient(t, sql.Options{},
				"SELECT set_config('timezone', '"+test.zone+"', false)",
				"CREATE TABLE shows (id int, start timestamptz)",
				"CREATE INDEX by_local_time ON shows "+definition,
				"INSERT INTO shows VALUES (1, '2027-01-14 19:30')")
			query := "SELECT id FROM shows WHERE id = 1 AND " + local + " = '19:30'"
			require.Equal(t, []string{"1"}, c.mustRun(t, query), definition)
			plan := strings.Join(c.mustRun(t, "EXPLAIN "+query), "\n")
			require.Equal(t, test.usesIndex, strings.Contains(plan, "by_local_time"), "%s: %s", definition, plan)
		}
	}
}

func TestCopyWithRoutinesExceedsTransactionMemory(t *testing.T) {
	const rowCount = 6000 // of 1 KB, in a transaction of at most 4 MiB
	var input strings.Builder
	for id := range rowCount {
		fmt.Fprintf(&input, "%d\t%s\n", id, strings.Repeat("x", 1000))
	}
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		c := openClient(t, cluster.PickNode().Engine, sql.Options{})
		c.mustRun(t, "CREATE FUNCTION generate_code() RETURNS text LANGUAGE sql AS 'SELECT md5(random()::text)'")
		c.mustRun(t, "CREATE TABLE tickets (id int PRIMARY KEY, body text, code text DEFAULT generate_code())")
		c.mustRun(t, "CREATE TABLE audit (id int PRIMARY KEY, body text)")
		c.mustRun(t, `CREATE FUNCTION audit_even_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
			INSERT INTO audit VALUES (new.id, new.body);
			IF new.id % 100 = 99 THEN DELETE FROM audit WHERE id = new.id / 4 * 2; END IF;
			PERFORM 1 / (1 - new.id % 2);
			RETURN new;
			EXCEPTION WHEN division_by_zero THEN RETURN new; END'`)
		const countRows = "SELECT count(*), (SELECT count(*) FROM audit) FROM tickets"
		for _, auditCount := range []int{0, rowCount / 2} {
			txn := c.begin()
			defer txn.Rollback()
			savepoint := txn.CreateSavepoint()
			require.NoError(t, c.copyIn(txn, "COPY tickets (id, body) FROM STDIN", input.String()))
			require.NoError(t, txn.RollbackTo(t.Context(), savepoint))
			require.Equal(t, []string{"0|0"}, c.runIn(txn, countRows).rows)
			require.NoError(t, c.copyIn(txn, "COPY tickets (id, body) FROM STDIN", input.String()))
			require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
			require.Equal(t, []string{fmt.Sprintf("%d|%d", rowCount, auditCount)}, c.mustRun(t, countRows))
			c.mustRun(t, "TRUNCATE tickets")
			c.mustRun(t, "CREATE OR REPLACE TRIGGER audit BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION audit_even_rows()")
		}
	})
}

func TestStatementOverwritesWhatItsRoutineMovedToFiles(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		c := openClient(t, cluster.PickNode().Engine, sql.Options{})
		c.mustRun(t, "CREATE TABLE tickets (id int PRIMARY KEY, body text)")
		c.mustRun(t, "INSERT INTO tickets SELECT generate_series(1, 6000)")
		c.mustRun(t, "CREATE FUNCTION delete_tickets() RETURNS int LANGUAGE sql AS 'DELETE FROM tickets; SELECT 1'")
		c.mustRun(t, "INSERT INTO tickets SELECT g, repeat('x', 1000) FROM generate_series(delete_tickets(), 6000) g")
		require.Equal(t, []string{"6000"}, c.mustRun(t, "SELECT count(body) FROM tickets"))
	})
}

func TestOwnWritesOnCluster(t *testing.T) {
	for _, name := range []string{"own_writes.sql", "change_order.sql"} {
		script, err := os.ReadFile("testdata/" + name)
		require.NoError(t, err)
		runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) { runScript(t, c, string(script), true) })
	}
}

func TestQueryReadsNoIndexOnComputedZoneAbbreviation(t *testing.T) {
	for _, local := range []string{
		"start AT TIME ZONE zone", "convert_time(start, 'IST')", "convert_to_india(start)", "convert_time(start, zone)",
		"date_trunc('day', start, zone) AT TIME ZONE 'Asia/Kolkata' + interval '19:30'",
	} {
		c := newClient(t, sql.Options{},
			"SELECT set_config('timezone', 'Asia/Kolkata', false)",
			"CREATE FUNCTION convert_time(start timestamptz, zone text) RETURNS timestamp IMMUTABLE RETURN start AT TIME ZONE zone",
			"CREATE TABLE shows (start timestamptz, zone text)", "INSERT INTO shows VALUES ('2027-01-14 19:30', 'IST')")
		if strings.HasPrefix(local, "convert_to_india") {
			c.mustRun(t, "CREATE FUNCTION convert_to_india(start timestamptz) RETURNS timestamp IMMUTABLE RETURN convert_time(start, 'IST')")
		}
		c.mustRun(t, "CREATE INDEX ON shows (("+local+"))")
		assert.Equal(t, []string{"1"}, c.mustRun(t, "SELECT count(*) FROM shows WHERE "+local+" = '2027-01-14 19:30'"), local)
	}
}

func TestSessionWithDefaultAbbreviationsReadsIndexOnComputedZone(t *testing.T) {
	const query = "SELECT count(*) FROM shows WHERE convert_time(start, zone) = '2027-01-14 19:30'"
	c := newClient(t, sql.Options{},
		"CREATE FUNCTION convert_time(start timestamptz, zone text) RETURNS timestamp IMMUTABLE RETURN start AT TIME ZONE zone",
		"CREATE TABLE shows (start timestamptz, zone text, execute int)", "INSERT INTO shows VALUES ('2027-01-14 14:00Z', 'IST')",
		"CREATE INDEX by_local_time ON shows (convert_time(start, zone))", "CREATE INDEX by_execute ON shows ((execute + 1))",
		"CREATE FUNCTION count_shows() RETURNS bigint LANGUAGE sql AS $$"+query+"$$")
	require.Contains(t, strings.Join(c.mustRun(t, "EXPLAIN SELECT * FROM shows WHERE execute + 1 = 1"), "\n"), "by_execute")
	for _, test := range []struct {
		zone, count string
		usesIndex   bool
	}{{"UTC", "0", true}, {"Asia/Kolkata", "1", false}, {"Europe/Berlin", "0", true}, {"IST-5:30", "1", false}, {"America/New_York", "0", true}, {"UTC+3", "0", true}, {"asia/kolkata", "1", false}} {
		c.mustRun(t, "SELECT set_config('timezone', '"+test.zone+"', false)")
		assert.Equal(t, test.usesIndex, strings.Contains(strings.Join(c.mustRun(t, "EXPLAIN "+query), "\n"), "by_local_time"), test.zone)
		assert.Equal(t, []string{test.count}, c.mustRun(t, query), test.zone)
		assert.Equal(t, []string{test.count}, c.mustRun(t, "SELECT count_shows()"), test.zone)
	}
}

func TestStatementThatSetsZoneReadsNoIndexOnComputedZone(t *testing.T) {
	for _, call := range []string{"set_config('timezone', 'Asia/Kolkata', true)", "set_zone()"} {
		c := newClient(t, sql.Options{}, "CREATE TABLE shows (start timestamptz, zone text)", "INSERT INTO shows VALUES ('2027-01-14 14:00Z', 'IST')",
			"CREATE INDEX ON shows ((start AT TIME ZONE zone))",
			"CREATE FUNCTION set_zone() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN set_config('timezone', 'Asia/Kolkata', true); END$$")
		assert.Equal(t, []string{"Asia/Kolkata|1"}, c.mustRun(t, "SELECT "+call+", (SELECT count(*) FROM shows WHERE start AT TIME ZONE zone = '2027-01-14 19:30')"), call)
	}
}

func TestSessionThatRedefinesAbbreviationReadsNoIndexOnIt(t *testing.T) {
	const query = "SELECT count(*) FROM shows WHERE convert_time(start) = '2027-01-14 17:00'"
	c := newClient(t, sql.Options{},
		"CREATE FUNCTION convert_time(start timestamptz) RETURNS timestamp IMMUTABLE RETURN start AT TIME ZONE 'EST'",
		"CREATE TABLE shows (start timestamptz)", "INSERT INTO shows VALUES ('2027-01-14 20:00Z')",
		"CREATE INDEX by_local_time ON shows (convert_time(start))",
		"CREATE FUNCTION count_shows() RETURNS bigint LANGUAGE sql AS $$"+query+"$$")
	require.Contains(t, strings.Join(c.mustRun(t, "EXPLAIN "+query), "\n"), "by_local_time")
	for _, test := range []struct{ zone, count string }{{"UTC", "0"}, {"EST3", "1"}, {"<est>+03:00", "1"}} {
		c.mustRun(t, "SELECT set_config('timezone', '"+test.zone+"', false)")
		assert.Equal(t, []string{test.count}, c.mustRun(t, query), test.zone)
		assert.Equal(t, []string{test.count}, c.mustRun(t, "SELECT count_shows()"), test.zone)
	}
}

// scanCountingTxn counts the entries that Scan returns.
type scanCountingTxn struct {
	kv.Txn
	entryCount int
}

func (t *scanCountingTxn) Scan(ctx context.Context, request *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	result, err := t.Txn.Scan(ctx, request, entries)
	t.entryCount += len(result) - len(entries)
	return result, err
}

func TestDeleteWithAfterTriggerScansChildrenOnce(t *testing.T) {
	for _, test := range []struct{ action, condition, remainingCount string }{{"NO ACTION", "id >= 50", "500"}, {"CASCADE", "id >= 10", "100"}} {
		c := newClient(t, sql.Options{},
			"CREATE TABLE customers (id int PRIMARY KEY)",
			"CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE "+test.action+")",
			"INSERT INTO customers SELECT generate_series(0, 99)",
			"INSERT INTO orders SELECT i, i % 50 FROM generate_series(1, 500) i",
			"CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
			"CREATE TRIGGER audit AFTER DELETE ON customers FOR EACH ROW EXECUTE FUNCTION ignore_row()")
		txn := &scanCountingTxn{Txn: c.begin()}
		require.Nil(t, c.runIn(txn, "DELETE FROM customers WHERE "+test.condition).err)
		assert.LessOrEqual(t, txn.entryCount, 600, test.action)
		assert.Equal(t, []string{test.remainingCount}, c.runIn(txn, "SELECT count(*) FROM orders").rows, test.action)
		txn.Rollback()
	}
}

func TestStableRoutineSeesNoRowOfItsCopy(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		for _, statement := range []string{
			"CREATE TABLE imports (id int PRIMARY KEY, by_default int, by_trigger int)",
			"CREATE FUNCTION count_imports() RETURNS int STABLE LANGUAGE sql AS 'SELECT count(*) FROM imports'",
			"ALTER TABLE imports ALTER by_default SET DEFAULT count_imports(), ADD CHECK (count_imports() < 2)",
			"CREATE FUNCTION set_count() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN new.by_trigger = count_imports(); RETURN new; END'",
			"CREATE TRIGGER set_count BEFORE INSERT ON imports FOR EACH ROW EXECUTE FUNCTION set_count()",
			"INSERT INTO imports VALUES (0)",
		} {
			c.mustRun(t, statement)
		}
		txn := c.begin()
		defer txn.Rollback()
		require.NoError(t, c.copyIn(txn, "COPY imports (id) FROM STDIN", "1\n2\n3\n"))
		assert.Equal(t, []string{"0|0|0", "1|1|1", "2|1|1", "3|1|1"}, c.runIn(txn, "TABLE imports ORDER BY id").rows)
	})
}

func TestCascadeByRowDoesNotRescanJunctionTable(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE users (id int PRIMARY KEY)", "INSERT INTO users SELECT generate_series(1, 300)",
		"CREATE TABLE follows (follower int REFERENCES users ON UPDATE CASCADE, followee int REFERENCES users ON UPDATE CASCADE, PRIMARY KEY (follower, followee))",
		"INSERT INTO follows SELECT id, (id + distance) % 300 + 1 FROM users, generate_series(0, 2) distance", "CREATE SEQUENCE calls",
		"CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('calls'); RETURN new; END$$",
		"CREATE TRIGGER count_call BEFORE UPDATE ON follows FOR EACH ROW EXECUTE FUNCTION count_call()")
	txn := &scanCountingTxn{Txn: c.begin()}
	defer txn.Rollback()
	statement, err := c.engine.Prepare(txn, &c.session, "UPDATE users SET id = id + 1000", nil)
	require.NoError(t, err)
	_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{})
	require.NoError(t, err)
	require.NoError(t, txn.Commit(c.ctx, kv.RequestRecord{}))
	assert.Less(t, txn.entryCount, 5*900)
	assert.Equal(t, []string{"900|1800"}, c.mustRun(t, "SELECT count(*), currval('calls') FROM follows WHERE least(follower, followee) > 1000"))
}

func TestProcedureInfersVoidParameters(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE PROCEDURE add_one(int, OUT result bigint) LANGUAGE sql AS 'SELECT $1 + 1'")
	txn := c.begin()
	defer txn.Rollback()
	statement, err := c.engine.Prepare(txn, &c.session, "CALL add_one($1, $2)", []types.OID{types.Int4.OID, types.Void.OID})
	require.NoError(t, err)
	assert.Equal(t, types.Int8.OID, statement.ParameterTypes[1].OID)
	sink := &textSink{columns: statement.Columns}
	_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{Rows: sink, Parameters: []types.Value{types.NewInt(1), types.Null}})
	require.NoError(t, err)
	assert.Equal(t, []string{"2"}, sink.rows)
}

func TestCallOmitsVoidParameters(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE FUNCTION add_one(int) RETURNS int RETURN $1 + 1")
	txn := c.begin()
	defer txn.Rollback()
	statement, err := c.engine.Prepare(txn, &c.session, "SELECT * FROM add_one($1, $2) AS result", []types.OID{types.Void.OID, types.Int4.OID})
	require.NoError(t, err)
	sink := &textSink{columns: statement.Columns}
	_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{Rows: sink, Parameters: []types.Value{types.NewText("null"), types.NewInt(1)}})
	require.NoError(t, err)
	assert.Equal(t, []string{"2"}, sink.rows)
}

func TestRuntimeChecksDeclareTheirObjects(t *testing.T) {
	for use, change := range map[string]string{
		"SELECT set_config('role', 'clerk', false), nextval('numbers'), set_config('role', 'none', false)": "REVOKE issuers FROM clerk",
		"SELECT set_config('role', 'clerk', false), 1::checked, set_config('role', 'none', false)":         "REVOKE issuers FROM clerk",
		"SELECT declare_amount()": "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
		"SELECT read_field()":     "ALTER TABLE seats ADD price int",
		"SELECT read_column()":    "ALTER TABLE seats ADD price int",
		"SELECT get_fee(1)":       "CREATE FUNCTION get_fee(int) RETURNS int RETURN 2",
		"SELECT 1":                "ALTER TABLE seats ADD price int",
	} {
		runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
			const header, handler = "() RETURNS void LANGUAGE plpgsql AS ", "; EXCEPTION WHEN undefined_column THEN NULL; END'"
			for _, statement := range []string{
				"CREATE ROLE issuers", "CREATE ROLE clerk IN ROLE issuers", "CREATE SEQUENCE numbers", "GRANT USAGE ON numbers TO issuers",
				"CREATE DOMAIN amount AS int", "CREATE TABLE invoices (id int)", "CREATE TABLE seats (id int)", "CREATE FUNCTION get_fee(bigint) RETURNS int RETURN 1",
				"CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'", "CREATE DOMAIN checked AS int CHECK (is_valid(VALUE))",
				"REVOKE ALL ON FUNCTION is_valid FROM PUBLIC", "GRANT EXECUTE ON FUNCTION is_valid TO issuers",
				"CREATE FUNCTION declare_amount" + header + "'DECLARE price amount := -1; BEGIN END'",
				"CREATE FUNCTION read_field" + header + "'DECLARE seat seats; BEGIN PERFORM seat.price" + handler,
				"CREATE FUNCTION read_column" + header + "'BEGIN PERFORM price FROM seats" + handler,
				use, // The transaction finds a compiled body.
			} {
				c.mustRun(t, statement)
			}
			txn := c.begin()
			defer txn.Rollback()
			require.Nil(t, c.runIn(txn, use).err, use)
			require.NoError(t, txn.Confirm(c.ctx))
			txn.CompleteStatements(false)
			c.newSession().mustRun(t, change)
			result := c.runIn(txn, "INSERT INTO invoices VALUES (1)")
			if result.err == nil {
				result.err = sqlerr.Convert(txn.Commit(c.ctx, kv.RequestRecord{}))
			}
			if use == "SELECT 1" {
				assert.Nil(t, result.err)
			} else if assert.NotNil(t, result.err, use) {
				assert.Equal(t, sqlerr.SerializationFailure, result.err.Code, use)
			}
		})
	}
}

func TestChangeOfOtherTableDoesNotAffectLockingSubquery(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats SELECT generate_series(0, 4000)", "CREATE TABLE events (id int)")
	const update = "u AS (UPDATE seats SET price = 1 FROM (SELECT id FROM seats FOR UPDATE) s WHERE seats.id = s.id + 1 RETURNING 1) SELECT count(*) FROM u"
	assert.Equal(t, c.mustRun(t, "WITH "+update), c.mustRun(t, "WITH w AS (INSERT INTO events VALUES (1)), "+update))
}
