package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/objstore"
	"spate/internal/rpc"
)

const (
	// The controller's term, shifted, gives the sequences of a final checkpoint and its files, above those of
	// the node. Only the checkpoint that the cluster state records counts, so a deposed controller's is harmless.
	termShift = 40
	// maxInlineBytes is the memory of unflushed rows above which they go to files, at the cost of one more
	// storage round, so that the successors' Acquire records stay small.
	maxInlineBytes    = 8 << 20
	statePollInterval = 5 * time.Millisecond
	loadTimeout       = 5 * time.Minute
)

// sealedLog is a replayed log. mu guards state, which Recover advances by resolving transactions.
type sealedLog struct {
	mu    sync.Mutex
	state *nodestate.State
	files *lsm.Store
	// prepared holds the votes in the log, which stay the answer whatever Recover concludes.
	prepared map[vote.TransactionID]*inDoubt
	// floor is above all that the node served. lastCommit is cluster.CheckpointReference.LastCommit.
	floor, lastCommit hlc.Timestamp
	// state reflects the records up to checkpointedThrough, and those in the slots below nextSlot.
	checkpointedThrough hlc.Timestamp
	nextSlot            uint64
	// isCheckpointUnrecorded means that the replay slot of the checkpoint is unknown.
	isCheckpointUnrecorded bool
}

// cacheKey names a log or a checkpoint. A deposed controller may write a final checkpoint that is wrong, so
// one is used only under the sequence that the cluster state records.
type cacheKey struct{ node, sequence uint64 }

// Service recovers sealed nodes and answers for them. It runs in the controller.
type Service struct {
	store    objstore.Store
	getView  func() *cluster.View
	resolver vote.Resolver
	loads    singleflight.Group

	mu     sync.Mutex
	sealed map[cacheKey]*sealedLog
	finals map[cacheKey]*Final
	// prefixes holds, by node, the result of StartReplay.
	prefixes map[uint64]chan *sealedLog
}

// NewService returns a service for the cluster whose last durable state getView returns.
func NewService(store objstore.Store, pool *rpc.Pool, getView func() *cluster.View) *Service {
	s := &Service{store: store, getView: getView, sealed: map[cacheKey]*sealedLog{}, finals: map[cacheKey]*Final{}}
	s.prefixes = map[uint64]chan *sealedLog{}
	s.resolver = vote.Resolver{Pool: pool, GetView: getView, QuerySealed: s.queryVote}
	return s
}

// Register adds the handlers for votes and request outcomes of sealed nodes.
func (s *Service) Register(handlers *rpc.Handlers) {
	rpc.Handle(handlers, vote.MethodQuery, s.queryVote)
	rpc.Handle(handlers, cluster.MethodLookup, s.lookUpRequests)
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
	view := s.getView()
	maps.DeleteFunc(s.sealed, func(key cacheKey, _ *sealedLog) bool {
		return view.GetNode(key.node).GetState() != cluster.NodeState_SEALED
	})
	maps.DeleteFunc(s.finals, func(key cacheKey, _ *Final) bool { return view.GetNode(key.node) == nil })
}

func (s *Service) loadSealed(ctx context.Context, node *cluster.Node) (*sealedLog, error) {
	return loadOnce(ctx, s, s.sealed, cacheKey{node: node.Id}, func(ctx context.Context) (*sealedLog, error) {
		return s.replay(ctx, node)
	})
}

// LoadFinal returns the final checkpoint of node.
func (s *Service) LoadFinal(ctx context.Context, node uint64, reference *cluster.CheckpointReference) (*Final, error) {
	return loadOnce(ctx, s, s.finals, cacheKey{node, reference.GetSequence()}, func(ctx context.Context) (*Final, error) {
		checkpoint, err := nodestate.ReadCheckpoint(ctx, s.store, node, reference.GetSequence())
		if err != nil {
			return nil, err
		}
		return newFinal(node, checkpoint), nil
	})
}

