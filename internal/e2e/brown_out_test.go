//go:build faults

package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

// TestSaleRecoversFromStorageBrownOut leaves every storage node 15% of its time.
func TestSaleRecoversFromStorageBrownOut(t *testing.T) {
	t.Parallel()
	const nodeCount = 3
	c := StartCluster(t, "--min-nodes", "3", "--max-nodes", "3", "--node-cores", "1")
	s := loadSale(t, c, fmt.Sprintf("--rate 500 --duration 2m --shows %d --partitions %d --timeout %v", promiseShowCount, promiseShowCount, probeTimeout))
	shows := selectShows(promiseShowCount, promiseShowCount)
	probes := startProber(c, shows, 100*time.Millisecond)
	storageNodes, conn := c.ListServing(admin.RoleStorage), c.Connect()
	require.Len(t, storageNodes, replicaCount)
	s.runDuring(func() {
		time.Sleep(2 * time.Second)
		for start := time.Now(); time.Since(start) < 6*time.Second; time.Sleep(30 * time.Millisecond) {
			c.Signal(syscall.SIGSTOP, storageNodes...)
			time.Sleep(170 * time.Millisecond)
			c.Signal(syscall.SIGCONT, storageNodes...)
		}
		for _, show := range shows {
			WaitUntil(t, 15*time.Second, "a commit takes less than 1 s while the load continues", func() bool {
				start := time.Now()
				return sendProbe(conn, insertProbe, show, probes.lastID.Add(1)).err == nil && time.Since(start) < time.Second
			})
		}
		waitUntilConverged(c, nodeCount)
	})
	probes.stop()
	assert.NoError(t, c.waitUntilRebuilt())
	s.check()
	probes.check(t, c.Connect())
}
