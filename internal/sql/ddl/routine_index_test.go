package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChangeOfRoutineRebuildsIndex(t *testing.T) {
	for _, change := range []string{
		"CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE RETURN -$1",
		"CREATE OR REPLACE FUNCTION get_sign(int DEFAULT NULL) RETURNS int IMMUTABLE RETURN -1",
		"CREATE OR REPLACE FUNCTION get_sign(int DEFAULT -1) RETURNS int IMMUTABLE RETURN coalesce($1, 1)",
		"ALTER FUNCTION get_sign STRICT", "ALTER FUNCTION get_key SET search_path = other",
	} {
		session := newTestSession(t, "CREATE FUNCTION get_sign(int DEFAULT NULL) RETURNS int IMMUTABLE RETURN coalesce($1, 1)",
			"CREATE SCHEMA other", "CREATE FUNCTION other.get_sign() RETURNS int IMMUTABLE RETURN -1",
			"CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * coalesce(get_sign(), -1); END'",
			"CREATE TABLE seats AS SELECT generate_series(1, 9) AS id", "CREATE UNIQUE INDEX ON seats (get_key(id))", change)
		assert.Equal(t, []string{"5"}, session.mustRun(t, "SELECT id FROM seats WHERE get_key(id) = -5"), change)
		assert.Equal(t, []string{"INSERT 0 1"}, session.run("INSERT INTO seats VALUES (-5)", ""), change)
		assert.Equal(t, "error 23505", session.run("INSERT INTO seats VALUES (5)", "")[0], change)
	}
}

func TestReplacementOfIndexedRoutineIsRefused(t *testing.T) {
	const replace = "CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE RETURN "
	session := newTestSession(t, replace+"$1", "CREATE TABLE seats AS SELECT generate_series(1, 9) AS id", "CREATE UNIQUE INDEX ON seats (get_key(id))",
		"CREATE ROLE author", "GRANT CREATE ON SCHEMA public TO author", "GRANT SELECT ON seats TO author", "ALTER FUNCTION get_key OWNER TO author")
	assert.Equal(t, "error 23505", session.run(replace+"$1 / 2", "")[0])
	assert.Equal(t, "error 22012", session.run(replace+"$1 / ($1 - 9)", "")[0])
	session.mustRun(t, "SET ROLE author", replace+"$1")
	assert.Equal(t, "error 42501", session.run(replace+"-$1", "")[0], "the rebuild would run the new body as the owner of the table")
	assert.Equal(t, []string{"5"}, session.mustRun(t, "SELECT id FROM seats WHERE get_key(id) = 5"))
}

func TestChangeOfDomainRebuildsIndexOnRoutineWithHandler(t *testing.T) {
	const addCheck = "ALTER DOMAIN amount ADD CHECK (VALUE > 0)"
	session := newTestSession(t, "CREATE DOMAIN amount AS int", "CREATE TABLE seats AS SELECT 1 AS number, -1 AS price",
		"CREATE FUNCTION is_amount(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM $1::amount; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; END'",
		"CREATE FUNCTION invert(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1 / $1::amount; EXCEPTION WHEN division_by_zero THEN RETURN 0; END'",
		"CREATE UNIQUE INDEX ON seats (number) WHERE is_amount(price)", "CREATE INDEX inverses ON seats (invert(price))")
	assert.Equal(t, "error 23514", session.run(addCheck, "")[0], "the row could not be deleted afterwards")
	session.mustRun(t, "DROP INDEX inverses", addCheck, "DELETE FROM seats", "INSERT INTO seats VALUES (1, 5)")
}
