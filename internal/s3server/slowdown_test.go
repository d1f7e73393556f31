package s3server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/placement"
	"spate/internal/objstore"
	"spate/internal/s3server/replica"
	"spate/internal/s3server/s3servertest"
)

// Both delays are below those that count as a failure.
func TestSlowNodeGivesUpItsLeadership(t *testing.T) {
	t.Parallel()
	for name, addDelay := range map[string]func(*s3servertest.Cluster){
		"disk":  func(c *s3servertest.Cluster) { c.Disks[0].SyncDelay.Store(int64(100 * time.Millisecond)) },
		"links": func(c *s3servertest.Cluster) { c.Network.SetDelay(0, 40*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := s3servertest.NewCluster(t, 3, nil)
			objects := putObjects(t, cluster, "object/", 6)
			cluster.WaitUntil("node 0 leads shard 0", func() bool { return cluster.GetStatus(0).Shards[0].Leader == 0 })
			addDelay(cluster)
			ctx, store := newTimeoutContext(t), objstore.NewReliable(cluster.OpenClient())
			cluster.WaitUntil("node 0 is slow and the others lead every shard", func() bool {
				_, err := store.Put(ctx, "counter", nil, objstore.Condition{})
				require.NoError(t, err)
				status := cluster.GetStatus(0)
				return status.Slow && !slices.ContainsFunc(status.Shards, func(shard replica.ShardStatus) bool { return shard.Leader <= 0 })
			})
			requireObjects(t, cluster.OpenClient(), objects)
		})
	}
}

// The round trip exceeds the election timeout of fast links.
func TestElectionSettlesOverSlowLinks(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	cluster.Network.SetDelay(0, 250*time.Millisecond)
	cluster.WaitUntil("node 0 is slow and node 1 leads shard 1", func() bool {
		return cluster.GetStatus(0).Slow && cluster.GetStatus(2).Shards[1].Leader == 1
	})
	cluster.StopNode(1)
	client, name := cluster.OpenClient(2), "a"
	for placement.Hash("bucket/test/"+name)%3 != 1 {
		name += "a"
	}
	cluster.WaitUntil("shard 1 accepts a write", func() bool {
		_, err := client.Put(t.Context(), name, nil, objstore.Condition{})
		return err == nil
	})
	cluster.WaitUntil("node 2 has applied it", func() bool { return cluster.GetStatus(2).Shards[1].ObjectCount == 1 })
}
