package sql_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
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

func TestIndependentColdReadsOverlap(t *testing.T) {
	runOnNodes(t, 1, func(t *testing.T, cluster *sim.Cluster, c *client) {
		for _, name := range []string{"a", "b", "c", "d"} {
			c.mustRun(t, "CREATE TABLE "+name+" (id int PRIMARY KEY, note text)")
			c.mustRun(t, "INSERT INTO "+name+" SELECT g, (SELECT string_agg(md5((g * 100 + n)::text), '') FROM generate_series(1, 32) n) FROM generate_series(1, 3000) g")
		}
		time.Sleep(10 * time.Second)
		cluster.KillNodes()
		time.Sleep(20 * time.Second)
		c = openClient(t, cluster.PickNode().Engine, sql.Options{})
		const executionCount, maxStorageLatency = 9, 30 * time.Millisecond
		var total time.Duration
		for index := range executionCount {
			txn, start := c.begin(), time.Now()
			require.Len(t, c.runIn(txn, "SELECT * FROM a JOIN b USING (id) JOIN c USING (id) JOIN d USING (id) WHERE id = $1", strconv.Itoa(1+300*index)).rows, 1)
			t.Log(time.Since(start))
			if index == 0 {
				require.GreaterOrEqual(t, txn.GetStatistics().StorageReads, 4)
			} else {
				total += time.Since(start)
			}
			txn.Rollback()
		}
		assert.Less(t, total/(executionCount-1), maxStorageLatency*3/2)
	})
}
