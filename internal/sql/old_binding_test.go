package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql"
)

// storeAsOldDefinitions gives all definitions the form of releases up to 0.5.0. replacements holds pairs of a current and an old text.
func storeAsOldDefinitions(t *testing.T, c *client, replacements ...string) {
	replacer := strings.NewReplacer(append(replacements, `,"BindingVersion":1`, "")...)
	txn := c.begin()
	defer txn.Rollback()
	require.NoError(t, txn.LockCatalog(t.Context()))
	for id, data := range txn.GetCatalog().Objects {
		require.NoError(t, txn.WriteCatalog(t.Context(), id, []byte(replacer.Replace(string(data)))))
	}
	require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
}

// newISOSession returns a session of the database of c with the IntervalStyle iso_8601.
func newISOSession(t *testing.T, c *client) *client {
	session := c.newSession()
	session.mustRun(t, "SELECT set_config('intervalstyle', 'iso_8601', false)")
	return session
}

func TestOldDefinitionsFormatIntervalsInDefaultStyle(t *testing.T) {
	c := newClient(t, sql.Options{}, `CREATE TABLE passes (id int PRIMARY KEY, duration interval, tags text[], placeholder_1 text, placeholder_2 text,
		label text GENERATED ALWAYS AS ('for ' || placeholder_1) STORED, CHECK (id < 10 OR duration::text LIKE 'PT%'))`,
		"CREATE UNIQUE INDEX ON passes ((placeholder_1::varchar))", "CREATE UNIQUE INDEX ON passes ((placeholder_2::varchar))")
	storeAsOldDefinitions(t, c, "|| placeholder_1", "|| duration", "placeholder_1::", "duration::", "placeholder_2::", "tags::")
	iso := newISOSession(t, c)
	c.mustRun(t, "INSERT INTO passes VALUES (1, '2 hours', '{a}'), (2, '3 hours', '{b}')")
	iso.mustRun(t, "DELETE FROM passes WHERE id = 1")
	assert.Equal(t, []string{"for 04:00:00"}, iso.mustRun(t, "INSERT INTO passes VALUES (10, '4 hours') RETURNING label"))
	requireCode(t, "23505", iso.run("INSERT INTO passes VALUES (4, '3 hours')"), "the duration of row 2")
	c.mustRun(t, "INSERT INTO passes VALUES (5, '2 hours')")

	assert.Equal(t, []string{"10"}, c.mustRun(t, "SELECT id FROM passes WHERE duration::varchar = '04:00:00'"))
	assert.Equal(t, []string{"10"}, iso.mustRun(t, "SELECT id FROM passes WHERE duration::varchar = 'PT4H'"))
	assert.Empty(t, iso.mustRun(t, "SELECT id FROM passes WHERE duration::varchar = '04:00:00'"))
	assert.Empty(t, c.mustRun(t, "INSERT INTO passes (id, tags) VALUES (6, '{b}') ON CONFLICT ((tags::varchar)) DO NOTHING RETURNING id"))
	for _, session := range []*client{c, iso} {
		assert.Equal(t, []string{"10"}, session.mustRun(t, "INSERT INTO passes VALUES (7, '4 hours') ON CONFLICT ((duration::varchar)) DO UPDATE SET id = 7 RETURNING old.id"))
		c.mustRun(t, "DELETE FROM passes WHERE id = 7")
		iso.mustRun(t, "INSERT INTO passes VALUES (10, '4 hours')")
	}
}

// A routine that formats an interval is immutable for an application whose sessions all have one style.
func TestIndexedRoutineUsesIntervalStyleOfSession(t *testing.T) {
	c := newISOSession(t, newClient(t, sql.Options{}, "CREATE FUNCTION format_duration(interval) RETURNS text IMMUTABLE RETURN $1::text",
		"CREATE TABLE passes (duration interval CHECK (format_duration(duration) LIKE 'PT%'))", "CREATE UNIQUE INDEX ON passes (format_duration(duration))"))
	c.mustRun(t, "INSERT INTO passes VALUES ('2 hours')")
	assert.Equal(t, []string{"1"}, c.mustRun(t, "SELECT count(*) FROM passes WHERE format_duration(duration) = 'PT2H'"))
}

