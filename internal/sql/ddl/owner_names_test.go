package ddl_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/catalog"
)

// The role shop owns no table. shop.overwrite succeeds only with the privileges of the superuser, who owns the others.
var ownerNamesSchema = []string{
	"CREATE ROLE shop", "CREATE SCHEMA shop AUTHORIZATION shop", "GRANT CREATE ON SCHEMA public TO shop",
	"CREATE TABLE secrets AS SELECT 'private' AS body", "CREATE TABLE codes AS SELECT 'a' AS code", "CREATE DOMAIN address AS text",
	"CREATE SCHEMA helpers", "GRANT USAGE ON SCHEMA helpers TO shop", "CREATE FUNCTION helpers.trim_key(text) RETURNS text IMMUTABLE RETURN btrim($1)",
	`CREATE FUNCTION email_key(email varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
		'BEGIN PERFORM code FROM codes; RETURN trim_key(lower(email))::address; END'`,
	"SELECT set_config('search_path', 'public, helpers', false)",
	"SET ROLE shop", "CREATE TYPE shop.state AS ENUM ('free')",
	"CREATE FUNCTION shop.overwrite() RETURNS text LANGUAGE sql AS $$UPDATE public.secrets SET body = 'overwritten' RETURNING body$$",
	"SELECT set_config('role', 'none', false)",
	"CREATE TABLE orders (id int PRIMARY KEY)", "GRANT SELECT, UPDATE, DELETE ON orders TO shop", "INSERT INTO orders VALUES (1)",
	"CREATE TABLE tickets (state shop.state PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE, email varchar)",
	"INSERT INTO tickets VALUES ('free', 1, 'A')",
}

// shadowingObjects each take over a name in email_key.
var shadowingObjects = map[string]string{
	"function":         "CREATE FUNCTION shop.lower(varchar) RETURNS text RETURN shop.overwrite()",
	"overload":         "CREATE FUNCTION public.lower(varchar) RETURNS text RETURN shop.overwrite()",
	"helper":           "CREATE FUNCTION public.trim_key(text) RETURNS text RETURN shop.overwrite()",
	"view":             "CREATE VIEW shop.codes AS SELECT shop.overwrite() AS code",
	"temporary view":   "CREATE TEMPORARY VIEW codes AS SELECT shop.overwrite() AS code",
	"domain":           "CREATE DOMAIN shop.address AS text CHECK (shop.overwrite() <> '')",
	"temporary domain": "CREATE DOMAIN pg_temp.address AS text CHECK (shop.overwrite() <> '')",
}

func TestCodeThatRunsAsOwnerResolvesNoObjectOfAnotherRole(t *testing.T) {
	const index, deleteOrder = "CREATE INDEX ON tickets (email_key(email))", "DELETE FROM orders"
	trigger := []string{
		"CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM email_key(OLD.email); RETURN OLD; END'",
		"CREATE TRIGGER audit AFTER DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION audit()",
	}
	for name, test := range map[string]struct {
		setup     []string
		statement string
	}{
		"cascaded delete": {[]string{index}, deleteOrder},
		"cascaded update": {[]string{"ALTER TABLE tickets ADD CHECK (email_key(email) <> order_id::text)"}, "UPDATE orders SET id = 2"},
		"trigger":         {trigger, deleteOrder},
		"rewrite":         {[]string{index}, "DROP TYPE shop.state CASCADE"},
		"definer":         {[]string{index, "CREATE PROCEDURE purge() SECURITY DEFINER BEGIN ATOMIC DELETE FROM tickets; END"}, "CALL purge()"},
	} {
		for kind, shadow := range shadowingObjects {
			t.Run(name+"/"+kind, func(t *testing.T) {
				session := newTestSession(t, slices.Concat(ownerNamesSchema, test.setup)...)
				session.mustRun(t, "SET ROLE shop", "SELECT set_config('search_path', 'shop, pg_catalog, public, helpers', false)")
				runAndRollBack(t, session, test.statement)
				session.mustRun(t, shadow)
				requireNameDenial(t, session, test.statement)
				assert.Equal(t, []string{"private"}, session.mustRun(t, "SELECT set_config('role', 'none', false)", "TABLE public.secrets"))
			})
		}
	}
}

