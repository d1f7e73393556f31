package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/sql/sqlerr"
)

func TestSaturatedNodeLeavesConnectionsForOtherNodes(t *testing.T) {
	const nodeCount = 3
	// The first node gets five sixths of the requests, which is five times its capacity at the peak.
	load := zoneLoad{requestRate: nodeRequestRate / 2, connectionCount: 400, hotPercent: 75, preparesOnce: true}
	runZonedCluster(t, Options{NodeCount: nodeCount, RequestCost: expensiveRequestCost, IsPlacementManual: true}, load, func(t *testing.T, c *zonedCluster) {
		start := time.Now()
		c.requestRate.Store(6 * nodeRequestRate)
		time.Sleep(5 * time.Second)
		end := time.Now()
		c.requestRate.Store(nodeRequestRate / 2)
		time.Sleep(3 * time.Second)
		c.requireNormalService(end.Add(2*time.Second), time.Now())
		others := c.summarizeRequests(start.Add(2*time.Second), end, func(request zoneRequest) bool { return request.rows[0]%nodeCount != 0 })
		require.Greater(t, others.goodCount, others.count*8/10)
	})
}

func TestZoneLossAtHighLoadRestoresGoodput(t *testing.T) { runZoneLossAtHighLoad(t, false) }

// Without the balancer a late node stays empty, so the recoveries wait until both replacements have joined.
func TestFailoverAloneRestoresGoodputAfterZoneLoss(t *testing.T) { runZoneLossAtHighLoad(t, true) }

func runZoneLossAtHighLoad(t *testing.T, isPlacementManual bool) {
	const nodeCount, peakRate = 6, 3 * nodeRequestRate
	load := zoneLoad{requestRate: peakRate, connectionCount: 200, retryTimeout: 20 * time.Second}
	runZonedCluster(t, Options{NodeCount: nodeCount, RequestCost: expensiveRequestCost, IsPlacementManual: isPlacementManual}, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, nodeCount))
		start := time.Now()
		c.setZoneCut(c.getActiveController(), true)
		if isPlacementManual {
			recoveries := c.holdRequests(func(_ *Process, request memstore.Request) bool {
				node, _, isCheckpoint := layout.Checkpoint.ParseName(request.Name)
				return isCheckpoint && node <= nodeCount && isInFirstZone(node) && request.Operation == objstore.OpPut
			})
			WaitUntil(t, "the replacements have registered", func() bool { return c.getView().NextNodeId > uint64(nodeCount+len(c.listZoneNodes())) })
			time.Sleep(cluster.HeartbeatInterval)
			recoveries.release()
		}
		c.waitForFailover(c.listZoneNodes())
		time.Sleep(time.Until(start.Add(12 * time.Second)))
		require.Zero(t, c.summarizeRequests(start, time.Now(), nil).errorCount)
		summary := c.summarizeRequests(start.Add(5*time.Second), time.Now(), nil)
		require.Greater(t, summary.goodCount, summary.count*6/10)
		summary = c.summarizeRequests(start.Add(10*time.Second), time.Now(), nil)
		require.Greater(t, summary.goodCount, summary.count*9/10)
		c.requireNormalService(start.Add(11*time.Second), time.Now())
		require.EqualValues(t, len(c.listZoneNodes()), c.getView().Counters.Seals)
	})
}

// Each client repeats a refused request on its own connection, which an early refusal would therefore not free.
func TestClosedLoopIsNotRefusedEarly(t *testing.T) {
	const clientCount = nodeRequestRate * 6 / 10
	load := zoneLoad{requestRate: 1, connectionCount: 1}
	runZonedCluster(t, Options{NodeCount: 2, RequestCost: expensiveRequestCost, IsPlacementManual: true}, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, 2))
		const query = "SELECT total, $2::int FROM totals WHERE id = $1"
		pool, end := c.openPool(clientCount), time.Now().Add(6*time.Second)
		defer pool.Close()
		var clients sync.WaitGroup
		var requestCount, refusalCount atomic.Int64
		for index := range clientCount {
			clients.Go(func() {
				conn, err := pool.Acquire(c.ctx)
				if !assert.NoError(t, err) {
					return
				}
				defer conn.Release()
				time.Sleep(time.Duration(index) * expensiveRequestCost)
				_, err = conn.Conn().Prepare(c.ctx, query, query)
				time.Sleep(time.Duration(clientCount-index) * expensiveRequestCost)
				for assert.NoError(t, err) && time.Now().Before(end) {
					start, arguments := time.Now(), []any{2 + 2*(index%4), requestCount.Add(1)}
					for _, err = conn.Exec(c.ctx, query, arguments...); getSQLState(err) == sqlerr.SerializationFailure; refusalCount.Add(1) {
						_, err = conn.Exec(c.ctx, query, arguments...)
					}
					assert.Less(t, time.Since(start), 2*time.Second)
				}
			})
		}
		clients.Wait()
		require.Positive(t, refusalCount.Load())
		require.LessOrEqual(t, refusalCount.Load(), requestCount.Load())
	})
}
