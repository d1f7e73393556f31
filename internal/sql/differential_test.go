package sql_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the differential test")
	seedCount = flag.Uint64("seed-count", 8, "number of generated schemas in the differential test")
)

const statementsPerSeed = 500

func TestGeneratedStatementsMatchPostgres(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			reference, spate := connectPostgres(t), newClient(t, sql.Options{})
			require.Nil(t, reference.run("SET statement_timeout = '500ms'").err)
			comparedCount, nonEmptyCount := 0, 0
			compare := func(text string) {
				expected := reference.run(text)
				// PostgreSQL cannot plan some FULL JOINs, and some generated joins are too large.
				if expected.err != nil && (expected.err.Code == sqlerr.FeatureNotSupported || expected.err.Code == sqlerr.QueryCanceled) {
					return
				}
				actual := spate.run(text)
				if expectedLines, actualLines := expected.format(text), actual.format(text); !slices.Equal(expectedLines, actualLines) {
					t.Fatalf("%s\nexpected: %.600q %v\nactual:   %.600q %v\nplan: %q",
						text, expectedLines, expected.err, actualLines, actual.err, spate.run("EXPLAIN "+text).rows)
				}
				comparedCount++
				nonEmptyCount += min(1, len(expected.rows))
			}
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
			for _, statement := range g.generateSchema() {
				t.Logf("%.200s", statement)
				compare(statement)
			}
			for range statementsPerSeed {
				if g.isOneIn(5) {
					compare(g.generateChange())
				} else {
					compare(g.generateSelect())
				}
			}
			for _, table := range g.tables {
				compare("TABLE " + table.name)
			}
			t.Logf("compared %d statements, %d with rows", comparedCount, nonEmptyCount)
			require.Greater(t, comparedCount, statementsPerSeed*8/10)
		})
	}
}
