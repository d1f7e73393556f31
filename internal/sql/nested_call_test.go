package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestCallsOnNullableSideFollowTheOnClause(t *testing.T) {
	const refunded = "(payments p CROSS JOIN LATERAL refund(p.order_id))"
	const fullJoin = "((SELECT refund(0)) v (n) FULL JOIN (VALUES (0)) w (m) ON n = m)"
	for _, key := range []string{"", "PRIMARY KEY"} {
		c := newClient(t, sql.Options{},
			"CREATE TABLE orders (id int "+key+")", "CREATE TABLE payments (order_id int "+key+")", "CREATE TABLE refunds (id int)",
			"INSERT INTO orders SELECT generate_series(1, 4)", "INSERT INTO payments SELECT generate_series(1, 6)",
			"CREATE SCHEMA pure", "CREATE FUNCTION pure.refund(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1'",
			"CREATE FUNCTION refund(int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING id'")
		for _, test := range []struct{ from, expected string }{
			{"orders o LEFT JOIN " + refunded + " ON p.order_id = o.id WHERE o.id = 1", "1"},
			{"orders o LEFT JOIN " + refunded + " ON p.order_id = o.id WHERE o.id IN (1, 3)", "1 3"},
			{"orders o LEFT JOIN " + refunded + " ON p.order_id = o.id + 3", "4 5 6"},
			{"orders o LEFT JOIN " + refunded + " ON p.order_id = o.id WHERE p.order_id + o.id = 4", "2"},
			{"orders o LEFT JOIN " + refunded + " ON p.order_id = o.id ORDER BY o.id DESC LIMIT 1", "4"},
			{"orders o LEFT JOIN " + refunded + " j ON j.order_id = o.id, generate_series(1, 3) WHERE j IS NOT NULL", "1 2 3 4"},
			{"orders o LEFT JOIN (payments p LEFT JOIN LATERAL refund(p.order_id) ON true) ON p.order_id = o.id * 2", "2 4 6"},
			{"orders o LEFT JOIN (payments p JOIN (VALUES (0)) v (n) ON refund(p.order_id) > n) ON p.order_id = o.id * 3", "3 6"},
			{"(orders o LEFT JOIN " + refunded + " ON p.order_id = o.id) FULL JOIN (VALUES (1)) v (n) ON n = o.id", "1 2 3 4"},
			{refunded + " RIGHT JOIN orders o ON p.order_id = o.id / 2", "1 2"},
			{"orders o LEFT JOIN " + refunded + " ON p.order_id <= o.id AND refund = o.id", "1 2 3 4"},
			{"orders o LEFT JOIN (orders q LEFT JOIN " + refunded + " ON p.order_id = q.id / 2) ON q.id < o.id", "1"},
			{"orders o LEFT JOIN (" + refunded + " CROSS JOIN (SELECT refund(0)) s) ON p.order_id = o.id", "0 1 2 3 4"},
			{"orders o LEFT JOIN (" + refunded + " CROSS JOIN " + fullJoin + ") ON p.order_id = o.id", "0 1 2 3 4"},
			{"orders o LEFT JOIN (" + fullJoin + " CROSS JOIN " + refunded + ") ON p.order_id = o.id WHERE o.id IN (1, 3)", "0 1 3"},
			{"orders o LEFT JOIN (" + refunded + " FULL JOIN (VALUES (1)) v (n) ON n = p.order_id) ON p.order_id = o.id WHERE o.id = 1", "1"},
			{"orders o LEFT JOIN (" + refunded + " FULL JOIN (VALUES (1)) v (n) ON n = p.order_id) ON coalesce(p.order_id, n) = o.id", "1 2 3 4 5 6"},
			{"orders o LEFT JOIN (" + refunded + " FULL JOIN (VALUES (1)) v (n) ON n = p.order_id CROSS JOIN LATERAL refund(p.order_id + 10) r) " +
				"ON coalesce(p.order_id, n) = o.id / 2", "1 2 3 4 5 6 11 12"},
			{"orders o LEFT JOIN (payments p CROSS JOIN (LATERAL refund(p.order_id) FULL JOIN (VALUES (1)) v (n) ON n = refund)) ON p.order_id = o.id / 2", "1 2"},
		} {
			c.mustRun(t, "DELETE FROM refunds")
			text := "SELECT * FROM " + test.from
			assert.ElementsMatch(t, c.mustRun(t, strings.ReplaceAll(text, "refund(", "pure.refund(")), c.mustRun(t, text), "%s %s", test.from, key)
			assert.Equal(t, test.expected, strings.Join(c.mustRun(t, "SELECT id FROM refunds ORDER BY id"), " "), "%s %s", test.from, key)
		}
	}
}
