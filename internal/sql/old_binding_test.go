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
}

func TestIndexOnImmutableRoutineIgnoresIntervalStyleOfWriter(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE passes (duration interval)", "CREATE FUNCTION format_duration(interval) RETURNS text IMMUTABLE RETURN $1::text",
		"CREATE UNIQUE INDEX ON passes (format_duration(duration))", "INSERT INTO passes VALUES ('2 hours')")
	requireCode(t, "23505", newISOSession(t, c).run("INSERT INTO passes VALUES ('2 hours')"), "the same duration")
}
