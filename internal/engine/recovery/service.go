package recovery

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	revokeRetryDelay = 5 * time.Millisecond
	loadTimeout      = 5 * time.Minute
)

// sealedLog is what the controller knows about a replayed log.
type sealedLog struct {
	// state has no partitions, and is immutable.
	state *nodestate.State
	// prepared holds the votes in the log, which stay valid whatever Recover concludes.
	prepared map[vote.TransactionID]*inDoubt

	mu sync.Mutex
	// floor is above all that the node served.
	floor hlc.Timestamp
}

// raiseFloor returns the new floor.
func (l *sealedLog) raiseFloor(timestamp hlc.Timestamp) hlc.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = max(l.floor, timestamp)
	return l.floor
}

// cacheKey names a log or a checkpoint. A deposed controller may write a final checkpoint that is wrong, so
// one is used only under the sequence that the cluster state records.
type cacheKey struct{ node, sequence uint64 }

// Service recovers sealed nodes and responds for them. It runs in the controller.
type Service struct {
	store         objstore.Store
	cluster       *cluster.Client
	listDelegates func() []*cluster.Node
	resolver      vote.Resolver
	loads         singleflight.Group

	mu          sync.Mutex
	sealed      map[cacheKey]*sealedLog
	finals      map[cacheKey]*Final
	assignments map[uint64]*assignment
}

// NewService returns the service of one term. listDelegates returns the nodes that may replay a log, in order of preference.
func NewService(store objstore.Store, pool *rpc.Pool, client *cluster.Client, listDelegates func() []*cluster.Node) *Service {
	s := &Service{
		store: store, cluster: client, listDelegates: listDelegates,
		sealed: map[cacheKey]*sealedLog{}, finals: map[cacheKey]*Final{}, assignments: map[uint64]*assignment{},
	}
	s.resolver = vote.Resolver{Pool: pool, GetView: client.GetView, QuerySealed: s.queryVote}
	return s
}

// Register adds the handlers for votes and request outcomes of sealed nodes.
func (s *Service) Register(handlers *rpc.Handlers) {
	lookups := &RecoveredLookups{Store: s.store, Cluster: s.cluster, loadFinal: s.LoadFinal}
	rpc.Handle(handlers, vote.MethodQuery, s.queryVote)
	rpc.Handle(handlers, cluster.MethodLookup, lookups.LookUp)
	sealedLookups := &RecoveredLookups{Store: s.store, Cluster: s.cluster, precedesRecovery: true}
	rpc.Handle(handlers, cluster.MethodLookupSealed, sealedLookups.LookUp)
}