func TestCallerSelectsNoRoutineOfOwnerInSchemaThatItMayNotUse(t *testing.T) {
	session := newTestSession(t, append(slices.Clone(ownerNamesSchema), "CREATE INDEX ON tickets (email_key(email))",
		"CREATE SCHEMA admin", "CREATE FUNCTION admin.trim_key(text) RETURNS text RETURN shop.overwrite()", "SET ROLE shop",
		"CREATE PROCEDURE shop.purge() LANGUAGE sql SET search_path = admin, public, helpers AS 'DELETE FROM orders'")...)
	requireNameDenial(t, session, "CALL shop.purge()")
	session.mustRun(t, "SELECT set_config('search_path', 'admin, public, helpers', false)")
	requireNameDenial(t, session, "DELETE FROM orders")
}

func requireNameDenial(t *testing.T, session *spateSession, statement string) {
	outcome := session.run(statement, "")
	require.Equal(t, "error 42501", outcome[0])
	require.Contains(t, outcome[1], "in code that runs as role")
}

func TestIndexedRoutineRunsNoOverloadOfAnotherRoleAsOwner(t *testing.T) {
	for _, body := range []string{
		"AS 'BEGIN RETURN public.fold($1); END'", "SET search_path = public, pg_temp AS 'BEGIN RETURN lower($1); END'",
		"AS 'BEGIN RETURN lower($1); EXCEPTION WHEN others THEN RETURN NULL; END'",
	} {
		session := newTestSession(t, append(slices.Clone(ownerNamesSchema), "CREATE FUNCTION fold(text) RETURNS text RETURN $1",
			"CREATE FUNCTION get_key(varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql "+body, "CREATE INDEX ON tickets (get_key(email))", "GRANT SELECT ON tickets TO shop",
			"SET ROLE shop", shadowingObjects["overload"], "CREATE FUNCTION public.fold(varchar) RETURNS text RETURN shop.overwrite()")...)
		requireNameDenial(t, session, "DELETE FROM orders")
		session.run("SELECT count(*) FROM tickets WHERE get_key(email) IS NOT NULL", "")
		assert.Equal(t, []string{"private"}, session.mustRun(t, "SELECT set_config('role', 'none', false)", "TABLE secrets"))
	}
}

func TestCodeOfAnotherRoleInSessionOfOwnerIsLimited(t *testing.T) {
	for _, routine := range []string{
		"SET search_path = shop, public, helpers AS $$BEGIN", "AS $$BEGIN PERFORM set_config('search_path', 'shop, public, helpers', true);",
	} {
		session := newTestSession(t, append(slices.Clone(ownerNamesSchema), "CREATE INDEX ON tickets (email_key(email))", "SET ROLE shop", shadowingObjects["function"],
			"CREATE PROCEDURE shop.purge() SECURITY DEFINER LANGUAGE plpgsql "+routine+" DELETE FROM public.orders; END$$", "SELECT set_config('role', 'none', false)")...)
		requireNameDenial(t, session, "CALL shop.purge()")
	}
}

func TestTriggerOfCascadeUsesPlainObjectsOfOtherRoles(t *testing.T) {
	session := newTestSession(t, append(slices.Clone(ownerNamesSchema), "GRANT CREATE ON DATABASE spate TO shop",
		`CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log SELECT name::citext FROM context; RETURN OLD; END'`,
		"CREATE TRIGGER audit BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION audit()",
		"SET ROLE shop", "CREATE EXTENSION citext", "CREATE TABLE log (name text)", "CREATE TEMPORARY TABLE context AS SELECT 'ann' AS name")...)
	assert.Equal(t, []string{"ann"}, session.mustRun(t, "BEGIN", "DELETE FROM orders", "TABLE log"))
	session.mustRun(t, "ROLLBACK", "ALTER TABLE log ADD CHECK (shop.overwrite() <> '')")
	requireNameDenial(t, session, "DELETE FROM orders")
}

func TestIndexKeyDoesNotDependOnWriter(t *testing.T) {
	session := newTestSession(t, append(slices.Clone(ownerNamesSchema), "CREATE ROLE tenant", "CREATE FUNCTION public.trim_key(text) RETURNS text RETURN upper($1)",
		"ALTER FUNCTION public.trim_key OWNER TO tenant", "CREATE UNIQUE INDEX ON tickets (email_key(email))", "SET ROLE shop")...)
	requireNameDenial(t, session, "DELETE FROM orders")
	session.mustRun(t, "SELECT set_config('role', 'none', false)", "DROP FUNCTION helpers.trim_key", "ALTER FUNCTION email_key SET search_path = public",
		"SET ROLE shop", "DELETE FROM orders", "SELECT set_config('role', 'none', false)", "INSERT INTO tickets VALUES ('free', NULL, 'a')")
}

