//go:build faults

package s3server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

const (
	defaultMinLatency = 10 * time.Millisecond
	defaultMaxLatency = 30 * time.Millisecond
)

// runOpenLoop sends rate requests a second for duration. It returns their sorted latencies, each
// measured from its scheduled time.
func runOpenLoop(t testing.TB, rate int, duration time.Duration, send func(context.Context) error) []time.Duration {
	// t.Context ends before the cleanup functions, one of which may wait for this call.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), duration+30*time.Second)
	defer cancel()
	latencies := make([]time.Duration, int(duration.Seconds()*float64(rate)))
	var requests sync.WaitGroup
	start := time.Now()
	for i := range latencies {
		scheduled := start.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduled))
		requests.Go(func() {
			assert.NoError(t, send(ctx))
			latencies[i] = time.Since(scheduled)
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return latencies
}

var objectCount atomic.Int64

func getLogObjectName(number int64) string { return fmt.Sprintf("%02x/log/%d", number%64, number) }

// newCreator returns a request that creates one object of size bytes, as a log does.
func newCreator(store objstore.Store, size int) func(context.Context) error {
	data := generateData(rand.New(rand.NewPCG(1, 1)), size)
	return func(ctx context.Context) error {
		_, err := objstore.Create(ctx, store, getLogObjectName(objectCount.Add(1)), data)
		return err
	}
}

func getPercentile(sorted []time.Duration, percentile int) time.Duration {
	return sorted[min(len(sorted)*percentile/100, len(sorted)-1)].Round(100 * time.Microsecond)
}

// TestReplicaLossStall reports the slowest PUT while a replica is lost, and while it returns.
func TestReplicaLossStall(t *testing.T) {
	cluster := startProcessCluster(t, defaultMinLatency, defaultMaxLatency)
	create := newCreator(objstore.NewReliable(cluster.openClient(0, 1, 2)), 2048)
	measure := func(fault func()) time.Duration {
		done := make(chan struct{})
		time.AfterFunc(300*time.Millisecond, func() { fault(); close(done) })
		defer func() { <-done }()
		return getPercentile(runOpenLoop(t, 800, 2500*time.Millisecond, create), 100)
	}
	t.Logf("no fault: %v", measure(func() {}))
	for index := range 3 {
		t.Logf("node %d: SIGSTOP %v, SIGCONT %v, SIGKILL %v, restart %v", index,
			measure(func() { cluster.signalNode(index, syscall.SIGSTOP) }),
			measure(func() { cluster.signalNode(index, syscall.SIGCONT) }),
			measure(func() { cluster.stopNode(index, syscall.SIGKILL) }),
			measure(func() { cluster.startNode(index) }))
	}
}

// TestStallPerFault reports the slowest PUT during each fault of one in-process node, and after it ends.
func TestStallPerFault(t *testing.T) {
	for name, fault := range map[string]func(*s3servertest.Cluster){
		"cut from peers":            func(c *s3servertest.Cluster) { c.Network.Isolate(0, 1, 2) },
		"cut from one peer":         func(c *s3servertest.Cluster) { c.Network.Isolate(0, 1) },
		"cut from clients":          func(c *s3servertest.Cluster) { c.Network.Isolate(0, s3servertest.Client) },
		"cannot receive from peers": func(c *s3servertest.Cluster) { c.Network.Cut(1, 0); c.Network.Cut(2, 0) },
		"cannot reach peers":        func(c *s3servertest.Cluster) { c.Network.Cut(0, 1); c.Network.Cut(0, 2) },
		"stalled disk":              func(c *s3servertest.Cluster) { c.Disks[0].SyncDelay.Store(int64(3 * time.Second)) },
		"write errors":              func(c *s3servertest.Cluster) { c.Disks[0].FailsWrites.Store(true) },
	} {
		cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) {
			config.MinLatency, config.MaxLatency = defaultMinLatency, defaultMaxLatency
		})
		create := newCreator(objstore.NewReliable(cluster.OpenClient()), 256)
		runOpenLoop(t, 200, 1500*time.Millisecond, create)
		fault(cluster)
		during := runOpenLoop(t, 200, 2*time.Second, create)
		cluster.Network.Heal()
		cluster.Disks[0].SyncDelay.Store(0)
		cluster.Disks[0].FailsWrites.Store(false)
		after := runOpenLoop(t, 200, 3*time.Second, create)
		t.Logf("%s: during %v, after %v", name, getPercentile(during, 100), getPercentile(after, 100))
		for index := range 3 {
			cluster.StopNode(index)
		}
	}
}

