package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

func TestDefaultConstantsArePrintedAsInPostgres(t *testing.T) {
	assertDefaults := func(t *testing.T, db database) {
		for definition, expected := range map[string]string{
			`text DEFAULT 'C:\it''s\'`:      `'C:\it''s\'::text`,
			`bytea DEFAULT '\x01'`:          `'\x01'::bytea`,
			`float8 DEFAULT 1.0e-05`:        `0.000010`,
			`numeric DEFAULT .5`:            `0.5`,
			`numeric DEFAULT 1e3`:           `'1000'::numeric`,
			`numeric DEFAULT 5.`:            `'5'::numeric`,
			`interval DEFAULT '15 minutes'`: `'00:15:00'::interval`,
			`interval day DEFAULT '2'`:      `'2 days'::interval day`,
		} {
			require.Nil(t, db.run("CREATE TABLE accounts (value "+definition+")").err)
			for _, isPretty := range []string{"false", "true"} {
				assert.Equal(t, []string{expected}, db.run("SELECT pg_get_expr(adbin, adrelid, "+isPretty+") FROM pg_attrdef WHERE adrelid = 'accounts'::regclass").rows)
			}
			require.Nil(t, db.run("DROP TABLE accounts").err)
		}
		require.Nil(t, db.run("CREATE TABLE accounts (ttl interval DEFAULT '15 minutes')").err)
		for style, expected := range map[string]string{"iso_8601": "'PT15M'::interval", "postgres": "'00:15:00'::interval"} {
			require.Nil(t, db.run("SELECT set_config('intervalstyle', '"+style+"', false)").err)
			assert.Equal(t, []string{expected}, db.run("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'accounts'::regclass").rows)
		}
	}
	assertDefaults(t, newClient(t, sql.Options{}))
	t.Run("postgres", func(t *testing.T) { assertDefaults(t, connectPostgres(t)) })
}

func TestDefaultTablespaceHasEmptyLocation(t *testing.T) {
	const query = "SELECT count(*) FROM pg_tablespace WHERE spcname = 'pg_default' AND pg_tablespace_location(oid) = '' AND pg_tablespace_location(NULL) IS NULL"
	assert.Equal(t, []string{"1"}, newClient(t, sql.Options{}).run(query).rows)
	t.Run("postgres", func(t *testing.T) { assert.Equal(t, []string{"1"}, connectPostgres(t).run(query).rows) })
}

// The JDBC driver calls pg_get_keywords in getSQLKeywords.
func TestKeywordsAreListedAsInPostgres(t *testing.T) {
	const query = `SELECT count(*), md5(string_agg((word, catcode, catdesc, barelabel)::text, ',')),
		string_agg((barelabel, baredesc)::text, ' ') FILTER (WHERE word IN ('select', 'year')) FROM pg_get_keywords()`
	expected := []string{`494|1d2bf8549f64a237460398778eb91bac|(t,"can be bare label") (f,"requires AS")`}
	assert.Equal(t, expected, newClient(t, sql.Options{}).run(query).rows)
	t.Run("postgres", func(t *testing.T) { assert.Equal(t, expected, connectPostgres(t).run(query).rows) })
}

// An early version stored the literal, and each row reads the time of its own transaction.
func TestStoredRelativeTimeIsPrintedAsItsLiteral(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE holds (created_on date DEFAULT '2001-02-03')")
	storeAsOldDefinitions(t, c, "2001-02-03", "now")
	assert.Equal(t, []string{"t"}, c.mustRun(t, "INSERT INTO holds DEFAULT VALUES RETURNING created_on = current_date"))
	assert.Equal(t, []string{"'now'::date"}, c.mustRun(t, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'holds'::regclass"))
}
