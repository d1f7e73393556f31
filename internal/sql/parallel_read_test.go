package sql_test

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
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

// Every statement reads or changes each of 24 rows once, so a batch that drops or repeats a key changes a total.
func TestBatchReadsAreCompleteDuringMoves(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		sim.Run(t, sim.Options{Seed: seed, NodeCount: 4}, func(t *testing.T, cluster *sim.Cluster) {
			options := sql.Options{Split: func(ctx context.Context, routes [][]byte) error { return cluster.Admin.SplitAt(ctx, routes...) }}
			c := openClient(t, cluster.PickNode().Engine, options)
			for _, statement := range []string{
				"CREATE TABLE show (id bigserial PRIMARY KEY, available int)",
				"CREATE TABLE seat (id bigserial PRIMARY KEY, show_id bigint REFERENCES show)", "CREATE INDEX ON seat (show_id)",
				"INSERT INTO show SELECT g * 10000, 0 FROM generate_series(1, 24) g", "INSERT INTO seat (show_id) SELECT id FROM show",
				"SELECT spate_split('show', id::text) FROM show WHERE id % 30000 = 0",
			} {
				c.mustRun(t, statement)
			}
			const ids = "(SELECT g * 10000 AS id FROM generate_series(1, 24) g ORDER BY g LIMIT 24) ids"
			var workers sync.WaitGroup
			var addedCount atomic.Int64
			deadline := time.Now().Add(8 * time.Second)
			for _, node := range cluster.ListNodes() {
				for text, increment := range map[string]int64{
					"SELECT FROM show WHERE id IN (SELECT id FROM " + ids + ")":                                      0,
					"SELECT FROM seat WHERE show_id IN (SELECT id FROM " + ids + ")":                                 0,
					"SELECT available FROM " + ids + " JOIN seat ON show_id = ids.id JOIN show ON show.id = show_id": 0,
					"UPDATE show SET available = available + 1 FROM " + ids + " WHERE show.id = ids.id":              24,
				} {
					session := openClient(t, node.Engine, options)
					workers.Go(func() {
						for ; time.Now().Before(deadline); time.Sleep(time.Duration(20+20*increment) * time.Millisecond) {
							result := session.run(text)
							if result.err != nil {
								assert.Equal(t, sqlerr.SerializationFailure, result.err.Code, result.err)
								continue
							}
							assert.Equal(t, text[:len("SELECT")]+" 24", result.tag, text)
							addedCount.Add(increment)
						}
					})
				}
			}
			for random := rand.New(rand.NewPCG(seed, 0)); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
				view, err := cluster.State.Refresh(t.Context())
				require.NoError(t, err)
				_ = cluster.Admin.MovePartition(t.Context(), view.Ranges[random.IntN(len(view.Ranges))].Id, cluster.PickNode().ID) // the balancer may interfere
			}
			workers.Wait()
			assert.Positive(t, addedCount.Load())
			assert.Equal(t, []string{strconv.FormatInt(addedCount.Load(), 10)}, c.mustRun(t, "SELECT sum(available) FROM show"))
		})
	})
}
