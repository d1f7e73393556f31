package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

// Each node logs an equal share of 300,000 records a second. Time is virtual.
func TestPutRateOfLargeClustersIsBounded(t *testing.T) {
	const duration, recordRate = 10 * time.Second, 300_000
	for nodeCount, maxPutRate := range map[int]float64{60: 6500, 100: 6500, 140: 6500, 300: 13_300} {
		runLogTest(t, memstore.Options{Seed: 1}, func(t *testing.T, log *Log, _ *memstore.Store, _ <-chan error) {
			log.SetPace(ChoosePace(nodeCount))
			measureRecordLatencies(log, 2*RingSize, maxSlotInterval) // The first lap also writes the head.
			before := log.store.GetCounters()[objstore.OpPut]
			recordInterval := time.Duration(nodeCount) * time.Second / recordRate
			latencies := measureRecordLatencies(log, int(duration/recordInterval), recordInterval)
			puts := log.store.GetCounters()[objstore.OpPut]
			putRate := float64(puts.Requests+puts.Hedges-before.Requests-before.Hedges) * float64(nodeCount) / duration.Seconds()
			t.Logf("%d nodes: %.0f PUT/s, p50 %v, p99 %v", nodeCount, putRate, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
			require.Less(t, putRate, maxPutRate)
		})
	}
}

func TestThirdEntryHidesSlowPutsAtTheSamePutRate(t *testing.T) {
	measurePace := func(pace Pace) (percentile99 time.Duration, putCount int64) {
		options := memstore.Options{Seed: 1, TailProbability: 0.01, TailLatency: 300 * time.Millisecond}
		runLogTest(t, options, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			log.SetPace(pace)
			measureRecordLatencies(log, 4*RingSize, maxSlotInterval) // Hedges need samples.
			putCount = -store.GetStats().Requests[objstore.OpPut]
			latencies := measureRecordLatencies(log, 60_000, 500*time.Microsecond)
			percentile99, putCount = latencies[len(latencies)*99/100], putCount+store.GetStats().Requests[objstore.OpPut]
			t.Logf("%+v: %d PUTs, p50 %v, p99 %v", pace, putCount, latencies[len(latencies)/2], percentile99)
		})
		return percentile99, putCount
	}
	pace := ChoosePace(38)
	redundantLatency, redundantPutCount := measurePace(pace)
	pace.Redundant = 0
	hedgedLatency, hedgedPutCount := measurePace(pace)
	require.Less(t, redundantLatency, hedgedLatency*9/10)
	require.InEpsilon(t, hedgedPutCount, redundantPutCount, 0.1)
}
