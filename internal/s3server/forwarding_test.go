package s3server_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
	"spate/internal/s3server/s3servertest"
)

func TestForwardedRequestsShareConnections(t *testing.T) {
	const requestCount = 300
	cluster := s3servertest.NewCluster(t, 3, nil)
	for _, disk := range cluster.Disks {
		disk.SyncDelay.Store(int64(20 * time.Millisecond))
	}
	store, initialCount := objstore.NewReliable(cluster.OpenClient(0)), cluster.Network.PeerConnectionCount.Load()
	var requests errgroup.Group
	for index := range requestCount {
		requests.Go(func() error {
			_, err := store.Put(t.Context(), fmt.Sprint(index), nil, objstore.Condition{})
			return err
		})
	}
	require.NoError(t, requests.Wait())
	require.Less(t, cluster.Network.PeerConnectionCount.Load()-initialCount, int64(requestCount/20))
}

func TestUnresponsiveCallConnectionsAreReplaced(t *testing.T) {
	t.Parallel()
	cluster := s3servertest.NewCluster(t, 3, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	store := objstore.NewReliable(cluster.OpenClient(0))
	for range 2 {
		_, err := store.Put(ctx, "name", make([]byte, 1<<20), objstore.Condition{})
		require.NoError(t, err)
		cluster.Network.CallGeneration.Add(1)
	}
}