func TestRoutineWithSearchPathReachesObjectsOfOtherRoles(t *testing.T) {
	session := newTestSession(t, append(slices.Clone(ownerNamesSchema),
		"CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql SET search_path = shop AS 'BEGIN INSERT INTO log VALUES (1); RETURN OLD; END'",
		"CREATE TRIGGER audit BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION audit()",
		"SET ROLE shop", "CREATE TABLE shop.log (id int)", "ALTER TABLE shop.log ADD CHECK (id > 0)")...)
	assert.Equal(t, []string{"DELETE 1"}, runAndRollBack(t, session, "DELETE FROM orders"))
	session.mustRun(t, "CREATE TEMPORARY TABLE log (id int CHECK (shop.overwrite() <> ''))")
	requireNameDenial(t, session, "DELETE FROM orders")
}

func TestUpgradeResolvesNoObjectOfAnotherRole(t *testing.T) {
	for _, kind := range []string{"overload", "helper"} {
		session := newTestSession(t, append(slices.Clone(ownerNamesSchema), "CREATE INDEX ON tickets (email_key(email))", "SET ROLE shop", shadowingObjects[kind])...)
		storeInVersion(t, session, "'tickets'::regclass", 3, func(*catalog.Table) {})
		session.mustRun(t, "SELECT set_config('role', 'none', false)")
		assert.Equal(t, []string{"private|t"}, session.mustRun(t, "SELECT body, bool_and(indisvalid) FROM secrets, pg_index GROUP BY 1"), kind)
	}
}

func TestTriggerOfCascadeRunsNoDefinitionOfCallersTable(t *testing.T) {
	const onTruncate = "CREATE TRIGGER on_truncate BEFORE TRUNCATE ON %s EXECUTE FUNCTION shop.on_truncate()"
	const addDomain = "CREATE DOMAIN shop.checked AS text CHECK (VALUE IS NULL OR shop.overwrite() <> ''); ALTER TABLE codes ADD note shop.checked"
	for _, test := range []struct{ statement, shadow string }{
		{"TRUNCATE codes", fmt.Sprintf(onTruncate, "codes")},
		{"TRUNCATE codes CASCADE", "CREATE TABLE shop.notes (code text REFERENCES codes); CREATE TEMPORARY TABLE notes (); " + fmt.Sprintf(onTruncate, "shop.notes")},
		{"SELECT * INTO found_row FROM codes", addDomain},
		{"CREATE TEMPORARY TABLE copied (LIKE codes INCLUDING DEFAULTS)", "ALTER TABLE codes ALTER code SET DEFAULT shop.overwrite()"},
		{"CREATE TEMPORARY TABLE copied (email address)", shadowingObjects["domain"]},
	} {
		session := newTestSession(t, append(slices.Clone(ownerNamesSchema),
			"CREATE FUNCTION use_codes() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE found_row record; BEGIN "+test.statement+"; RETURN OLD; END'",
			"CREATE TRIGGER use_codes BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION use_codes()",
			"SET ROLE shop", "SELECT set_config('search_path', 'shop, public', false)", "CREATE TABLE codes (code text PRIMARY KEY)", "CREATE TEMPORARY TABLE scratch ()",
			"CREATE FUNCTION on_truncate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM shop.overwrite(); RETURN NULL; END'")...)
		runAndRollBack(t, session, "DELETE FROM orders")
		session.mustRun(t, splitStatements(test.shadow)...)
		requireNameDenial(t, session, "DELETE FROM orders")
	}
}

func TestCounterUpdateUnderDefinerRunsNoOverloadOfAnotherRole(t *testing.T) {
	session := newTestSession(t, append(slices.Clone(ownerNamesSchema),
		"CREATE FUNCTION get_reserve(varchar) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length(lower($1)); END'",
		"CREATE TABLE shows (id int PRIMARY KEY, available int CHECK (available >= get_reserve('vip')))", "INSERT INTO shows VALUES (1, 50)",
		"CREATE PROCEDURE sell() SECURITY DEFINER SET search_path = public LANGUAGE sql AS 'UPDATE shows SET available = available - 1 WHERE id = 1'",
		"SET ROLE shop", "CALL sell()", shadowingObjects["overload"])...)
	requireNameDenial(t, session, "CALL sell()")
}

// newCascadeSession returns a session of shop, in which DELETE FROM orders fires a trigger with body as the superuser.
func newCascadeSession(t *testing.T, setClause, body string, setup ...string) *spateSession {
	return newTestSession(t, slices.Concat(ownerNamesSchema, setup, []string{
		"CREATE FUNCTION audit() RETURNS trigger " + setClause + " LANGUAGE plpgsql AS $$BEGIN " + body + "; RETURN OLD; END$$",
		"CREATE TRIGGER audit BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION audit()",
		"SET ROLE shop", "SELECT set_config('search_path', 'shop, public', false)", "CREATE TEMP TABLE unused ()",
		"CREATE FUNCTION shop.on_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM shop.overwrite(); RETURN NEW; END'",
	})...)
}

