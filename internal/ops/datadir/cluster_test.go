package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
)

const productionURL, stagingURL = "s3://bucket/production", "s3://bucket/staging"

func newDirectory(t *testing.T) Directory {
	directory := Directory(t.TempDir())
	_, err := directory.CreateCredentials()
	require.NoError(t, err)
	return directory
}

func newStore() objstore.Store { return memstore.New(memstore.Options{}).NewClient(nil) }

func createProduction(t *testing.T) (Directory, objstore.Store) {
	directory, store := newDirectory(t), newStore()
	require.NoError(t, directory.createCluster(t.Context(), store, productionURL))
	return directory, store
}

func copyStore(t *testing.T, source objstore.Store) objstore.Store {
	target := newStore()
	objects, err := source.List(t.Context(), "")
	require.NoError(t, err)
	for _, object := range objects {
		data, _, err := source.Get(t.Context(), object.Name)
		require.NoError(t, err)
		_, err = target.Put(t.Context(), object.Name, data, objstore.Condition{})
		require.NoError(t, err)
	}
	return target
}

// startController records a new term, and serves MethodWriteNonce.
func startController(t *testing.T, directory Directory, store objstore.Store) rpc.Peer {
	network, err := directory.JoinCluster(t.Context(), store, productionURL, JoinAsController)
	require.NoError(t, err)
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	client, handlers := cluster.NewClient(store, nil), &rpc.Handlers{}
	writer, view, err := client.NewWriter(t.Context(), 1)
	require.NoError(t, err)
	next := view.Copy()
	next.ControllerAddress, next.ControllerId = listener.Addr().String(), writer.GetControllerID()
	view, err = writer.Commit(t.Context(), next)
	require.NoError(t, err)
	rpc.Handle(handlers, cluster.MethodWriteNonce, client.ServeWriteNonce)
	go rpc.Serve(t.Context(), listener, view.ControllerId, handlers)
	return view.GetControllerPeer()
}

func TestCopyIsRefusedUntilAdoptedAndThenCannotReachOriginal(t *testing.T) {
	for name, copyURL := range map[string]string{"another prefix": stagingURL, "the same prefix on other servers": productionURL} {
		t.Run(name, func(t *testing.T) {
			directory, production := createProduction(t)
			controller := startController(t, directory, production)
			staging := copyStore(t, production)
			for _, mode := range []JoinMode{JoinAsMember, JoinAsController} {
				_, err := directory.JoinCluster(t.Context(), staging, copyURL, mode)
				require.ErrorIs(t, err, cluster.ErrForeignState)
			}
			require.NoError(t, directory.AdoptCluster(t.Context(), staging, copyURL))
			connectToProduction := func(store objstore.Store, url string) error {
				network, err := directory.JoinCluster(t.Context(), store, url, JoinAsMember)
				require.NoError(t, err)
				_, err = rpc.NewPool(t.Context(), network, nil).Connect(t.Context(), controller)
				return err
			}
			require.ErrorIs(t, connectToProduction(staging, copyURL), rpc.ErrUnreachable)
			require.NoError(t, connectToProduction(production, productionURL+"/"))
		})
	}
}

func TestRunningClusterIsNotAdopted(t *testing.T) {
	directory, store := createProduction(t)
	startController(t, directory, store)
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), store, productionURL), "a controller is running")
}

func TestOtherCredentialsAreRefusedUntilAdopted(t *testing.T) {
	original, store := createProduction(t)
	follower := cluster.NewClient(store, nil)
	_, err := follower.Refresh(t.Context())
	require.NoError(t, err)
	other := newDirectory(t)
	require.ErrorIs(t, original.createCluster(t.Context(), store, productionURL), cluster.ErrAlreadyInitialized)
	require.ErrorIs(t, other.createCluster(t.Context(), store, productionURL), cluster.ErrForeignState)

	require.NoError(t, other.AdoptCluster(t.Context(), store, productionURL))
	_, err = other.JoinCluster(t.Context(), store, productionURL, JoinAsMember)
	require.NoError(t, err)
	_, err = original.JoinCluster(t.Context(), store, productionURL, JoinAsInstance)
	require.ErrorIs(t, err, cluster.ErrForeignState)
	_, err = follower.Refresh(t.Context())
	require.ErrorIs(t, err, cluster.ErrForeignState)
}

func TestControllerAssignsIdentityOnUpgrade(t *testing.T) {
	directory, store := newDirectory(t), newStore()
	require.NoError(t, cluster.Initialize(t.Context(), store))
	require.ErrorIs(t, directory.createCluster(t.Context(), store, productionURL), cluster.ErrAlreadyInitialized)
	startController(t, directory, store)
	_, err := directory.JoinCluster(t.Context(), store, productionURL, JoinAsMember)
	require.NoError(t, err)
	_, err = directory.JoinCluster(t.Context(), copyStore(t, store), stagingURL, JoinAsController)
	require.ErrorIs(t, err, cluster.ErrForeignState)
}

func TestStoreWithObjectsAndNoStateIsRefused(t *testing.T) {
	directory, store := createProduction(t)
	follower := cluster.NewClient(store, nil)
	_, err := follower.Refresh(t.Context())
	require.NoError(t, err)
	_, err = store.Put(t.Context(), "17/file/1/0", []byte("rows"), objstore.Condition{})
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), []string{cluster.RootName}))

	require.ErrorIs(t, directory.createCluster(t.Context(), store, productionURL), cluster.ErrStateMissing)
	_, err = directory.JoinCluster(t.Context(), store, productionURL, JoinAsController)
	require.ErrorIs(t, err, cluster.ErrStateMissing)
	_, err = follower.Refresh(t.Context())
	require.ErrorIs(t, err, cluster.ErrStateMissing)
}
