package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// captureStore returns the objects that a kill of every process would leave now.
func (c *Cluster) captureStore(t *testing.T) map[string][]byte {
	writes := (&scenario{Cluster: c, t: t}).holdRequests(func(_ *Process, request memstore.Request) bool {
		return request.Phase == memstore.BeforeEffect && (request.Operation == objstore.OpPut || request.Operation == objstore.OpDelete)
	})
	defer writes.release()
	time.Sleep(time.Second)
	return objstoretest.ReadObjects(t, c.Store)
}

// runBackupOfKilledCluster restores a backup of objects, and runs that cluster.
func (c *Cluster) runBackupOfKilledCluster(t *testing.T, objects map[string][]byte, test func(*testing.T, *Cluster)) {
	killed, store := memstore.New(memstore.Options{}), memstore.New(StoreOptions)
	putObjects(t, killed, objects)
	creator := newBackupClient(c, store)
	creator.ClusterStore = killed
	_, err := creator.Create(t.Context())
	require.NoError(t, err)
	c.runRestoredCluster(t, store, time.Time{}, test)
}

func TestBackupOfKilledClusterEqualsItsRecovery(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			Run(t, drawOptions(seed), func(t *testing.T, c *Cluster) {
				var w workload
				if seed%2 == 1 {
					w = newBank(t, c)
				} else {
					w = newSQLWorkload(t, c)
				}
				var clients sync.WaitGroup
				duration := 2*time.Second + time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(2*time.Second)))
				deadline := time.Now().Add(duration)
				for index := range clientCount {
					random := rand.New(rand.NewPCG(seed, uint64(16+index)))
					clients.Go(func() {
						w.runClient(index, random, func() bool { time.Sleep(time.Millisecond); return time.Now().Before(deadline) })
					})
				}
				clients.Go(func() { c.InjectMoves(seed, duration, w.drawRoute) })
				time.Sleep(duration)
				objects := c.captureStore(t)
				clients.Wait()

				var expected snapshotRows
				recovered := memstore.New(StoreOptions)
				putObjects(t, recovered, objects)
				runCluster(t, recovered, "", c.options, func(_ *testing.T, c *Cluster) { expected = c.readSnapshot() })
				require.NotEmpty(t, expected.rows)
				c.runBackupOfKilledCluster(t, objects, func(t *testing.T, c *Cluster) { require.Equal(t, expected.rows, c.readSnapshot().rows) })
			})
		})
	}
}

func TestBackupDecidesChainOfPreparedTransactions(t *testing.T) {
	runChainScenario(t, func(t *testing.T, s *scenario, c *chain) {
		requireBackupAmounts := func(expected ...int64) {
			s.runBackupOfKilledCluster(t, s.captureStore(t), func(t *testing.T, c *Cluster) {
				(&scenario{Cluster: c, t: t}).requireAmounts(expected...)
			})
		}
		s.pauseAllControllers()
		s.nodes[0].Process.Kill(true)
		s.nodes[2].Process.Kill(true)
		requireBackupAmounts(0, 0, 0)
		c.prepare.release()
		time.Sleep(convergenceDelay)
		requireBackupAmounts(3, 1, 1)
	})
}

func TestBackupOfKilledClusterIncludesSlotWithOneCopy(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.pauseAllControllers()
		s.write(0, 1)
		s.nodes[0].Process.Kill(true)
		time.Sleep(convergenceDelay)
		s.loseObjects(slices.Sorted(maps.Keys(s.readEntries(s.nodes[0], s.nodes[0].GetDurableSlot()-1)))[1:]...)
		s.runBackupOfKilledCluster(t, s.captureStore(t), func(t *testing.T, c *Cluster) {
			(&scenario{Cluster: c, t: t}).requireAmounts(1, 0, 0)
		})
	})
}
