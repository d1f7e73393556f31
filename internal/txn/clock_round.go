package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/rpc"
)

const (
	// clockRoundTimeout bounds what a node that does not answer costs the readers of other nodes.
	clockRoundTimeout = 250 * time.Millisecond
	// clockRequestInterval spaces a node's rounds by this much per request, so that their cost does not grow with the cluster.
	clockRequestInterval = 200 * time.Microsecond
	// recoveryTimeout is how long the verification of a round waits for the recovery of its missing nodes.
	recoveryTimeout = 30 * time.Second
)

// clockRound reads the clocks of all nodes for the transactions that joined it before it started. See
// journal/read-only-snapshots.md.
type clockRound struct {
	// The fields up to verifyOnce are valid once done is closed.
	done chan struct{}
	view *cluster.View
	// clock is above the clocks of answeredNodes, which ascends.
	clock         hlc.Timestamp
	answeredNodes []uint64
	// missingNodes holds the other nodes of view, except those that were recovered. clock is above their last timestamps too.
	missingNodes []uint64
	// highestPeer is the highest ClockReading.HighestPeer of answeredNodes.
	highestPeer uint64
	// isViewCurrent is set if view was read from storage during the round.
	isViewCurrent bool
	endedAt       time.Time

	verifyOnce sync.Once
	// isVerified, which is valid once verificationDone is closed, says that clock is above every commit that was acknowledged
	// before the round.
	verificationDone chan struct{}
	isVerified       bool
}

// clockRounds paces the rounds of a node.
type clockRounds struct {
	mu        sync.Mutex
	next      *clockRound
	isRunning bool
}

// newEmptyClockRound returns a finished round that has no node's observed timestamp.
func newEmptyClockRound(isVerified bool) *clockRound {
	round := &clockRound{isVerified: isVerified, verificationDone: make(chan struct{})}
	round.verifyOnce.Do(func() { close(round.verificationDone) })
	return round
}

// getObservedTimestamp returns a timestamp above the clock of node at some time during the round, or 0. r may be nil.
func (r *clockRound) getObservedTimestamp(node uint64) hlc.Timestamp {
	if r == nil {
		return 0
	}
	if _, hasAnswered := slices.BinarySearch(r.answeredNodes, node); hasAnswered {
		return r.clock
	}
	return 0
}

// joinClockRound returns a round that has not started yet.
func (e *Engine) joinClockRound() *clockRound {
	rounds := &e.clockRounds
	rounds.mu.Lock()
	defer rounds.mu.Unlock()
	if rounds.next == nil {
		rounds.next = &clockRound{done: make(chan struct{}), verificationDone: make(chan struct{})}
	}
	if !rounds.isRunning {
		rounds.isRunning = true
		go e.startClockRounds()
	}
	return rounds.next
}

func (r *clockRounds) takeNext() *clockRound {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := r.next
	r.next = nil
	r.isRunning = next != nil
	return next
}

func (e *Engine) startClockRounds() {
	for round := e.clockRounds.takeNext(); round != nil; round = e.clockRounds.takeNext() {
		view := e.Cluster.GetView()
		go e.runClockRound(round, view)
		time.Sleep(time.Duration(len(view.Nodes)-1) * clockRequestInterval)
	}
}

func (e *Engine) runClockRound(round *clockRound, view *cluster.View) {
	round.answeredNodes = []uint64{e.Node}
	round.highestPeer = e.highestPeer.Load()
	e.readClocks(round, view)
	if len(round.missingNodes) > 0 || round.highestPeer >= view.NextNodeId {
		ctx, cancel := context.WithTimeout(e.ctx, clockRoundTimeout)
		current, err := e.Cluster.Refresh(ctx)
		cancel()
		if err == nil {
			round.isViewCurrent = true
			e.readClocks(round, current)
		}
	}
	slices.Sort(round.answeredNodes)
	round.clock = e.Clock.Now()
	round.endedAt = time.Now()
	close(round.done)
}

