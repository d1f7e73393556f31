// Package compute is the compute node: it registers, runs the log and the transaction engine, serves
// proxies, and acquires and releases partitions as the controller directs.
package compute

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"spate/internal/admission"
	"spate/internal/base/cpu"
	"spate/internal/base/diskcache"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/cluster/witness"
	"spate/internal/compute/restore"
	"spate/internal/compute/session"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/recovery"
	"spate/internal/engine/wal"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/protocol"
	"spate/internal/replication"
	"spate/internal/replication/subscriber"
	"spate/internal/rpc"
	"spate/internal/sql"
	"spate/internal/sql/subscription"
	"spate/internal/sql/types"
	"spate/internal/txn"
)

// Shares of Config.MemoryBytes, as divisors. The rest is headroom for Go's collector.
const (
	cacheDivisor       = 3
	unflushedDivisor   = 6
	transactionDivisor = 4
	statementDivisor   = 8
	planCacheDivisor   = 16
	requestDivisor     = 8
	lockWaiterDivisor  = 5
)

const maxPlanCacheBytes = 32 << 20

// The boundaries of spate_split may take 1/boundaryDivisor of the memory limit, because a node holds about 30 times their size.
// maxPinnedBytes protects the controllers and proxies, whose memory the node does not know.
const (
	boundaryDivisor = 64
	maxPinnedBytes  = 8 << 20
)

const (
	catalogRetryDelay = 20 * time.Millisecond
	shutdownTimeout   = 5 * time.Second
)

// Config configures a node.
type Config struct {
	Store   objstore.Store
	Network rpc.Network
	// Listener must come from Network. Address is where other nodes reach it; the default is its own.
	Listener net.Listener
	Address  string
	// Instance and PID identify the process to the provisioner.
	Instance string
	PID      int
	// HostName names the machine, and Zone, which may be empty, those that fail with it.
	HostName, Zone string
	Cores          float64
	// ReportSurge, if set, is called when the node needs all its cores. It must not block.
	ReportSurge func()
	// OmitsPeerReports is for scripted tests, in which a cut between two nodes must last although no seal ends it.
	OmitsPeerReports bool
	// MemoryBytes covers caches and requests. With FixedMemoryBytes, it is the memory limit of the process.
	MemoryBytes, FixedMemoryBytes int64
	// SpillDirectories is that of sql.Options.
	SpillDirectories []string
	// DiskCache, if not nil, holds DiskCacheBytes of the blocks that the cache has evicted.
	DiskCache      diskcache.File
	DiskCacheBytes int64
	// SlotInterval defaults to 5 to 20 ms by the load and the size of the cluster, CheckpointInterval to 3 s.
	SlotInterval, CheckpointInterval time.Duration
	// WaitForIdle and SimulateWork are those of admission.Config.
	WaitForIdle, SimulateWork func()
	// ReadWallClock defaults to time.Now, ReadCPUTime to the process's CPU time, Seed to a random value.
	ReadWallClock func() time.Time
	ReadCPUTime   func() time.Duration
	// TakeStolenShare is optional. With the default ReadCPUTime, it is that of a cpu.StealMeter.
	TakeStolenShare func() float64
	Seed            uint64
	Logger          *slog.Logger
	// ConfigurePublisher is subscription.Connector.Configure.
	ConfigurePublisher func(*pgconn.Config)
	// Switches, ObserveRecord and ObserveCommit are for tests. See txn.Config and session.Config.
	Switches      tuning.Switches
	ObserveRecord func(hlc.Timestamp, *nodestate.Record)
	ObserveCommit func(sessionPID uint32, requestID []byte)
	// ConfigureEngine, which is for tests and may be nil, changes the limits of the engine before it starts.
	ConfigureEngine func(*txn.Config)

	// stagedFiles is set by Stage.
	stagedFiles *lsm.Store
}

