package s3server_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/priority"
	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// putObjects creates count objects, of which every tenth is large, and returns their contents by name.
func putObjects(t *testing.T, cluster *s3servertest.Cluster, prefix string, count int) map[string][]byte {
	random, objects := rand.New(rand.NewPCG(uint64(count), 0)), map[string][]byte{}
	ctx, store := newTimeoutContext(t), objstore.NewReliable(cluster.OpenClient())
	var group errgroup.Group
	group.SetLimit(16)
	for i := range count {
		name, size := fmt.Sprint(prefix, i), random.IntN(20_000)
		if i%10 == 0 {
			size += 256 << 10
		}
		data := generateData(random, size)
		objects[name] = data
		group.Go(func() error {
			_, err := objstore.Create(ctx, store, name, data)
			return err
		})
	}
	require.NoError(t, group.Wait())
	return objects
}

func requireObjects(t *testing.T, client objstore.Store, expected map[string][]byte) {
	t.Helper()
	ctx, store := newTimeoutContext(t), objstore.NewReliable(client)
	for name, expectedData := range expected {
		data, _, err := store.Get(ctx, name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expectedData, data), "contents of %s", name)
	}
}

func getDiskUsage(disk *s3servertest.Disk) (total int64) {
	for _, size := range disk.ListFiles("/data") {
		total += size
	}
	return total
}

// At the end no node has its first disk, so every object has been copied by repair.
func TestEveryMachineCanBeReplacedInTurn(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 4} {
		cluster := s3servertest.NewCluster(t, nodeCount, func(config *s3server.Config) { config.SegmentBytes = 64 << 10 })
		objects := putObjects(t, cluster, "object/", 100)
		for index := range nodeCount {
			cluster.WaitUntilRebuilt()
			cluster.StopNode(index)
			requireObjects(t, cluster.OpenClient(), objects)
			cluster.Disks[index] = s3servertest.NewDisk()
			cluster.StartNode(index)
		}
		cluster.WaitUntilRebuilt()
		requireObjects(t, cluster.OpenClient(), objects)
	}
}

// hideWritesOnOneNode leaves node 1 as the only holder of some objects, and stopped. Node 0 has
// acknowledged them and gets the disk that it had before. Node 2 never saw them.
func hideWritesOnOneNode(t *testing.T) (*s3servertest.Cluster, map[string][]byte) {
	cluster := s3servertest.NewCluster(t, 3, nil)
	putObjects(t, cluster, "early/", 10)
	oldDisk := cluster.Disks[0].CloneAfterCrash(nil)
	cluster.Network.Isolate(2, 0, 1)
	cluster.WaitUntil("node 2 is isolated", func() bool { return !cluster.GetStatus(2).Serving })
	objects := putObjects(t, cluster, "late/", 10)
	for index := range 3 {
		cluster.StopNode(index)
	}
	cluster.Network.Heal()
	cluster.Disks[0] = oldDisk
	return cluster, objects
}

func TestOldDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	cluster, objects := hideWritesOnOneNode(t)
	cluster.StartNode(0)
	cluster.StartNode(2)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := objstore.NewReliable(cluster.OpenClient()).Head(ctx, "late/1")
	require.ErrorIs(t, err, context.DeadlineExceeded, "nodes 0 and 2 must not respond without node 1")

	cluster.StartNode(1)
	requireObjects(t, cluster.OpenClient(), objects)
}

