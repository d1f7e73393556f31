package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/tuning"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

// valueGenerator draws literals from small alphabets, so that searches match.
type valueGenerator struct{ *rand.Rand }

func (d valueGenerator) pick(texts ...string) string { return texts[d.IntN(len(texts))] }

func (d valueGenerator) drawList(maxCount int, separator string, draw func() string) string {
	items := make([]string, d.IntN(maxCount+1))
	for index := range items {
		items[index] = draw()
	}
	return strings.Join(items, separator)
}

func (d valueGenerator) drawDocument(depth int) string {
	switch d.IntN(1 + min(depth, 1)*3) {
	case 0:
		return d.pick("1", "1.0", "2", `"a"`, `"1"`, "true", "null")
	case 1:
		return "[" + d.drawList(2, ",", func() string { return d.drawDocument(depth - 1) }) + "]"
	}
	return "{" + d.drawList(2, ",", func() string { return d.pick(`"a":`, `"b":`) + d.drawDocument(depth-1) }) + "}"
}

func (d valueGenerator) drawArray() string {
	return "'{" + d.drawList(3, ",", func() string { return d.pick("a", "b", "c", "1", "NULL") }) + "}'"
}

func (d valueGenerator) drawText(parts ...string) string {
	return "'" + d.drawList(4, "", func() string { return d.pick(parts...) }) + "'"
}

func (d valueGenerator) drawRow() string {
	return d.pick("NULL::jsonb", "'"+d.drawDocument(2)+"'", "'"+d.drawDocument(2)+"'") + ", " + d.drawArray() + ", " + d.drawText("ab", "A", "É", " ", "%")
}

func (d valueGenerator) drawCondition() string {
	return d.pick("document @> '"+d.drawDocument(2)+"'", "'"+d.drawDocument(2)+"' <@ document", "document ? 'a'", "document "+d.pick("?|", "?&")+d.drawArray(),
		"tags "+d.pick("@>", "<@", "&&", "=")+d.drawArray(), d.drawArray()+d.pick("@>", "<@", "&&")+" tags",
		"title "+d.pick("LIKE", "ILIKE")+d.drawText("ab", "a", "é", " ", "%", "%", "_", `\%`))
}

// Two tables get the same changes, and only the first has indexes.
func TestGINSearchesFindTheRowsOfAScan(t *testing.T) {
	for seed, switches := range []tuning.Switches{{}, tuning.NewSwitches(tuning.Lower(tuning.BatchRows))} {
		d := valueGenerator{rand.New(rand.NewPCG(uint64(seed), 1))}
		c := newClient(t, sql.Options{Switches: switches}, "CREATE EXTENSION pg_trgm")
		runOnBoth := func(text string) {
			require.ElementsMatch(t, c.mustRun(t, strings.ReplaceAll(text, "TARGET", "plain")), c.mustRun(t, strings.ReplaceAll(text, "TARGET", "indexed")), text)
		}
		runOnBoth("CREATE TABLE TARGET (id int " + []string{"PRIMARY KEY", ""}[seed] + ", document jsonb, tags text[], title text)")
		c.mustRun(t, "CREATE INDEX ON indexed USING gin (tags, title gin_trgm_ops)")
		for id := range 150 {
			runOnBoth(fmt.Sprintf("INSERT INTO TARGET VALUES (%d, %s)", id, d.drawRow()))
		}
		c.mustRun(t, "CREATE INDEX CONCURRENTLY ON indexed USING gin (document "+[]string{"", "jsonb_path_ops"}[seed]+")")
		searchCount := 0
		for range 150 {
			condition := d.drawCondition() + d.pick("", "", " AND "+d.drawCondition(), " OR "+d.drawCondition())
			runOnBoth("SELECT * FROM TARGET WHERE " + condition)
			if strings.Contains(strings.Join(c.mustRun(t, "EXPLAIN SELECT * FROM indexed WHERE "+condition), ""), "Inverted Index Scan") {
				searchCount++
			}
			runOnBoth(d.pick(fmt.Sprintf("UPDATE TARGET SET (document, tags, title) = (%s) WHERE id %% 40 = %d AND (%s)", d.drawRow(), d.IntN(40), condition),
				"UPDATE TARGET SET id = id + 1000 WHERE "+condition, "SELECT id FROM TARGET WHERE "+condition+" ORDER BY id DESC LIMIT 2 FOR UPDATE",
				"SELECT count(*) FROM TARGET a JOIN TARGET b ON b.tags @> a.tags WHERE a.id % 50 = 1", "DELETE FROM TARGET WHERE id % 20 = 0 AND ("+condition+")"))
		}
		require.Positive(t, searchCount)
	}
}

