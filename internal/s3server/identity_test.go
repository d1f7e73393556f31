package s3server_test

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/s3server"
	"spate/internal/s3server/replica"
	"spate/internal/s3server/s3servertest"
)

// loggedCluster is a cluster of three nodes that keeps their log.
type loggedCluster struct {
	*s3servertest.Cluster
	mu  sync.Mutex
	log []byte
}

func newLoggedCluster(t *testing.T) *loggedCluster {
	c := &loggedCluster{}
	c.Cluster = s3servertest.NewCluster(t, 3, func(config *s3server.Config) {
		config.Logger = slog.New(slog.NewMultiHandler(config.Logger.Handler(), slog.NewTextHandler(c, nil)))
	})
	return c
}

func (c *loggedCluster) Write(line []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.log = append(c.log, line...)
	return len(line), nil
}

func (c *loggedCluster) clearLog() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.log = nil
}

func (c *loggedCluster) waitForLog(text string) {
	c.WaitUntil("a node logs "+text, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return bytes.Contains(c.log, []byte(text))
	})
}

func (c *loggedCluster) restartNode(index int, disk *s3servertest.Disk) {
	c.StopNode(index)
	c.Disks[index] = disk
	c.StartNode(index)
}

// replaceRunningNode starts a second process as node 0, on an empty disk, and waits until it has displaced the first.
func (c *loggedCluster) replaceRunningNode() (replaced *s3server.Server, routeFrom func(sender int)) {
	replaced, routeFrom = c.DetachNode(0)
	c.restartNode(0, s3servertest.NewDisk())
	c.waitForLog("another process responds there")
	c.WaitUntilRebuilt()
	return replaced, routeFrom
}

func isRecovering(status s3server.Status) bool {
	return !slices.ContainsFunc(status.Shards, func(shard replica.ShardStatus) bool { return !shard.Recovering })
}

func countObjects(status s3server.Status) (count int) {
	for _, shard := range status.Shards {
		count += shard.ObjectCount
	}
	return count
}

func TestReplacedProcessIsRefused(t *testing.T) {
	t.Parallel()
	cluster := newLoggedCluster(t)
	replaced, routeFrom := cluster.replaceRunningNode()
	objects := putObjects(t, cluster.Cluster, "object/", 20)
	require.Zero(t, countObjects(replaced.GetStatus()))

	cluster.StopNode(0)
	routeFrom(1)
	routeFrom(2)
	cluster.waitForLog("repeating recovery")
	cluster.WaitUntil("the process has recovered under its restored address", func() bool {
		status := replaced.GetStatus()
		return status.IsRebuilt() && countObjects(status) == len(objects)
	})
	requireObjects(t, cluster.OpenClient(1, 2), objects)
}

// Node 1 and the replaced process would otherwise be one majority, and node 2 and the replacement another.
func TestRestartWithOldPeerListDoesNotVote(t *testing.T) {
	t.Parallel()
	cluster := newLoggedCluster(t)
	_, routeFrom := cluster.replaceRunningNode()
	cluster.StopNode(1)
	routeFrom(1)
	cluster.StartNode(1)
	cluster.waitForLog("two processes have one node index")
	requireObjects(t, cluster.OpenClient(), putObjects(t, cluster.Cluster, "object/", 20))
	require.True(t, isRecovering(cluster.GetStatus(1)))
}

func TestDiskOfAnotherStoreIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	other := s3servertest.NewCluster(t, 3, nil)
	putObjects(t, other, "other/", 40)
	other.WaitUntil("node 0 has every object", func() bool { return countObjects(other.GetStatus(0)) == 40 && other.GetStatus(0).IsRebuilt() })
	other.StopNode(0)
	cluster := newLoggedCluster(t)
	objects := putObjects(t, cluster.Cluster, "object/", 10)
	cluster.clearLog()
	cluster.restartNode(0, other.Disks[0])
	cluster.waitForLog("is not of this store")
	requireObjects(t, cluster.OpenClient(), objects)
	require.True(t, isRecovering(cluster.GetStatus(0)))

	cluster.StopNode(0)
	other.StartNode(0)
	other.WaitUntilRebuilt()
	require.Zero(t, other.GetStatus(0).RepairedBodies)
}

func TestTwoEmptyDisksJoinOnlyATrustedReplica(t *testing.T) {
	t.Parallel()
	cluster := newLoggedCluster(t)
	objects := putObjects(t, cluster.Cluster, "object/", 10)
	cluster.WaitUntil("node 0 has every object", func() bool {
		return countObjects(cluster.GetStatus(0)) == len(objects) && cluster.GetStatus(0).IsRebuilt()
	})
	cluster.StopNode(2)
	cluster.clearLog()
	cluster.restartNode(1, s3servertest.NewDisk())
	cluster.restartNode(2, s3servertest.NewDisk())
	cluster.waitForLog("node 2 has an empty directory")
	cluster.waitForLog("the store has no ID")
	require.False(t, cluster.GetStatus(0).Serving)

	cluster.Configs[0].TrustDisk = true
	cluster.restartNode(0, cluster.Disks[0])
	cluster.WaitUntilRebuilt()
	requireObjects(t, cluster.OpenClient(), objects)
}

// That is the state halfway through a change of the address of node 0.
func TestRestartNeedsNoStreamBetweenTheOtherReplicas(t *testing.T) {
	t.Parallel()
	cluster := newLoggedCluster(t)
	cluster.Network.Isolate(0, 2)
	cluster.restartNode(0, cluster.Disks[0])
	cluster.restartNode(1, cluster.Disks[1])
	waitForFullCopy(cluster.Cluster, 1, 0)
}
