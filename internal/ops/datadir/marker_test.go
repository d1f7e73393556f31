package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
)

func TestProcessThatOutlivesItsMarkerWritesAnother(t *testing.T) {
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
			for stream, err := listener.Accept(); err == nil; stream, err = listener.Accept() {
				_, _ = stream.Read(make([]byte, 1))
				_ = stream.Close()
			}
		}()
	}
	client := cluster.NewStoreNetwork(network, store, addresses)
	stream, err := client.Dial(t.Context(), addresses[0])
	require.NoError(t, err)
	_ = stream.Close()

	markers, err := store.List(t.Context(), objstore.ProbePrefix)
	require.NoError(t, err)
	require.Len(t, markers, 1)
	require.False(t, objstore.IsExpiredProbe(markers[0].Name))
	require.NoError(t, store.Delete(t.Context(), []string{markers[0].Name}))
	_, err = client.Dial(t.Context(), addresses[1])
	require.NotErrorIs(t, err, cluster.ErrForeignState)
	stream, err = client.Dial(t.Context(), addresses[1])
	require.NoError(t, err)
	_ = stream.Close()
}