// Recover replays the log of a SEALED node, resolves its undecided transactions and writes its final
// checkpoint. It waits while another participant, or a holder of its read copies, is neither reachable nor sealed.
func (s *Service) Recover(ctx context.Context, id, term uint64) (*cluster.CheckpointReference, error) {
	node := s.getView().GetNode(id)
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
	sequence := (term + 1) << termShift
	checkpoint, err := log.newCheckpoint(ctx, sequence)
	if err != nil {
		return nil, err
	}
	log.mu.Lock()
	reference := &cluster.CheckpointReference{Sequence: sequence, ReplaySlot: node.EndSlot, Timestamp: checkpoint.Timestamp, LastCommit: log.lastCommit}
	log.mu.Unlock()
	if err := nodestate.WriteCheckpoint(ctx, s.store, id, reference.Sequence, checkpoint); errors.Is(err, objstore.ErrPreconditionFailed) {
		// An earlier attempt stored the same rows in other files. The collector keeps only those, so LoadFinal must read it.
		return reference, nil
	} else if err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.finals[cacheKey{id, reference.Sequence}] = newFinal(id, checkpoint)
	s.mu.Unlock()
	return reference, nil
}

// newCheckpoint returns the resolved state. Any file that it writes has a sequence above lastSequence.
func (l *sealedLog) newCheckpoint(ctx context.Context, lastSequence uint64) (*nodestate.Checkpoint, error) {
	l.mu.Lock()
	checkpoint := l.state.NewCheckpoint()
	checkpoint.Timestamp = l.floor
	checkpoint.Floor = l.floor
	var views []*lsm.View
	var unflushedBytes int64
	for _, owned := range l.state.Partitions {
		views = append(views, owned.Freeze())
		unflushedBytes += owned.MemoryBytes()
	}
	if unflushedBytes <= maxInlineBytes {
		defer l.mu.Unlock()
		for index, owned := range l.state.Partitions {
			checkpoint.Partitions[index].Image = owned.Export()
		}
		return checkpoint, nil
	}
	l.mu.Unlock()
	l.files.SkipSequences(lastSequence)
	rewrite, err := l.files.Flush(ctx, views, lsm.Retention{})
	if err != nil {
		return nil, err
	}
	for index, descriptor := range rewrite.Descriptors {
		checkpoint.Partitions[index].Image = &lsm.Image{Layout: descriptor}
	}
	return checkpoint, nil
}

// waitForState returns node once it has reached state, or nil if it has been removed.
func (s *Service) waitForState(ctx context.Context, id uint64, state cluster.NodeState) (*cluster.Node, error) {
	for ctx.Err() == nil {
		view := s.getView()
		if view == nil {
			return nil, fmt.Errorf("controller has no cluster state yet")
		}
		switch node := view.GetNode(id); {
		case node == nil && id < view.NextNodeId, node != nil && node.State >= state:
			return node, nil
		case node == nil || node.IsLive():
			return nil, fmt.Errorf("node %d is not sealed", id)
		}
		time.Sleep(statePollInterval)
	}
	return nil, context.Cause(ctx)
}

func (s *Service) queryVote(ctx context.Context, query *vote.Query) (*vote.Vote, error) {
	id := vote.TransactionID{Coordinator: query.Coordinator, Start: query.Start}
	node, err := s.waitForState(ctx, query.Node, cluster.NodeState_SEALED)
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
	log.mu.Lock()
	defer log.mu.Unlock()
	return log.state.GetVote(id), nil
}

func (s *Service) lookUpRequests(ctx context.Context, request *cluster.LookupRequest) (*cluster.LookupResponse, error) {
	node, err := s.waitForState(ctx, request.Node, cluster.NodeState_RECOVERED)
	if err != nil || node == nil {
		return newLookupResponse(request), err
	}
	final, err := s.LoadFinal(ctx, node.Id, node.Checkpoint)
	if err != nil {
		return nil, err
	}
	return lookUp(ctx, s.store, request, node.TruncatedSlot, node.EndSlot, 0, final)
}