// The expected results are those of 0.5.0.
func TestOldDefinitionsKeepTheirTypesAndOverloads(t *testing.T) {
	schema := []string{
		"CREATE DOMAIN price AS numeric(10, 2)", "CREATE DOMAIN seat_list AS text[]", "CREATE TYPE pair AS (x int, y int)",
		`CREATE DOMAIN upper_code AS text COLLATE "C" CHECK (VALUE = upper(VALUE))`,
		`CREATE TABLE seats (code char(2), first_label text, second_label text, seats seat_list, start timestamp, missing int,
			is_listed bool GENERATED ALWAYS AS (code IN (first_label, second_label)) STORED,
			tier int GENERATED ALWAYS AS (CASE (1, missing) WHEN (1, NULL::int) THEN 1 ELSE 0 END) STORED)`,
		"CREATE UNIQUE INDEX ON seats ((code IN (first_label, second_label)))",
		`CREATE VIEW results AS SELECT NULLIF(start, to_timestamp(0))::text AS start, (1, missing)::pair IN ((1, NULL)::pair, (2, 2)::pair) AS is_member,
			(1, missing)::pair BETWEEN (1, NULL)::pair AND (1, NULL)::pair AS is_between, cardinality(ARRAY[seats::text[], seats::text[]]),
			(SELECT n::text FROM (SELECT 10 AS n) a JOIN (SELECT 10.00 AS n) b USING (n)) FROM seats`,
	}
	current, old := newClient(t, sql.Options{}, schema...), newClient(t, sql.Options{}, schema...)
	storeAsOldDefinitions(t, old, "seats::text[]", "seats")
	old.mustRun(t, "ALTER TABLE seats RENAME first_label TO label") // It rewrites the text.
	const insert = "INSERT INTO seats VALUES ('a', 'a ', 'x', '{A1}', '2030-01-01') RETURNING is_listed, tier"
	assert.Equal(t, []string{"f|1"}, current.mustRun(t, insert))
	assert.Equal(t, []string{"t|0"}, old.mustRun(t, insert))
	assert.Equal(t, []string{"2030-01-01 00:00:00|t|t|2|10.00"}, current.mustRun(t, "TABLE results"))
	assert.Equal(t, []string{"2030-01-01 00:00:00+00|null|null|2|10"}, old.mustRun(t, "TABLE results"))
	requireCode(t, "23514", current.run("SELECT 'é'::upper_code"), "a lower-case letter")
	assert.Equal(t, []string{"é"}, old.mustRun(t, "SELECT 'é'::upper_code"))

	// The index has its old entries, and a query does not take it for its own expression.
	requireCode(t, "23505", old.run("INSERT INTO seats VALUES ('b', 'b')"), "a second listed seat")
	assert.Equal(t, []string{"1"}, old.mustRun(t, "SELECT count(*) FROM seats WHERE (code IN (label, second_label)) = false"))
}

func TestOldViewCanBeReplacedByItsOwnQuery(t *testing.T) {
	const query = " VIEW starts AS SELECT NULLIF(start::timestamp, now()) FROM shows"
	c := newClient(t, sql.Options{}, "CREATE TABLE shows AS SELECT date '2030-01-01' AS start", "CREATE"+strings.Replace(query, "timestamp", "timestamptz", 1))
	storeAsOldDefinitions(t, c, "start::timestamptz", "start::timestamp")
	requireCode(t, "42P16", c.run("CREATE OR REPLACE VIEW starts AS SELECT start::timestamp AS nullif FROM shows"), "another type under both rules")
	c.mustRun(t, "CREATE OR REPLACE"+query)
	assert.Equal(t, []string{"2030-01-01 00:00:00+00"}, c.mustRun(t, "TABLE starts"))
}

func TestOldViewKeepsBaseTypeOfComputedDomainColumn(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE DOMAIN positive AS int", "CREATE VIEW amounts AS SELECT 1 AS amount")
	const replace = "CREATE OR REPLACE VIEW amounts AS SELECT 2::positive AS amount, 3 AS added"
	requireCode(t, "42P16", c.run(replace), "a current view")
	storeAsOldDefinitions(t, c)
	c.mustRun(t, replace)
	assert.Equal(t, []string{"2|3"}, c.mustRun(t, "TABLE amounts"))
}