// readClocks asks the nodes that view adds to round.view, and then replaces that.
func (e *Engine) readClocks(round *clockRound, view *cluster.View) {
	ctx, cancel := context.WithTimeout(e.ctx, clockRoundTimeout)
	defer cancel()
	nodes := view.Nodes
	if round.view != nil {
		first, _ := cluster.SearchByID(nodes, round.view.NextNodeId)
		nodes = nodes[first:]
	}
	round.view = view
	var requests sync.WaitGroup
	readings := make([]*ClockReading, len(nodes))
	for index, node := range nodes {
		if node.Id != e.Node && node.IsLive() && !e.hasOutage(node.Id) {
			requests.Go(func() {
				reading := &ClockReading{}
				if e.Pool.Call(ctx, node.GetPeer(), methodReadClock, &ClockReading{}, reading) == nil {
					readings[index] = reading
				}
			})
		}
	}
	requests.Wait()
	for index, node := range nodes {
		switch reading := readings[index]; {
		case node.Id == e.Node:
		case reading != nil:
			e.Clock.Observe(reading.Timestamp)
			round.highestPeer = max(round.highestPeer, reading.HighestPeer)
			round.answeredNodes = append(round.answeredNodes, node.Id)
		case node.State == cluster.NodeState_RECOVERED:
			e.Clock.Observe(node.Checkpoint.GetTimestamp())
		default:
			round.missingNodes = append(round.missingNodes, node.Id)
		}
	}
}

func (e *Engine) handleClockRequest(call rpc.Request, _ *ClockReading) {
	call.Reply(&ClockReading{Timestamp: e.Clock.Now(), HighestPeer: e.highestPeer.Load()})
}

// recordPeer requires the central mutex.
func (e *Engine) recordPeer(node uint64) {
	if node > e.highestPeer.Load() {
		e.highestPeer.Store(node)
	}
}

// excludesNewNodes reports whether no node that r.view lacks had reached data before r. later must have been read after r.
func (r *clockRound) excludesNewNodes(later *cluster.View) bool {
	if later.NextNodeId == r.view.NextNodeId {
		return true
	}
	hasSilentOwner := func(owned *cluster.Range) bool { return r.getObservedTimestamp(owned.Owner) == 0 }
	hasSilentTarget := func(intent *cluster.Intent) bool { return slices.ContainsFunc(intent.Outputs, hasSilentOwner) }
	hasSuccessor := func(id uint64) bool {
		node := later.GetNode(id)
		return node == nil || node.State == cluster.NodeState_RECOVERED
	}
	return r.highestPeer < r.view.NextNodeId && !slices.ContainsFunc(r.answeredNodes, hasSuccessor) &&
		!slices.ContainsFunc(r.view.Ranges, hasSilentOwner) && !slices.ContainsFunc(r.view.Intents, hasSilentTarget)
}

// startVerification verifies a round that is done, at most once, and returns round.verificationDone.
func (e *Engine) startVerification(round *clockRound) <-chan struct{} {
	round.verifyOnce.Do(func() { go e.verifyRound(round) })
	return round.verificationDone
}

func (e *Engine) verifyRound(round *clockRound) {
	defer close(round.verificationDone)
	ctx, cancel := context.WithTimeout(e.ctx, recoveryTimeout)
	defer cancel()
	if !round.isViewCurrent {
		later, err := e.Cluster.Refresh(ctx)
		if err != nil || !round.excludesNewNodes(later) {
			return
		}
	}
	for _, node := range round.missingNodes {
		if e.waitForLastCommit(ctx, node) > round.clock {
			return
		}
	}
	round.isVerified = true
}

// waitForLastCommit returns an upper bound on the commit timestamps of a node once it is recovered, or else hlc.Max.
func (e *Engine) waitForLastCommit(ctx context.Context, id uint64) hlc.Timestamp {
	for {
		changed := e.Cluster.Changed()
		node := e.Cluster.GetView().GetNode(id)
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
