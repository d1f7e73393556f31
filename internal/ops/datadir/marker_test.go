package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/gc"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
)

// This test passes while its bug shows. See journal/bugs/object-storage/probe-objects-never-collected.md.
func TestKnownBugMarkerObjectIsNeverCollected(t *testing.T) {
	store := memstore.New(memstore.Options{})
	nodeTLS, err := newDirectory(t).ReadNodeTLS()
	require.NoError(t, err)
	network := rpc.NewClusterNetwork(nodeTLS, "cluster")
	var addresses []string
	for range 2 {
		listener, err := cluster.NewStoreNetwork(network, store, nil).Listen("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		go func() {
			if stream, err := listener.Accept(); err == nil {
				_, _ = stream.Read(make([]byte, 1))
				_ = stream.Close()
			}
		}()
	}
	client := cluster.NewStoreNetwork(network, store, addresses)
	stream, err := client.Dial(t.Context(), addresses[0])
	require.NoError(t, err)
	_ = stream.Close()

	require.NoError(t, cluster.Initialize(t.Context(), store))
	view, err := cluster.NewClient(store, nil).Refresh(t.Context())
	require.NoError(t, err)
	collector := gc.New(gc.Config{Store: store, GetView: func() *cluster.View { return view }})
	for range 2 {
		require.NoError(t, collector.Collect(t.Context(), true))
	}
	markers, err := store.List(t.Context(), objstore.ProbePrefix)
	require.NoError(t, err)
	require.Len(t, markers, 1)

	require.NoError(t, store.Delete(t.Context(), []string{markers[0].Name}))
	_, err = client.Dial(t.Context(), addresses[1])
	require.ErrorIs(t, err, cluster.ErrForeignState, "a running process needs its marker")
}