func TestRowSecurityRefusesTheRolesToWhichItApplies(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE ROLE owner", "CREATE ROLE reader", "CREATE TABLE secrets (id int)", "ALTER TABLE secrets OWNER TO owner",
		"GRANT ALL ON secrets TO reader", "CREATE FUNCTION count_secrets() RETURNS bigint RETURN (SELECT count(*) FROM secrets)", "ALTER TABLE secrets ENABLE ROW LEVEL SECURITY")
	statements := []string{"TABLE secrets", "INSERT INTO secrets VALUES (1)", "UPDATE secrets SET id = 2", "DELETE FROM secrets", "SELECT count_secrets()"}
	c.mustRun(t, "SET ROLE owner")
	for _, text := range statements {
		c.mustRun(t, text)
	}
	c.mustRun(t, "ALTER TABLE secrets FORCE ROW LEVEL SECURITY")
	for _, role := range []string{"owner", "reader"} {
		c.mustRun(t, "SET ROLE "+role)
		for _, text := range append(statements, "COPY secrets TO STDOUT") {
			requireCode(t, sqlerr.FeatureNotSupported, c.run(text), text)
		}
	}
}

func TestSearchForAFrequentTokenBecomesAScan(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE jobs (id int PRIMARY KEY, tags int[])",
		"INSERT INTO jobs SELECT n, ARRAY[-1, -2, -3] || ARRAY(SELECT generate_series(50 * n, 50 * n + 49)) FROM generate_series(0, 1999) n", "CREATE INDEX ON jobs USING gin (tags)", "ANALYZE jobs")
	for tag, expectedScan := range map[string]string{"-1": "Seq Scan", "-2": "Seq Scan", "-3": "Seq Scan", "7": "Inverted Index Scan"} {
		query := "EXPLAIN ANALYZE SELECT count(*) FROM jobs WHERE tags @> '{" + tag + "}'"
		c.mustRun(t, query)
		require.Contains(t, strings.Join(c.mustRun(t, query), ""), expectedScan, tag)
	}
}

func TestRowSecurityActiveReportsWhetherItApplies(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE ROLE owner", "CREATE ROLE reader", "CREATE TABLE secrets (id int)", "ALTER TABLE secrets OWNER TO owner")
	for _, step := range []struct{ action, expected string }{{"NO FORCE", "fff"}, {"ENABLE", "fft"}, {"FORCE", "ftt"}, {"DISABLE", "fff"}} {
		c.mustRun(t, "SET ROLE spate")
		c.mustRun(t, "ALTER TABLE secrets "+step.action+" ROW LEVEL SECURITY")
		for index, role := range []string{"spate", "owner", "reader"} {
			c.mustRun(t, "SET ROLE "+role)
			for _, argument := range []string{"'secrets'", "'secrets'::regclass"} {
				require.Equal(t, []string{step.expected[index : index+1]}, c.mustRun(t, "SELECT row_security_active("+argument+")"), "%s, role %s", step.action, role)
			}
		}
	}
}

func TestSystemColumnOfAnInnerTableIsNotTakenFromAnOuterRow(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE stock (id int PRIMARY KEY)")
	for _, text := range []string{
		"INSERT INTO stock VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 RETURNING (SELECT count(*) FROM stock WHERE xmax = 0)",
		"SELECT (SELECT tableoid FROM stock) FROM pg_class",
	} {
		requireCode(t, sqlerr.FeatureNotSupported, c.run(text), text)
	}
	require.Equal(t, []string{"t"}, c.mustRun(t, "INSERT INTO stock VALUES (1) RETURNING (SELECT xmax = 0 FROM generate_series(1, 1))"))
}

// Unicode 16 added U+A7CB as the upper case of U+0264.
func TestTrigramsUseTheCaseMappingOfILIKE(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE EXTENSION pg_trgm", "CREATE TABLE shows (id int PRIMARY KEY, title text)",
		"CREATE INDEX ON shows USING gin (title gin_trgm_ops)", "INSERT INTO shows VALUES (1, 'ab\uA7CBcd')",
		"INSERT INTO shows SELECT n, n FROM generate_series(2, 500) n", "ANALYZE shows")
	query := "SELECT id FROM shows WHERE title ILIKE '%ab\u0264cd%'"
	require.Contains(t, strings.Join(c.mustRun(t, "EXPLAIN "+query), ""), "Inverted Index Scan")
	require.Equal(t, []string{"1"}, c.mustRun(t, query))
}

func TestTrigramIndexOnCitext(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE EXTENSION pg_trgm", "CREATE EXTENSION citext", "CREATE TABLE users (id int PRIMARY KEY, email citext)",
		"CREATE INDEX ON users USING gin (email gin_trgm_ops)", "INSERT INTO users VALUES (1, 'Ada@Example.org')",
		"INSERT INTO users SELECT n, n FROM generate_series(2, 500) n", "UPDATE users SET email = 'ADA@example.com' WHERE id = 2", "ANALYZE users")
	require.Equal(t, []string{"1", "2"}, c.mustRun(t, "SELECT id FROM users WHERE email LIKE 'ada@%' ORDER BY id"))
	require.Equal(t, []string{"1"}, c.mustRun(t, "SELECT id FROM users WHERE email::text LIKE 'Ada@%'"))
}