// No write is missing from either disk. This test passes while its bug shows. See journal/decisions/storage-zones.md.
func TestKnownBugRestartedReplicaWaitsForUnreachableOne(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	objects := putObjects(t, cluster, "early/", 10)
	cluster.StopNode(1)
	requireObjects(t, cluster.OpenClient(0, 2), objects)
	cluster.StopNode(0)
	cluster.StartNode(0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := objstore.NewReliable(cluster.OpenClient(0, 2)).Head(ctx, "early/1")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	cluster.StartNode(1)
	requireObjects(t, cluster.OpenClient(0, 2), objects)
}

// This shows both that TrustDisk restores service, and that the scenario above loses data without recovery.
func TestTrustDiskServesFromAnOldDisk(t *testing.T) {
	t.Parallel()
	cluster, _ := hideWritesOnOneNode(t)
	for _, index := range []int{0, 2} {
		cluster.Configs[index].TrustDisk = true
		cluster.StartNode(index)
	}
	_, err := objstore.NewReliable(cluster.OpenClient()).Head(newTimeoutContext(t), "late/1")
	require.ErrorIs(t, err, objstore.ErrNotFound)
}

func TestCorruptBodiesAreDetectedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	objects := putObjects(t, cluster, "object/", 50)
	corruptBodies := func(index int) {
		for path, size := range cluster.Disks[index].ListFiles("/data") {
			for offset := int64(100); offset < size && !strings.HasSuffix(path, "checkpoint"); offset += 30_000 {
				require.NoError(t, cluster.Disks[index].FlipByte(path, offset))
			}
		}
	}
	cluster.WaitUntil("node 0 has applied every PUT", func() bool {
		status, objectCount := cluster.GetStatus(0), 0
		for _, shard := range status.Shards {
			objectCount += shard.ObjectCount
		}
		return objectCount == len(objects) && status.IsRebuilt()
	})
	corruptBodies(0)
	requireObjects(t, cluster.OpenClient(0), objects)
	cluster.WaitUntil("every corrupt body is repaired", func() bool {
		status := cluster.GetStatus(0)
		return status.IsRebuilt() && status.CorruptBodies > 0 && status.RepairedBodies >= status.CorruptBodies
	})

	corruptBodies(1)
	corruptBodies(2)
	requireObjects(t, cluster.OpenClient(1), objects)
}

func TestBodyCorruptOnEveryReplicaIsAnError(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	putObjects(t, cluster, "object/", 1)
	for index := range cluster.Disks {
		waitForFullCopy(cluster, index, 1)
	}
	for _, disk := range cluster.Disks {
		corruptLargeBodies(t, disk)
	}
	_, err := cluster.OpenClient().GetRange(t.Context(), "object/0", 4500, 1000)
	require.True(t, objstore.IsTransient(err), "expected a transient error, got %v", err)
}

func TestFullDiskRefusesPutsOnly(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	objects := putObjects(t, cluster, "object/", 20)
	ctx, client := newTimeoutContext(t), cluster.OpenClient()
	requireObjects(t, client, objects)
	require.False(t, objstore.NewReliable(client).IsSpaceLow())
	guard := objstore.NewReliable(client).NewSpaceGuard()
	require.NoError(t, guard.WaitForSpace(ctx, 0))
	cluster.Disks[1].FreeBytes.Store(1 << 20)
	isRefused := func(name string, size int) bool {
		_, err := client.Put(ctx, name, make([]byte, size), objstore.Condition{})
		return hasStatusCode(err, http.StatusInsufficientStorage)
	}
	cluster.WaitUntil("every shard refuses PUTs", func() bool {
		for i := range 20 {
			if !isRefused(fmt.Sprint("early/", i), 1) {
				return false
			}
		}
		return true
	})
	cluster.WaitUntil("a large PUT is refused", func() bool { return isRefused("refused", 1<<20) })
	store := objstore.NewReliable(client)
	_, err := store.Head(ctx, "refused")
	require.ErrorIs(t, err, objstore.ErrNotFound)
	requireObjects(t, client, objects)
	require.True(t, store.IsSpaceLow())
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	require.ErrorIs(t, guard.WaitForSpace(canceled, 0), context.Canceled)
	require.NoError(t, store.Delete(ctx, []string{"object/0", "object/1"}))

	cluster.Disks[1].FreeBytes.Store(1 << 40)
	requireObjects(t, client, putObjects(t, cluster, "later/", 20))
}

