package sql_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/tuning"
	"spate/internal/sql"
)

var rewriteSchema = []string{
	"CREATE TABLE seats (show int, seat int, price int, PRIMARY KEY (show, seat))",
	"CREATE TABLE shows (id int PRIMARY KEY, code text UNIQUE)",
	"INSERT INTO seats SELECT g / 10, g % 10, g FROM generate_series(1, 200) g",
	"INSERT INTO shows SELECT g, 'c' || g FROM generate_series(5, 25) g",
	"CREATE VIEW ranked AS SELECT show, seat, row_number() OVER (PARTITION BY show ORDER BY price) AS rank FROM seats",
	"CREATE VIEW cheapest AS SELECT DISTINCT ON (show) show, seat FROM seats ORDER BY show, price",
	"CREATE VIEW totals AS SELECT show, count(*) FROM seats GROUP BY show",
}

func TestEachRuleReplacesAFullScan(t *testing.T) {
	c := newClient(t, sql.Options{}, rewriteSchema...)
	for rule, texts := range map[tuning.Optimization][]string{
		tuning.PredicatePushdown: {
			"SELECT * FROM ranked WHERE show = 7 AND rank = 1",
			"SELECT * FROM cheapest WHERE show = 7",
			"SELECT * FROM totals WHERE show IN (7, 8)",
			"SELECT * FROM totals WHERE show = 7 OR show = 8",
			"SELECT * FROM (SELECT show FROM seats UNION SELECT id FROM shows) u WHERE show = ANY ('{3, 22}')",
		},
		tuning.HavingPushdown: {"SELECT show, count(*) FROM seats GROUP BY show HAVING show = 7"},
		tuning.OuterJoinReduction: {
			"SELECT * FROM seats LEFT JOIN shows ON id = show WHERE code = 'c7'",
			"SELECT * FROM seats FULL JOIN shows ON id = show WHERE code IN ('c7', 'c25')",
			"SELECT * FROM (SELECT * FROM shows RIGHT JOIN seats ON id = show) s JOIN shows t USING (id) WHERE t.code = 'c7'",
		},
		tuning.SubqueryMerging: {"SELECT * FROM (SELECT * FROM shows) s WHERE code LIKE 'c1%'"},
		tuning.WithInlining:    {"WITH s AS (SELECT * FROM shows) SELECT * FROM s a, s b WHERE a.id = 7 AND b.id = 8"},
		tuning.SemiJoins:       {"SELECT * FROM seats WHERE EXISTS (SELECT FROM shows WHERE id = show AND code = 'c7')"},
	} {
		reference := newClient(t, sql.Options{Switches: tuning.NewSwitches(tuning.Disable(rule))}, rewriteSchema...)
		for _, text := range texts {
			assert.NotContains(t, strings.Join(c.mustRun(t, "EXPLAIN "+text), "\n"), "Seq Scan", text)
			assert.Contains(t, strings.Join(reference.mustRun(t, "EXPLAIN "+text), "\n"), "Seq Scan", text)
			assert.ElementsMatch(t, reference.mustRun(t, text), c.mustRun(t, text), text)
		}
	}
}

// joinGenerator draws nested joins of relations with the nullable columns a and b.
type joinGenerator struct {
	*rand.Rand
	aliasCount int
}

func (g *joinGenerator) drawItem(items ...string) string { return items[g.IntN(len(items))] }

func (g *joinGenerator) drawCondition(aliases []string) string {
	text := g.drawItem("# = #", "# = #", "# > 1", "# IS NULL", "# IS NOT NULL", "# IN (1, 2)", "# NOT IN (1, 2)", "# <> ALL ('{}'::int[])", "# + # < 4",
		"coalesce(#, 1) = 1", "# IS DISTINCT FROM #", "(#, #) < (2, 2)", "concat(#) = ''", "#::text <> '1'", "# IN (SELECT a FROM t)",
		"EXISTS (SELECT FROM t WHERE t.a = #)", "(? OR ?)", "(? AND ?)", "NOT (?)", "(?) IS NOT TRUE")
	for strings.Contains(text, "#") {
		text = strings.Replace(text, "#", g.drawItem(aliases...)+g.drawItem(".a", ".b"), 1)
	}
	for strings.Contains(text, "?") {
		text = strings.Replace(text, "?", g.drawCondition(aliases), 1)
	}
	return text
}

func (g *joinGenerator) drawRelation(depth int) (text string, aliases []string) {
	g.aliasCount++
	alias := fmt.Sprint("r", g.aliasCount)
	if depth == 0 {
		return g.drawItem("t", "t", "u", "w", "(SELECT a, max(b) AS b FROM t GROUP BY a)", "(SELECT DISTINCT a, b FROM u)", "(SELECT a, coalesce(b, 1) AS b FROM u)",
			"(SELECT a, count(*) OVER (PARTITION BY a) AS b FROM t)", "(TABLE t EXCEPT TABLE u)", "(SELECT a, 1 AS b FROM t UNION ALL TABLE u)") + " " + alias, []string{alias}
	}
	left, aliases := g.drawRelation(g.IntN(depth))
	right, rightAliases := g.drawRelation(g.IntN(depth))
	on := g.drawItem(aliases...) + ".a = " + g.drawItem(rightAliases...) + g.drawItem(".a", ".b")
	if aliases = append(aliases, rightAliases...); g.IntN(3) == 0 {
		on += g.drawItem(" AND ", " OR ") + g.drawCondition(aliases)
	}
	text = fmt.Sprintf("(%s %s JOIN %s ON %s)", left, g.drawItem("INNER", "LEFT", "LEFT", "RIGHT", "FULL"), right, on)
	if g.IntN(4) == 0 {
		return fmt.Sprintf("(SELECT %s.a, %s.b FROM %s WHERE %s) %s", g.drawItem(aliases...), g.drawItem(aliases...), text, g.drawCondition(aliases), alias), []string{alias}
	}
	return text, aliases
}

var joinedColumn = regexp.MustCompile(`(ON) (r\d+\.a)`)

func TestRewritesPreserveTheRowsOfGeneratedJoins(t *testing.T) {
	schema := []string{
		"CREATE TABLE t (a int, b int)", "CREATE INDEX ON t (a)", "INSERT INTO t VALUES (1, 1), (1, NULL), (2, 3), (NULL, 2), (4, 1), (NULL, NULL)",
		"CREATE TABLE u (a int UNIQUE, b int)", "INSERT INTO u VALUES (1, 1), (2, NULL), (3, 2), (NULL, 5)",
		"CREATE FUNCTION pass(int) RETURNS int LANGUAGE sql AS 'SELECT $1'",
	}
	c, reference := newClient(t, sql.Options{}, schema...), newClient(t, sql.Options{Switches: tuning.DisableAll()}, schema...)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		g := &joinGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
		for range 300 {
			from, aliases := g.drawRelation(3)
			text := "WITH w AS (SELECT a, b FROM t WHERE a <> 4) SELECT * FROM " + from + " WHERE " + g.drawCondition(aliases)
			expected := reference.mustRun(t, text)
			require.ElementsMatch(t, expected, c.mustRun(t, text), "seed %d: %s", seed, text)
			// Calls of a volatile routine select the plan for side effects.
			text = joinedColumn.ReplaceAllStringFunc(text, func(match string) string {
				return g.drawItem(match, joinedColumn.ReplaceAllString(match, "$1 pass($2)"))
			})
			text = strings.ReplaceAll(text, "coalesce(b, 1) AS", "pass(coalesce(b, 1)) AS")
			require.ElementsMatch(t, expected, c.mustRun(t, text), "seed %d: %s", seed, text)
		}
	}
}
