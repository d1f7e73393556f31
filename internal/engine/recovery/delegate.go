package recovery

import (
	"context"
	"errors"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

// The controller replays one log at a time itself, and delegates each further one to a compute node. See
// journal/decisions/correlated-failover.md.

const methodReplay rpc.Method = 56 // ReplayRequest, ReplayResponse

const (
	// The controller's term, shifted, gives the sequences of a final checkpoint and its files, above those of the node. A
	// delegate uses the upper half. Only the checkpoint that the cluster state records counts, so any other is harmless.
	termShift              = 40
	delegateSequenceOffset = 1 << (termShift - 1)
	// After delegateHedgeDelay, the controller also serves a request itself.
	delegateHedgeDelay = 2 * time.Second
	// delegateTimeout frees the memory of a replay that the controller has abandoned.
	delegateTimeout = 30 * time.Second
)

// assignment records which process replays the log of one fenced node. Service.mu guards it.
type assignment struct {
	local *replayer
	// delegate is nil if the controller replays. After one failure it stays nil.
	delegate *cluster.Node
	// reference is nil until the final checkpoint is written.
	reference *cluster.CheckpointReference
}

// getAssignment returns the assignment of a fenced node, and whether this call has made it.
func (s *Service) getAssignment(node uint64) (assigned *assignment, isNew bool) {
	candidates := s.listDelegates()
	s.mu.Lock()
	defer s.mu.Unlock()
	if assigned = s.assignments[node]; assigned != nil {
		return assigned, false
	}
	s.evictObsolete()
	isBusy := map[uint64]bool{} // 0 stands for the controller
	for _, other := range s.assignments {
		if other.reference == nil {
			isBusy[other.delegate.GetId()] = true
		}
	}
	assigned = &assignment{local: newReplayer(s.store)}
	for _, candidate := range candidates {
		if isBusy[0] && !isBusy[candidate.Id] {
			assigned.delegate = candidate
			break
		}
	}
	s.assignments[node] = assigned
	return assigned, true
}

// runReplay returns the first successful response to request, of the delegate or of the controller.
func (s *Service) runReplay(ctx context.Context, assigned *assignment, request *ReplayRequest) (*ReplayResponse, error) {
	s.mu.Lock()
	delegate := assigned.delegate
	s.mu.Unlock()
	if delegate == nil {
		return assigned.local.serveRequest(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delegated, result := &ReplayResponse{}, make(chan error, 1)
	go func() {
		shifted := &ReplayRequest{Node: request.Node, EndSlot: request.EndSlot, Resolution: request.Resolution, Sequence: request.Sequence + delegateSequenceOffset}
		err := s.resolver.Pool.Call(ctx, delegate.GetPeer(), methodReplay, shifted, delegated)
		if result <- err; err == nil {
			cancel()
		}
	}()
	select {
	case err := <-result:
		if err == nil {
			return delegated, nil
		}
	case <-time.After(delegateHedgeDelay):
	}
	response, err := assigned.local.serveRequest(ctx, request)
	if err != nil && len(result) > 0 && <-result == nil {
		return delegated, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	assigned.delegate = nil
	return response, err
}

// StartReplay replays the slots below durableSlot of a SEALING node while its seal is written. They are part of the log
// wherever that ends, and nothing uses the result before the end is recorded (I2).
func (s *Service) StartReplay(ctx context.Context, node *cluster.Node, durableSlot uint64) {
	if assigned, isNew := s.getAssignment(node.Id); isNew {
		// After an error, the next request starts again, and reports it.
		go func() { _, _ = s.runReplay(ctx, assigned, &ReplayRequest{Node: node, EndSlot: durableSlot}) }()
	}
}

// Delegate lets a compute node replay one log at a time for the controller.
type Delegate struct {
	Store objstore.Store
	// HasFreeMemory reports whether the node may start a replay.
	HasFreeMemory func() bool

	mu sync.Mutex
	// current is nil or the replayer of node.
	current *replayer
	node    uint64
}

// Register adds the handler for the controller's requests.
func (d *Delegate) Register(handlers *rpc.Handlers) {
	rpc.Handle(handlers, methodReplay, func(ctx context.Context, request *ReplayRequest) (*ReplayResponse, error) {
		current, err := d.getReplayer(request.Node.GetId())
		if err != nil {
			return nil, err
		}
		if request.Resolution != nil { // a later controller must not see this one's conclusions
			d.discardReplayer(current)
		}
		ctx, cancel := context.WithTimeout(ctx, delegateTimeout)
		defer cancel()
		return current.serveRequest(ctx, request)
	})
}

func (d *Delegate) getReplayer(node uint64) (*replayer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current != nil && d.node == node {
		return d.current, nil
	}
	if !d.HasFreeMemory() {
		return nil, errors.New("the node has no free memory for a replay")
	}
	created := newReplayer(d.Store)
	d.current, d.node = created, node
	time.AfterFunc(delegateTimeout, func() { d.discardReplayer(created) })
	return created, nil
}

func (d *Delegate) discardReplayer(discarded *replayer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current == discarded {
		d.current = nil
	}
}
