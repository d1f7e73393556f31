package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

// The reference states these differences from PostgreSQL. See journal/bugs/queries/remaining-sql-differences.md.

func TestVolatileOutputIsCalledOnceForEachRowOfSet(t *testing.T) {
	assertKnownDifference(t, "2", "3", "CREATE SEQUENCE numbers", "SELECT nextval('numbers'), generate_series(1, 1)", "SELECT nextval('numbers')")
}

// The result of PostgreSQL depends on its join method. Spate's is that of a hash join.
func TestLockReturnsRowChangedByEnclosingUpdate(t *testing.T) {
	statements := []string{
		"CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats SELECT generate_series(1, 1000), 0", "ANALYZE seats",
		"UPDATE seats SET price = 1 FROM (SELECT * FROM seats WHERE id <= 2 FOR UPDATE) previous WHERE seats.id = previous.id + 1",
		"SELECT sum(price) FROM seats",
	}
	assertKnownDifference(t, "2", "1", statements...)
	assertKnownDifference(t, "2", "2", append([]string{"SELECT set_config('enable_nestloop', 'off', false)"}, statements...)...)
}

func TestUnreadModifyingQueriesRunFirstToLast(t *testing.T) {
	assertKnownDifference(t, "1", "0", "CREATE TABLE holds AS SELECT 1 AS quantity",
		"WITH a AS (UPDATE holds SET quantity = 0), b AS (DELETE FROM holds) SELECT 1", "SELECT count(*) FROM holds")
}

func TestStableSortKeyIsComputedAgainFromLockedRow(t *testing.T) {
	assertKnownDifference(t, "2", "1", "CREATE TABLE seats AS SELECT 1 AS id", "CREATE SEQUENCE calls",
		"CREATE FUNCTION count_call(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN RETURN nextval('calls'); END$$",
		"SELECT count_call(id) FROM seats ORDER BY count_call(id) FOR UPDATE", "SELECT currval('calls')")
}

func TestConflictTargetIgnoresVariable(t *testing.T) {
	assertKnownDifference(t, "1", "42702", "CREATE TABLE seats (id int PRIMARY KEY)",
		"CREATE FUNCTION add_seat(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO seats VALUES (id) ON CONFLICT (id) DO NOTHING; RETURN id; END'", "SELECT add_seat(1)")
}

func TestRunningLoopReadsAllRowsOfDroppedIndex(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats SELECT n, -n FROM generate_series(1, 5000) n",
		"CREATE INDEX prices ON seats (price)", `CREATE FUNCTION count_seats() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN
		FOR r IN SELECT concat(price) FROM seats ORDER BY price LOOP
			n := n + 1;
			IF n = 1 THEN DROP INDEX prices; UPDATE seats SET price = 0; END IF;
		END LOOP; RETURN n; END $$`)
	assert.Contains(t, c.mustRun(t, "EXPLAIN SELECT concat(price) FROM seats ORDER BY price")[0], "prices")
	assert.Equal(t, []string{"5000"}, c.mustRun(t, "SELECT count_seats()"))
}

func TestOldViewsKeepWeakerRulesOfGrouping(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats AS SELECT 1 AS id",
		"CREATE VIEW totals AS SELECT n + 5555 AS n, count(*) FROM (SELECT 8 AS n) s GROUP BY n + 5555",
		"CREATE VIEW texts AS SELECT s::text AS whole FROM (SELECT 7777 AS n) s GROUP BY s::text",
		"CREATE VIEW fields AS SELECT length(coalesce(s)::text) AS n FROM (SELECT 8 AS n) s")
	storeAsOldDefinitions(t, c, "GROUP BY n + 5555", "", "GROUP BY s::text", "GROUP BY n", "length(COALESCE(s)::text)", "(COALESCE(s)).n")
	c.mustRun(t, "ALTER TABLE seats RENAME TO chairs")
	assert.Equal(t, []string{"5563|1|(7777)|8"}, c.mustRun(t, "SELECT * FROM totals, texts, fields"))
	assert.NotContains(t, c.mustRun(t, "SELECT pg_get_viewdef('totals')")[0], "GROUP BY")
}

func TestAbbreviationWithOneOffsetIsNoZoneWithSummerTime(t *testing.T) {
	assertKnownDifference(t, "2026-10-25 23:30:00+00", "2026-10-26 00:30:00+00", "SELECT set_config('timezone', 'Europe/London', false)",
		"SELECT date_add(timestamptz '2026-10-25 00:30', '1 day', 'BST')::text")
}
