package recovery

import (
	"context"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
)

// gatherDelay lets the lookups that have waited for the same recovery join one batch.
const gatherDelay = time.Millisecond

// RecoveredLookups implements I11 for recovered nodes. It needs only storage, so it runs in controllers and compute nodes.
// Concurrent lookups for one node share a read of its log.
type RecoveredLookups struct {
	Store   objstore.Store
	Cluster *cluster.Client
	// MaxParallelSlots is that of wal.ReadOptions.
	MaxParallelSlots int
	// loadFinal is nil, or replaces readFinal by a cache.
	loadFinal func(context.Context, uint64, *cluster.CheckpointReference) (*Final, error)
	// precedesRecovery makes LookUp wait only for the seal, and leave a prepare without an outcome UNKNOWN.
	precedesRecovery bool

	mu sync.Mutex
	// lastBatches holds, by node, the newest batch that has not finished.
	lastBatches map[uint64]*lookupBatch
}

// lookupBatch is the union of several requests. response and err are valid once done is closed.
type lookupBatch struct {
	request   *cluster.LookupRequest
	isStarted bool
	response  *cluster.LookupResponse
	err       error
	done      chan struct{}
}

// LookUp waits until the node of request, which must be fenced, is recovered.
func (l *RecoveredLookups) LookUp(ctx context.Context, request *cluster.LookupRequest) (*cluster.LookupResponse, error) {
	state := cluster.NodeState_RECOVERED
	if l.precedesRecovery {
		state = cluster.NodeState_SEALED
	}
	node, err := waitForState(ctx, l.Cluster, request.Node, state)
	if err != nil || node == nil {
		return newLookupResponse(request), err
	}
	if request.FirstSlot < node.TruncatedSlot { // it would make the other outcomes of a batch unknown
		return l.readOutcomes(ctx, node, request)
	}
	batch, offset := l.joinBatch(ctx, node, request)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if batch.err != nil {
		return nil, batch.err
	}
	return &cluster.LookupResponse{Outcomes: batch.response.Outcomes[offset : offset+len(request.RequestIds)]}, nil
}

// joinBatch returns the index of the first ID of request in the batch.
func (l *RecoveredLookups) joinBatch(ctx context.Context, node *cluster.Node, request *cluster.LookupRequest) (batch *lookupBatch, offset int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch = l.lastBatches[node.Id]
	if previous := batch; previous == nil || previous.isStarted {
		batch = &lookupBatch{request: &cluster.LookupRequest{Node: node.Id, FirstSlot: request.FirstSlot}, done: make(chan struct{})}
		if l.lastBatches == nil {
			l.lastBatches = map[uint64]*lookupBatch{}
		}
		l.lastBatches[node.Id] = batch
		go l.runBatch(context.WithoutCancel(ctx), node, batch, previous)
	}
	offset = len(batch.request.RequestIds)
	batch.request.FirstSlot = min(batch.request.FirstSlot, request.FirstSlot)
	batch.request.RequestIds = append(batch.request.RequestIds, request.RequestIds...)
	return batch, offset
}

func (l *RecoveredLookups) runBatch(ctx context.Context, node *cluster.Node, batch, previous *lookupBatch) {
	defer close(batch.done)
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	time.Sleep(gatherDelay)
	if previous != nil {
		<-previous.done
	}
	l.mu.Lock()
	batch.isStarted = true
	l.mu.Unlock()
	batch.response, batch.err = l.readOutcomes(ctx, node, batch.request)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lastBatches[node.Id] == batch {
		delete(l.lastBatches, node.Id)
	}
}

func (l *RecoveredLookups) readOutcomes(ctx context.Context, node *cluster.Node, request *cluster.LookupRequest) (*cluster.LookupResponse, error) {
	options := wal.ReadOptions{IsLegacy: !node.HasRing, MaxParallelSlots: l.MaxParallelSlots}
	if l.precedesRecovery {
		return lookUp(ctx, l.Store, request, node.TruncatedSlot, node.EndSlot, options, nil)
	}
	return lookUp(ctx, l.Store, request, node.TruncatedSlot, node.EndSlot, options, func() (*Final, error) {
		if l.loadFinal != nil {
			return l.loadFinal(ctx, node.Id, node.Checkpoint)
		}
		return readFinal(ctx, l.Store, node.Id, node.Checkpoint)
	})
}
