package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

func TestWithQueryIsMaterializedOnlyIfCopiesCanDiffer(t *testing.T) {
	const limited, selfJoin = "(SELECT * FROM (TABLE seats LIMIT 2) s)", " SELECT * FROM picked a JOIN picked b USING (id)"
	c := newClient(t, sql.Options{})
	require.Nil(t, c.run("CREATE TABLE seats (id int PRIMARY KEY)").err)
	for text, isMaterialized := range map[string]bool{
		limited + selfJoin:                       true,
		limited + " TABLE picked":                false,
		"NOT MATERIALIZED " + limited + selfJoin: false,
		"(SELECT * FROM seats WHERE id > (SELECT min(id) FROM seats))" + selfJoin: false,
	} {
		result := c.run("EXPLAIN WITH picked AS " + text)
		require.Nil(t, result.err)
		assert.Equal(t, isMaterialized, strings.Contains(strings.Join(result.rows, "\n"), "CTE Scan"), text)
	}
}
