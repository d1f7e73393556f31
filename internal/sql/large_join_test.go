package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestJoinBelowLargeGroupingKeepsItsBatches(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 48 << 20},
		"CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE payments (order_id int, id int, amount int, PRIMARY KEY (order_id, id))",
		"INSERT INTO orders SELECT generate_series(1, 100000)", "INSERT INTO payments SELECT id, 1, 5 FROM orders", "ANALYZE")
	const query = "SELECT sum(total) FROM (SELECT sum(amount) AS total FROM orders o LEFT JOIN payments p ON p.order_id = o.id GROUP BY o.id + 1) totals"
	assert.Equal(t, []string{"500000"}, c.mustRun(t, query))
	assert.Contains(t, strings.Join(c.mustRun(t, "EXPLAIN (ANALYZE) "+query), "\n"), "on payments (never executed)")
}
