package proxy_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/controller"
	"spate/internal/sim"
)

func TestScatteredTableAndIndexMoveToOneNode(t *testing.T) {
	runWithOptions(t, sim.Options{Seed: 1, NodeCount: 4}, func(t *testing.T, p *testProxy) {
		execute(t, p.connect(t), `CREATE TABLE chains (chain text PRIMARY KEY, digest text);
			CREATE TABLE entries (digest text PRIMARY KEY, token bigint UNIQUE);
			INSERT INTO chains SELECT n::text, '' FROM generate_series(1, 500) n;
			INSERT INTO entries SELECT (-n)::text, -n FROM generate_series(1, 500) n`)
		time.Sleep(10 * time.Second) // lets the controller split the groups
		listUserPartitions := func() []*controller.PartitionStatus {
			partitions, err := p.cluster.Admin.ListPartitions(t.Context())
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(partitions), 3)
			return partitions[len(partitions)-3:]
		}
		partitions := listUserPartitions()
		targets := slices.DeleteFunc(p.cluster.ListNodes(), func(node *sim.Node) bool { return node.ID == partitions[0].Range.Owner })
		for index, partition := range partitions {
			require.NoError(t, p.cluster.Admin.MovePartition(t.Context(), partition.Range.Id, targets[index].ID))
		}
		var clients sync.WaitGroup
		end := time.Now().Add(25 * time.Second)
		for client := range 2 {
			conn := p.connect(t)
			clients.Go(func() {
				for token := client; time.Now().Before(end); token += 2 {
					_, err := conn.Exec(t.Context(), fmt.Sprintf(
						"UPDATE chains SET digest = '%[1]d' WHERE chain = '1'; INSERT INTO entries VALUES ('%[1]d', %[1]d)", token))
					assert.NoError(t, err)
				}
			})
		}
		clients.Wait()
		owners := map[uint64]bool{}
		for _, partition := range listUserPartitions() {
			owners[partition.Range.Owner] = true
		}
		require.Len(t, owners, 1)
	})
}
