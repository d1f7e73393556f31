package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

func TestNodeFloorSpreadsKeyPrefixOverAllNodes(t *testing.T) {
	const nodeCount = 4
	Run(t, Options{Seed: *firstSeed, NodeCount: 2}, func(t *testing.T, c *Cluster) {
		client := startSQLClient(t, c)
		client.mustRunScript(`CREATE TABLE seats (show_id int, seat_id int, note text, PRIMARY KEY (show_id, seat_id));
			INSERT INTO seats SELECT show_id, seat_id, repeat(md5(seat_id::text), 8) FROM generate_series(6, 8) show_id, generate_series(1, 2000) seat_id`)
		prefix := keys.AppendInteger(splitTable(client, "seats", 1, 2), 7)
		now := time.Now().Unix()
		floor := &cluster.NodeFloor{NodeCount: nodeCount, From: now, Until: now + 3600, SpreadPrefixes: [][]byte{{1}}}
		require.NoError(t, c.Admin.Scale(c.ctx, 0))
		require.ErrorContains(t, c.Admin.AddNodeFloor(c.ctx, floor), "is not a route")
		floor.SpreadPrefixes = [][]byte{prefix}
		require.NoError(t, c.Admin.AddNodeFloor(c.ctx, floor))
		isSpread := func() bool {
			view, owners := c.State.GetView(), map[uint64]bool{}
			for _, current := range view.Ranges {
				if current.Span().Overlaps(keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)}) && view.GetNode(current.Owner).IsLive() {
					owners[current.Owner] = true
				}
			}
			return len(owners) == nodeCount
		}
		WaitUntil(t, "every node owns a subrange", isSpread)

		lost := c.ListNodes()[nodeCount-1]
		lost.Process.Kill(true)
		WaitUntil(t, "the replacement owns a subrange", func() bool { return c.State.GetView().IsFenced(lost.ID) && isSpread() })

		floor.From, floor.SpreadPrefixes = now+1, [][]byte{keys.AppendInteger(prefix, 5)}
		require.ErrorContains(t, c.Admin.AddNodeFloor(c.ctx, floor), "contains")
	})
}
