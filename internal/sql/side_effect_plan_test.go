package sql_test

import (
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
