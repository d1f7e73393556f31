package controller_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/compute"
	"spate/internal/controller"
	"spate/internal/controller/provision"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
	"spate/internal/rpc"
	"spate/internal/rpc/memnet"
)

// gate blocks callers while it is closed.
type gate struct {
	mu     sync.Mutex
	opened chan struct{} // nil while open
}

func (g *gate) setClosed(isClosed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if isClosed && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !isClosed && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) waitUntilOpen(ctx context.Context) error {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// process is the network and storage access of one simulated process. It implements rpc.Network.
type process struct {
	ctx                      context.Context
	kill                     context.CancelFunc
	network                  *memnet.Network
	store                    *memstore.Client
	networkGate, storageGate gate
}

func (p *process) setPaused(isPaused bool) {
	p.networkGate.setClosed(isPaused)
	p.storageGate.setClosed(isPaused)
}

func (p *process) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := p.networkGate.waitUntilOpen(ctx); err != nil {
		return nil, err
	}
	stream, err := p.network.Dial(ctx, address)
	return gatedConn{stream, p}, err
}

func (p *process) Listen(address string) (net.Listener, error) {
	listener, err := p.network.Listen(address)
	return gatedListener{listener, p}, err
}

type gatedListener struct {
	net.Listener
	process *process
}

func (l gatedListener) Accept() (net.Conn, error) {
	stream, err := l.Listener.Accept()
	return gatedConn{stream, l.process}, err
}

type gatedConn struct {
	net.Conn
	process *process
}

func (c gatedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil {
		err = c.process.networkGate.waitUntilOpen(c.process.ctx)
	}
	return count, err
}

func (c gatedConn) Write(buffer []byte) (int, error) {
	if err := c.process.networkGate.waitUntilOpen(c.process.ctx); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

type computeInstance struct {
	*process
	startedAt time.Time
	zone      string
	node      atomic.Pointer[compute.Node]
	cpuNanos  atomic.Int64
	// exitErr is valid once exited is closed.
	exited  chan struct{}
	exitErr error
}

// testCluster runs real controllers and compute nodes in virtual time. It is their provisioner.
type testCluster struct {
	t           *testing.T
	ctx         context.Context
	policy      controller.Policy
	store       *memstore.Store
	network     memnet.Network
	logger      *slog.Logger
	client      *cluster.Client
	admin       *controller.Client
	controllers map[string]*process
	background  sync.WaitGroup
	lastSeed    atomic.Uint64

	startDelay atomic.Int64
	// hungStartCount is the number of following instances that never register.
	hungStartCount atomic.Int64
	listGate       gate
	isFull         atomic.Bool

	mu        sync.Mutex
	instances map[string]*computeInstance
	// zones are those in which instances can start.
	zones []string
}

const logRetention = 4 * time.Second

// runCluster calls test once two controllers and the minimum number of nodes are ready.
func runCluster(t *testing.T, config controller.Policy, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		c := &testCluster{
			t: t, ctx: ctx, policy: config, controllers: map[string]*process{}, instances: map[string]*computeInstance{},
			logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			store: memstore.New(memstore.Options{
				Seed: 1, MinLatency: 10 * time.Millisecond, MaxLatency: 30 * time.Millisecond,
				ErrorProbability: 0.01, LostReplyProbability: 0.02, DuplicateProbability: 0.02, MaxDuplicateDelay: time.Second,
			}),
		}
		defer func() {
			cancel()
			c.background.Wait()
			time.Sleep(10 * time.Minute) // lets detached loads and timers end
		}()
		require.NoError(t, cluster.Initialize(ctx, c.store))
		c.client = cluster.NewClient(c.store, rpc.NewPool(ctx, &c.network, nil))
		c.admin = controller.NewClient(c.client)
		c.background.Go(func() { c.client.Run(ctx) })
		c.startController()
		c.startController()
		c.waitForNodes(config.MinNodes)
		test(t, c)
	})
}

func (c *testCluster) newProcess() *process {
	p := &process{network: &c.network}
	p.ctx, p.kill = context.WithCancel(c.ctx)
	p.store = c.store.NewClient(func(ctx context.Context, _ memstore.Request) error {
		return errors.Join(p.storageGate.waitUntilOpen(ctx), p.ctx.Err())
	})
	return p
}

func (c *testCluster) startController() {
	p := c.newProcess()
	listener, _ := p.Listen("controller:0")
	c.controllers[listener.Addr().String()] = p
	config := controller.Config{
		Store: p.store, Network: p, Listener: listener, Provisioner: c, Policy: c.policy, LogRetention: logRetention,
		Seed: c.lastSeed.Add(1), Logger: c.logger.With("controller", listener.Addr().String()),
	}
	c.background.Go(func() {
		if err := controller.Run(p.ctx, config); err != nil {
			c.t.Error(err)
		}
	})
}

func (c *testCluster) getActiveController() *process {
	return c.controllers[c.client.GetView().ControllerAddress]
}

