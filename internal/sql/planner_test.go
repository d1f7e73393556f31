package sql_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
)

var shopSchema = []string{
	"CREATE TABLE orders (id int PRIMARY KEY, status text, buyer int, created int, priority int)",
	"CREATE TABLE line (line_id int PRIMARY KEY, order_id int, product int, event int, amount int)",
	"CREATE INDEX ON orders (status)", "CREATE INDEX ON orders (buyer)", "CREATE INDEX ON orders (created)",
	"CREATE INDEX ON line (event, order_id) WHERE amount < 2",
	"CREATE INDEX ON line (event)", "CREATE INDEX ON line (product)", "CREATE INDEX ON line (order_id)",
	"INSERT INTO orders SELECT n, CASE WHEN n <= 5 THEN 'pending' ELSE 'paid' END, n % 1000, n / 2, n % 3 FROM generate_series(1, 10000) n",
	"INSERT INTO line SELECT n, n, n % 500, n % 2, n % 100 FROM generate_series(1, 10000) n",
}

// countRows returns the number of rows that the recorded calls returned.
func (r *recordingTxn) countRows() (rowCount int) {
	for _, call := range r.calls {
		rowCount += len(call.entries) + len(call.values) + min(len(call.value), 1)
	}
	return rowCount
}

func TestPlansReadFewRows(t *testing.T) {
	c := newClient(t, sql.Options{}, shopSchema...)
	c.mustRun(t, "ANALYZE")
	c.mustRun(t, `CREATE FUNCTION find_latest(s text) RETURNS int LANGUAGE plpgsql AS
		'DECLARE r record; BEGIN SELECT s INTO r; RETURN (SELECT id FROM orders WHERE status = r.s ORDER BY created DESC, id DESC LIMIT 1); END'`)
	for _, test := range []struct {
		text, rows  string
		maxRowCount int
	}{
		{"SELECT count(*) FROM orders WHERE buyer = 77 AND status = 'paid'", "10", 20},
		{"SELECT count(*) FROM orders WHERE status = 'paid' AND created > 4990", "19", 40},
		{"SELECT count(*) FROM orders WHERE status = 'pending' AND created > 0", "4", 10},
		{"SELECT created FROM orders WHERE status = 'paid' ORDER BY created DESC LIMIT 2", "5000 4999", 4},
		{"SELECT find_latest('paid'), find_latest('pending'), find_latest('paid')", "10000|5|10000", 14},
		{"SELECT count(*) FROM line JOIN orders ON order_id = id WHERE event = 1 AND buyer = 77", "10", 30},
		{"SELECT count(*) FROM orders JOIN line ON order_id = id WHERE status = 'paid' AND product = 7", "20", 60},
		{"SELECT count(*) FROM orders WHERE EXISTS (SELECT FROM line WHERE order_id = id AND product = 7)", "20", 60},
		{"SELECT count(*) FROM orders WHERE buyer = 7 AND EXISTS (SELECT FROM line WHERE order_id = id AND event = 1)", "10", 30},
		{"SELECT count(*) FROM orders WHERE buyer = 7 AND id IN (SELECT order_id FROM line WHERE event = 1)", "10", 30},
		{"SELECT sum((SELECT sum(line_id) FROM line WHERE event = 1 AND amount = g)) FROM generate_series(0, 99) g", "25000000", 50000},
		{"SELECT count(*) FROM orders WHERE buyer = 77 OR created = 38 OR id = 5", "12", 40},
		{"SELECT count(*) FROM orders WHERE id BETWEEN 1 AND 4 OR id BETWEEN 9000 AND 9004", "9", 18},
		{"SELECT min(created), max(created) FROM orders", "0|5000", 2},
		{"SELECT id FROM orders ORDER BY created DESC, priority LIMIT 2", "10000 9999", 12},
		{"SELECT line_id FROM line WHERE amount IN (0, 1) ORDER BY event, order_id LIMIT 1 FOR UPDATE SKIP LOCKED", "100", 3},
	} {
		assert.Equal(t, test.rows, strings.Join(c.mustRun(t, test.text), " "), test.text)
		assert.LessOrEqual(t, c.recordCalls(t, test.text).countRows(), test.maxRowCount, "%s\n%s", test.text, strings.Join(c.mustRun(t, "EXPLAIN "+test.text), "\n"))
	}

	const antiJoin = "SELECT count(*) FROM orders WHERE NOT EXISTS (SELECT FROM line WHERE order_id = id AND amount > priority)"
	assert.Equal(t, c.mustRun(t, "SELECT count(*) FROM orders WHERE id % 100 <= priority"), c.mustRun(t, antiJoin))
	assert.Less(t, len(c.recordCalls(t, antiJoin).calls), 1500)
}

func TestVariantsAreCached(t *testing.T) {
	c := newClient(t, sql.Options{}, shopSchema...)
	c.mustRun(t, "ANALYZE orders")
	txn := c.begin()
	defer txn.Rollback()
	allocationCount := testing.AllocsPerRun(20, func() {
		for _, status := range []string{"paid", "pending"} {
			require.Len(t, c.runIn(txn, "SELECT id FROM orders WHERE status = $1 ORDER BY created DESC LIMIT 1", status).rows, 1)
		}
	})
	assert.Less(t, allocationCount, 300.0)
}

