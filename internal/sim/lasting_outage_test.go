package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"spate/internal/objstore/memstore"
)

// cutOffWithControllers cuts node and both controllers off from storage and from all other processes.
func (s *sqlScenario) cutOffWithControllers(node *Node, isCut bool) {
	for _, process := range append(s.ListControllers(), node.Process) {
		process.SetTwoWayCuts(append(listNodeProcesses(s.nodes), s.proxy.Process), isCut)
		process.SetCutFromStorage(isCut)
	}
}

func (s *sqlScenario) openPool(connectionCount int32) *pgxpool.Pool {
	config, err := pgxpool.ParseConfig(connectionString)
	require.NoError(s.t, err)
	s.NewProcess("pool").configureDialing(&config.ConnConfig.Config, s.proxy)
	config.MaxConns = connectionCount
	pool, err := pgxpool.NewWithConfig(s.ctx, config)
	require.NoError(s.t, err)
	return pool
}

func TestUnreachableNodeDoesNotOccupyConnectionPool(t *testing.T) {
	const arrivalInterval, connectionCount = 5 * time.Millisecond, 40
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		pool := s.openPool(connectionCount)
		defer pool.Close()
		var requests sync.WaitGroup
		defer requests.Wait()
		var promptCount atomic.Int64
		random := rand.New(rand.NewPCG(*firstSeed, 0))
		// sendRequests returns the number of requests that do not need node 1, once they have had time to end.
		sendRequests := func(duration time.Duration) (unaffectedCount int64) {
			for range duration / arrivalInterval {
				statement, isAffected := "UPDATE counters SET total = total + 1 WHERE id = 0", true
				switch random.IntN(8) {
				case 0:
					statement = "UPDATE counters SET total = total + 1 WHERE id = 1"
				case 1:
					statement = "SELECT total FROM counters WHERE id = 2 UNION ALL SELECT sum(total) FROM counters WHERE id BETWEEN 0 AND 1"
				default:
					isAffected = false
					unaffectedCount++
				}
				requests.Go(func() {
					start := time.Now()
					_, err := pool.Exec(context.Background(), statement)
					if !isAffected && err == nil && time.Since(start) < convergenceDelay {
						promptCount.Add(1)
					}
				})
				time.Sleep(arrivalInterval)
			}
			time.Sleep(convergenceDelay)
			return unaffectedCount
		}
		sendRequests(time.Second)
		s.cutOffWithControllers(s.nodes[1], true)
		defer s.cutOffWithControllers(s.nodes[1], false)
		sendRequests(2800 * time.Millisecond)
		promptCount.Store(0)
		unaffectedCount := sendRequests(4 * time.Second)
		require.Equal(t, unaffectedCount, promptCount.Load())
	})
}

// See journal/bugs/cluster/retries-on-held-connections-fill-pool.md.
func TestKnownBugRetriesOnHeldConnectionsFillPool(t *testing.T) {
	const connectionCount = 4
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		pool := s.openPool(connectionCount)
		defer pool.Close()
		s.cutOffWithControllers(s.nodes[1], true)
		time.Sleep(3 * time.Second)
		var clients sync.WaitGroup
		var refusalCount atomic.Int64
		for range connectionCount {
			conn, err := pool.Acquire(s.ctx)
			require.NoError(t, err)
			clients.Go(func() {
				defer conn.Release()
				for ; s.ctx.Err() == nil; refusalCount.Add(1) {
					if _, err := conn.Exec(s.ctx, "SELECT total FROM counters WHERE id = 1"); getSQLState(err) != "40001" {
						return
					}
				}
			})
		}
		unaffected := startCall(func() error {
			_, err := pool.Exec(s.ctx, "SELECT total FROM counters WHERE id = 0")
			return err
		})
		time.Sleep(5 * time.Second)
		unaffected.requireBlocked(t)
		require.Greater(t, refusalCount.Load(), int64(connectionCount))
		s.cutOffWithControllers(s.nodes[1], false)
		clients.Wait()
		require.NoError(t, unaffected.wait(t))
	})
}

func TestRowOfTransactionInDoubtDoesNotBlockRequests(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		other := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(7, 0)))
		statements := []string{"SELECT total FROM counters WHERE id = $1", "UPDATE counters SET total = 2 * total WHERE id = $1"}
		for index := range 30 { // Until the proxy has recorded a route, it may send a request to the node that is cut off.
			_, err := other.query(statements[index%2], int64(index%3))
			require.NoError(t, err)
		}
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.AfterEffect, isPrepare))
		inDoubt := startCall(func() error {
			_, err := s.client.runScript("UPDATE counters SET total = 5 WHERE id = 0; UPDATE counters SET total = 5 WHERE id = 1")
			return err
		})
		prepare.waitForHit(nil)
		s.cutOffWithControllers(s.nodes[1], true)
		prepare.release()
		start := time.Now()
		for _, statement := range statements {
			_, err := other.query(statement, 0)
			require.Equal(t, "40001", getSQLState(err))
			require.Less(t, time.Since(start), 2*time.Second)
		}
		s.cutOffWithControllers(s.nodes[1], false)
		require.NoError(t, inDoubt.wait(t))
		require.Equal(t, []int64{5, 5}, []int64{s.readTotal(0), s.readTotal(1)})
	})
}
