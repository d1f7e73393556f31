package s3server_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/s3server/s3servertest"
)

func waitForFullCopy(cluster *s3servertest.Cluster, index, objectCount int) {
	cluster.WaitUntil("the node has every object", func() bool {
		status := cluster.GetStatus(index)
		return countObjects(status) == objectCount && status.IsRebuilt()
	})
}

// corruptLargeBodies skips the files of a repeated PUT that are still being written, or have been removed.
func corruptLargeBodies(t *testing.T, disk *s3servertest.Disk) {
	for path := range disk.ListFiles("/data/bodies") {
		if strings.HasSuffix(path, ".tmp") {
			continue
		}
		if err := disk.FlipByte(path, 5000); !errors.Is(err, io.EOF) {
			require.NoError(t, err)
		}
	}
}

// stopNodeWithCorruptBodies returns a new cluster whose node 0 is stopped, and the disk of that node.
func stopNodeWithCorruptBodies(t *testing.T) (*s3servertest.Cluster, *s3servertest.Disk) {
	cluster := s3servertest.NewCluster(t, 3, nil)
	waitForFullCopy(cluster, 0, len(putObjects(t, cluster, "object/", 50)))
	cluster.StopNode(0)
	disk := cluster.Disks[0]
	corruptLargeBodies(t, disk)
	return cluster, disk
}

func TestNodeIsReadyOnlyAfterReadingItsBodies(t *testing.T) {
	t.Parallel()
	cluster, disk := stopNodeWithCorruptBodies(t)
	resume := disk.BlockBodyReads()
	defer resume()
	cluster.StartNode(0)
	cluster.WaitUntil("node 0 has the current log", func() bool {
		status := cluster.GetStatus(0)
		for _, shard := range status.Shards {
			status.Serving = status.Serving && !shard.Recovering && !shard.Lagging
		}
		return status.Serving
	})
	require.False(t, cluster.GetStatus(0).IsRebuilt())
	resume()
	cluster.WaitUntilRebuilt()
	require.EqualValues(t, 5, cluster.GetStatus(0).CorruptBodies)
}

func TestNodeWithStalledDiskIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	resume := cluster.Disks[0].BlockSyncs()
	defer resume()
	objects := putObjects(t, cluster, "object/", 20)
	cluster.WaitUntil("node 0 lags and does not serve", func() bool {
		status := cluster.GetStatus(0)
		return status.Shards[1].Lagging && !status.Serving && !status.IsRebuilt()
	})
	resume()
	waitForFullCopy(cluster, 0, len(objects))
}

func TestReadsAvoidAHungDisk(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	objects := putObjects(t, cluster, "object/", 6)
	waitForFullCopy(cluster, 0, len(objects))
	waitForFullCopy(cluster, 1, len(objects))
	defer cluster.Disks[0].BlockBodyReads()()
	requireObjects(t, cluster.OpenClient(0), objects)

	cluster.StopNode(2)
	cluster.Disks[2] = s3servertest.NewDisk()
	cluster.StartNode(2)
	waitForFullCopy(cluster, 2, len(objects))
}

// Node 0 has no replica of shard 1, whose leader is node 1.
func TestRequestsAreRelayedAroundACutLink(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 4, nil)
	cluster.WaitUntil("node 1 leads shard 1", func() bool { return cluster.GetStatus(1).Shards[1].Leader == 1 })
	cluster.Network.Isolate(0, 1)
	ctx, store := newTimeoutContext(t), objstore.NewReliable(cluster.OpenClient(0))
	for index := range 20 {
		_, err := store.Put(ctx, fmt.Sprint(index), nil, objstore.Condition{})
		require.NoError(t, err)
	}
}

// Without its checkpoint the node knows no object until the leaders send them.
func TestFirstScrubCoversBodiesThatRecoveryAdopts(t *testing.T) {
	t.Parallel()
	cluster, disk := stopNodeWithCorruptBodies(t)
	require.NoError(t, disk.FlipByte("/data/checkpoint", 0))
	cluster.StartNode(0)
	cluster.WaitUntilRebuilt()
	require.EqualValues(t, 5, cluster.GetStatus(0).CorruptBodies)
}
