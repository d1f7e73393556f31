package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In the archive, which 0.5.0 wrote, overlapping counter updates have assigned available in each row: 70, which committed first but was
// applied last, and 10. The rows are too wide for a flush to store them with a delta.
//
//	Row  10      70       A later decrement
//	-1   file 1  file 2
//	-2   file 2  the log
//	-3   file 2  the log  the log
//	-4   the log the log
//	-5   the log the log  the log
func TestAdditionsSurviveAssignmentsThatAnEarlierBuildStored(t *testing.T) {
	archive := readArchive(t, "testdata/assignments/0.5.0.json.gz")
	Run(t, Options{Seed: 2, NodeCount: 2, Objects: archive.Objects}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		const query = "SELECT string_agg(available::text, ' ' ORDER BY id DESC), sum(total) FROM counters WHERE id < 0"
		require.Equal(t, "10 10 9 10 9|10\n", queryText(client, query))
		time.Sleep(20 * time.Second) // Versions are folded once the clock has passed those of the archive.
		for id := -1; id >= -5; id-- {
			client.mustRunScript(fmt.Sprint("UPDATE counters SET available = available - 2 WHERE available >= 2 AND id = ", id))
		}
		c.requireStableResult(client, "8 8 7 8 7|10\n", query)
	})
}

// requireStableResult runs query at once, and after a flush, a compaction and a recovery.
func (c *Cluster) requireStableResult(client *sqlClient, expected, query string) {
	t := client.t
	require.Equal(t, expected, queryText(client, query))
	time.Sleep(3 * time.Second)
	require.Equal(t, expected, queryText(client, query), "after a flush")
	for _, node := range c.ListNodes() {
		require.NoError(t, node.Engine.CompactAll(t.Context()))
	}
	require.Equal(t, expected, queryText(client, query), "after a compaction")
	c.KillNodes()
	require.Equal(t, expected, queryText(client, query), "after a recovery")
}