func TestFullDiskAcceptsPutsIntoHalfOfItsReserve(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 5, nil)
	ctx, client := newTimeoutContext(t), cluster.OpenClient()
	// countResults writes small and large objects to every shard.
	countResults := func(ctx context.Context) (storedCount, refusedCount int) {
		for index := range 20 {
			_, err := client.Put(ctx, fmt.Sprint("object/", index), make([]byte, 1+index%2<<19), objstore.Condition{})
			if err == nil {
				storedCount++
			} else if hasStatusCode(err, http.StatusInsufficientStorage) {
				refusedCount++
			}
		}
		return storedCount, refusedCount
	}
	setFreeBytes := func(byteCount uint64) {
		for _, index := range []int{1, 3} { // Each shard has one of them, and most have another leader.
			cluster.Disks[index].FreeBytes.Store(byteCount)
		}
	}
	setFreeBytes(400 << 20)
	cluster.WaitUntil("ordinary PUTs are refused", func() bool { _, refusedCount := countResults(ctx); return refusedCount == 20 })
	cluster.WaitUntil("PUTs use the reserve", func() bool {
		storedCount, _ := countResults(priority.WithReserve(ctx, priority.DeletionReserve))
		return storedCount == 20
	})
	compactionCtx := priority.WithReserve(ctx, priority.CompactionReserve)
	cluster.WaitUntil("compactions use the reserve", func() bool { storedCount, _ := countResults(compactionCtx); return storedCount == 20 })
	setFreeBytes(300 << 20)
	cluster.WaitUntil("compactions are refused", func() bool { _, refusedCount := countResults(compactionCtx); return refusedCount == 20 })
	storedCount, _ := countResults(priority.WithReserve(ctx, priority.DeletionReserve))
	require.Positive(t, storedCount)
	setFreeBytes(200 << 20)
	cluster.WaitUntil("every PUT is refused", func() bool {
		_, refusedCount := countResults(priority.WithReserve(ctx, priority.DeletionReserve))
		return refusedCount == 20
	})
}

func TestReplicaThatReachesOnePeerKeepsNoUpload(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	cluster.StopNode(2)
	cluster.Network.Isolate(2, 0)
	cluster.StartNode(2)
	ctx, store := newTimeoutContext(t), objstore.NewReliable(cluster.OpenClient(1))
	for index := range 40 {
		_, err := store.Put(ctx, fmt.Sprint("object/", index), make([]byte, 1<<19), objstore.Condition{})
		require.NoError(t, err)
		time.Sleep(25 * time.Millisecond) // Node 2 connects to node 1 meanwhile.
	}
	require.NotEmpty(t, cluster.Disks[1].ListFiles("/data/bodies"))
	require.Empty(t, cluster.Disks[2].ListFiles("/data/bodies"))
}

// One object in 25 outlives its segment, as seals do, so reclaiming the rest needs compaction.
func TestDiskUsageLevelsOff(t *testing.T) {
	t.Parallel()
	const segmentBytes = 128 << 10
	cluster := s3servertest.NewCluster(t, 3, func(config *s3server.Config) { config.SegmentBytes = segmentBytes })
	ctx, store := newTimeoutContext(t), objstore.NewReliable(cluster.OpenClient())
	kept, keptBytes, writtenBytes := map[string][]byte{}, int64(0), int64(0)
	for round := range 10 {
		var names []string
		for name, data := range putObjects(t, cluster, fmt.Sprintf("round%d/", round), 100) {
			writtenBytes += int64(len(data))
			if strings.HasSuffix(name, "/7") || strings.HasSuffix(name, "/33") || strings.HasSuffix(name, "/58") || strings.HasSuffix(name, "/81") {
				kept[name] = data
				keptBytes += int64(len(data))
			} else {
				names = append(names, name)
			}
		}
		require.NoError(t, store.Delete(ctx, names))
	}
	limit := 2*keptBytes + 10*segmentBytes
	require.Greater(t, writtenBytes, 10*limit)
	for _, disk := range cluster.Disks {
		// Files of duplicate uploads remain for two epochs, so only the journal is bounded this soon.
		cluster.WaitUntil("the journal shrinks", func() bool {
			journalBytes := int64(0)
			for _, size := range disk.ListFiles("/data/journal") {
				journalBytes += size
			}
			return journalBytes <= limit && getDiskUsage(disk) < writtenBytes/4
		})
	}
	cluster.CutPower(nil, 0, 1, 2)
	for index := range 3 {
		cluster.StartNode(index)
	}
	requireObjects(t, store, kept)
}
