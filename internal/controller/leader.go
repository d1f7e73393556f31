package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/controller/allocator"
	"spate/internal/controller/draft"
	"spate/internal/controller/gc"
	"spate/internal/engine/recovery"
	"spate/internal/rpc"
)

// termCheckInterval is how often a controller with nothing to write checks that it is still active.
const termCheckInterval = 500 * time.Millisecond

// pendingEdit is a transition that waits for the next update of the cluster state.
type pendingEdit struct {
	apply func(*draft.Draft) error
	done  chan error
}

// leader is the active controller during one term.
type leader struct {
	*process
	ctx            context.Context
	term           uint64
	electedAt      time.Time
	writer         *cluster.Writer
	sealStore      sealStore
	probeWrites    singleflight.Group
	recovery       *recovery.Service
	monitor        *monitor
	durableSlots   durableSlots
	reports        reports
	standbyWitness standbyWitness
	proxyRegistry  activity.ProxyRegistry
	edits          chan pendingEdit
	loadReports    chan loadReport
	// alarm wakes the balancer when a node is overloaded.
	alarm      chan struct{}
	background sync.WaitGroup
	tasks      taskSet
	// confirmedAt is the start of the last read that showed the term. commitStartedAt is nil between updates.
	confirmedAt, commitStartedAt atomic.Pointer[time.Time]

	// orphans holds the final checkpoints of the nodes whose ranges the next update regrants. Only runCommits and its edits use it.
	orphans map[uint64]draft.Final

	// sharedLoads is a recent result of tracker.GetRangeLoads, or nil. A reply to a standby must not wait for trackerMu.
	sharedLoads atomic.Pointer[allocator.RangeLoads]

	// groups is the latest result of runGroupListing, or nil.
	groups atomic.Pointer[cluster.PartitionGroups]

	// pendingStarts is the latest result of updateInstances, or nil.
	pendingStarts atomic.Pointer[pendingStarts]

	trackerMu sync.Mutex
	tracker   *allocator.Tracker
}

// runAsLeader replaces the controller of failedTerm, and returns why it is not or no longer active.
func (p *process) runAsLeader(ctx context.Context, failedTerm uint64, polls *nodePolls) error {
	writer, view, err := p.client.NewWriter(ctx, p.random.Uint64())
	if err != nil {
		return err
	}
	if view.Term != failedTerm {
		return cluster.ErrDeposed
	}
	start, elected := time.Now(), view.Copy()
	leaseStart := p.ReadClock()
	elected.Term = failedTerm + 1
	elected.ControllerAddress = p.Address
	elected.ControllerId = writer.GetControllerID()
	view, err = writer.Commit(ctx, elected)
	if errors.Is(err, cluster.ErrDeposed) { // An update within failedTerm is no reason to give up, unlike a new term.
		return p.runAsLeader(ctx, failedTerm, polls)
	} else if err != nil {
		return err
	}
	p.witness.RenewLease(view.Term, leaseStart)
	p.Logger.Info("controller is active", "term", view.Term, "nodes", len(view.Nodes), "ranges", len(view.Ranges))
	ctx, stepDown := context.WithCancelCause(ctx)
	defer stepDown(nil)
	l := &leader{
		process: p, ctx: ctx, term: view.Term, electedAt: time.Now(), writer: writer, monitor: newMonitor(time.Now(), view),
		orphans: map[uint64]draft.Final{}, tracker: allocator.NewTracker(p.Policy.GetAllocatorConfig()),
		edits: make(chan pendingEdit), alarm: make(chan struct{}, 1),
		durableSlots: durableSlots{byNode: map[uint64]uint64{}},
		loadReports:  make(chan loadReport, loadReportQueueLength),
		tasks:        taskSet{running: map[taskKey]bool{}, finished: make(chan struct{}, 1)},
	}
	if loads := p.rangeLoads.Swap(nil); loads != nil {
		l.tracker.InheritRangeLoads(time.Now(), *loads)
	}
	l.recovery = recovery.NewService(p.Store, p.pool, p.client, l.listDelegates)
	l.sealStore = newSealStore(p.Store)
	l.confirmedAt.Store(&start)
	l.usage.resetWindow()
	l.monitor.inheritHeartbeatGaps(view, polls.stop())
	l.startLogSearches(view)
	listener, handlers := p.listener.open(ctx), l.newHandlers()
	scaler := newScaler(l, rand.New(rand.NewPCG(p.random.Uint64(), 0)))
	for _, run := range []func(){
		func() { rpc.Serve(ctx, listener, writer.GetControllerID(), handlers) },
		func() { stepDown(l.runCommits(view)) },
		func() { stepDown(l.runTermChecks()) },
		func() { stepDown(l.waitForStallInIsolation()) },
		func() { runPeriodically(ctx, scaleInterval, scaler.updateNodeCount) },
		func() { runPeriodically(ctx, scaleInterval, newDrainer(l).advanceDrains) },
		func() { runPeriodically(ctx, tickInterval, l.detectFailures) },
		func() { runPeriodically(ctx, time.Second, scaler.recordScaledCount) },
		func() { runPeriodically(ctx, time.Second, l.recordLoadPoint) },
		func() { runPeriodically(ctx, time.Second, l.shareRangeLoads) },
		func() { runPeriodically(ctx, time.Second, l.reportShortenedLogs) },
		func() { runPeriodically(ctx, maxPendingDuration/4, l.recordPendingRanges) },
		func() { gc.Run(ctx, l.newCollectorConfig()) },
		l.runLoadReports, l.runChallengeResponses, l.runWitnessKeeper, l.runExitedInstanceDeletion,
		l.runReconciler, l.runRetention, l.runStoreChecks, l.runBalancer, l.runSizeSplitter, l.runGroupListing, l.runSpreader, l.runUsageWrites,
	} {
		l.background.Go(run)
	}
	l.background.Wait()
	return context.Cause(ctx)
}

