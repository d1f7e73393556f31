package datadir

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
)

const productionURL, stagingURL = "s3://bucket/production", "s3://bucket/staging"

var asMember, asController = JoinOptions{}, JoinOptions{IsController: true}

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

// startController records a new term, and accepts connections.
func startController(t *testing.T, directory Directory, store objstore.Store) rpc.Peer {
	network, err := directory.JoinCluster(t.Context(), store, productionURL, asController)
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
	go rpc.Serve(t.Context(), listener, view.ControllerId, handlers)
	return view.GetControllerPeer()
}

func TestCopyIsRefusedUntilAdoptedAndThenCannotReachOriginal(t *testing.T) {
	for name, copyURL := range map[string]string{"another prefix": stagingURL, "the same prefix on other servers": productionURL} {
		t.Run(name, func(t *testing.T) {
			directory, production := createProduction(t)
			controller := startController(t, directory, production)
			staging := copyStore(t, production)
			for _, mode := range []JoinOptions{asMember, asController} {
				_, err := directory.JoinCluster(t.Context(), staging, copyURL, mode)
				require.ErrorIs(t, err, cluster.ErrForeignState)
			}
			require.NoError(t, directory.AdoptCluster(t.Context(), staging, copyURL))
			connectToProduction := func(store objstore.Store, url string) error {
				network, err := directory.JoinCluster(t.Context(), store, url, asMember)
				require.NoError(t, err)
				_, err = rpc.NewPool(t.Context(), network, nil).Connect(t.Context(), controller)
				return err
			}
			require.ErrorIs(t, connectToProduction(staging, copyURL), rpc.ErrUnreachable)
			require.NoError(t, connectToProduction(production, productionURL+"/"))
		})
	}
}

func TestAdoptionRetriesRefusedConnections(t *testing.T) {
	directory, store := createProduction(t)
	var requestCount atomic.Int64
	store.(*memstore.Client).SetHook(func(_ context.Context, request memstore.Request) error {
		if request.Phase == memstore.BeforeEffect && requestCount.Add(1)%2 == 1 {
			return syscall.ECONNREFUSED
		}
		return nil
	})
	require.NoError(t, directory.AdoptCluster(t.Context(), store, stagingURL))
	_, err := directory.JoinCluster(t.Context(), store, stagingURL, asController)
	require.NoError(t, err)
}

func TestRunningClusterIsNotAdopted(t *testing.T) {
	directory, store := createProduction(t)
	startController(t, directory, store)
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), store, productionURL), "is running on")
}

func TestRunningClusterWithOtherCredentialsIsNotAdopted(t *testing.T) {
	directory, store := createProduction(t)
	startController(t, directory, store)
	store.(*memstore.Client).SetHook(func(ctx context.Context, request memstore.Request) error {
		if request.Name == cluster.ChallengeName && request.Operation == objstore.OpGet && request.Phase == memstore.BeforeEffect {
			return store.Delete(ctx, []string{cluster.ChallengeName}) // as the active controller does
		}
		return nil
	})
	require.ErrorContains(t, newDirectory(t).AdoptCluster(t.Context(), store, productionURL), "a controller is running")
	_, err := directory.JoinCluster(t.Context(), store, productionURL, asMember)
	require.NoError(t, err)
}

// This test passes while its bug shows. See journal/bugs/operations/adopt-misses-cluster-with-other-credentials.md.
func TestKnownBugAdoptionMissesNodeWithOtherCredentials(t *testing.T) {
	directory, store := newDirectory(t), newStore()
	require.NoError(t, cluster.Initialize(t.Context(), store))
	nodeTLS, err := directory.ReadNodeTLS()
	require.NoError(t, err)
	node, _ := startServer(t, rpc.TLSNetwork{Config: nodeTLS}, 1)
	recordNode(t, store, node)
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), store, productionURL), node.Address+" is running")
	require.NoError(t, newDirectory(t).AdoptCluster(t.Context(), store, productionURL))
}

