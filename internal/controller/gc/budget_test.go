package gc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore/memstore"
)

func TestCollectorCatchesUpIfEveryPutBecomesGarbageAndSomeAreThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const putRate = 100
		start := time.Now()
		collector := New(Config{Store: memstore.New(memstore.Options{}), GetUsage: func() *cluster.Usage {
			seconds := uint64(time.Since(start).Seconds())
			return &cluster.Usage{StorageRequests: []uint64{putRate * seconds}, ThrottledPuts: 1 + seconds/10}
		}})
		cycle := 15 * time.Second
		for range 10 {
			cycleStart := time.Now()
			require.NoError(t, collector.deleteObjects(t.Context(), make([]string, int(putRate*cycle.Seconds()))))
			cycle = time.Since(cycleStart)
			require.Less(t, cycle, 3*time.Minute)
		}
	})
}
