package sql_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func newClientWithOrders(t *testing.T, statements ...string) *client {
	return newClient(t, sql.Options{StatementMemoryBytes: 384 << 10},
		append([]string{"CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 30000)"}, statements...)...)
}

func TestLargeDeleteEnforcesForeignKeysInRounds(t *testing.T) {
	for action, expectedCode := range map[string]string{
		"NO ACTION": sqlerr.ForeignKeyViolation, "RESTRICT": sqlerr.RestrictViolation, "CASCADE": "", "SET NULL": "",
	} {
		c := newClientWithOrders(t, "CREATE TABLE items (order_id int REFERENCES orders ON DELETE "+action+")",
			"INSERT INTO items VALUES (1), (20000), (30000)",
			"CREATE FUNCTION count_items(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(order_id) FROM items); END$$")
		if expectedCode != "" {
			requireCode(t, expectedCode, c.run("DELETE FROM orders WHERE id BETWEEN 2 AND 29999"), action)
			require.Equal(t, "DELETE 29997", c.run("DELETE FROM orders WHERE id NOT IN (1, 20000, 30000)").tag, action)
			continue
		}
		require.Equal(t, "DELETE 30000", c.run("DELETE FROM orders WHERE count_items(id) = 3").tag, "the statement does not see its actions")
		require.Equal(t, "SELECT 0", c.run("SELECT FROM items WHERE order_id IS NOT NULL").tag, action)
	}
}

func TestLargeCascadeEnforcesForeignKeysInRounds(t *testing.T) {
	c := newClientWithOrders(t, "CREATE TABLE shops (id int PRIMARY KEY)", "INSERT INTO shops VALUES (1)",
		"ALTER TABLE orders ADD shop_id int DEFAULT 1 REFERENCES shops ON DELETE CASCADE",
		"CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)", "INSERT INTO items VALUES (1), (20000), (30000)",
		"CREATE TABLE clerks (shop_id int REFERENCES shops)", "INSERT INTO clerks VALUES (1)")
	requireCode(t, sqlerr.ForeignKeyViolation, c.run("DELETE FROM shops"), "the check that follows the cascade")
	c.mustRun(t, "DELETE FROM clerks")
	require.Equal(t, "DELETE 1", c.run("DELETE FROM shops").tag)
	require.Equal(t, "SELECT 0", c.run("SELECT FROM orders UNION ALL SELECT FROM items").tag)
}

func TestLargeDeleteFromSelfReferencingTableHasOneRound(t *testing.T) {
	c := newClientWithOrders(t, "ALTER TABLE orders ADD parent_id int REFERENCES orders", "UPDATE orders SET parent_id = 1 WHERE id = 10000")
	require.Equal(t, "DELETE 10000", c.run("DELETE FROM orders WHERE id <= 10000").tag)
}

func TestLargeDeleteSpillsPendingWork(t *testing.T) {
	for name, schema := range map[string][]string{
		"trigger": {
			"CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)", "INSERT INTO items VALUES (1), (20000)",
			"CREATE FUNCTION return_old() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'",
			"CREATE TRIGGER after_delete AFTER DELETE ON items FOR EACH ROW EXECUTE FUNCTION return_old()",
		},
		"cycle":    {"ALTER TABLE orders ADD parent_id int REFERENCES orders"},
		"deferred": {"CREATE TABLE items (order_id int REFERENCES orders INITIALLY DEFERRED)", "CREATE TABLE notes (order_id int REFERENCES orders)", "ALTER TABLE orders ADD parent_id int REFERENCES orders"},
	} {
		c := newClient(t, sql.Options{StatementMemoryBytes: 128 << 10, SpillDirectories: []string{t.TempDir()}},
			append([]string{"CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 20000)"}, schema...)...)
		result := c.run("DELETE FROM orders")
		require.Nil(t, result.err, name)
		require.Equal(t, "DELETE 20000", result.tag, name)
	}
}

