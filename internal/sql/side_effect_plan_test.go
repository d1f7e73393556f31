package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestPlansWithSideEffectsReadFewRows(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE jobs (id int PRIMARY KEY, priority int, due int)", "CREATE INDEX ON jobs (priority)",
		"INSERT INTO jobs SELECT n, n / 4, -n FROM generate_series(0, 4999) n", "CREATE TABLE calls (number serial PRIMARY KEY, argument int)",
		"CREATE FUNCTION claim(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls (argument) VALUES ($1) RETURNING argument'", "ANALYZE")
	for _, test := range []struct{ text, rows, calls string }{
		{"SELECT min(id), max(id) FROM jobs WHERE id > (SELECT claim(7)) AND now() > '2000-01-01'", "8|4999", "7"},
		{"SELECT min(id) FROM jobs WHERE id > (SELECT claim(7)) AND now() < '2000-01-01'", "null", ""},
		{"SELECT count(*) FROM jobs WHERE id > (SELECT claim(7)) AND now() < '2000-01-01'", "0", ""},
	} {
		c.mustRun(t, "DELETE FROM calls")
		assert.Equal(t, test.rows, strings.Join(c.mustRun(t, test.text), " "), test.text)
		assert.Equal(t, test.calls, strings.Join(c.mustRun(t, "SELECT argument FROM calls ORDER BY number"), " "), test.text)
		assert.Less(t, c.recordCalls(t, test.text).countRows(), 500, test.text)
	}
}

func TestImpliedEqualityPrecedesCallsInOuterJoin(t *testing.T) {
	const refunds = "(payments p CROSS JOIN LATERAL refund(p.id))"
	for _, key := range []string{"", "PRIMARY KEY"} {
		c := newClient(t, sql.Options{}, "CREATE TABLE orders (id int "+key+")", "INSERT INTO orders SELECT generate_series(1, 5)",
			"CREATE TABLE payments AS SELECT generate_series(1, 4) AS id", "CREATE TABLE refunds (id int)",
			"CREATE FUNCTION refund(int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING id'")
		for _, from := range []string{
			"orders o LEFT JOIN " + refunds + " ON p.id = o.id WHERE o.id = %d",
			refunds + " RIGHT JOIN orders o ON p.id = o.id WHERE o.id = %d",
			"(SELECT * FROM orders WHERE id = %d) o LEFT JOIN " + refunds + " USING (id)",
			"orders o LEFT JOIN (SELECT id, refund(id) FROM payments) p USING (id) WHERE o.id = %d",
			"orders o CROSS JOIN LATERAL pg_sleep(o.id * 0) s LEFT JOIN " + refunds + " ON p.id = o.id AND s::text = '' WHERE o.id = %d",
		} {
			assert.Equal(t, []string{"2|2"}, c.mustRun(t, fmt.Sprintf("SELECT o.id, p.id FROM "+from, 2)), from)
			assert.Equal(t, []string{"5|null"}, c.mustRun(t, fmt.Sprintf("SELECT o.id, p.id FROM "+from, 5)), from)
			assert.Equal(t, []string{"2"}, c.mustRun(t, "DELETE FROM refunds RETURNING id"), "key=%q: %s", key, from)
		}
	}
}
