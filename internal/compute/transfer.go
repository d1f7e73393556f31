package compute

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/partition"
	"spate/internal/rpc"
	"spate/internal/wakeup"
	"spate/internal/wal"
)

const methodPrefetch rpc.Method = 48 // PrefetchRequest, cluster.Empty

const (
	// maxRemainderBytes is the unflushed memory above which a source flushes before it releases.
	maxRemainderBytes       = 2 << 20
	maxUrgentRemainderBytes = 16 << 20
	// urgencyDuration is how long a node counts as overloaded after an alarm.
	urgencyDuration = 500 * time.Millisecond
	prefetchTimeout = 500 * time.Millisecond
	// copiedBytes of a move's hottest blocks go with the request to prefetch. They cost the source as much as
	// one transaction, and save the target and storage a GET each. See journal/mass-handoff.md.
	copiedBytes = 64 << 10
	// releaseConcurrency bounds the moves that prefetch or drain at once, so that each prefetch ends before its release.
	releaseConcurrency = 32
	// handoffTimeout bounds the source's own delivery of handoffs; the controller completes the rest.
	handoffTimeout = 500 * time.Millisecond
	maxPieceCount  = 1024
)

// transfers makes the node act on each intent and each grant at most once (I8).
type transfers struct {
	mu       *sync.Mutex
	reshapes map[uint64]*reshape
	// acquired is keyed by epoch.
	acquired map[uint64]acquisition
	// prunedVersion is the version of the cluster state for which reshapes was last pruned.
	prunedVersion uint64
	releaseSlots  chan struct{}
}

type reshape struct {
	done     chan struct{}
	response *cluster.ReshapeResponse
	err      error
	// firstOutput is set once the intent is accepted.
	firstOutput *cluster.Range
}

type acquisition struct {
	target *cluster.Range
	stamp  hlc.Timestamp
}

func newTransfers() transfers {
	return transfers{mu: &sync.Mutex{}, reshapes: map[uint64]*reshape{}, acquired: map[uint64]acquisition{}, releaseSlots: make(chan struct{}, releaseConcurrency)}
}

func (n *Node) registerTransferHandlers(handlers *rpc.Handlers) {
	rpc.Handle(handlers, cluster.MethodReshape, n.handleReshape)
	rpc.Handle(handlers, cluster.MethodAnnounce, n.handleAnnounce)
	rpc.Handle(handlers, cluster.MethodAcquire, n.handleAcquire)
	rpc.Handle(handlers, cluster.MethodSuggestSplit, n.handleSuggestSplit)
	rpc.Handle(handlers, cluster.MethodGetHandoffs, func(ctx context.Context, request *cluster.GetHandoffsRequest) (*cluster.AcquireRequest, error) {
		handoffs, err := n.Engine.GetHandoffs(request.Ranges)
		for index := 0; err == nil && index < len(handoffs); index++ {
			err = n.Engine.Log.Wait(ctx, wal.Barrier{Stamp: handoffs[index].Floor})
		}
		return &cluster.AcquireRequest{Handoffs: handoffs}, err
	})
	rpc.Handle(handlers, methodPrefetch, func(_ context.Context, request *PrefetchRequest) (*cluster.Empty, error) {
		if request.IsHot {
			return &cluster.Empty{}, n.Engine.Files.Preload(n.ctx, request.Descriptors)
		}
		return &cluster.Empty{}, n.Engine.Files.Prefetch(n.ctx, request.Descriptors, request.HotBlocks, request.BudgetBytes)
	})
}

// isSuperseded reports whether the cluster state has assigned the start of target again. A live node is
// never relieved of a grant, so such a grant or intent has been carried out.
func isSuperseded(view *cluster.View, target *cluster.Range) bool {
	return view.FindRange(target.Start).Epoch > target.Epoch
}

func (n *Node) handleAnnounce(_ context.Context, request *cluster.ReshapeRequest) (*cluster.Empty, error) {
	n.overloadedAt.Store(new(time.Now()))
	if err := n.warmTargets(request.Intent, request.PrefetchBytes); err != nil {
		return nil, err
	}
	if err := n.Engine.Announce(request.Intent); err != nil {
		return nil, err
	}
	n.sessions.PauseRanges(request.Intent.Inputs)
	return &cluster.Empty{}, nil
}

