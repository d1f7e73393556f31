package sql_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sim"
)

func TestIndependentReadsShareRoundTrips(t *testing.T) {
	const maxRoundTrip = 4 * time.Millisecond
	runOnNodes(t, 8, func(t *testing.T, cluster *sim.Cluster, c *client) {
		for _, statement := range []string{
			"CREATE TABLE seat (section int, number int, price int, sold_at timestamptz, PRIMARY KEY (section, number))",
			"CREATE INDEX ON seat (sold_at)",
			"INSERT INTO seat SELECT s, n, 5, to_timestamp(s * 10 + n) FROM generate_series(1, 24) s, generate_series(1, 3) n",
			"SELECT spate_split('seat', (3 * s)::text) FROM generate_series(1, 7) s",
		} {
			c.mustRun(t, statement)
		}
		spreadSimulatedPartitions(t, cluster)
		c.mustRun(t, "ANALYZE")
		const sections = "ARRAY(SELECT generate_series(1, 25))"
		for _, test := range []struct{ text, rows string }{
			{"SELECT sum(price) FROM seat WHERE number = 1 AND section = ANY (" + sections + ")", "120"},
			{"SELECT count(*) FROM seat WHERE section = ANY (" + sections + ")", "72"},
			{"SELECT count(DISTINCT sold_at) FROM seat WHERE section = ANY (" + sections + ")", "72"},
			{"SELECT count(*), sum(price) FROM generate_series(1, 25) s LEFT JOIN seat ON section = s", "73|360"},
			{"SELECT section, number FROM seat ORDER BY sold_at DESC LIMIT 2", "24|3 24|2"},
		} {
			c.mustRun(t, test.text) // opens the connections
			txn, start := c.begin(), time.Now()
			result := c.runIn(txn, test.text)
			require.Nil(t, result.err)
			t.Log(time.Since(start), test.text)
			assert.LessOrEqual(t, time.Since(start), maxRoundTrip*3/2, test.text)
			assert.Equal(t, test.rows, strings.Join(result.rows, " "), test.text)
			txn.Rollback()
		}
	})
}
