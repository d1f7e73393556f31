package sql_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

func TestExplainAnalyzeTimesIncludeInputsButNotConsumers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const query = "SELECT count(*) FROM generate_series(1, 3) n WHERE pg_sleep(n)::text = ''"
		c := newClient(t, sql.Options{})
		var times []string
		for _, line := range c.mustRun(t, "EXPLAIN (ANALYZE, SUMMARY OFF) "+query) {
			_, counters, _ := strings.Cut(line, "(actual ")
			times = append(times, counters)
		}
		require.Equal(t, []string{
			"time=6000.000..6000.000 rows=1 loops=1)", "time=1000.000..6000.000 rows=3 loops=1)", "time=0.000..0.000 rows=3 loops=1)",
		}, times)
		require.NotContains(t, fmt.Sprint(c.mustRun(t, "EXPLAIN (ANALYZE, TIMING OFF) "+query)), "time=")
		const repeatedQuery = "SELECT (SELECT count(*) FROM generate_series(1, n) i WHERE pg_sleep(i)::text = '') FROM generate_series(1, 2) n"
		require.Contains(t, fmt.Sprint(c.mustRun(t, "EXPLAIN ANALYZE "+repeatedQuery)), "time=2000.000..4000.000 rows=3 loops=2)", "each loop has a startup time")
	})
}