func TestRunningClusterWithoutIdentityIsNotAdopted(t *testing.T) {
	directory, store := newDirectory(t), newStore()
	require.NoError(t, cluster.Initialize(t.Context(), store))
	earlierTLS, err := directory.ReadNodeTLS()
	require.NoError(t, err)
	node, stopNode := startServer(t, rpc.TLSNetwork{Config: earlierTLS}, 1)
	recordNode(t, store, node)
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), store, productionURL), node.Address+" is running")
	require.NoError(t, newDirectory(t).AdoptCluster(t.Context(), copyStore(t, store), stagingURL))

	stopNode()
	require.NoError(t, directory.AdoptCluster(t.Context(), store, productionURL))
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
	_, err = other.JoinCluster(t.Context(), store, productionURL, asMember)
	require.NoError(t, err)
	_, err = original.JoinCluster(t.Context(), store, productionURL, asMember)
	require.ErrorIs(t, err, cluster.ErrForeignState)
	_, err = follower.Refresh(t.Context())
	require.ErrorIs(t, err, cluster.ErrForeignState)
}

func TestControllerAssignsIdentityOnUpgrade(t *testing.T) {
	directory, store := newDirectory(t), newStore()
	require.NoError(t, cluster.Initialize(t.Context(), store))
	require.ErrorIs(t, directory.createCluster(t.Context(), store, productionURL), cluster.ErrAlreadyInitialized)
	startController(t, directory, store)
	_, err := directory.JoinCluster(t.Context(), store, productionURL, asMember)
	require.NoError(t, err)
	_, err = directory.JoinCluster(t.Context(), copyStore(t, store), stagingURL, asController)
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
	_, err = directory.JoinCluster(t.Context(), store, productionURL, asController)
	require.ErrorIs(t, err, cluster.ErrStateMissing)
	_, err = follower.Refresh(t.Context())
	require.ErrorIs(t, err, cluster.ErrStateMissing)
}

func startServer(t *testing.T, network rpc.Network, nodeID uint64) (peer rpc.Peer, stop func()) {
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go rpc.Serve(t.Context(), listener, nodeID, nil)
	return rpc.Peer{Address: listener.Addr().String(), Node: nodeID}, func() { require.NoError(t, listener.Close()) }
}

func editState(t *testing.T, store objstore.Store, edit func(*cluster.State)) {
	writer, view, err := cluster.NewClient(store, nil).NewWriter(t.Context(), 1)
	require.NoError(t, err)
	next := view.Copy()
	edit(next)
	_, err = writer.Commit(t.Context(), next)
	require.NoError(t, err)
}

func recordNode(t *testing.T, store objstore.Store, node rpc.Peer) {
	editState(t, store, func(state *cluster.State) {
		state.Nodes, state.NextNodeId = []*cluster.Node{{Id: node.Node, Address: node.Address}}, node.Node+1
	})
}

func TestCopyCannotReachOriginalWhoseControllerIsDown(t *testing.T) {
	directory, production := createProduction(t)
	network, err := directory.JoinCluster(t.Context(), production, productionURL, asMember)
	require.NoError(t, err)
	node, _ := startServer(t, network, 1)
	agent, _ := startServer(t, network, 0)
	recordNode(t, production, node)
	pingFrom := func(store objstore.Store, peer rpc.Peer) error {
		network, err := directory.JoinCluster(t.Context(), store, productionURL, JoinOptions{IsController: true, AgentAddresses: []string{agent.Address}})
		require.NoError(t, err)
		return rpc.NewPool(t.Context(), network, nil).Ping(t.Context(), peer)
	}
	for _, peer := range []rpc.Peer{node, agent} {
		require.NoError(t, pingFrom(production, peer))
		require.ErrorContains(t, pingFrom(copyStore(t, production), peer), "uses another store")
	}
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), production, productionURL), node.Address+" is running")
	require.NoError(t, directory.AdoptCluster(t.Context(), copyStore(t, production), productionURL))
}

// setProtocolVersion rewrites the root as another build would have written it, and returns the cluster's ID.
func setProtocolVersion(t *testing.T, store objstore.Store, version uint32) string {
	data, _, err := store.Get(t.Context(), cluster.RootName)
	require.NoError(t, err)
	root := &cluster.Root{}
	require.NoError(t, root.UnmarshalVT(data[:len(data)-layout.TrailerLength]))
	root.ProtocolVersion = version
	data, err = root.MarshalVT()
	require.NoError(t, err)
	_, err = store.Put(t.Context(), cluster.RootName, layout.Wrap(cluster.RootName, data), objstore.Condition{})
	require.NoError(t, err)
	return root.Identity.Id
}

