package proxy_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/admission"
	"spate/internal/sim"
)

const incrementCounter = "UPDATE counters SET total = total + 1 WHERE id = $1"

// holdIncrements pauses the range of row 1, and starts an increment of that row on each of 20 connections. The first one
// reaches the node, which throttles the proxy. wait returns their errors.
func holdIncrements(t *testing.T, p *testProxy) (conns []*pgx.Conn, resume func(), wait func() []error) {
	createSpreadTable(t, p, p.connect(t))
	for index := range 20 {
		conns = append(conns, p.connect(t))
		execute(t, conns[index], incrementCounter, 2+index) // the proxy records the route
	}
	scheduler, rangeID := findOwner(t, p, 1).Engine.Scheduler, p.cluster.State.Locate(getRoute(1)).Id
	scheduler.SetPaused(rangeID, true)
	sentCount := p.counters.Requests.Load()
	var clients sync.WaitGroup
	errs := make([]error, len(conns))
	for index, conn := range conns {
		clients.Go(func() { _, errs[index] = conn.Exec(t.Context(), incrementCounter, 1) })
		time.Sleep(10 * time.Millisecond)
	}
	require.EqualValues(t, 1, p.counters.Requests.Load()-sentCount)
	return conns, func() { scheduler.SetPaused(rangeID, false) }, func() []error {
		clients.Wait()
		return errs
	}
}

func TestHeldRequestsRunOnce(t *testing.T) {
	for name, end := range map[string]func(t *testing.T, p *testProxy, resume func()){
		"credits": func(_ *testing.T, _ *testProxy, resume func()) { resume() },
		"move": func(t *testing.T, p *testProxy, _ func()) {
			redirectCount := p.counters.Redirects.Load()
			require.NoError(t, p.cluster.Admin.MovePartition(t.Context(), p.cluster.State.Locate(getRoute(1)).Id, findOwner(t, p, 99).ID))
			assert.Less(t, p.counters.Redirects.Load()-redirectCount, int64(5), "held requests are not redirected")
		},
		"lost connection": func(t *testing.T, p *testProxy, resume func()) {
			p.process.ResetConnections(findOwner(t, p, 1).Process)
			resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
				conns, resume, wait := holdIncrements(t, p)
				end(t, p, resume)
				assert.Equal(t, make([]error, len(conns)), wait())
				assert.EqualValues(t, len(conns), queryInteger(t, conns[0], "SELECT total FROM counters WHERE id = 1"))
			})
		})
	}
}

func TestHeldRequestsExpireOrAreCancelled(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conns, resume, wait := holdIncrements(t, p)
		start := time.Now()
		assert.EqualValues(t, 1, queryInteger(t, p.connect(t), "SELECT 1"), "other ranges are not held")
		require.NoError(t, conns[5].PgConn().CancelRequest(t.Context()))
		for index, err := range wait() {
			requireCode(t, map[bool]string{false: "40001", true: "57014"}[index == 5], err)
		}
		assert.Less(t, time.Since(start), admission.MaxDelay+50*time.Millisecond)
		resume()
		assert.Zero(t, queryInteger(t, conns[5], "SELECT total FROM counters WHERE id = 1"))
	})
}

func TestCoordinatorNeedsCreditBeforeItPrepares(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		createSpreadTable(t, p, p.connect(t))
		coordinator, scheduler := findOwner(t, p, 0).Engine, findOwner(t, p, 99).Engine.Scheduler
		runClients := func(check func(error)) {
			var clients sync.WaitGroup
			for id := range 20 {
				conn := p.connect(t)
				clients.Go(func() {
					_, err := conn.Exec(t.Context(), fmt.Sprintf("UPDATE counters SET total = 1 WHERE id = %d; INSERT INTO events VALUES (%d, 0)", id, 99-id))
					check(err)
				})
				time.Sleep(10 * time.Millisecond)
			}
			clients.Wait()
		}
		scheduler.SetPaused(admission.RemoteKey, true)
		runClients(func(err error) { assert.ErrorContains(t, err, "40001") })
		assert.Less(t, coordinator.Statistics.Resolutions.Load(), uint64(3), "transactions that stayed prepared")
		time.AfterFunc(300*time.Millisecond, func() { scheduler.SetPaused(admission.RemoteKey, false) })
		runClients(func(err error) { assert.NoError(t, err) })
		assert.EqualValues(t, 20, queryInteger(t, p.connect(t), "SELECT count(*) FROM events"))
	})
}

func TestLockWaitersDoNotBlockTheirPartition(t *testing.T) {
	runWithOptions(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 64 << 20}, func(t *testing.T, p *testProxy) {
		holder := p.connect(t)
		createSpreadTable(t, p, holder)
		execute(t, holder, "BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
		var waiters sync.WaitGroup
		for range 250 { // a partition may have 192 requests in progress
			conn := p.connect(t)
			waiters.Go(func() {
				_, err := conn.Exec(t.Context(), incrementCounter, 1)
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Second)
		_, err := p.connect(t).Exec(t.Context(), incrementCounter, 2)
		assert.NoError(t, err)
		execute(t, holder, "COMMIT")
		waiters.Wait()
	})
}

func TestScanOfLongStatementDoesNotQueueAheadOfPrepares(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		findOwner(t, p, 99).Engine.Scheduler.SetPaused(admission.RemoteKey, true)
		execute(t, conn, `SELECT total FROM counters WHERE id = 0; SELECT count(pg_sleep(0.0001)) FROM generate_series(1, 2000);
			SELECT sum(total) FROM counters WHERE id BETWEEN 60 AND 90`)
	})
}
