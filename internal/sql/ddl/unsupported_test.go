package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

func newTestSession(t *testing.T, statements ...string) *spateSession {
	db := kvtest.New()
	session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	for _, statement := range statements {
		outcome := session.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	return session
}

func TestRareConstructsReportFeatureNotSupported(t *testing.T) {
	session := newTestSession(t,
		"CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 1; END $$",
		"CREATE TABLE venue (id int PRIMARY KEY)", "CREATE TABLE hall (venue int REFERENCES venue ON DELETE CASCADE, note int)",
		"INSERT INTO venue VALUES (1)", "INSERT INTO hall VALUES (1)", "CREATE DOMAIN command AS text")
	for _, statement := range []string{
		"SELECT 'a'::information_schema.sql_identifier",
		"CREATE OR REPLACE FUNCTION run(command command) RETURNS int RETURN 1",
		"SELECT tsquery('rock')",
		"SELECT NULL::pg_snapshot",
		"CREATE TABLE gate (id int CHECK (tableoid <> 0))",
		"CREATE FUNCTION get_start(period anyrange) RETURNS anyelement LANGUAGE sql AS 'SELECT lower(period)'",
		"CREATE TABLE outer_table AS SELECT run('CREATE TABLE inner_table ()')",
		"ALTER TABLE hall ADD extra int DEFAULT run('UPDATE hall SET note = 1')",
		"DELETE FROM venue WHERE id = run('ALTER TABLE hall ALTER note TYPE text')",
	} {
		assert.Equal(t, "error 0A000", session.run(statement, "")[0], statement)
	}
}

func TestAssertFollowsSetting(t *testing.T) {
	session := newTestSession(t)
	assert.Equal(t, "error P0004", session.run("DO $$ BEGIN ASSERT false; END $$", "")[0])
	session.run("SELECT set_config('plpgsql.check_asserts', 'off', false)", "")
	assert.Equal(t, []string{"DO"}, session.run("DO $$ BEGIN ASSERT false; END $$", ""))
}