// Some builds with protocol version 5 ignore cluster.Upgrade, so their proxies would keep the ports after the switch.
func TestPrepareUpgradeRefusesProtocolVersion5(t *testing.T) {
	directory, store := createProduction(t)
	require.NoError(t, directory.WriteStore(Store{URL: productionURL}))
	prepareUpgrade := func(version uint32) error {
		setProtocolVersion(t, store, version)
		return directory.PrepareUpgrade(t.Context(), store, "next", Directory(t.TempDir()), false, func() error { return nil })
	}
	require.ErrorContains(t, prepareUpgrade(5), "stop them all")
	require.NoError(t, prepareUpgrade(rpc.ProtocolVersion))
}

func TestUpgradeNeedsEveryEarlierProcessStopped(t *testing.T) {
	directory, store := createProduction(t)
	earlierTLS, err := directory.ReadNodeTLS()
	require.NoError(t, err)
	earlierTLS.NextProtos = []string{"spate/" + setProtocolVersion(t, store, 0)}
	earlierNetwork := rpc.TLSNetwork{Config: earlierTLS}
	node, stopNode := startServer(t, earlierNetwork, 1)
	recordNode(t, store, node)
	editState(t, store, func(state *cluster.State) { state.Witnesses = &cluster.WitnessSet{Id: 1} })
	setProtocolVersion(t, store, 0)
	for _, options := range []JoinOptions{asController, asMember} {
		_, err = directory.JoinCluster(t.Context(), store, productionURL, options)
		require.ErrorIs(t, err, rpc.ErrOtherVersion)
		require.ErrorContains(t, err, node.Address)
	}

	stopNode()
	network, err := directory.JoinCluster(t.Context(), store, productionURL, asController)
	require.NoError(t, err)
	view, err := cluster.NewClient(store, nil).Refresh(t.Context())
	require.NoError(t, err)
	require.Nil(t, view.Witnesses)
	upgraded, _ := startServer(t, network, 2)
	require.ErrorIs(t, rpc.NewPool(t.Context(), earlierNetwork, nil).Ping(t.Context(), upgraded), rpc.ErrUnreachable)

	setProtocolVersion(t, store, rpc.ProtocolVersion+1)
	_, err = directory.JoinCluster(t.Context(), store, productionURL, asController)
	require.ErrorContains(t, err, "upgrade Spate")
}

func TestRunningClusterIsNotAdoptedByAnotherGeneration(t *testing.T) {
	directory, store := createProduction(t)
	startController(t, directory, store)
	require.NoError(t, os.WriteFile(directory.Join(credentialsDirectory, generationFile), []byte("replaced"), 0o600))
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), store, productionURL), "is running on")
}

func TestOnlyBranchIsAtLocationOfBranch(t *testing.T) {
	const branchURL = productionURL + "/_branch/copy-0123456789abcdef"
	directory, production := createProduction(t)
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), production, branchURL), "location of a branch")
	require.ErrorContains(t, directory.checkNotNested(t.Context(), Store{URL: branchURL}), "location of a branch")

	branch, state := newStore(), cluster.NewClient(production, nil)
	view, err := state.Refresh(t.Context())
	require.NoError(t, err)
	branchState := view.Copy()
	branchState.Version, branchState.NextNodeId = 1, layout.FirstBranchNode
	require.NoError(t, cluster.InitializeWithState(t.Context(), branch, branchState, cluster.NewIdentity(branchURL, nil)))
	require.ErrorContains(t, directory.AdoptCluster(t.Context(), branch, stagingURL), "copy of a branch")
	require.NoError(t, directory.AdoptCluster(t.Context(), branch, branchURL))
}

func TestBranchFollowsEndpointsOfParent(t *testing.T) {
	parent, branch := newDirectory(t), newDirectory(t)
	require.NoError(t, parent.WriteStore(Store{URL: productionURL, Endpoints: []string{"http://127.0.0.1:2"}}))
	require.NoError(t, branch.WriteStore(Store{URL: stagingURL, Endpoints: []string{"http://127.0.0.1:1"}, ParentDirectory: parent}))
	store, err := branch.ResolveStore(Store{})
	require.NoError(t, err)
	require.Equal(t, []string{"http://127.0.0.1:2"}, store.Endpoints)
}
