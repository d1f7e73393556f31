// Package clockround reads the clocks of all nodes, for fixed snapshots (I14).
package clockround

import (
	"cmp"
	"context"
	"slices"
	sync "sync"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/rpc"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

const (
	// Timeout bounds what a node that does not respond costs the readers of other nodes.
	Timeout = 250 * time.Millisecond
	// clockRequestInterval spaces a node's rounds by this much per request, so that their cost does not grow with the cluster.
	clockRequestInterval = 200 * time.Microsecond
	// recoveryTimeout is how long the verification of a round waits for the recovery of its missing nodes.
	recoveryTimeout = 30 * time.Second
)

// Round reads the clocks of all nodes for the transactions that joined it before it started. See
// journal/decisions/read-only-snapshots.md.
type Round struct {
	service *Service
	// The fields up to verifyOnce are valid once done is closed.
	Done chan struct{}
	view *cluster.View
	// Clock is above the clocks of RespondingNodes, which ascends.
	Clock           hlc.Timestamp
	RespondingNodes []uint64
	// MissingNodes holds the other nodes of view, except those that were recovered. clock is above their last timestamps too.
	MissingNodes []uint64
	// highestPeer is the highest ClockReading.HighestPeer of RespondingNodes.
	highestPeer uint64
	// isViewCurrent is set if view was read from storage during the round.
	isViewCurrent bool
	EndedAt       time.Time

	verifyOnce sync.Once
	// IsVerified, which is valid once VerificationDone is closed, says that clock is above every commit that was acknowledged
	// before the round.
	VerificationDone chan struct{}
	IsVerified       bool
}

// Service paces the rounds of a node.
type Service struct {
	*host.Host
	mu        sync.Mutex
	next      *Round
	isRunning bool
}

// NewEmptyRound returns a finished round that has no node's observed timestamp.
func NewEmptyRound(isVerified bool) *Round {
	round := &Round{IsVerified: isVerified, VerificationDone: make(chan struct{})}
	round.verifyOnce.Do(func() { close(round.VerificationDone) })
	return round
}

// GetObservedTimestamp returns a timestamp above the clock of node at some time during the round, or 0. r may be nil.
func (r *Round) GetObservedTimestamp(node uint64) hlc.Timestamp {
	if r == nil {
		return 0
	}
	if _, hasResponded := slices.BinarySearch(r.RespondingNodes, node); hasResponded {
		return r.Clock
	}
	return 0
}

// JoinRound returns a round that has not started yet.
func (s *Service) JoinRound() *Round {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &Round{service: s, Done: make(chan struct{}), VerificationDone: make(chan struct{})}
	}
	if !s.isRunning {
		s.isRunning = true
		go s.startClockRounds()
	}
	return s.next
}

func (s *Service) takeNext() *Round {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.next
	s.next = nil
	s.isRunning = next != nil
	return next
}

func (s *Service) startClockRounds() {
	for round := s.takeNext(); round != nil; round = s.takeNext() {
		view := s.Cluster.GetView()
		go s.runClockRound(round, view)
		time.Sleep(time.Duration(len(view.Nodes)-1) * clockRequestInterval)
	}
}

func (s *Service) runClockRound(round *Round, view *cluster.View) {
	round.RespondingNodes = []uint64{s.Node}
	round.highestPeer = s.GetHighestPeer()
	s.readClocks(round, view)
	if len(round.MissingNodes) > 0 || round.highestPeer >= view.NextNodeId {
		ctx, cancel := context.WithTimeout(s.Context, Timeout)
		current, err := s.Cluster.Refresh(ctx)
		cancel()
		if err == nil {
			round.isViewCurrent = true
			s.readClocks(round, current)
		}
	}
	slices.Sort(round.RespondingNodes)
	round.Clock = s.Clock.Now()
	round.EndedAt = time.Now()
	close(round.Done)
}