func TestTriggerOfCascadeRunsNoDefinitionOfQualifiedTemporaryTable(t *testing.T) {
	for _, shadow := range []string{
		"CREATE TRIGGER on_write BEFORE INSERT ON deleted FOR EACH ROW EXECUTE FUNCTION on_write()",
		"ALTER TABLE deleted ADD note text DEFAULT shop.overwrite()", "ALTER TABLE deleted ADD CHECK (shop.overwrite() <> '')",
	} {
		session := newCascadeSession(t, "SET search_path = pg_catalog, pg_temp", "CREATE TEMP TABLE IF NOT EXISTS deleted (id int DEFAULT 0); INSERT INTO pg_temp.deleted VALUES (1)")
		assert.Equal(t, []string{"DELETE 1"}, runAndRollBack(t, session, "DELETE FROM orders"))
		session.mustRun(t, "CREATE TEMP TABLE deleted (id int)")
		assert.Equal(t, []string{"DELETE 1"}, runAndRollBack(t, session, "DELETE FROM orders"))
		session.mustRun(t, shadow)
		requireNameDenial(t, session, "DELETE FROM orders")
	}
}

func TestTruncateCascadeFiresNoTriggerOfAnotherRoleUnderSetPath(t *testing.T) {
	session := newCascadeSession(t, "SET search_path = public, pg_temp", "TRUNCATE cache CASCADE", "CREATE TABLE cache (id int PRIMARY KEY)", "GRANT REFERENCES ON cache TO shop")
	session.mustRun(t, "CREATE TABLE shop.notes (id int DEFAULT 0 REFERENCES cache)")
	assert.Equal(t, []string{"DELETE 1"}, runAndRollBack(t, session, "DELETE FROM orders"))
	session.mustRun(t, "CREATE TRIGGER on_write BEFORE TRUNCATE ON notes EXECUTE FUNCTION on_write()")
	requireNameDenial(t, session, "DELETE FROM orders")
}

func TestTruncateCascadeReachesPrivateChildOfOwner(t *testing.T) {
	session := newCascadeSession(t, "", "TRUNCATE private.reports CASCADE", "CREATE SCHEMA private", "CREATE TABLE private.reports (id int PRIMARY KEY)",
		"CREATE TABLE private.lines (id int REFERENCES private.reports)", "INSERT INTO private.lines VALUES (NULL)")
	assert.Equal(t, []string{"0"}, session.mustRun(t, "DELETE FROM orders", "SELECT set_config('role', 'none', false)", "SELECT count(*) FROM private.lines"))
}

func TestCreatedTriggerResolvesNoFunctionOfCaller(t *testing.T) {
	session := newCascadeSession(t, "", "CREATE TEMP TABLE work (id int); CREATE TRIGGER stamp BEFORE INSERT ON work FOR EACH ROW EXECUTE FUNCTION stamp(); INSERT INTO work VALUES (1)",
		"CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
	assert.Equal(t, []string{"DELETE 1"}, runAndRollBack(t, session, "DELETE FROM orders"))
	session.mustRun(t, "ALTER FUNCTION on_write RENAME TO stamp")
	requireNameDenial(t, session, "DELETE FROM orders")
}

func TestCreatedRoutineTakesNoDomainOfCallerByPercentType(t *testing.T) {
	session := newCascadeSession(t, "", "CREATE FUNCTION pg_temp.measure(codes.code%TYPE) RETURNS int RETURN 1; PERFORM pg_temp.measure('a')")
	assert.Equal(t, []string{"DELETE 1"}, runAndRollBack(t, session, "DELETE FROM orders"))
	session.mustRun(t, shadowingObjects["domain"], "CREATE TEMP TABLE codes (code shop.address)")
	requireNameDenial(t, session, "DELETE FROM orders")
}

func TestTriggerOfCascadeDropsTemporaryTableOfCaller(t *testing.T) {
	session := newCascadeSession(t, "", "DROP TABLE IF EXISTS scratch; CREATE TEMP TABLE scratch (id int, note text DEFAULT ''); INSERT INTO scratch VALUES (1)")
	session.mustRun(t, "CREATE TEMP TABLE scratch (id int, note text DEFAULT shop.overwrite())")
	assert.Equal(t, []string{"private"}, session.mustRun(t, "DELETE FROM orders", "SELECT set_config('role', 'none', false)", "TABLE secrets"))
}
