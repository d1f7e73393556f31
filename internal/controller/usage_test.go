package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/latency"
	"spate/internal/cluster"
)

func TestUsageCountsEachIncreaseOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var totals usageTotals
		var histogram latency.Histogram
		first, second, proxy := usageSource{node: 1}, usageSource{node: 2}, usageSource{process: processKey{host: "a"}}
		histogram.Record(time.Second)
		totals.observeUsage(proxy, &cluster.Usage{LatencyCounts: histogram.GetCounts()})
		totals.observeUsage(first, &cluster.Usage{SingleNodeCommits: 5, StorageRequests: []uint64{100}})
		totals.completePoint(&LoadPoint{})

		time.Sleep(2 * time.Second)
		histogram.Record(40 * time.Millisecond)
		totals.observeUsage(proxy, &cluster.Usage{LatencyCounts: histogram.GetCounts()})
		totals.observeUsage(first, nil)
		for range 2 {
			totals.observeUsage(first, &cluster.Usage{SingleNodeCommits: 7, StorageRequests: []uint64{110}})
			totals.observeUsage(second, &cluster.Usage{SingleNodeCommits: 1, MultiNodeCommits: 3, StorageRequests: []uint64{10, 4}})
		}
		point := &LoadPoint{}
		totals.completePoint(point)
		require.Equal(t, []float32{10, 2}, point.StorageRequestRates)
		require.InEpsilon(t, 40e6, point.P99Nanos, 0.2)

		time.Sleep(2 * usageRetention)
		totals.completePoint(&LoadPoint{})
		require.Empty(t, totals.latest)
		total := totals.getTotal()
		require.Equal(t, []uint64{8, 3, 120, 4}, append([]uint64{total.SingleNodeCommits, total.MultiNodeCommits}, total.StorageRequests...))
	})
}