// readClocks asks the nodes that view adds to round.view, and then replaces that.
func (s *Service) readClocks(round *Round, view *cluster.View) {
	ctx, cancel := context.WithTimeout(s.Context, Timeout)
	defer cancel()
	nodes := view.Nodes
	if round.view != nil {
		first, _ := cluster.SearchByID(nodes, round.view.NextNodeId)
		nodes = nodes[first:]
	}
	round.view = view
	var requests sync.WaitGroup
	readings := make([]*wire.ClockReading, len(nodes))
	for index, node := range nodes {
		if node.Id != s.Node && node.IsLive() && !s.HasOutage(node.Id) {
			requests.Go(func() {
				reading := &wire.ClockReading{}
				if s.Pool.Call(ctx, node.GetPeer(), wire.MethodReadClock, &wire.ClockReading{}, reading) == nil {
					readings[index] = reading
				}
			})
		}
	}
	requests.Wait()
	for index, node := range nodes {
		switch reading := readings[index]; {
		case node.Id == s.Node:
		case reading != nil:
			s.Clock.Observe(reading.Timestamp)
			round.highestPeer = max(round.highestPeer, reading.HighestPeer)
			round.RespondingNodes = append(round.RespondingNodes, node.Id)
		case node.State == cluster.NodeState_RECOVERED:
			s.Clock.Observe(node.Checkpoint.GetTimestamp())
		default:
			round.MissingNodes = append(round.MissingNodes, node.Id)
		}
	}
}

func (s *Service) handleClockRequest(call rpc.Request, _ *wire.ClockReading) {
	call.Reply(&wire.ClockReading{Timestamp: s.Clock.Now(), HighestPeer: s.GetHighestPeer()})
}

// excludesNewNodes reports whether no node that r.view lacks had reached data before r. later must have been read after r.
func (r *Round) excludesNewNodes(later *cluster.View) bool {
	if later.NextNodeId == r.view.NextNodeId {
		return true
	}
	hasUnresponsiveOwner := func(owned *cluster.Range) bool { return r.GetObservedTimestamp(owned.Owner) == 0 }
	hasUnresponsiveTarget := func(intent *cluster.Intent) bool { return slices.ContainsFunc(intent.Outputs, hasUnresponsiveOwner) }
	hasSuccessor := func(id uint64) bool {
		node := later.GetNode(id)
		return node == nil || node.State == cluster.NodeState_RECOVERED
	}
	return r.highestPeer < r.view.NextNodeId && !slices.ContainsFunc(r.RespondingNodes, hasSuccessor) &&
		!slices.ContainsFunc(r.view.Ranges, hasUnresponsiveOwner) && !slices.ContainsFunc(r.view.Intents, hasUnresponsiveTarget)
}

// StartVerification verifies a round that is done, at most once, and returns round.VerificationDone.
func (r *Round) StartVerification() <-chan struct{} {
	r.verifyOnce.Do(func() { go r.service.verifyRound(r) })
	return r.VerificationDone
}

func (s *Service) verifyRound(round *Round) {
	defer close(round.VerificationDone)
	ctx, cancel := context.WithTimeout(s.Context, recoveryTimeout)
	defer cancel()
	if !round.isViewCurrent {
		later, err := s.Cluster.Refresh(ctx)
		if err != nil || !round.excludesNewNodes(later) {
			return
		}
	}
	for _, node := range round.MissingNodes {
		if s.waitForLastCommit(ctx, node) > round.Clock {
			return
		}
	}
	round.IsVerified = true
}

// waitForLastCommit returns an upper bound on the commit timestamps of a node once it is recovered, or else hlc.Max.
func (s *Service) waitForLastCommit(ctx context.Context, id uint64) hlc.Timestamp {
	for {
		changed := s.Cluster.Changed()
		node := s.Cluster.GetView().GetNode(id)
		if node == nil {
			return hlc.Max
		} else if node.State == cluster.NodeState_RECOVERED {
			return cmp.Or(node.Checkpoint.GetLastCommit(), node.Checkpoint.GetTimestamp())
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return hlc.Max
		}
	}
}

// Register adds the handler that responds to the rounds of other nodes.
func (s *Service) Register(handlers *rpc.Handlers) {
	rpc.HandleInline(handlers, wire.MethodReadClock, s.handleClockRequest)
}
