// Package controller assigns ranges to compute nodes, replaces failed nodes, and runs the balancer, the
// autoscaler and the collector. It is not on the data path.
//
// One controller is active. It keeps nothing that it needs outside the cluster state: every action
// follows from the last durable version, so a successor continues wherever a predecessor stopped.
package controller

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

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/cluster/witness"
	"spate/internal/controller/allocator"
	"spate/internal/controller/autoscaler"
	"spate/internal/controller/provision"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

// DefaultLogRetention is the default of Config.LogRetention.
const DefaultLogRetention = time.Minute

const (
	// tickInterval is the period of failure detection.
	tickInterval = 25 * time.Millisecond
	retryDelay   = 50 * time.Millisecond
)

// Config configures a controller.
type Config struct {
	// Store holds a cluster state created by cluster.Initialize.
	Store   objstore.Store
	Network rpc.Network
	// Listener comes from Network.Listen. Run closes it.
	Listener net.Listener
	// Address is where other processes reach Listener, and defaults to its address. Each controller needs
	// its own.
	Address string
	// WitnessListener, from Network.Listen too, lets reads prove their freshness without a storage round. It may
	// be nil. Run closes it. WitnessAddress defaults to its address.
	WitnessListener net.Listener
	WitnessAddress  string
	// WitnessTimeout, if not 0, is the time after which unresponsive witnesses count as exited. That restores failover
	// after both controllers and a compute node have become unreachable together. It is off because it trusts the clocks: a
	// read can be stale if those three were only paused. Set it for one start, when they are known to be gone. See
	// journal/decisions/witness-reads.md.
	WitnessTimeout time.Duration
	// HostName names the machine, and AgentAddresses those of the agents. Both serve to confirm that a process has exited.
	HostName       string
	AgentAddresses []string
	// Zone, which may be empty, names the machines that fail together with this one.
	Zone string
	// ReadClock measures the witness's lease, and defaults to time.Now.
	ReadClock func() time.Time
	// Provisioner may be nil. Then nodes are started by hand and stay until they leave or fail.
	Provisioner provision.Provisioner
	Policy      Policy
	// LogRetention is how long log slots outlive the checkpoint that covers them, and failed nodes their
	// recovery, so that proxies can look up outcomes (I11). 0 selects DefaultLogRetention.
	LogRetention time.Duration
	// HistoryPeriod and BaseLogBytes are Period and BaseLogBytes of history.Config.
	HistoryPeriod time.Duration
	BaseLogBytes  uint64
	// Generation is that of cluster.Identity.
	Generation string
	// Takeover is set after an upgrade. IsRetiring may be nil, and reports that one is pending, which needs an empty witness set.
	Takeover   Takeover
	IsRetiring func() bool
	// Seed seeds the choice of instance names and writer tokens. 0 selects a random seed.
	Seed uint64
	// Logger may be nil, which selects slog.Default.
	Logger *slog.Logger
}

// process is what a controller keeps across terms.
type process struct {
	Config
	random   *rand.Rand
	pool     *rpc.Pool
	client   *cluster.Client
	listener *gatedListener
	witness  *witness.Server // nil without a WitnessListener
	// demandHistory is that of the active controller. A standby copies it, so that it can take over in a ramp.
	demandHistory atomic.Pointer[autoscaler.History]
	// rangeLoads is a standby's latest copy of those of the active controller, or nil.
	rangeLoads atomic.Pointer[allocator.RangeLoads]
	// usage is that of the active controller too.
	usage usageTotals
}

// Run is a standby until no other controller is active, then the active controller until it is deposed,
// and so on. It returns nil when ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if config.Store == nil || config.Network == nil || config.Listener == nil {
		return errors.New("controller needs a Store, a Network and a Listener")
	}
	var background sync.WaitGroup
	defer background.Wait()
	defer config.Listener.Close()
	if config.WitnessListener != nil {
		defer config.WitnessListener.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config.Policy, err = config.Policy.Resolve()
	if err != nil {
		return err
	}
	config.Store = objstore.NewReliable(config.Store)
	config.Address = cmp.Or(config.Address, config.Listener.Addr().String())
	config.LogRetention = cmp.Or(config.LogRetention, DefaultLogRetention)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.ReadClock == nil {
		config.ReadClock = time.Now
	}
	if config.Seed == 0 {
		config.Seed = rand.Uint64()
	}
	p := &process{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), listener: &gatedListener{inner: config.Listener}}
	p.demandHistory.Store(&autoscaler.History{})
	p.pool = rpc.NewPool(ctx, config.Network, nil)
	p.client = cluster.NewClient(config.Store, p.pool)
	if _, err := p.client.Refresh(ctx); err != nil && ctx.Err() == nil {
		return err
	} else if err == nil && p.client.GetGeneration() != config.Generation {
		return fmt.Errorf("%w: an upgrade has replaced the generation of this controller", cluster.ErrForeignState)
	}
	if p.client.GetView().IsBranch() {
		p.HistoryPeriod = 0 // A branch has no branches.
	}
	background.Go(func() { p.listener.run(ctx) })
	if listener := config.WitnessListener; listener != nil {
		p.witness = witness.NewServer(p.random.Uint64(), cmp.Or(config.WitnessAddress, listener.Addr().String()), p.getHost(), p.client.GetView, p.ReadClock)
		background.Go(func() { p.runWitness(ctx) })
	}
	p.loadUsage(ctx)
	for s := newStandby(p); ctx.Err() == nil; {
		polls := p.startPolls(ctx)
		err := p.runAsLeader(ctx, s.waitForTakeover(ctx), polls)
		polls.stop()
		if ctx.Err() == nil {
			p.Logger.Info("controller is a standby", "cause", err)
			s.setResponseTimeout(2 * s.getResponseTimeout())
			ctxtime.Sleep(ctx, retryDelay)
			_, _ = p.client.Refresh(ctx) // the standby repeats a failed read
		}
	}
	return nil
}

// isRefused reports whether a dial to peer is refused within a tick, as it does when the process has exited.
// A dial to a paused or cut-off process hangs instead.
func isRefused(ctx context.Context, pool *rpc.Pool, peer rpc.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, tickInterval)
	defer cancel()
	_, err := pool.Connect(ctx, peer)
	return errors.Is(err, rpc.ErrRefused)
}

// runPeriodically calls step at once, and then interval after each return, until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, step func()) {
	for step(); ctxtime.Sleep(ctx, interval); {
		step()
	}
}