func TestSpilledEventsKeepTheirOrderAndValues(t *testing.T) {
	const logOrders = "CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION log_row()"
	const logOrdersEarly = `CREATE TRIGGER "A" AFTER UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION log_row()`
	const logItems = "CREATE TRIGGER log AFTER UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION log_row()"
	const addNotes = "CREATE TABLE notes (order_id bigint REFERENCES orders"
	schema := []string{
		"CREATE TABLE orders (id int PRIMARY KEY, dropped int, total numeric(8, 2), tags text[], code char(3), parent_id int)",
		"ALTER TABLE orders DROP dropped",
		"INSERT INTO orders SELECT g, nullif(g % 7, 0) / 4.0, ARRAY[g::text, NULL], 'a', nullif(g - 700, least(g - 700, 0)) FROM generate_series(1, 1500) g",
		"CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE)", "CREATE INDEX ON items (order_id)",
		"INSERT INTO items SELECT g, CASE WHEN g <= 500 THEN 2 ELSE g END FROM generate_series(1, 1500) g",
		"CREATE TABLE log (id serial PRIMARY KEY, entry text)",
		`CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			INSERT INTO log (entry) VALUES (concat(tg_name, tg_table_name, tg_op, old, new, (SELECT order_id FROM items WHERE id = old.id))); RETURN NULL; END$$`,
	}
	for name, testCase := range map[string]struct {
		expectedCode string
		statements   []string
	}{
		"triggers": {"", []string{logOrders, logOrdersEarly, logItems, "UPDATE orders SET id = -id WHERE id < 800", "DELETE FROM orders"}},
		"fan-out":  {"", []string{logItems, "DELETE FROM orders WHERE id IN (2, 600)"}},
		"cycle":    {"", []string{"ALTER TABLE orders ADD FOREIGN KEY (parent_id) REFERENCES orders ON DELETE CASCADE", "DELETE FROM orders WHERE id < 690"}},
		"check precedes later action": {sqlerr.ForeignKeyViolation, []string{
			addNotes + ", owner_id int REFERENCES orders ON DELETE CASCADE)", "INSERT INTO notes VALUES (1, 1500)", "DELETE FROM orders"}},
		"action precedes later check": {"", []string{
			addNotes + ", owner_id int REFERENCES orders ON DELETE CASCADE)", "INSERT INTO notes VALUES (1500, 1)", "DELETE FROM orders"}},
		"child check": {sqlerr.ForeignKeyViolation, []string{
			"ALTER TABLE orders ADD FOREIGN KEY (parent_id) REFERENCES orders ON UPDATE CASCADE", "UPDATE orders SET id = -id, parent_id = CASE id WHEN 3 THEN 0 END"}},
		"deferred violation": {sqlerr.ForeignKeyViolation, []string{addNotes + " INITIALLY DEFERRED)", "INSERT INTO notes VALUES (700)", logOrders, "DELETE FROM orders"}},
		"immediate violation": {sqlerr.ForeignKeyViolation, []string{
			addNotes + " INITIALLY DEFERRED)", "INSERT INTO notes VALUES (1)", "DO 'BEGIN DELETE FROM orders; SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM notes; END'"}},
		"deferred repair": {"", []string{addNotes + " INITIALLY DEFERRED)", "INSERT INTO notes VALUES (1)", "DO 'BEGIN DELETE FROM orders; DELETE FROM notes; END'"}},
	} {
		t.Run(name, func(t *testing.T) {
			runCase := func(options sql.Options) []string {
				last := len(testCase.statements) - 1
				c := newClient(t, options, slices.Concat(schema, testCase.statements[:last])...)
				result := c.run(testCase.statements[last])
				if testCase.expectedCode != "" {
					requireCode(t, testCase.expectedCode, result, name)
					return []string{result.err.Message, result.err.Detail}
				}
				require.Nil(t, result.err)
				return slices.Concat(c.mustRun(t, "TABLE log"), c.mustRun(t, "TABLE orders"), c.mustRun(t, "TABLE items"))
			}
			expected := runCase(sql.Options{})
			directory := t.TempDir()
			if name == "cycle" {
				directory = filepath.Join(directory, "missing") // The segments then stay in memory.
			}
			require.Equal(t, expected, runCase(sql.Options{StatementMemoryBytes: 128 << 10, SpillDirectories: []string{directory}}))
		})
	}
}

func TestCascadeBetweenTriggersExceedsTransactionMemory(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		c := openClient(t, cluster.PickNode().Engine, sql.Options{StatementMemoryBytes: 128 << 10, SpillDirectories: []string{t.TempDir()}})
		for _, statement := range []string{
			"CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 600)",
			"CREATE TABLE items (order_id int REFERENCES orders ON DELETE SET NULL, body text)", "CREATE INDEX ON items (order_id)",
			"INSERT INTO items SELECT id, repeat('x', 10000) FROM orders", // in a transaction of at most 4 MiB
			"CREATE FUNCTION return_old() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'",
			"CREATE TRIGGER after_delete AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION return_old()",
		} {
			c.mustRun(t, statement)
		}
		const countRows = "SELECT count(*), count(order_id), (SELECT count(*) FROM orders) FROM items"
		c.mustRun(t, "DO 'BEGIN DELETE FROM orders; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END'")
		require.Equal(t, []string{"600|600|600"}, c.mustRun(t, countRows))
		c.mustRun(t, "DELETE FROM orders")
		require.Equal(t, []string{"600|0|0"}, c.mustRun(t, countRows))
	})
}

