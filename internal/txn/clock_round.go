package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/rpc"
)

const (
	// clockRoundTimeout bounds what a node that does not answer costs the readers of other nodes.
	clockRoundTimeout = 250 * time.Millisecond
	// clockRequestInterval spaces a node's rounds by this much per request, so that their cost does not grow with the cluster.
	clockRequestInterval = 200 * time.Microsecond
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
	// isComplete is set if every other node of view has been recovered, and clock is above its last timestamp too.
	isComplete bool
	// hasUnknownPeer is set if one of answeredNodes has worked with a node that view lacks.
	hasUnknownPeer bool
	endedAt        time.Time

	verifyOnce sync.Once
	// isVerified, which is valid once verificationDone is closed, says that view lacked no node that had committed. Then clock is above every
	// commit that was acknowledged before the round.
	verificationDone chan struct{}
	isVerified       bool
}

// clockRounds paces the rounds of a node.
type clockRounds struct {
	mu        sync.Mutex
	next      *clockRound
	isRunning bool
}

// getReading returns a timestamp above the clock of node at some time during the round, or 0. r may be nil.
func (r *clockRound) getReading(node uint64) hlc.Timestamp {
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
	r.next, r.isRunning = nil, next != nil
	return next
}

func (e *Engine) startClockRounds() {
	for round := e.clockRounds.takeNext(); round != nil; round = e.clockRounds.takeNext() {
		round.view = e.Cluster.GetView()
		go e.runClockRound(round)
		time.Sleep(time.Duration(len(round.view.Nodes)-1) * clockRequestInterval)
	}
}

func (e *Engine) runClockRound(round *clockRound) {
	ctx, cancel := context.WithTimeout(e.ctx, clockRoundTimeout)
	defer cancel()
	var requests sync.WaitGroup
	readings := make([]*ClockReading, len(round.view.Nodes))
	for index, node := range round.view.Nodes {
		if node.Id != e.Node && node.IsLive() {
			requests.Go(func() {
				reading := &ClockReading{}
				if e.Pool.Call(ctx, node.GetPeer(), methodReadClock, &ClockReading{}, reading) == nil {
					e.Clock.Observe(reading.Timestamp)
					readings[index] = reading
				}
			})
		}
	}
	requests.Wait()
	round.isComplete = true
	highestPeer := e.highestPeer.Load()
	for index, node := range round.view.Nodes {
		highestPeer = max(highestPeer, readings[index].GetHighestPeer())
		switch {
		case readings[index] != nil || node.Id == e.Node:
			round.answeredNodes = append(round.answeredNodes, node.Id)
		case node.State == cluster.NodeState_RECOVERED:
			e.Clock.Observe(node.Checkpoint.GetTimestamp())
		default:
			round.isComplete = false
		}
	}
	slices.Sort(round.answeredNodes)
	round.clock, round.endedAt = e.Clock.Now(), time.Now()
	round.hasUnknownPeer = highestPeer >= round.view.NextNodeId
	close(round.done)
}

func (e *Engine) handleClockRequest(call rpc.Request, _ *ClockReading) {
	call.Reply(&ClockReading{Timestamp: e.Clock.Now(), HighestPeer: e.highestPeer.Load()})
}

// recordPeer requires e.mu.
func (e *Engine) recordPeer(node uint64) {
	if node > e.highestPeer.Load() {
		e.highestPeer.Store(node)
	}
}

// excludesNewNodes reports whether a node that r.view lacks can have reached data before r only through a failover of a node
// that answered.
func (r *clockRound) excludesNewNodes() bool {
	hasSilentOwner := func(owned *cluster.Range) bool { return r.getReading(owned.Owner) == 0 }
	hasSilentTarget := func(intent *cluster.Intent) bool { return slices.ContainsFunc(intent.Outputs, hasSilentOwner) }
	return !r.hasUnknownPeer && !slices.ContainsFunc(r.view.Ranges, hasSilentOwner) && !slices.ContainsFunc(r.view.Intents, hasSilentTarget)
}

// startVerification reads the cluster state once for a round that is done, and returns round.verificationDone.
func (e *Engine) startVerification(round *clockRound) <-chan struct{} {
	round.verifyOnce.Do(func() { go e.verifyRound(round) })
	return round.verificationDone
}

func (e *Engine) verifyRound(round *clockRound) {
	defer close(round.verificationDone)
	if !round.isComplete {
		return
	}
	if view, err := e.Cluster.Refresh(e.ctx); err == nil {
		hasAllNodes := view.NextNodeId == round.view.NextNodeId || round.excludesNewNodes()
		round.isVerified = hasAllNodes && !slices.ContainsFunc(round.answeredNodes, view.IsFenced)
	}
}