// Node is a running compute node.
type Node struct {
	// ID is never reused.
	ID     uint64
	Engine *txn.Engine
	// Store counts the node's storage requests.
	Store *objstore.Reliable
	// Handlers serves other processes. The caller may add methods.
	Handlers *rpc.Handlers

	config    Config
	logger    *slog.Logger
	ctx       context.Context
	stop      context.CancelCauseFunc
	tasks     sync.WaitGroup
	cluster   *cluster.Client
	sessions  *session.Server
	witnesses *witness.Client

	recoveredLookups *recovery.RecoveredLookups

	isReady, isLeaving atomic.Bool
	overloadedAt       atomic.Pointer[time.Time]
	// heartbeatNeeded makes the next heartbeat leave early.
	heartbeatNeeded chan struct{}
	// tailsNeeded makes the node load the tails of its partitions early.
	tailsNeeded chan struct{}

	evidence    evidence
	lossProbes  lossProbes
	checkpoints checkpointer
	transfers   transfers
	bursts      burstDetector
	pauses      pauseMeter
}

// Start registers a new node and starts it. It stops when ctx ends or storage rejects its write.
func Start(ctx context.Context, config Config) (*Node, error) {
	if config.ReadWallClock == nil {
		config.ReadWallClock = time.Now
	}
	if config.ReadCPUTime == nil {
		config.ReadCPUTime, config.TakeStolenShare = cpu.ReadTime, new(cpu.StealMeter).TakeShare
	}
	config.Seed = cmp.Or(config.Seed, rand.Uint64())
	n := &Node{config: config, Store: objstore.NewReliable(config.Store), heartbeatNeeded: make(chan struct{}, 1), tailsNeeded: make(chan struct{}, 1)}
	n.ctx, n.stop = context.WithCancelCause(ctx)
	n.overloadedAt.Store(&time.Time{})
	n.lossProbes.needed = make(chan struct{}, 1)
	n.evidence.peers.Store(&peerReport{})
	handlers := &rpc.Handlers{}
	n.Handlers = handlers
	pool := rpc.NewPool(n.ctx, config.Network, handlers)
	n.cluster = cluster.NewClient(n.Store, pool)
	if err := n.registerWithController(); err != nil {
		n.stop(err)
		_ = config.Listener.Close()
		return nil, fmt.Errorf("register with the controller: %w", err)
	}
	n.logger = cmp.Or(config.Logger, slog.Default()).With("node", n.ID)

	clock := hlc.NewClock(config.ReadWallClock)
	log := wal.NewLog(n.Store, n.ID, clock, cmp.Or(config.SlotInterval, wal.DefaultSlotInterval))
	scheduler := admission.NewScheduler(admission.Config{
		Cores: config.Cores, MemoryBytes: config.MemoryBytes / requestDivisor, LockWaiterBytes: config.MemoryBytes / lockWaiterDivisor,
		HasFreeMemory:  types.HasMemoryForRequest,
		ReportOverload: n.ReportOverload, WaitForIdle: config.WaitForIdle, SimulateWork: config.SimulateWork,
	})
	context.AfterFunc(n.ctx, scheduler.Close)
	engineConfig := txn.Config{
		Scheduler: scheduler, Store: n.Store, Switches: config.Switches, ObserveRecord: config.ObserveRecord,
		Node: n.ID, Clock: clock, Log: log, Cluster: n.cluster, Pool: pool, Seed: config.Seed, Fail: n.stop,
		Files:               n.openFiles(),
		MaxTransactionBytes: config.MemoryBytes / transactionDivisor,
		MeasureHeapExcess:   types.MeasureHeapExcess,
		MaxUnflushedBytes:   config.MemoryBytes / unflushedDivisor,
		MaxIdleHistoryBytes: config.MemoryBytes + config.FixedMemoryBytes,
	}
	if config.ConfigureEngine != nil {
		config.ConfigureEngine(&engineConfig)
	}
	n.Engine = txn.NewEngine(n.ctx, engineConfig)
	reporter := &activity.Service{Pool: pool, Cluster: n.cluster, ListLockWaits: n.Engine.ListLockWaits}
	connector := &subscription.Connector{Configure: config.ConfigurePublisher, ReadSystemID: n.cluster.ReadSystemID}
	sqlEngine := sql.NewEngine(n.Engine, sql.Options{
		StatementMemoryBytes: config.MemoryBytes / statementDivisor, PlanCacheBytes: min(config.MemoryBytes/planCacheDivisor, maxPlanCacheBytes),
		Split: n.splitAtRoutes, Activity: reporter, Context: n.ctx, SpillDirectories: config.SpillDirectories, Switches: config.Switches,
		ReplicationSlots: replication.Slots{Store: n.Store}, Connector: connector, GuardSpace: n.guardSpace,
	})
	n.sessions = session.NewServer(session.Config{
		DB: n.Engine, Engine: sqlEngine, Node: n, Scheduler: scheduler, SlowLog: &reporter.SlowLog, Proxies: &reporter.ProxyDirectory,
		ObserveCommit: config.ObserveCommit, Switches: config.Switches,
	})
	n.Engine.Files.IsOverloaded = n.isQueueing
	if config.DiskCache != nil {
		n.Engine.Files.EnableDiskTier(n.ctx, config.DiskCache, config.DiskCacheBytes)
	}
	n.checkpoints.lock = make(chan struct{}, 1)
	n.transfers = newTransfers()
	n.bursts.ranges = map[uint64]*arrivals{}
	n.witnesses = witness.NewClient(n.ctx, config.Network, n.ID, n.cluster.GetView)
	n.witnesses.Register(handlers)
	witness.Host{Network: config.Network, Name: config.HostName, ListenAddress: config.Listener.Addr().String()}.Register(handlers)
	n.Engine.Register(handlers)
	n.sessions.Register(handlers)
	reporter.FindLockHolders = n.sessions.FindLockHolders
	reporter.FindStatements = n.sessions.FindStatements
	reporter.Register(handlers)
	n.registerTransferHandlers(handlers)
	history.RegisterLog(handlers, log, clock)
	restore.Register(handlers, n.Engine, sqlEngine, reporter)
	n.recoveredLookups = &recovery.RecoveredLookups{Store: n.Store, Cluster: n.cluster, MaxParallelSlots: maxRecoveredLookupSlots}
	if config.Switches.IsEnabled(tuning.DelegatedReplay) {
		(&recovery.Delegate{Store: n.Store, HasFreeMemory: types.HasFreeMemory}).Register(handlers)
	}
	rpc.Handle(handlers, cluster.MethodListGroups, func(ctx context.Context, _ *cluster.Empty) (*cluster.PartitionGroups, error) {
		return listGroups(ctx, n.Engine, sqlEngine)
	})
	rpc.Handle(handlers, cluster.MethodLookup, n.lookUpRequests)
	rpc.Handle(handlers, protocol.MethodRetainSnapshot, n.retainSnapshot)
	rpc.Handle(handlers, protocol.MethodListGlobalSnapshots, n.listGlobalSnapshots)
	rpc.Handle(handlers, cluster.MethodGetState, n.cluster.ServeState)
	rpc.HandleInline(handlers, cluster.MethodPoll, n.handlePoll)
	rpc.HandleInline(handlers, cluster.MethodGetStorageHealth, func(request rpc.Request, _ *cluster.Empty) {
		request.Reply(cluster.NewStorageHealth(n.Store))
	})

	n.tasks.Go(func() { n.stop(log.Run(n.withReserve(n.ctx))) })
	n.tasks.Go(func() {
		log.RunWitnessChecks(n.ctx, n.witnesses, func() bool { return n.cluster.GetView().Witnesses != nil })
	})
	n.tasks.Go(func() { rpc.Serve(n.ctx, config.Listener, n.ID, handlers) })
	n.tasks.Go(func() { n.cluster.Run(n.ctx) })
	n.tasks.Go(func() { n.Engine.RunSweeper(n.ctx) })
	n.tasks.Go(n.runHeartbeats)
	n.tasks.Go(n.runLossProbes)
	if !config.OmitsPeerReports {
		n.tasks.Go(n.runPeerPings)
	}
	n.tasks.Go(n.runEvidenceSlots)
	n.tasks.Go(func() { n.pauses.runSampling(n.ctx, n.config.ReadCPUTime) })
	n.tasks.Go(n.runIsolationReports)
	n.tasks.Go(n.runCheckpoints)
	n.tasks.Go(n.runCompactions)
	n.tasks.Go(n.runTailRetention)
	n.tasks.Go(n.loadCatalog)
	n.tasks.Go(func() {
		subscriber.Run(n.ctx, subscriber.Config{Node: n.ID, DB: n.Engine, Engine: sqlEngine, Cluster: n.cluster, Connector: connector, Logger: n.logger})
	})
	return n, nil
}