func (l *leader) newHandlers() *rpc.Handlers {
	handlers := &rpc.Handlers{}
	l.recovery.Register(handlers)
	l.proxyRegistry.Register(handlers)
	rpc.Handle(handlers, cluster.MethodWatch, l.writer.ServeWatch)
	rpc.HandleInline(handlers, cluster.MethodHeartbeat, l.handleHeartbeat)
	rpc.HandleInline(handlers, cluster.MethodProxyHeartbeat, l.handleProxyHeartbeat)
	rpc.HandleInline(handlers, methodStandbyHeartbeat, l.handleStandbyHeartbeat)
	rpc.Handle(handlers, cluster.MethodRegister, l.registerNode)
	rpc.Handle(handlers, methodGetStatus, l.getStatus)
	rpc.Handle(handlers, methodListPartitions, l.listPartitions)
	handleCommand(handlers, cluster.MethodSplit, l.splitAt)
	handleCommand(handlers, methodSplitEvenly, l.splitEvenly)
	handleCommand(handlers, methodMove, l.moveRange)
	handleCommand(handlers, methodMerge, l.mergeRanges)
	handleCommand(handlers, methodScale, l.pinNodeCount)
	handleCommand(handlers, methodAddNodeFloor, l.addNodeFloor)
	return handlers
}

// handleCommand registers a handler whose reply is empty.
func handleCommand[M any, P interface {
	*M
	rpc.Message
}](handlers *rpc.Handlers, method rpc.Method, run func(context.Context, P) error) {
	rpc.Handle(handlers, method, func(ctx context.Context, request P) (*cluster.Empty, error) {
		return &cluster.Empty{}, run(ctx, request)
	})
}

// updateState runs apply on the next draft and returns its result once that version is durable. Whatever apply
// changes is kept, even if it fails. When the term ends, update waits for ctx, which must end with the
// term: the caller of a handler then sees a closed connection instead of an error, and asks the successor.
func (l *leader) updateState(ctx context.Context, apply func(*draft.Draft) error) error {
	edit := pendingEdit{apply, make(chan error, 1)}
	select {
	case l.edits <- edit:
		select {
		case err := <-edit.done:
			return err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// mustUpdate is update for a transition that cannot fail. It returns early only when the term ends.
func (l *leader) mustUpdate(apply func(*draft.Draft)) {
	_ = l.updateState(l.ctx, func(d *draft.Draft) error { apply(d); return nil })
}

// runCommits stores all waiting edits in one update, repeatedly.
func (l *leader) runCommits(view *cluster.View) error {
	for {
		var batch []pendingEdit
		select {
		case edit := <-l.edits:
			batch = append(batch, edit)
		case <-l.ctx.Done():
			return nil
		}
		next := draft.New(view.State)
		var results []error
		for len(results) < len(batch) {
			results = append(results, batch[len(results)].apply(next))
			select {
			case edit := <-l.edits:
				batch = append(batch, edit)
			default:
			}
		}
		l.regrantRanges(next)
		if next.IsChanged {
			l.commitStartedAt.Store(new(time.Now()))
			var err error
			view, err = l.writer.Commit(l.ctx, next.State)
			l.commitStartedAt.Store(nil)
			if err != nil {
				return err
			}
		}
		for index, edit := range batch {
			edit.done <- results[index]
		}
	}
}

func (l *leader) runTermChecks() error {
	for ctxtime.Sleep(l.ctx, termCheckInterval) {
		start, leaseStart := time.Now(), l.ReadClock()
		view, err := l.client.Refresh(l.ctx)
		if err != nil {
			return fmt.Errorf("read the cluster state: %w", err)
		}
		if view.Term != l.term {
			return cluster.ErrDeposed
		}
		l.confirmedAt.Store(&start)
		l.witness.RenewLease(l.term, leaseStart)
	}
	return nil
}

// isTermConfirmed reports whether storage recently showed this controller as active. It guards the actions
// that the compare-and-swap does not fence, so that a controller that wakes from a pause takes none.
func (l *leader) isTermConfirmed() bool {
	return time.Since(*l.confirmedAt.Load()) < 3*termCheckInterval
}

func (l *leader) registerNode(ctx context.Context, request *cluster.RegisterRequest) (*cluster.RegisterResponse, error) {
	if len(request.Token) == 0 || request.Address == "" || !(request.Cores >= 0 && request.Cores < 1<<20) {
		return nil, errors.New("a registration needs a token, an address and a valid core count")
	}
	response := &cluster.RegisterResponse{}
	err := l.updateState(ctx, func(d *draft.Draft) error {
		response.Node = d.Register(request)
		l.raiseStartTime(d, request.Instance)
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.Logger.Info("node registered", "node", response.Node, "instance", request.Instance, "pid", request.Pid)
	return response, nil
}

// callNode makes one attempt. It ends early if the node is fenced, because that closes the connection.
func (l *leader) callNode(ctx context.Context, node *cluster.Node, method rpc.Method, request, response rpc.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return l.pool.Call(ctx, node.GetPeer(), method, request, response)
}
