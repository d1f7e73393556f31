package sql_test

import (
	"path/filepath"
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

func TestMaterializedWithQuerySpills(t *testing.T) {
	c := newJobQueueWithDirectories(t, []string{t.TempDir()})
	inMemory := openClient(t, c.db, sql.Options{})
	for _, query := range []string{
		"WITH queued AS (SELECT * FROM (SELECT DISTINCT id, due FROM jobs) s) SELECT count(*) FROM queued a, queued b WHERE a.id = 1 AND b.id = 2",
		// The inner reader moves the rows to the file while the outer one is among them.
		"WITH queued AS MATERIALIZED (TABLE jobs) SELECT id, (SELECT due FROM queued b WHERE b.id >= 4 * a.id LIMIT 1) FROM queued a WHERE id % 1000 = 500 LIMIT 7",
		"WITH queued AS MATERIALIZED (SELECT FROM jobs, generate_series(1, 10)) SELECT count(*) FROM queued",
		`WITH queued AS MATERIALIZED (SELECT j, ROW(id, ROW('a'::char(3), NULL)) AS nested, array_fill(id, '{2,1}', '{0,-3}') AS matrix, '{}'::int[] AS empty,
			-id * 1e30 / 7 AS large, id / 8.0 AS small, '{NaN,-Infinity}'::numeric[] AS special, -0.0::float8 * id AS zero, id * interval '-1 mon 1 day -1 s' AS span,
			repeat('é', id % 3) AS label, jsonb_build_array(id) AS document, id % 2 = 0 AS is_even, CASE WHEN id = 9 THEN repeat('x', 100000) END AS wide
			FROM jobs j WHERE id < 3000) SELECT *, to_json(nested) FROM queued`,
	} {
		assert.Equal(t, inMemory.mustRun(t, query), c.mustRun(t, query), query)
	}
	assert.Equal(t, []string{"200010000"}, c.mustRun(t, "WITH deleted AS (DELETE FROM jobs RETURNING *) SELECT sum(id) FROM deleted"))
}

func TestWithQueryThatCannotSpillExceedsMemory(t *testing.T) {
	const endless = "WITH RECURSIVE numbers (n) AS MATERIALIZED (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT count(*) FROM numbers"
	requireCode(t, "54000", newJobQueueWithDirectories(t, []string{t.TempDir()}).run(endless), endless)
	const wide = "WITH queued AS MATERIALIZED (SELECT repeat(id::text, 100) FROM jobs) SELECT count(*) FROM queued"
	requireCode(t, "54000", newJobQueueWithDirectories(t, []string{filepath.Join(t.TempDir(), "missing")}).run(wide), wide)
}