func (n *Node) handleReshape(ctx context.Context, request *cluster.ReshapeRequest) (*cluster.ReshapeResponse, error) {
	intent := request.Intent
	if intent.GetSource() != n.ID {
		return nil, fmt.Errorf("intent for node %d reached node %d", intent.GetSource(), n.ID)
	}
	t, view := &n.transfers, n.cluster.GetView()
	t.mu.Lock()
	current := t.reshapes[intent.Id]
	if current == nil {
		if view.Version > t.prunedVersion {
			t.prunedVersion = view.Version
			maps.DeleteFunc(t.reshapes, func(_ uint64, old *reshape) bool {
				return old.firstOutput != nil && view.FindRange(old.firstOutput.Start).Epoch >= old.firstOutput.Epoch
			})
		}
		current = &reshape{done: make(chan struct{})}
		t.reshapes[intent.Id] = current
		go func() {
			defer close(current.done)
			if current.response, current.err = n.runReshape(request); current.err == nil && !current.response.IsDeclined {
				t.mu.Lock()
				current.firstOutput = intent.Outputs[0]
				t.mu.Unlock()
			}
		}()
	}
	t.mu.Unlock()
	select {
	case <-current.done:
		return current.response, current.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (n *Node) runReshape(request *cluster.ReshapeRequest) (*cluster.ReshapeResponse, error) {
	intent := request.Intent
	isMove := len(intent.Outputs) == 1 // a split may be urgent
	if isMove {
		n.transfers.releaseSlots <- struct{}{}
	}
	startedAt := time.Now()
	err := n.warmTargets(intent, request.PrefetchBytes)
	warmedAt := time.Now()
	var handoffs []*cluster.Handoff
	var stamp hlc.Timestamp
	if err == nil {
		handoffs, stamp, err = n.Engine.Reshape(n.ctx, intent)
	}
	if isMove {
		<-n.transfers.releaseSlots
	}
	if err != nil {
		n.logger.Info("declined an intent", "intent", intent.Id, "reason", err)
		return &cluster.ReshapeResponse{IsDeclined: true, DeclineReason: err.Error()}, nil
	}
	loggedAt := time.Now()
	if err := n.Engine.Log.Wait(n.ctx, wal.Barrier{Stamp: stamp}); err != nil {
		return nil, err
	}
	if len(handoffs) > 1 {
		n.logger.Info("released the pieces of a range", "intent", intent.Id, "pieces", len(handoffs),
			"prefetch", warmedAt.Sub(startedAt), "drain", loggedAt.Sub(warmedAt), "log", time.Since(loggedAt))
	}
	byOwner := map[uint64]*cluster.AcquireRequest{}
	for _, handoff := range handoffs {
		if byOwner[handoff.Range.Owner] == nil {
			byOwner[handoff.Range.Owner] = &cluster.AcquireRequest{}
		}
		byOwner[handoff.Range.Owner].Handoffs = append(byOwner[handoff.Range.Owner].Handoffs, handoff)
	}
	ctx, cancel := context.WithTimeout(n.ctx, handoffTimeout)
	defer cancel()
	acquiredBy := make(chan uint64, len(byOwner))
	for owner, acquire := range byOwner {
		go func() {
			if n.callNode(ctx, owner, cluster.MethodAcquire, acquire) != nil {
				owner = n.ID
			}
			acquiredBy <- owner
		}()
	}
	n.cluster.Learn(intent.Outputs...)
	n.sessions.PublishRanges(intent.Inputs, intent.Outputs)
	hasAcquired := map[uint64]bool{n.ID: true}
	for range byOwner {
		hasAcquired[<-acquiredBy] = true
	}
	response := &cluster.ReshapeResponse{}
	for _, output := range intent.Outputs {
		if hasAcquired[output.Owner] {
			response.Acquired = append(response.Acquired, output.Id)
		}
	}
	return response, nil
}

func (n *Node) callNode(ctx context.Context, id uint64, method rpc.Method, request rpc.Message) error {
	peer, err := n.cluster.GetView().FindLivePeer(id)
	if err != nil {
		return err
	}
	return n.Engine.Pool.Call(ctx, peer, method, request, nil)
}

// warmTargets shrinks the handoffs of intent by a flush, and lets each target prefetch, while the node
// still serves. A target that fails to prefetch only starts colder.
func (n *Node) warmTargets(intent *cluster.Intent, budgetBytes int64) error {
	descriptors, unflushedBytes, err := n.Engine.DescribeInputs(intent)
	if err != nil || !slices.ContainsFunc(intent.Outputs, func(output *cluster.Range) bool { return output.Owner != n.ID }) {
		return err
	}
	// On an overloaded node every round before the release lengthens the queue, so the targets prefetch
	// during the release, and a larger remainder is cheaper than a flush.
	isUrgent := time.Since(*n.overloadedAt.Load()) < urgencyDuration
	if unflushedBytes > maxUrgentRemainderBytes || unflushedBytes > maxRemainderBytes && !isUrgent {
		flushed := make(chan struct{})
		go func() { _ = n.writeCheckpoint(n.ctx, n.Engine.Clock.Now(), func() { close(flushed) }) }() // the next one reports a failure
		<-flushed
		if descriptors, _, err = n.Engine.DescribeInputs(intent); err != nil {
			return err
		}
	}
	if budgetBytes <= 0 {
		return nil
	}
	byOwner := map[uint64][]*partition.Descriptor{}
	for _, output := range intent.Outputs {
		for _, descriptor := range descriptors {
			common := output.Span().Intersect(keys.Span{Start: descriptor.Start, End: descriptor.End})
			if output.Owner != n.ID && !common.IsEmpty() && len(descriptor.Files) > 0 {
				byOwner[output.Owner] = append(byOwner[output.Owner], &partition.Descriptor{Start: common.Start, End: common.End, Files: descriptor.Files})
			}
		}
	}
	var prefetches sync.WaitGroup
	for owner, parts := range byOwner {
		prefetches.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, prefetchTimeout)
			defer cancel()
			request := &PrefetchRequest{Descriptors: parts, BudgetBytes: budgetBytes, IsHot: isUrgent && len(intent.Outputs) > 1}
			if !request.IsHot {
				request.HotBlocks = n.Engine.Files.ListHotBlocks(parts, budgetBytes, copiedBytes)
			}
			_ = n.callNode(ctx, owner, methodPrefetch, request)
		})
	}
	if !isUrgent {
		prefetches.Wait()
	}
	return nil
}

