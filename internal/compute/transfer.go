package compute

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"spate/internal/base/hlc"
	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/rpc"
)

const maxSubrangeCount = 1024

// transfers makes the node act on each intent and each grant at most once (I8).
type transfers struct {
	mu       *sync.Mutex
	reshapes map[uint64]*reshape
	// waitingMoves holds, by range ID, each *reshape that waits for its target to warm up.
	waitingMoves *sync.Map
	// warmMoves wait for releaseGatherDelay, or until coldMoveCount others have become warm too.
	warmMoves     []*reshape
	coldMoveCount atomic.Int64
	// prefetchSlots has an element for each batch that the node is loading.
	prefetchSlots chan struct{}
	// acquired is keyed by epoch.
	acquired map[uint64]acquisition
	// keptAcquiredCount is len(acquired) after it was last pruned.
	keptAcquiredCount int
	// prunedVersion is the version of the cluster state for which reshapes was last pruned.
	prunedVersion uint64
}

type acquisition struct {
	target *cluster.Range
	stamp  hlc.Timestamp
}

func newTransfers() transfers {
	return transfers{
		mu: &sync.Mutex{}, waitingMoves: &sync.Map{}, reshapes: map[uint64]*reshape{}, acquired: map[uint64]acquisition{},
		prefetchSlots: make(chan struct{}, maxPrefetchCount),
	}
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
	rpc.Handle(handlers, methodPrefetch, n.handlePrefetch)
	rpc.Handle(handlers, cluster.MethodPreload, n.handlePreload)
}

// isSuperseded reports whether the cluster state has assigned the start of target again. A live node is
// never relieved of a grant, so such a grant or intent has been carried out.
func isSuperseded(view *cluster.View, target *cluster.Range) bool {
	return view.FindRange(target.Start).Epoch > target.Epoch
}

func (n *Node) callNode(ctx context.Context, id uint64, method rpc.Method, request rpc.Message) error {
	peer, err := n.cluster.GetView().FindLivePeer(id)
	if err != nil {
		return err
	}
	return n.Engine.Pool.Call(ctx, peer, method, request, nil)
}

// reportSurge gives the node all its cores for the transfer of many ranges, so that requests do not wait behind that work.
func (n *Node) reportSurge(rangeCount int) {
	if rangeCount >= batchLength && n.config.ReportSurge != nil {
		n.config.ReportSurge()
	}
}

func (n *Node) handleAcquire(ctx context.Context, request *cluster.AcquireRequest) (*cluster.Empty, error) {
	n.reportSurge(len(request.Handoffs))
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
			added = append(added, handoff)
			targets = append(targets, target)
		}
	}
	if len(added) == 0 {
		return stamp, nil
	}
	stamp, err = n.Engine.Acquire(added)
	if err != nil {
		return 0, err
	}
	if len(t.acquired) > 2*t.keptAcquiredCount {
		maps.DeleteFunc(t.acquired, func(_ uint64, old acquisition) bool { return isSuperseded(view, old.target) })
		t.keptAcquiredCount = len(t.acquired)
	}
	for _, target := range targets {
		t.acquired[target.Epoch] = acquisition{target, stamp}
	}
	n.cluster.UpdateRouteCache(targets...)
	isCold := func(target *cluster.Range) bool { return !view.GetNode(target.Source).IsLive() } // a live source has warmed it
	if slices.ContainsFunc(targets, isCold) {
		wakeup.Send(n.tailsNeeded)
	} else {
		go n.prefetchLateFiles(added)
	}
	return stamp, nil
}

func (n *Node) handleSuggestSplit(ctx context.Context, request *cluster.SuggestSplitRequest) (*cluster.Boundaries, error) {
	descriptor := n.Engine.GetDescriptor(request.RangeId)
	if descriptor == nil {
		return nil, fmt.Errorf("node %d does not own range %d", n.ID, request.RangeId)
	} else if request.SubrangeCount > maxSubrangeCount {
		return nil, errors.New("subrange_count is too large")
	}
	routes, err := n.Engine.Files.SuggestSplit(ctx, descriptor, int(request.SubrangeCount))
	return &cluster.Boundaries{Routes: routes}, err
}
