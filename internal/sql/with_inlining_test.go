package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

func TestWithQueryIsMaterializedOnlyIfCopiesCanDiffer(t *testing.T) {
	const limited, selfJoin = "(SELECT * FROM (TABLE seats LIMIT 2) s)", " SELECT * FROM picked a JOIN picked b USING (id)"
	c := newClient(t, sql.Options{})
	require.Nil(t, c.run("CREATE TABLE seats (id int PRIMARY KEY)").err)
	for text, isMaterialized := range map[string]bool{
		limited + selfJoin:                       true,
		limited + " TABLE picked":                false,
		"NOT MATERIALIZED " + limited + selfJoin: false,
		"(SELECT * FROM seats WHERE id > (SELECT min(id) FROM seats))" + selfJoin: false,
	} {
		result := c.run("EXPLAIN WITH picked AS " + text)
		require.Nil(t, result.err)
		assert.Equal(t, isMaterialized, strings.Contains(strings.Join(result.rows, "\n"), "CTE Scan"), text)
	}
}

func TestWithQueryThatShadowsItsTableIsInlined(t *testing.T) {
	const definition = "seats AS (SELECT *, (SELECT id FROM holds WHERE seat_id = s.id ORDER BY id LIMIT 1) AS hold_id FROM "
	c := newClient(t, sql.Options{})
	require.Nil(t, c.run("CREATE TABLE seats (id int PRIMARY KEY)").err)
	require.Nil(t, c.run("CREATE TABLE holds (seat_id int, id int, PRIMARY KEY (seat_id, id))").err)
	for _, text := range []string{
		definition + "seats s) SELECT * FROM seats s WHERE",
		"source AS (TABLE seats), " + definition + "source s) SELECT * FROM seats s WHERE",
		definition + "seats s) DELETE FROM seats t USING seats s WHERE t.id = s.hold_id AND",
	} {
		result := c.run("EXPLAIN WITH " + text + " s.id IN (5, 7)")
		require.Nil(t, result.err)
		assert.NotContains(t, strings.Join(result.rows, "\n"), "Seq Scan on seats", text)
	}
}

// See journal/bugs/queries/inlined-cte-yields-different-rows.md. PostgreSQL writes such rows to disk.
func TestKnownBugMaterializedWithQueryExceedsMemory(t *testing.T) {
	const query = "WITH queued AS %s (SELECT * FROM (SELECT DISTINCT id, due FROM jobs) s) SELECT count(*) FROM queued a, queued b WHERE a.id = 1 AND b.id = 2"
	c := newJobQueue(t)
	requireCode(t, "54000", c.run(fmt.Sprintf(query, "")), query)
	assert.Equal(t, []string{"1"}, c.mustRun(t, fmt.Sprintf(query, "NOT MATERIALIZED")))
}