func (c *testCluster) Start(_ context.Context, name string) error {
	if !c.HasCapacity() {
		return provision.ErrNoCapacity
	}
	started := &computeInstance{process: c.newProcess(), startedAt: time.Now(), exited: make(chan struct{})}
	c.mu.Lock()
	started.zone = c.chooseZone()
	c.instances[name] = started
	c.mu.Unlock()
	delay := time.Duration(c.startDelay.Load())
	if c.hungStartCount.Add(-1) >= 0 {
		delay = 24 * time.Hour
	}
	c.background.Go(func() {
		defer close(started.exited)
		defer started.kill()
		select {
		case <-time.After(delay):
		case <-started.ctx.Done():
			return
		}
		listener, _ := started.Listen("compute:0")
		node, err := compute.Start(started.ctx, compute.Config{
			Store: started.store, Network: started, Listener: listener, Instance: name, Zone: started.zone, Cores: 1, MemoryBytes: 64 << 20,
			CheckpointInterval: time.Second, Seed: c.lastSeed.Add(1), Logger: slog.New(slog.DiscardHandler),
			ReadCPUTime: func() time.Duration { return time.Duration(started.cpuNanos.Load()) },
		})
		if started.exitErr = err; err == nil {
			started.node.Store(node)
			started.exitErr = node.Wait()
		}
	})
	return nil
}

func (c *testCluster) Stop(_ context.Context, name string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.instances[name].kill()
	return nil
}

func (c *testCluster) List(ctx context.Context) (instances []provision.Instance, err error) {
	if err := c.listGate.waitUntilOpen(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.instances)) {
		if c.instances[name].ctx.Err() == nil {
			instances = append(instances, provision.Instance{Name: name, StartedAt: c.instances[name].startedAt})
		}
	}
	return instances, nil
}

func (c *testCluster) countInstances() int {
	instances, _ := c.List(c.ctx)
	return len(instances)
}

// getInstance returns nil if the node is unknown.
func (c *testCluster) getInstance(node uint64) *computeInstance {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.instances[c.client.GetView().GetNode(node).GetInstance()]
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *testCluster) readState() *cluster.View {
	c.t.Helper()
	view, err := c.client.Refresh(c.ctx)
	require.NoError(c.t, err)
	return view
}

func (c *testCluster) getStatus() *controller.Status {
	c.t.Helper()
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

// waitForNodes waits until count nodes are ready, the others are recovered, and no range is in transit.
func (c *testCluster) waitForNodes(count int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%d nodes are ready", count), func() bool {
		status := c.getStatus()
		nodes := slices.DeleteFunc(status.Nodes, func(node *controller.NodeStatus) bool { return node.State == cluster.NodeState_RECOVERED })
		return len(nodes) == count && status.BusyPartitionCount == 0 && !slices.ContainsFunc(nodes, func(node *controller.NodeStatus) bool {
			return !node.IsReady || node.State != cluster.NodeState_SERVING || c.getInstance(node.Id).ctx.Err() != nil
		})
	})
}

func getRoute(index int) []byte {
	return keys.AppendInteger(keys.AppendGroup(nil, keys.FirstUserID), int64(index))
}

func getKey(index int) []byte { return keys.Join(keys.FirstUserID, getRoute(index)) }

func (c *testCluster) getOwner(index int) uint64 { return c.client.Locate(getRoute(index)).Owner }

// splitInto makes partitions of one row each, for the rows below count.
func (c *testCluster) splitInto(count int) {
	c.t.Helper()
	var routes [][]byte
	for index := range count {
		routes = append(routes, getRoute(index))
	}
	require.NoError(c.t, c.admin.SplitAt(c.ctx, routes...))
	c.readState()
}

// runTransaction repeats an idempotent transaction at the owner of a row until it commits.
func (c *testCluster) runTransaction(index int, body func(context.Context, kv.Txn, *computeInstance) error) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("a transaction on row %d commits", index), func() bool {
		owner := c.getInstance(c.getOwner(index))
		if owner == nil || owner.node.Load() == nil || !owner.node.Load().IsReady() {
			return false
		}
		ctx, cancel := context.WithTimeout(owner.ctx, time.Second)
		defer cancel()
		transaction, err := owner.node.Load().Engine.Begin(ctx, kv.Options{})
		if err != nil {
			return false
		}
		defer transaction.Rollback()
		return body(ctx, transaction, owner) == nil && transaction.Commit(ctx, kv.RequestRecord{}) == nil
	})
}

func encodeValue(generation int) []byte { return row.AppendInteger(nil, 1, int64(generation)) }

// writeRows writes the rows below count in one transaction.
func (c *testCluster) writeRows(count, generation int) {
	c.t.Helper()
	var mutations []kv.Mutation
	for index := range count {
		mutations = append(mutations, kv.Mutation{Key: getKey(index), Value: encodeValue(generation)})
	}
	c.runTransaction(0, func(ctx context.Context, transaction kv.Txn, _ *computeInstance) error {
		return transaction.Write(ctx, mutations)
	})
}

func (c *testCluster) checkRows(count, generation int) {
	c.t.Helper()
	var rowKeys, values [][]byte
	for index := range count {
		rowKeys = append(rowKeys, getKey(index))
	}
	c.runTransaction(0, func(ctx context.Context, transaction kv.Txn, _ *computeInstance) (err error) {
		values, err = transaction.GetBatch(ctx, rowKeys, kv.ReadOptions{})
		return err
	})
	require.Equal(c.t, slices.Repeat([][]byte{encodeValue(generation)}, count), values)
}