func (n *Node) registerWithController() error {
	response := &cluster.RegisterResponse{}
	err := n.cluster.CallController(n.ctx, cluster.MethodRegister, &cluster.RegisterRequest{
		Address: cmp.Or(n.config.Address, n.config.Listener.Addr().String()), Instance: n.config.Instance, HostName: n.config.HostName,
		Zone: n.config.Zone, Pid: int64(n.config.PID), Cores: n.config.Cores, Token: n.config.getToken(),
	}, response)
	n.ID = response.Node
	return err
}

func (n *Node) loadCatalog() {
	for n.ctx.Err() == nil {
		err := n.Engine.LoadCatalog(n.ctx)
		if err == nil {
			n.isReady.Store(true)
			n.requestHeartbeat()
			n.logger.Info("ready")
			return
		}
		n.logger.Debug("catalog is not available yet", "error", err)
		time.Sleep(catalogRetryDelay)
	}
}

func (n *Node) splitAtRoutes(ctx context.Context, routes [][]byte) error {
	limit := min((n.config.MemoryBytes+n.config.FixedMemoryBytes)/boundaryDivisor, maxPinnedBytes)
	err := n.cluster.CallController(ctx, cluster.MethodSplit, &cluster.Boundaries{Routes: routes, MaxPinnedBytes: limit}, nil)
	if errors.Is(err, cluster.ErrTooManyBoundaries) {
		return &kv.LimitError{Name: "the size of all partition boundaries that were set by hand", Limit: limit}
	}
	return err
}