func (n *Node) handleAcquire(ctx context.Context, request *cluster.AcquireRequest) (*cluster.Empty, error) {
	stamp, err := n.acquireOnce(request.Handoffs)
	if err != nil {
		return nil, err
	}
	return &cluster.Empty{}, n.Engine.Log.Wait(ctx, wal.Barrier{Stamp: stamp})
}

// acquireOnce acquires the handoffs that are new, and returns a stamp that covers the Acquire of them all.
func (n *Node) acquireOnce(handoffs []*cluster.Handoff) (stamp hlc.Timestamp, err error) {
	t := &n.transfers
	t.mu.Lock()
	defer t.mu.Unlock()
	view := n.cluster.GetView()
	var added []*cluster.Handoff
	var targets []*cluster.Range
	for _, handoff := range handoffs {
		target := handoff.Range
		if target.GetOwner() != n.ID {
			return 0, fmt.Errorf("handoff for node %d reached node %d", target.GetOwner(), n.ID)
		}
		if previous, ok := t.acquired[target.Epoch]; ok {
			stamp = max(stamp, previous.stamp)
		} else if isSuperseded(view, target) {
			return 0, fmt.Errorf("range %d has been assigned again since epoch %d", target.Id, target.Epoch)
		} else {
			added, targets = append(added, handoff), append(targets, target)
		}
	}
	if len(added) == 0 {
		return stamp, nil
	}
	if stamp, err = n.Engine.Acquire(added); err != nil {
		return 0, err
	}
	if len(t.acquired) > 2*n.Engine.GetPartitionCount() {
		maps.DeleteFunc(t.acquired, func(_ uint64, old acquisition) bool { return isSuperseded(view, old.target) })
	}
	for _, target := range targets {
		t.acquired[target.Epoch] = acquisition{target, stamp}
	}
	n.cluster.Learn(targets...)
	wakeup.Send(n.tailsNeeded)
	return stamp, nil
}

func (n *Node) handleSuggestSplit(ctx context.Context, request *cluster.SuggestSplitRequest) (*cluster.Boundaries, error) {
	descriptor := n.Engine.GetDescriptor(request.RangeId)
	if descriptor == nil {
		return nil, fmt.Errorf("node %d does not own range %d", n.ID, request.RangeId)
	} else if request.PieceCount > maxPieceCount {
		return nil, errors.New("piece_count is too large")
	}
	routes, err := n.Engine.Files.SuggestSplit(ctx, descriptor, int(request.PieceCount))
	return &cluster.Boundaries{Routes: routes}, err
}
