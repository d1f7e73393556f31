package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/catalog"
)

func TestColumnChangeThatRebindsReferenceIsRefused(t *testing.T) {
	const (
		renameOwner = "ALTER TABLE jobs RENAME owner TO assignee"
		renameID    = "ALTER TABLE jobs RENAME id TO name"
		addName     = "ALTER TABLE jobs ADD name text"
	)
	for _, test := range []struct {
		name, result, body string
		changes            []string
	}{
		{"inner alias hides function", "bigint", "SELECT count(*) FROM list_jobs() j WHERE EXISTS (SELECT FROM (SELECT 'x' AS assignee) j WHERE owner = 'ann')", []string{renameOwner}},
		{"outer column replaces column of aliased join", "bigint",
			"SELECT count(*) FROM (SELECT 'x' AS owner) s WHERE EXISTS (SELECT FROM (list_jobs() CROSS JOIN staff) j WHERE owner = 'ann')", []string{renameOwner}},
		{"argument replaces column of RETURNING *", "text", "WITH changed AS (UPDATE jobs SET id = id RETURNING *) SELECT max(owner) FROM changed", []string{renameOwner}},
		{"argument replaces output column", "jobs", "SELECT * FROM list_jobs() ORDER BY owner DESC", []string{renameOwner}},
		{"inner alias hides target", "int", "UPDATE jobs SET id = id RETURNING (SELECT length(owner) FROM (SELECT 'x' AS assignee) jobs)", []string{renameOwner}},
		{"column of function captures outer column", "bigint", "SELECT count(*) FROM staff WHERE EXISTS (SELECT FROM list_jobs() WHERE name::text = 'ann')",
			[]string{renameID, addName, addName + ", ADD note text", "ALTER TABLE jobs ADD note text, ADD name text"}},
		{"column of target captures whole row", "text", "UPDATE jobs name SET owner = owner RETURNING name::text", []string{"ALTER TABLE jobs RENAME runs TO name", addName}},
		{"column captures grouping key", "int", "SELECT count(*)::int FROM (SELECT 0 AS name FROM list_jobs() GROUP BY name) s", []string{renameID, addName}},
		{"natural join gains column", "bigint", "SELECT count(*) FROM list_jobs() NATURAL JOIN staff", []string{"ALTER TABLE jobs RENAME owner TO name", addName}},
		{"natural join loses column", "bigint", "SELECT count(*) FROM list_jobs() NATURAL JOIN (SELECT 'ann' AS owner) s", []string{renameOwner}},
		{"alias list of join shifts", "text", "SELECT max(d) FROM (list_jobs() CROSS JOIN staff) j (a, b, c, d)", []string{"ALTER TABLE jobs ADD note text"}},
		{"column captures field of argument", "text", "UPDATE jobs person SET id = id RETURNING person.name", []string{addName}},
	} {
		t.Run(test.name, func(t *testing.T) {
			session := newTestSession(t, "CREATE TABLE jobs (id int, owner text, runs int)", "INSERT INTO jobs VALUES (1, 'ann'), (2, 'bob'), (3, NULL)",
				"CREATE TABLE staff AS SELECT 'ann' AS name", "CREATE FUNCTION list_jobs() RETURNS SETOF jobs LANGUAGE sql AS 'TABLE jobs'",
				"CREATE FUNCTION run_body(owner text, person staff) RETURNS "+test.result+" BEGIN ATOMIC "+test.body+"; END")
			const call = "SELECT run_body('argument', ROW('field'))"
			expected := session.mustRun(t, call)
			for _, change := range test.changes {
				assert.Equal(t, "error 0A000", session.run(change, "")[0], change)
				assert.Equal(t, expected, session.run(call, ""), change)
			}
		})
	}
}

// Earlier versions have stored this text at RENAME owner TO assignee.
func TestStaleColumnNameInStoredBodyIsNoArgument(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE jobs (assignee text)", "INSERT INTO jobs VALUES ('ann'), ('bob')",
		"CREATE PROCEDURE purge_jobs(owner text) BEGIN ATOMIC DELETE FROM jobs WHERE assignee = owner; END")
	storeModifiedObject(t, session, "'purge_jobs'::regproc", func(function *catalog.Function) {
		require.Contains(t, function.StandardBody.Text, "assignee")
		function.StandardBody.Text = strings.Replace(function.StandardBody.Text, "assignee", "owner", 1)
	})
	assert.Equal(t, "error 42703", session.run("CALL purge_jobs('ann')", "")[0])
	assert.Equal(t, []string{"bob"}, session.mustRun(t, "ALTER TABLE jobs RENAME assignee TO owner", "CALL purge_jobs('ann')", "TABLE jobs"))
}
