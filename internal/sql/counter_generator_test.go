package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
)

// counterGenerator generates updates in and near the forms that qualify for escrow, on values near the limits of their types.
type counterGenerator struct {
	*generator
	// counter is the column that most expressions of the current statement read.
	counter string
}

func (g *counterGenerator) pickText(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *counterGenerator) pickColumn() string {
	return g.pickText("sold", "held", "total", "small", "balance")
}

func (g *counterGenerator) generateAmount() string {
	if g.isOneIn(10) {
		return g.pickText("NULL::int", "0.5", "1.005", "2.00", "32760::smallint", "2147483640", "(-2147483640)", "9223372036854775800", "1e30", "1::float8")
	}
	return g.pickText("0", "1", "2", "3", "(-1)", "5::smallint", "7::bigint")
}

func (g *counterGenerator) generateSum(depth int) string {
	if depth == 0 {
		return "c." + g.counter
	}
	operand := g.generateAmount()
	if g.isOneIn(3) {
		operand = "c." + g.pickColumn()
	}
	return strings.NewReplacer("$1", g.generateSum(depth-1), "$2", operand).Replace(g.pickText(
		"($1 + $2)", "($1 - $2)", "($2 + $1)", "($1 + $2)", "($1 - $2)", "($2 - $1)", "(-$1)", "($1 * $2)", "($2 * $1)", "coalesce($1, $2)", "coalesce(c.total, $1)",
		"greatest($1, $2)", "least($2, $1)", "$1::"+g.pickText("smallint", "int", "bigint", "numeric", "numeric(4, 1)")))
}

func (g *counterGenerator) generateTest() string {
	sum, bound := g.generateSum(g.IntN(4)), g.pickText(g.generateAmount(), "20", "c."+g.pickColumn())
	comparison := sum + g.pickText(" < ", " <= ", " >= ", " > ", " >= ", " = ", " <> ") + bound
	return g.pickText(comparison, comparison, comparison, "NOT "+comparison, bound+" <= "+sum, sum+g.pickText("", " NOT")+" BETWEEN -3 AND "+bound,
		"("+bound+" IS NULL OR "+comparison+")", "NOT (c."+g.counter+" IS NULL OR "+comparison+")", "c."+g.counter+" IS NOT NULL")
}

func (g *counterGenerator) generateUpdate() string {
	g.counter = g.pickColumn()
	change := g.counter + " = " + g.generateSum(g.IntN(3)*g.IntN(2)) + g.pickText(" + ", " - ")
	isUpsert := g.isOneIn(4)
	if isUpsert {
		change += "excluded.held"
	} else {
		change += g.generateAmount()
	}
	if other := g.pickColumn(); other != g.counter && g.isOneIn(2) {
		change += ", " + other + " = " + g.pickText("c."+other+" - ", "c."+other+" + ", "c.id + ") + g.generateAmount()
	}
	change += g.pickText("", "", ", note = "+g.pickText("'a'", "'b'", "NULL", "'invalid'", "repeat('x', 600)", "c.note || 'x'", "c.total::text", "DEFAULT"),
		", changed_on = "+g.pickText("'2030-01-01'", "'infinity'", "NULL"))
	var tests []string
	if !isUpsert {
		tests = append(tests, fmt.Sprint("id = ", g.IntN(6)))
	}
	if !g.isOneIn(4) { // With two tests, the order of evaluation would decide between false and an overflow.
		tests = append(tests, g.generateTest())
	}
	if tests != nil {
		change += " WHERE " + strings.Join(tests, " AND ")
	}
	change += g.pickText("", "", "", " RETURNING "+g.pickText("id", "note", "old.note", "old.id, new.changed_on", g.pickColumn()))
	if isUpsert {
		return fmt.Sprintf("INSERT INTO counters AS c (id, code, held) VALUES (%d, %d, %s) ON CONFLICT (%s) DO UPDATE SET %s",
			g.IntN(7), g.IntN(7), g.generateAmount(), g.pickText("id", "code"), change)
	}
	return "UPDATE counters c SET " + change
}

func recordCounterTranscript(t *testing.T, reference database, seed uint64, updateCount int) *transcript {
	g := &counterGenerator{generator: newGenerator(seed)}
	recorded := &transcript{generator: g.generator, outcomes: map[int]outcome{}, schema: []string{
		`CREATE TABLE counters (id int PRIMARY KEY, code int UNIQUE, sold int DEFAULT 0, held int, total bigint DEFAULT 30, small smallint, balance numeric(6, 2),
			changed_on date NOT NULL DEFAULT '2020-01-01'` +
			g.pickText("", ", CHECK (sold + held <= total)", ", CHECK (held >= 0 AND balance + small >= -5)", ", CHECK (total IS NULL OR sold <= total)") + ")",
		"ALTER TABLE counters ADD note text " + g.pickText("", "DEFAULT 'none'") + " CHECK (note <> 'invalid')",
	}}
	for index := range updateCount {
		if index%25 == 0 {
			recorded.statements = append(recorded.statements, "DELETE FROM counters", `INSERT INTO counters VALUES (0, 1, 0, 0, 10, 0, 0), (1, 2, 5, 2, 9, 3, 1.5),
				(2, 3, NULL, 1, NULL, 4, NULL), (3, 4, 2147483640, 3, 9223372036854775800, 32765, 9998.5), (4, 0, -2147483646, 8, 20, NULL, 'NaN')`)
		}
		recorded.statements = append(recorded.statements, g.generateUpdate(), g.pickText("TABLE counters", "TABLE counters",
			"SELECT count(note), count(sold), min(held), sum(small), max(note) FROM counters", "SELECT note, count(*) FROM counters GROUP BY note"))
	}
	for _, text := range recorded.schema {
		require.Nil(t, reference.run(text).err, text)
	}
	for index, text := range recorded.statements {
		recorded.outcomes[index] = reference.run(text)
	}
	return recorded
}

func TestGeneratedCounterUpdatesMatchPostgres(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		recorded := recordCounterTranscript(t, connectPostgres(t), seed, 300)
		recorded.compare(t, newClient(t, sql.Options{}), func() {})
		runOnCluster(t, func(t *testing.T, cluster *sim.Cluster, c *client) {
			recorded.compare(t, c, func() {
				c.mustRun(t, "SELECT spate_split('counters', '2')")
				spreadSimulatedPartitions(t, cluster)
			})
		})
	})
}
