package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

// These tests are expected to fail: each passes while its bug shows. See journal/bug-remaining-sql-differences.md.

// assertKnownDifference checks the outcome of the last of statements: its only row, or its SQLSTATE.
func assertKnownDifference(t *testing.T, symptom, expectedOfPostgres string, statements ...string) {
	assertOutcome := func(t *testing.T, db database, expected string) {
		var result outcome
		for _, statement := range statements {
			assert.Nil(t, result.err, "before %s", statement)
			result = db.run(statement)
		}
		if result.err != nil {
			result.rows = []string{result.err.Code}
		}
		assert.Equal(t, []string{expected}, result.rows)
	}
	assertOutcome(t, newClient(t, sql.Options{}), symptom)
	t.Run("postgres", func(t *testing.T) { assertOutcome(t, connectPostgres(t), expectedOfPostgres) })
}

func TestKnownBugLazyEmptyGroupCapturesNull(t *testing.T) {
	assertKnownDifference(t, "{NULL}", `{""}`, "SELECT regexp_match('a', '(^)??')")
}

func TestKnownBugMalformedTimestampIsAccepted(t *testing.T) {
	assertKnownDifference(t, "2003-04-12 08:05:06+00", "22007", "SELECT '2003-04-12 04:05:06T America/New_York'::timestamptz")
}

func TestKnownBugNoActionCheckFollowsAllCascades(t *testing.T) {
	assertKnownDifference(t, "1", "23503",
		"CREATE TABLE shows (id int PRIMARY KEY)",
		"CREATE TABLE seats (show_id int REFERENCES shows, section_id int)",
		"CREATE TABLE sections (id int PRIMARY KEY REFERENCES shows ON DELETE CASCADE)",
		"ALTER TABLE seats ADD FOREIGN KEY (section_id) REFERENCES sections ON DELETE CASCADE",
		"INSERT INTO shows VALUES (1)", "INSERT INTO sections VALUES (1)", "INSERT INTO seats VALUES (1, 1)",
		"DELETE FROM shows RETURNING id")
}

func TestKnownBugUpdateFromEvaluatesAssignmentOncePerTarget(t *testing.T) {
	assertKnownDifference(t, "1", "3",
		"CREATE TABLE seats AS SELECT 0 AS number", "CREATE SEQUENCE numbers",
		"UPDATE seats SET number = nextval('numbers') FROM generate_series(1, 3)",
		"SELECT currval('numbers')")
}

func TestKnownBugRowVariableHasNullInAddedColumn(t *testing.T) {
	assertKnownDifference(t, nullText, "42703",
		"CREATE TABLE seats AS SELECT 1 AS id",
		`CREATE FUNCTION add_price() RETURNS int LANGUAGE plpgsql AS $$ DECLARE seat seats; BEGIN
			SELECT * INTO seat FROM seats; ALTER TABLE seats ADD price int DEFAULT 7; RETURN seat.price; END $$`,
		"SELECT add_price()")
}

func TestKnownBugIndexDefinitionOmitsCollation(t *testing.T) {
	assertKnownDifference(t, "(name)", `(name COLLATE "C")`,
		"CREATE TABLE shows (name text)", `CREATE INDEX by_name ON shows (name COLLATE "C")`,
		"SELECT split_part(pg_get_indexdef('by_name'::regclass), 'btree ', 2)")
}

func TestKnownBugUnchangedValueSkipsUnvalidatedDomainCheck(t *testing.T) {
	assertKnownDifference(t, "-1", "23514",
		"CREATE DOMAIN amount AS int", "CREATE TABLE seats (price amount)", "INSERT INTO seats VALUES (-1)",
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
		"UPDATE seats SET price = -1 RETURNING price")
}

func TestKnownBugTriggerConditionWithStarAllowsDropColumn(t *testing.T) {
	assertKnownDifference(t, "", "2BP01",
		"CREATE TABLE seats (id int, price int)",
		"CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
		"CREATE TRIGGER changed BEFORE UPDATE ON seats FOR EACH ROW WHEN (ROW(new.*) IS DISTINCT FROM ROW(old.*)) EXECUTE FUNCTION keep_row()",
		"CREATE FUNCTION drop_price() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER TABLE seats DROP price; END'",
		"SELECT drop_price()")
}

func TestKnownBugIndexOnComputedZoneAbbreviationMissesRows(t *testing.T) {
	assertKnownDifference(t, "0", "1",
		"SELECT set_config('timezone', 'Asia/Kolkata', false)",
		"CREATE FUNCTION convert_time(start timestamptz, zone text) RETURNS timestamp IMMUTABLE RETURN start AT TIME ZONE zone",
		"CREATE TABLE shows (start timestamptz, zone text)", "CREATE INDEX ON shows (convert_time(start, zone))",
		"INSERT INTO shows VALUES ('2027-01-14 19:30', 'IST')",
		"SELECT count(*) FROM shows WHERE convert_time(start, zone) = '2027-01-14 19:30'")
}

func TestKnownBugRollbackUndoesSetval(t *testing.T) {
	assertKnownDifference(t, "1", "101", "CREATE SEQUENCE numbers",
		"DO $$ BEGIN PERFORM setval('numbers', 100); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN NULL; END $$", "SELECT nextval('numbers')")
}

func TestKnownBugUpdateSeesWriteOfTriggerOfWithQuery(t *testing.T) {
	assertKnownDifference(t, "11", "27000",
		"CREATE TABLE shows (id int PRIMARY KEY, version int)", "INSERT INTO shows VALUES (1, 0)", "CREATE TABLE tickets AS SELECT 1 AS id",
		"CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE shows SET version = version + 1; RETURN old; END'",
		"CREATE TRIGGER increment BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION increment_version()",
		`WITH deleted AS (DELETE FROM tickets RETURNING 1)
			UPDATE shows SET version = version + 10 WHERE id = 1 AND (SELECT count(*) FROM deleted) > 0 RETURNING version`)
}
