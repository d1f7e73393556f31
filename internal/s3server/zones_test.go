package s3server_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/placement"
	"spate/internal/objstore"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

// requireAllShardsServe uses a listing, which reads every shard.
func requireAllShardsServe(t *testing.T, cluster *s3servertest.Cluster, description string) {
	client := cluster.OpenClient()
	cluster.WaitUntil("all shards serve "+description, func() bool {
		_, err := client.List(t.Context(), "absent/")
		return err == nil
	})
}

func (h *history) waitForOperations(cluster *s3servertest.Cluster, count int) {
	getCount := func() int {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.definiteCount
	}
	count += getCount()
	cluster.WaitUntil("clients have completed operations", func() bool { return getCount() >= count })
}

func waitForLayout(t *testing.T, cluster *s3servertest.Cluster) (layout placement.Layout) {
	client := objstore.NewReliable(cluster.OpenClient())
	cluster.WaitUntil("a node knows all zones", func() bool {
		layout = client.FetchLayout(t.Context())
		return layout.Zones != nil
	})
	return layout
}

func TestNewStoreSpreadsItsShardsOverZones(t *testing.T) {
	t.Parallel()
	zones := strings.Split("aabbc", "")
	cluster := s3servertest.NewCluster(t, len(zones), func(config *s3server.Config) { config.Zone = zones[config.NodeIndex] })
	expected := placement.Layout{Shards: placement.SpreadByZone(zones), Zones: zones}
	require.Equal(t, expected, waitForLayout(t, cluster))
	history := startHistory(t, 1, cluster.OpenClient())
	for _, lostIndexes := range [][]int{{0, 1}, {2, 3}, {4}} {
		history.waitForOperations(cluster, 100)
		for _, index := range lostIndexes {
			cluster.StopNode(index)
			cluster.Disks[index] = s3servertest.NewDisk()
		}
		requireAllShardsServe(t, cluster, "without a zone")
		history.waitForOperations(cluster, 100)
		for _, index := range lostIndexes {
			cluster.StartNode(index)
		}
		cluster.WaitUntilRebuilt()
	}
	cluster.CutPower(nil, 0, 1, 2, 3, 4)
	for index := range zones {
		cluster.Configs[index].Zone = ""
		cluster.StartNode(index)
	}
	require.Equal(t, expected.Shards, waitForLayout(t, cluster).Shards)
	require.Empty(t, history.finish(cluster.OpenClient()))
}

func TestExistingStoreKeepsItsMapAndReportsItsZones(t *testing.T) {
	t.Parallel()
	zones := strings.Split("aabc", "")
	cluster := s3servertest.NewCluster(t, len(zones), nil)
	history := startHistory(t, 1, cluster.OpenClient())
	history.waitForOperations(cluster, 100)
	cluster.CutPower(nil, 0, 1, 2, 3)
	for index, zone := range zones {
		cluster.Configs[index].Zone = zone
		cluster.StartNode(index)
	}
	require.Equal(t, placement.Layout{Shards: placement.NewRing(len(zones)), Zones: zones}, waitForLayout(t, cluster))
	require.Empty(t, history.finish(cluster.OpenClient()))
}
