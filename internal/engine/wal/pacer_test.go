package wal

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// Each node logs an equal share of 300,000 records a second. Time is virtual.
func TestPutRateOfLargeClustersIsBounded(t *testing.T) {
	const duration, recordRate = 10 * time.Second, 300_000
	for _, nodeCount := range []int{60, 100, 150, 300} {
		runLogTest(t, memstore.Options{Seed: 1}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			var headPutCount atomic.Int64
			store.SetHook(func(_ context.Context, request memstore.Request) error {
				if slices.Contains(ListHeadNames(testNode), request.Name) && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
					headPutCount.Add(1)
				}
				return nil
			})
			log.SetPace(ChoosePace(nodeCount))
			recordInterval := time.Duration(nodeCount) * time.Second / recordRate
			latencies := measureRecordLatencies(log, int(duration/recordInterval), recordInterval)
			puts := log.store.GetCounters()[objstore.OpPut]
			putRate := float64(puts.Requests+puts.Hedges-headPutCount.Load()) * float64(nodeCount) / duration.Seconds()
			t.Logf("%d nodes: %.0f PUT/s, p50 %v, p99 %v", nodeCount, putRate, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
			require.Less(t, putRate, 1.05*maxClusterSlotRate)
			require.Less(t, float64(headPutCount.Load())*float64(nodeCount)/duration.Seconds(), 1.05*maxClusterSlotRate)
		})
	}
}
