//go:build faults

package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/bench/pgclient"
	"spate/internal/ops/admin"
)

func TestCPUBoundStatementsStarveNeitherHeartbeatsNorShortStatements(t *testing.T) {
	t.Parallel()
	statements := []string{
		"SELECT count(md5(n::text)) FROM generate_series(1, 2000000) n",
		"DO $$ BEGIN FOR n IN 1..10000000 LOOP PERFORM n; END LOOP; END $$",
	}
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--node-cores", "1")
	node, observer := waitUntilConverged(c, 1)[0], c.Connect()
	var conns []*pgx.Conn
	for range 200 {
		conns = append(conns, c.Connect())
	}
	var reports sync.WaitGroup
	defer reports.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for index, conn := range conns {
		reports.Go(func() {
			for ctx.Err() == nil {
				_, err := conn.Exec(ctx, statements[index%len(statements)])
				assert.True(t, err == nil || pgclient.IsRetryable(err) || ctx.Err() != nil, err)
			}
		})
	}
	time.Sleep(3 * time.Second)
	for range 50 {
		_, err := observer.Exec(ctx, "SELECT 1")
		require.NoError(t, err)
	}
	serving := c.ListServing(admin.RoleCompute)
	require.Len(t, serving, 1)
	assert.Equal(t, node.PID, serving[0].PID, "the node was replaced")
}
