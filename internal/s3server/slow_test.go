//go:build faults

package s3server_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

// TestLogLatencyPerFault reports how long a log takes to become durable while one in-process node is faulty.
func TestLogLatencyPerFault(t *testing.T) {
	for _, c := range []struct {
		name         string
		extraLatency time.Duration
		fault        func(*s3servertest.Cluster)
	}{
		{"no fault", 0, func(*s3servertest.Cluster) {}},
		{"80 ms slower", 80 * time.Millisecond, func(*s3servertest.Cluster) {}},
		{"fsync of 100 ms", 0, func(c *s3servertest.Cluster) { c.Disks[0].SyncDelay.Store(int64(100 * time.Millisecond)) }},
		{"cut from peers", 0, func(c *s3servertest.Cluster) { c.Network.Isolate(0, 1, 2) }},
		{"cut from all", 0, func(c *s3servertest.Cluster) { c.Network.Isolate(0, 1, 2, s3servertest.Client) }},
		{"stopped", 0, func(c *s3servertest.Cluster) { c.StopNode(0) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) {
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

// TestLogLatencyWithSlowReplicaGroups reports the latency of a busy log while all replicas of some shards have slow disks.
// Its 18 nodes form 6 groups of 3, each with one node per zone. See journal/decisions/slow-replica-groups.md.
func TestLogLatencyWithSlowReplicaGroups(t *testing.T) {
	const nodeCount, groupCount = 18, 6
	for name, syncDelays := range map[string][groupCount]time.Duration{
		"none": {},
		"one":  {4: 200 * time.Millisecond},
		"two":  {4: 200 * time.Millisecond, 5: 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := s3servertest.NewCluster(t, nodeCount, func(config *s3server.Config) {
				config.MinLatency, config.MaxLatency = defaultMinLatency, defaultMaxLatency
				config.Zone = strconv.Itoa(config.NodeIndex / groupCount)
			})
			log := wal.NewLog(objstore.NewReliable(cluster.OpenClient()), 1, hlc.NewClock(time.Now), wal.DefaultSlotInterval)
			pace := wal.ChoosePace(47)
			pace.RedundantRecordRate = 0 // A log without records counts as busy.
			log.SetPace(pace)
			go func() { _ = log.Run(t.Context()) }()
			commit := func(ctx context.Context) error {
				proof, _ := log.StartProof()
				return log.Wait(ctx, wal.Barrier{Stamp: proof})
			}
			runOpenLoop(t, 500, 4*time.Second, commit)
			for index, disk := range cluster.Disks {
				disk.SyncDelay.Store(int64(syncDelays[index%groupCount]))
			}
			latencies := runOpenLoop(t, 500, 5*time.Second, commit)
			t.Logf("p50 %v, p99 %v, max %v", getPercentile(latencies, 50), getPercentile(latencies, 99), getPercentile(latencies, 100))
		})
	}
}