// Leave asks the controller to move the node's partitions away and then to seal it.
func (n *Node) Leave() {
	n.isLeaving.Store(true)
	n.requestHeartbeat()
}

// Wait blocks until the node has stopped. It returns nil if the node was drained or its context was
// cancelled, and otherwise the cause, which wraps wal.ErrFenced if the node was sealed while serving.
func (n *Node) Wait() error {
	<-n.ctx.Done()
	if err := context.Cause(n.ctx); errors.Is(err, errEngineStuck) {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- n.waitForTasks() }()
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("%w; the node's tasks did not end within %v", context.Cause(n.ctx), shutdownTimeout)
	}
}

// waitForTasks is Wait, but never returns if the engine is deadlocked.
func (n *Node) waitForTasks() error {
	n.tasks.Wait()
	err := context.Cause(n.ctx)
	if errors.Is(err, context.Canceled) || errors.Is(err, wal.ErrFenced) && n.Engine.GetPartitionCount() == 0 {
		return nil
	}
	return err
}

// IsReady reports whether the node can coordinate transactions.
func (n *Node) IsReady() bool { return n.isReady.Load() && n.ctx.Err() == nil }

// GetSessionCounters returns the counts of the requests of proxies.
func (n *Node) GetSessionCounters() *session.Counters { return &n.sessions.Counters }

// Locate implements session.Node.
func (n *Node) Locate(route []byte) (*cluster.Range, bool) {
	located := n.cluster.Locate(route)
	return located, located.Owner == n.ID
}

// GetRoutesChanged implements session.Node.
func (n *Node) GetRoutesChanged() <-chan struct{} { return n.cluster.Changed() }

// CountArrival implements session.Node.
func (n *Node) CountArrival(rangeID uint64, route []byte) {
	if n.bursts.countArrival(rangeID, route) {
		n.expediteMove(rangeID)
		n.ReportOverload()
	}
}

// GetDurableSlot implements session.Node.
func (n *Node) GetDurableSlot() uint64 { return n.Engine.Log.GetDurableSlot() }

// IsDraining implements session.Node.
func (n *Node) IsDraining() bool {
	return n.isLeaving.Load() || n.cluster.GetView().GetNode(n.ID).GetState() != cluster.NodeState_SERVING
}

// ReportOverload sends a heartbeat at once.
func (n *Node) ReportOverload() {
	if n.config.ReportSurge != nil {
		n.config.ReportSurge()
	}
	n.overloadedAt.Store(new(time.Now()))
	n.requestHeartbeat()
}

func (n *Node) listGlobalSnapshots(context.Context, *cluster.Empty) (*protocol.GlobalSnapshots, error) {
	return &protocol.GlobalSnapshots{Timestamps: n.Engine.ListGlobalSnapshots()}, nil
}

func (n *Node) retainSnapshot(_ context.Context, request *protocol.SnapshotRetention) (*cluster.Empty, error) {
	n.Engine.RetainSnapshot(request.ProxyId, &txn.RetainedSnapshot{Snapshot: request.Timestamp, IdleSeconds: request.IdleSeconds})
	return &cluster.Empty{}, nil
}