func TestSpilledChecksHaveTheResultOfChecksInMemory(t *testing.T) {
	const moveNodes = "WITH deleted AS (DELETE FROM nodes WHERE id > 0 RETURNING id, parent) INSERT INTO nodes SELECT id + 10000, parent FROM deleted"
	const mergeNodes = `MERGE INTO nodes USING (SELECT generate_series(1, 1501)) source (id) ON nodes.id = source.id
		WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (source.id, 0)`
	for name, testCase := range map[string]struct{ triggerEvent, statement, expectedCount string }{
		"cascade deletes parent of later row": {"DELETE ON nodes", moveNodes, "1499"},
		"merge":                               {"DELETE ON nodes", mergeNodes, "0"},
		"later action deletes orphan": {"DELETE ON labels",
			"WITH added AS (INSERT INTO labels VALUES (1500, 1) RETURNING 1) DELETE FROM nodes WHERE id >= (TABLE added)", "0"},
	} {
		for _, memoryBytes := range []int64{64 << 20, 384 << 10} {
			c := newClient(t, sql.Options{StatementMemoryBytes: memoryBytes, SpillDirectories: []string{t.TempDir()}},
				"CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON DELETE CASCADE)", "CREATE INDEX ON nodes (parent)",
				"INSERT INTO nodes SELECT g, CASE g WHEN 0 THEN 100 WHEN 1 THEN 0 END FROM generate_series(0, 1500) g",
				"CREATE TABLE colors (id int PRIMARY KEY)", "CREATE TABLE labels (node int REFERENCES nodes ON DELETE CASCADE, color int REFERENCES colors)",
				"INSERT INTO labels VALUES (1)",
				"CREATE FUNCTION return_null() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
				"CREATE TRIGGER audit AFTER "+testCase.triggerEvent+" FOR EACH ROW EXECUTE FUNCTION return_null()")
			assert.Nil(t, c.run(testCase.statement).err, "%s with %d bytes", name, memoryBytes)
			assert.Equal(t, []string{testCase.expectedCount}, c.mustRun(t, "SELECT count(*) FROM nodes"), name)
		}
	}
}

func TestLargeSoftDeleteNeedsNoMemoryPerRow(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := newClientWithSoftDelete(t, "old.id")
	c.mustRun(t, "DELETE FROM orders")
	c.mustRun(t, "DELETE FROM shops")
	require.Equal(t, []string{"5000"}, c.mustRun(t, "SELECT count(*) FROM orders WHERE delete_count = 2"))
}

// isInChildProcess runs t again in a process of its own and returns false, unless it is that process.
func isInChildProcess(t *testing.T) bool {
	const childVariable = "SPATE_TEST_SOFT_DELETE_CHILD"
	if os.Getenv(childVariable) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
	return false
}

// newClientWithSoftDelete creates a trigger that updates the order with markedID. It leaves the whole process without free memory.
func newClientWithSoftDelete(t *testing.T, markedID string) *client {
	c := newClient(t, sql.Options{}, "CREATE TABLE shops (id int PRIMARY KEY)", "INSERT INTO shops VALUES (1)",
		"CREATE TABLE orders (id int PRIMARY KEY, shop_id int REFERENCES shops ON DELETE CASCADE, delete_count int)",
		"INSERT INTO orders SELECT generate_series(1, 5000), 1, 0",
		"CREATE FUNCTION mark_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE orders SET delete_count = delete_count + 1 WHERE id = "+
			markedID+"; RETURN NULL; END'",
		"CREATE TRIGGER soft_delete BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION mark_order()")
	types.SetMemoryLimit(types.LargeValueSize) // No large allocation fits, whatever the size of the live heap.
	return c
}

func TestActionsAfterBulkInsertNeedNoFilePerRow(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 80 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		c := openClient(t, cluster.PickNode().Engine, sql.Options{StatementMemoryBytes: 10 << 20, SpillDirectories: []string{t.TempDir()}})
		for _, statement := range []string{
			"CREATE TABLE orders (id int PRIMARY KEY, parent_id int REFERENCES orders ON DELETE SET NULL)", "CREATE INDEX ON orders (parent_id)",
			"CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE SET NULL)", "CREATE INDEX ON items (order_id)",
			"INSERT INTO orders SELECT g, nullif(g / 2, 0) FROM generate_series(1, 60000) g", "INSERT INTO items SELECT id, id FROM orders",
			"CREATE FUNCTION return_null() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
			"CREATE TRIGGER after_update AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION return_null()",
		} {
			c.mustRun(t, statement)
		}
		const maxFileCount = 1000
		var fileCount atomic.Int64
		cluster.AddStoreHook(func(_ *sim.Process, request memstore.Request) error {
			if _, _, isFile := layout.File.ParseName(request.Name); isFile && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
				if fileCount.Add(1) > maxFileCount {
					return objstore.ErrRejected
				}
			}
			return nil
		})
		c.mustRun(t, `WITH added AS (INSERT INTO items SELECT -g FROM generate_series(1, 60000) g RETURNING id)
			DELETE FROM orders WHERE id > (SELECT max(id) FROM added)`)
		require.Equal(t, []string{"120000|0|0"}, c.mustRun(t, "SELECT count(*), count(order_id), (SELECT count(*) FROM orders) FROM items"))
	})
}
