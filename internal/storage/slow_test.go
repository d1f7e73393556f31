//go:build faults

package storage_test

import (
	"context"
	"testing"
	"time"

	"spate/internal/hlc"
	"spate/internal/objstore"
	"spate/internal/storage"
	"spate/internal/storage/storagetest"
	"spate/internal/wal"
)

// TestLogLatencyPerFault reports how long a log takes to become durable while one in-process node is faulty.
func TestLogLatencyPerFault(t *testing.T) {
	for _, c := range []struct {
		name         string
		extraLatency time.Duration
		fault        func(*storagetest.Cluster)
	}{
		{"no fault", 0, func(*storagetest.Cluster) {}},
		{"80 ms slower", 80 * time.Millisecond, func(*storagetest.Cluster) {}},
		{"fsync of 100 ms", 0, func(c *storagetest.Cluster) { c.Disks[0].SyncDelay.Store(int64(100 * time.Millisecond)) }},
		{"cut from peers", 0, func(c *storagetest.Cluster) { c.Network.Isolate(0, 1, 2) }},
		{"cut from all", 0, func(c *storagetest.Cluster) { c.Network.Isolate(0, 1, 2, storagetest.Client) }},
		{"stopped", 0, func(c *storagetest.Cluster) { c.StopNode(0) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			cluster := storagetest.NewCluster(t, 3, func(config *storage.Config) {
				config.MinLatency, config.MaxLatency = defaultMinLatency, defaultMaxLatency
				if config.NodeIndex == 0 {
					config.MinLatency += c.extraLatency
					config.MaxLatency += c.extraLatency
				}
			})
			log := wal.NewLog(objstore.NewReliable(cluster.OpenClient()), 1, hlc.NewClock(time.Now), wal.DefaultSlotInterval)
			go func() { _ = log.Run(t.Context()) }()
			commit := func(ctx context.Context) error {
				proof, _ := log.StartProof()
				return log.Wait(ctx, wal.Barrier{Stamp: proof})
			}
			runOpenLoop(t, 500, 2*time.Second, commit)
			time.AfterFunc(500*time.Millisecond, func() { c.fault(cluster) })
			latencies := runOpenLoop(t, 500, 5*time.Second, commit)
			t.Logf("p50 %v, p99 %v, max %v", getPercentile(latencies, 50), getPercentile(latencies, 99), getPercentile(latencies, 100))
		})
	}
}