func TestColumnCanBeAppendedToOldView(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE DOMAIN amount AS numeric(6, 2)", "CREATE TABLE seats (id int, price amount)", "INSERT INTO seats VALUES (1, 2.5)",
		"CREATE VIEW prices AS SELECT NULLIF(price, 0)::numeric(6, 2) AS price FROM seats")
	const replace = "CREATE OR REPLACE VIEW prices AS SELECT NULLIF(price, 0) AS price, id"
	requireCode(t, "42P16", c.run(replace+" FROM seats"), "a current view")
	storeAsOldDefinitions(t, c, "0)::numeric(6, 2)", "0)")
	requireCode(t, "42P16", c.run("CREATE OR REPLACE VIEW prices AS SELECT price / 3 AS price FROM seats"), "a value that the column would round")
	c.mustRun(t, replace+" FROM seats")
	c.mustRun(t, replace+" FROM seats")
	c.mustRun(t, replace+", 3 AS tier FROM seats")
	assert.Equal(t, []string{"2.50|1|3"}, c.mustRun(t, "TABLE prices"))
}

func TestConflictTargetMatchesOldIndexWithSameText(t *testing.T) {
	const list = "code IN (first_label, second_label)"
	for _, target := range []string{"(id) WHERE " + list, "(id, (" + list + "))"} {
		c := newClient(t, sql.Options{}, "CREATE DOMAIN seat_list AS text[]",
			"CREATE TABLE codes (id int, code char(2), first_label text, second_label varchar(10), seats seat_list)", "CREATE UNIQUE INDEX ON codes "+target,
			"CREATE UNIQUE INDEX ON codes ((ARRAY[seats::text[]]))") // The current rules refuse it without the cast.
		storeAsOldDefinitions(t, c, "seats::text[]", "seats")
		const insert = "INSERT INTO codes VALUES (1, 'a', 'a', 'b') ON CONFLICT "
		assert.Equal(t, []string{"1"}, c.mustRun(t, insert+target+" DO NOTHING RETURNING id"), target)
		assert.Equal(t, []string{"2"}, c.mustRun(t, insert+target+" DO UPDATE SET id = 2 RETURNING id"), target)
		requireCode(t, "42P10", c.run(insert+"(id) WHERE code IN (first_label, 'x') DO NOTHING"), "another predicate")
	}
}

func TestOldDefinitionsKeepTheirConversions(t *testing.T) {
	const query = `SELECT '{abcd}'::text::code[]::text AS codes, '{abcd}'::code[]::text AS literal`
	const fieldQuery = `SELECT url::text FROM json_to_record('{"url": "a\/b"}') AS fields (url json)
		UNION ALL SELECT url::text FROM json_to_recordset('[{"url": "a\/b"}]') AS fields (url json)`
	c := newClient(t, sql.Options{}, "CREATE DOMAIN code AS varchar(3)", "CREATE VIEW codes AS "+strings.ReplaceAll(query, "abcd", "ab_"), "CREATE VIEW urls AS "+fieldQuery)
	c.mustRun(t, "CREATE TYPE pair AS (a int, b int)")
	c.mustRun(t, "CREATE FUNCTION replace_fields(r record) RETURNS text LANGUAGE plpgsql AS 'BEGIN SELECT 1.5, 2 INTO r; RETURN r::text; END'")
	c.mustRun(t, "CREATE VIEW replaced AS SELECT replace_fields(ROW(1, 2)::pair)")
	storeAsOldDefinitions(t, c, "ab_", "abcd")
	assert.Equal(t, []string{"(1.5,2)"}, c.mustRun(t, "TABLE replaced"))
	assert.Equal(t, []string{"{abc}|{abc}"}, c.mustRun(t, "TABLE codes"))
	requireCode(t, "22001", c.run(query), query)
	assert.Equal(t, []string{`"a\/b"`, `"a\/b"`}, c.mustRun(t, "TABLE urls"))
	assert.Equal(t, []string{`"a/b"`, `"a/b"`}, c.mustRun(t, fieldQuery))
}
