package sql_test

import "testing"

// These tests are expected to fail: each passes while its bug shows.

// See journal/bugs/types/routine-argument-loses-collation.md.
func TestKnownBugRoutineArgumentLosesCollation(t *testing.T) {
	assertKnownDifference(t, "É", "é", "CREATE FUNCTION to_upper(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1)'", `SELECT to_upper('é' COLLATE "C")`)
}

// For the following three, see journal/bugs/types/stored-value-fails-unvalidated-domain-check.md.
func TestKnownBugStoredVariableMustPassUnvalidatedDomainCheck(t *testing.T) {
	assertKnownDifference(t, "23514", "-1", "CREATE DOMAIN amount AS int", "CREATE TABLE seats (price amount)", "INSERT INTO seats VALUES (-1)",
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
		"CREATE FUNCTION add_seat(amount) RETURNS amount LANGUAGE sql AS 'INSERT INTO seats VALUES ($1) RETURNING price'", "SELECT add_seat(price) FROM seats")
}

func TestKnownBugResultMustPassUnvalidatedDomainCheck(t *testing.T) {
	assertKnownDifference(t, "23514", "-1", "CREATE DOMAIN amount AS int", "CREATE TABLE seats (price amount)", "INSERT INTO seats VALUES (-1)",
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
		"CREATE FUNCTION get_price(amount) RETURNS amount RETURN $1", "SELECT get_price(price) FROM seats")
}

func TestKnownBugAssignmentInTriggerMustPassUnvalidatedDomainCheck(t *testing.T) {
	assertKnownDifference(t, "23514", "-1", "CREATE DOMAIN amount AS int", "CREATE TABLE seats (id int, price amount)", "INSERT INTO seats VALUES (1, -1)",
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
		"CREATE FUNCTION copy_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price := NEW.price; RETURN NEW; END'",
		"CREATE TRIGGER copy_price BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION copy_price()", "UPDATE seats SET id = 2 RETURNING price")
}

// See journal/bugs/types/citext-ignores-case-outside-search-path.md.
func TestKnownBugCitextIgnoresCaseOutsideSearchPath(t *testing.T) {
	assertKnownDifference(t, "1|t", "0|f", "CREATE EXTENSION citext", "CREATE TABLE words AS SELECT 'a'::citext AS word",
		"SELECT set_config('search_path', '', false)", "SELECT strpos('A', word), word = 'A' FROM public.words")
}

// See journal/bugs/dump/dump-omits-schema-of-citext-regtype.md.
func TestKnownBugRegtypeValueOfCitextLacksSchema(t *testing.T) {
	assertKnownDifference(t, "citext", "public.citext", "CREATE EXTENSION citext", "CREATE TABLE fields AS SELECT 'citext'::regtype AS kind",
		"SELECT set_config('search_path', '', false)", "SELECT kind FROM public.fields")
}

// See journal/bugs/dump/dump-omits-schema-of-citext-regtype.md.
func TestKnownBugCitextNameUnderDefaultPathLacksSchema(t *testing.T) {
	assertKnownDifference(t, "citext|'citext'::regtype", "extensions.citext|'extensions.citext'::regtype",
		"CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", "CREATE TABLE fields (kind regtype DEFAULT 'extensions.citext')",
		"SELECT pg_typeof('a'::extensions.citext), pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'fields'::regclass")
}
