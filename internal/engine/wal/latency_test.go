package wal

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore/memstore"
)

// A slow slot delays all later ones, so without hedges 1% of slow PUTs would delay a third of the records. Time is virtual.
func TestHedgesBoundTheLatencyOfRecords(t *testing.T) {
	options := memstore.Options{Seed: 1, TailProbability: 0.01, TailLatency: 500 * time.Millisecond}
	runLogTest(t, options, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		latencies := measureRecordLatencies(log, 100_000, 1700*time.Microsecond)
		getQuantile := func(share float64) time.Duration { return latencies[int(share*float64(len(latencies)))] }
		t.Logf("p50 %v, p99 %v, p99.67 %v, p99.9 %v; %d slots, %+v", getQuantile(0.5), getQuantile(0.99), getQuantile(0.9967), getQuantile(0.999),
			log.GetDurableSlot(), store.GetStats())
		require.Less(t, getQuantile(0.5), maxTestLatency, "one storage round")
		require.Less(t, getQuantile(0.9967), 70*time.Millisecond, "the 99th percentile of a commit on three logs")
	})
}

// measureRecordLatencies returns the sorted times from appending a record until it is durable.
func measureRecordLatencies(log *Log, recordCount int, recordInterval time.Duration) []time.Duration {
	latencies := make([]time.Duration, recordCount)
	var waiters sync.WaitGroup
	waiters.Add(len(latencies))
	for index := range latencies {
		start := time.Now()
		log.Notify(Barrier{Stamp: log.Append(text("record"))}, func(error) { latencies[index] = time.Since(start); waiters.Done() })
		time.Sleep(recordInterval)
	}
	waiters.Wait()
	slices.Sort(latencies)
	return latencies
}