func TestStatisticsFollowTheDataWithoutAnalyze(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *sim.Cluster, c *client) {
		const text = "SELECT id FROM t WHERE a = 1 AND b = 1"
		for _, statement := range []string{"CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "CREATE INDEX ON t (a)", "CREATE INDEX ON t (b)", text} {
			c.mustRun(t, statement)
		}
		for _, change := range []string{"INSERT INTO t SELECT g, 1, g FROM generate_series(1, 3000) g", "UPDATE t SET a = b, b = a"} {
			c.mustRun(t, change)
			for range 60 {
				time.Sleep(time.Second)
				c.mustRun(t, text)
			}
			assert.Equal(t, 2, c.recordCalls(t, text).countRows(), change)
		}
		other := openClient(t, cluster.PickNode().Engine, sql.Options{})
		assert.Equal(t, 2, other.recordCalls(t, text).countRows(), "first statement of another engine")
	})
}

func TestJoinOnMostlyNullKeyProbesItsIndex(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE hold (id int PRIMARY KEY, buyer int)", "CREATE TABLE seat (id int PRIMARY KEY, hold_id int)",
		"CREATE INDEX ON hold (buyer)", "CREATE INDEX ON seat (hold_id)", "INSERT INTO seat SELECT generate_series(1, 10000)", "ANALYZE",
		"INSERT INTO hold SELECT g, g % 50 FROM generate_series(1, 100) g", "UPDATE seat SET hold_id = id WHERE id <= 100")
	assert.Equal(t, "Scan, ScanBatch", c.recordCalls(t, "SELECT count(*) FROM seat JOIN hold ON hold.id = hold_id WHERE buyer = 7").formatCalls())
}

func TestPlanChangesAfterOneUnderestimatedScan(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seat (id int PRIMARY KEY, section int, status text)", "CREATE INDEX ON seat (section)", "CREATE INDEX ON seat (status)",
		"INSERT INTO seat SELECT g, g / 200, 'free' FROM generate_series(0, 9999) g", "ANALYZE", "UPDATE seat SET status = 'held' WHERE id % 2 = 0")
	const text = "SELECT id FROM seat WHERE section = 7 AND status = 'held'"
	assert.Equal(t, 2*5000, c.recordCalls(t, text).countRows())
	assert.Equal(t, 2*200, c.recordCalls(t, text).countRows())
	assert.Zero(t, c.recordCalls(t, "SELECT id FROM seat WHERE section = 7 AND status = 'void'").countRows())
}

func TestJoinHashesItsSmallerSide(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 8 << 20}, "CREATE TABLE small (code int)", "CREATE TABLE large (code int, note text)",
		"INSERT INTO small SELECT generate_series(1, 20)", "INSERT INTO large SELECT g, repeat('x', 1000) FROM generate_series(1, 10000) g", "ANALYZE")
	assert.Len(t, c.mustRun(t, "SELECT note FROM small JOIN large USING (code)"), 20)
}

func TestDeepAndWideQueriesStayWithinThePlanningLimit(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (id int PRIMARY KEY, parent int)", "CREATE INDEX ON t (parent)", "INSERT INTO t VALUES (1, 1)")
	for _, format := range []string{
		"SELECT id FROM t t%[2]d WHERE id IN (%[1]s)",
		"SELECT id FROM t t%[2]d WHERE id = 0 OR parent IN (%[1]s)",
		"SELECT t.id FROM t JOIN (%s) s%d USING (id) ORDER BY parent, id LIMIT 5",
		"SELECT t.id FROM t LEFT JOIN (t u JOIN (%s) s%d USING (id)) ON u.parent = t.id",
		"%s JOIN t t%d ON t%[2]d.parent = t.id",
	} {
		text := "SELECT t.id FROM t"
		for level := range 60 {
			text = fmt.Sprintf(format, text, level)
		}
		start := time.Now()
		assert.Equal(t, []string{"1"}, c.run(text).rows, format)
		t.Log(time.Since(start), format)
	}
	text := "true"
	for level := range 60 {
		text = fmt.Sprintf("EXISTS (SELECT FROM t t%d WHERE parent = t%d.id AND %s)", level, level+1, text)
	}
	assert.Equal(t, []string{"1"}, c.run("SELECT id FROM t t60 WHERE "+text).rows)
}

func TestProbesContinueIfTheirHashTableIsTooLarge(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 8 << 20}, "CREATE TABLE t (id int, part int, note text, PRIMARY KEY (id, part))",
		"INSERT INTO t SELECT g, 1, repeat('x', 20000) FROM generate_series(1, 500) g", "ANALYZE")
	assert.Equal(t, []string{"10000000"}, c.mustRun(t, "SELECT sum((SELECT length(note) FROM t WHERE id = g)) FROM generate_series(1, 600) g"))
	assert.Equal(t, []string{"10000000"}, c.mustRun(t, "SELECT sum(length(note)) FROM generate_series(1, 600) g LEFT JOIN t ON id = g"))
}

// A transaction that has read from a partition fails if that moves, so a long ANALYZE must not read in the client's.
func TestAnalyzeReadsInTheTransactionOnlyAfterWrites(t *testing.T) {
	c := newClient(t, sql.Options{}, ticketSchema...)
	txn := &recordingTxn{Txn: c.begin()}
	defer txn.Rollback()
	require.Nil(t, c.runIn(txn, "ANALYZE").err)
	assert.Zero(t, txn.countRows())
	require.Nil(t, c.runIn(txn, "INSERT INTO seats VALUES (99, 1)").err)
	require.Nil(t, c.runIn(txn, "ANALYZE seats").err)
	assert.GreaterOrEqual(t, txn.countRows(), 201)
}