// loadOnce returns cache[key], loading it once however many callers ask. The load outlives ctx.
func loadOnce[T any](ctx context.Context, s *Service, cache map[cacheKey]*T, key cacheKey, load func(context.Context) (*T, error)) (*T, error) {
	result := s.loads.DoChan(fmt.Sprintf("%T %v", cache, key), func() (any, error) {
		s.mu.Lock()
		value := cache[key]
		s.mu.Unlock()
		if value != nil {
			return value, nil
		}
		loadCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
		defer cancel()
		value, err := load(loadCtx)
		if err == nil {
			s.mu.Lock()
			s.evictObsolete()
			cache[key] = value
			s.mu.Unlock()
		}
		return value, err
	})
	select {
	case loaded := <-result:
		return loaded.Val.(*T), loaded.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// evictObsolete requires s.mu.
func (s *Service) evictObsolete() {
	view := s.cluster.GetView()
	maps.DeleteFunc(s.sealed, func(key cacheKey, _ *sealedLog) bool {
		return view.GetNode(key.node).GetState() != cluster.NodeState_SEALED
	})
	maps.DeleteFunc(s.assignments, func(id uint64, _ *assignment) bool {
		return view.GetNode(id) == nil || view.GetNode(id).State == cluster.NodeState_RECOVERED
	})
	maps.DeleteFunc(s.finals, func(key cacheKey, _ *Final) bool { return view.GetNode(key.node) == nil })
}

func (s *Service) loadSealed(ctx context.Context, node *cluster.Node) (*sealedLog, error) {
	return loadOnce(ctx, s, s.sealed, cacheKey{node: node.Id}, func(ctx context.Context) (*sealedLog, error) {
		assigned, _ := s.getAssignment(node.Id)
		response, err := s.runReplay(ctx, assigned, &ReplayRequest{Node: node, EndSlot: node.EndSlot})
		if err != nil {
			return nil, err
		}
		state := nodestate.NewState(node.Id, nil)
		if err := state.Restore(response.Checkpoint); err != nil {
			return nil, err
		}
		return &sealedLog{state: state, prepared: listInDoubt(state), floor: response.Checkpoint.Floor}, nil
	})
}

// LoadFinal returns the final checkpoint of node.
func (s *Service) LoadFinal(ctx context.Context, node uint64, reference *cluster.CheckpointReference) (*Final, error) {
	return loadOnce(ctx, s, s.finals, cacheKey{node, reference.GetSequence()}, func(ctx context.Context) (*Final, error) {
		return readFinal(ctx, s.store, node, reference)
	})
}

// Recover replays the log of a SEALED node, resolves its undecided transactions and writes its final
// checkpoint. It waits while another participant, or a holder of its read copies, is neither reachable nor sealed.
func (s *Service) Recover(ctx context.Context, id, term uint64) (*cluster.CheckpointReference, error) {
	node := s.cluster.GetView().GetNode(id)
	if node.GetState() != cluster.NodeState_SEALED {
		return nil, fmt.Errorf("node %d is not in state SEALED", id)
	}
	log, err := s.loadSealed(ctx, node)
	if err != nil {
		return nil, err
	}
	if err := s.resolveInDoubt(ctx, id, log); err != nil {
		return nil, err
	}
	if err := s.revokeCopies(ctx, id, log); err != nil {
		return nil, err
	}
	return s.writeFinalCheckpoint(ctx, &ReplayRequest{Node: node, EndSlot: node.EndSlot, Resolution: log.newResolution(), Sequence: (term + 1) << termShift})
}

// writeFinalCheckpoint succeeds at most once for a node, because a new replay would reuse the names of its files. Later
// calls return that result.
func (s *Service) writeFinalCheckpoint(ctx context.Context, request *ReplayRequest) (*cluster.CheckpointReference, error) {
	id := request.Node.Id
	assigned, _ := s.getAssignment(id)
	s.mu.Lock()
	reference := assigned.reference
	s.mu.Unlock()
	if reference != nil {
		return reference, nil
	}
	response, err := s.runReplay(ctx, assigned, request)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	assigned.reference = response.Reference
	if response.Checkpoint != nil {
		s.finals[cacheKey{id, response.Reference.Sequence}] = newFinal(id, response.Checkpoint)
	}
	return response.Reference, nil
}

// waitForState returns a fenced node once it has reached state, or nil if it has been removed.
func waitForState(ctx context.Context, client *cluster.Client, id uint64, state cluster.NodeState) (*cluster.Node, error) {
	for {
		changed, view := client.Changed(), client.GetView()
		switch node := view.GetNode(id); {
		case node == nil && id < view.NextNodeId, node != nil && node.State >= state:
			return node, nil
		case node == nil || node.IsLive():
			return nil, fmt.Errorf("node %d is not sealed", id)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (s *Service) queryVote(ctx context.Context, query *vote.Query) (*vote.Vote, error) {
	id := vote.TransactionID{Coordinator: query.Coordinator, Start: query.Start}
	node, err := waitForState(ctx, s.cluster, query.Node, cluster.NodeState_SEALED)
	if err != nil || node == nil {
		// A node is removed only after every other has resolved each transaction that it committed.
		return &vote.Vote{Status: vote.Vote_REFUSED}, err
	}
	if node.State == cluster.NodeState_RECOVERED {
		final, err := s.LoadFinal(ctx, node.Id, node.Checkpoint)
		if err != nil || final.decisions[id] == 0 {
			return &vote.Vote{Status: vote.Vote_REFUSED}, err
		}
		return &vote.Vote{Status: vote.Vote_COMMITTED, Timestamp: final.decisions[id]}, nil
	}
	log, err := s.loadSealed(ctx, node)
	if err != nil {
		return nil, err
	}
	if prepared := log.prepared[id]; prepared != nil {
		timestamp, err := prepared.waitForVote(ctx)
		if timestamp == 0 {
			return &vote.Vote{Status: vote.Vote_REFUSED}, err
		}
		return &vote.Vote{Status: vote.Vote_PREPARED, Timestamp: timestamp}, nil
	}
	return log.state.GetVote(id), nil
}