// TestSteadyState creates log objects and deletes them a window later. It reports latency and disk
// use per window, and replaces one node's disk on the way.
func TestSteadyState(t *testing.T) {
	const window, rate, objectSize = 5 * time.Second, 3000, 8 << 10
	cluster := startProcessCluster(t, defaultMinLatency, defaultMaxLatency)
	store := objstore.NewReliable(cluster.openClient(0, 1, 2))
	create := newCreator(store, objectSize)
	var deletes sync.WaitGroup
	defer deletes.Wait()
	var expired []string
	for round := range 12 {
		if round == 7 {
			cluster.stopNode(0, syscall.SIGKILL)
			require.NoError(t, os.RemoveAll(cluster.configs[0].DataDirectory))
			cluster.startNode(0)
			t.Log("node 0 starts with an empty disk")
		}
		first := objectCount.Load() + 1
		latencies := runOpenLoop(t, rate, window, create)
		names := expired
		deletes.Go(func() { assert.NoError(t, store.Delete(t.Context(), names)) })
		expired = nil
		for number := first; number <= objectCount.Load(); number++ {
			if number%100 != 0 { // These stay, and pin their segments until compaction.
				expired = append(expired, getLogObjectName(number))
			}
		}
		t.Logf("written %d MiB; on disk %d MiB (node 0), %d MiB (node 1); p50 %v, p99 %v, max %v",
			(round+1)*len(latencies)*objectSize>>20,
			getDirectorySize(cluster.configs[0].DataDirectory)>>20, getDirectorySize(cluster.configs[1].DataDirectory)>>20,
			getPercentile(latencies, 50), getPercentile(latencies, 99), getPercentile(latencies, 100))
	}
}

func getDirectorySize(directory string) (total int64) {
	_ = filepath.Walk(directory, func(_ string, info os.FileInfo, _ error) error {
		if info != nil { // The node may have deleted the file meanwhile.
			total += info.Size()
		}
		return nil
	})
	return total
}

// TestCost reports latency and CPU time per request. The server figure is the sum of three processes.
func TestCost(t *testing.T) {
	const duration, fileSize, rangeSize = 4 * time.Second, 64 << 20, 8 << 10
	measure := func(name string, rate int, prepare func(*testing.T, objstore.Store) func(context.Context) error) {
		t.Run(fmt.Sprintf("%s-at-%d", name, rate), func(t *testing.T) {
			cluster := startProcessCluster(t, defaultMinLatency, defaultMaxLatency)
			store := objstore.NewReliable(cluster.openClient(0, 1, 2))
			send := prepare(t, store)
			runOpenLoop(t, rate, time.Second, send)
			serverStart, clientStart := cluster.getCPUTime(), getCPUTime(t, os.Getpid())
			latencies := runOpenLoop(t, rate, duration, send)
			count := time.Duration(len(latencies))
			t.Logf("CPU per request: server %v, client %v; p50 %v, p99 %v, max %v",
				((cluster.getCPUTime() - serverStart) / count).Round(time.Microsecond),
				((getCPUTime(t, os.Getpid()) - clientStart) / count).Round(time.Microsecond),
				getPercentile(latencies, 50), getPercentile(latencies, 99), getPercentile(latencies, 100))
		})
	}
	for _, load := range [][2]int{{2, 1}, {2, 400}, {2, 800}, {2, 8000}, {64, 800}} {
		measure(fmt.Sprintf("put-%dKiB", load[0]), load[1], func(_ *testing.T, store objstore.Store) func(context.Context) error {
			return newCreator(store, load[0]<<10)
		})
	}
	measure("get-8KiB", 4000, func(t *testing.T, store objstore.Store) func(context.Context) error {
		for i := range 3 {
			_, err := objstore.Create(t.Context(), store, fmt.Sprint("file/", i), make([]byte, fileSize/4))
			require.NoError(t, err)
		}
		return func(ctx context.Context) error {
			_, err := store.GetRange(ctx, fmt.Sprint("file/", rand.IntN(3)), rand.Int64N(fileSize/4-rangeSize), rangeSize)
			return err
		}
	})
	measure("put-2KiB-beside-64MiB-per-second", 800, func(t *testing.T, store objstore.Store) func(context.Context) error {
		var uploads sync.WaitGroup
		uploads.Go(func() {
			t.Logf("64 MiB PUTs: %v", runOpenLoop(t, 1, duration+time.Second, newCreator(store, fileSize)))
		})
		t.Cleanup(uploads.Wait)
		return newCreator(store, 2<<10)
	})
}

// TestBulkLoad reports the latency of small PUTs, and the throughput of large ones, while many clients upload
// without a break. It shows most on a link that the uploads saturate; see journal/decisions/storage-throttle.md.
func TestBulkLoad(t *testing.T) {
	const duration, fileSize, uploaderCount = 12 * time.Second, 5 << 20, 36
	cluster := startProcessCluster(t, defaultMinLatency, defaultMaxLatency)
	small, large := objstore.NewReliable(cluster.openClient(0, 1, 2)), objstore.NewReliable(cluster.openClient(0, 1, 2))
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var uploaders sync.WaitGroup
	data := generateData(rand.New(rand.NewPCG(1, 1)), fileSize)
	for index := range uploaderCount {
		uploaders.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				_, _ = large.Put(ctx, fmt.Sprint("file/", index, "/", round%3), data, objstore.Condition{}) // It fails only when ctx ends.
			}
		})
	}
	latencies := runOpenLoop(t, 400, duration, newCreator(small, 2<<10))
	uploaders.Wait()
	counters := large.GetCounters()[objstore.OpPut]
	t.Logf("large: %d MiB/s, %d retries; small: p50 %v, p99 %v, max %v", counters.Bytes>>20/int64(duration.Seconds()), counters.Retries,
		getPercentile(latencies, 50), getPercentile(latencies, 99), getPercentile(latencies, 100))
}
