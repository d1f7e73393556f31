package sqlgen

import (
	"slices"
	"sync"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/compute"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/sim"
)

// commitAttempt holds what the logs have of one attempt to commit.
type commitAttempt struct {
	// proposal is the highest stamp of its COMMIT and PREPARE records, and outcome the commit timestamp that a node has logged.
	proposal, outcome hlc.Timestamp
	dependencies      []*commitAttempt
}

// getTimestamp returns the commit timestamp. If only recovery has decided the transaction, it follows from the votes.
func (a *commitAttempt) getTimestamp() hlc.Timestamp {
	if a.outcome == 0 {
		a.outcome = a.proposal
		for _, dependency := range a.dependencies {
			a.outcome = max(a.outcome, dependency.getTimestamp()+1)
		}
	}
	return a.outcome
}

type requestKey struct{ instance, requestID string }

// commitObserver finds the commit timestamps of the clients' transactions. They only propose a serial order, which the replay verifies.
type commitObserver struct {
	// cluster is set before the first client connects.
	cluster *sim.Cluster

	mu            sync.Mutex
	bySession     map[uint32]*commitAttempt
	byRequest     map[requestKey]*commitAttempt
	byTransaction map[vote.TransactionID]*commitAttempt
	sessionEnds   map[uint32]time.Time
}

func newCommitObserver() *commitObserver {
	return &commitObserver{
		bySession: map[uint32]*commitAttempt{}, byRequest: map[requestKey]*commitAttempt{}, byTransaction: map[vote.TransactionID]*commitAttempt{},
		sessionEnds: map[uint32]time.Time{},
	}
}

func (o *commitObserver) observeSessionEnd(sessionPID uint32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sessionEnds[sessionPID] = time.Now()
}

func (o *commitObserver) getSessionEnd(sessionPID uint32) (_ time.Time, hasEnded bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	endedAt, hasEnded := o.sessionEnds[sessionPID]
	return endedAt, hasEnded
}

func (o *commitObserver) configureNode(config *compute.Config) {
	instance := config.Instance
	config.ObserveRecord = func(stamp hlc.Timestamp, record *nodestate.Record) { o.observeRecord(instance, stamp, record) }
	config.ObserveCommit = func(sessionPID uint32, requestID []byte) {
		o.mu.Lock()
		defer o.mu.Unlock()
		attempt := &commitAttempt{}
		// A fenced node can still run a request that the proxy has repeated elsewhere.
		if o.bySession[sessionPID] == nil || !o.isFenced(instance) {
			o.bySession[sessionPID] = attempt
		}
		o.byRequest[requestKey{instance, string(requestID)}] = attempt
	}
}

// observeRecord relies on the coordinator, whose record has the request ID, to prepare first.
func (o *commitObserver) observeRecord(instance string, stamp hlc.Timestamp, record *nodestate.Record) {
	o.mu.Lock()
	defer o.mu.Unlock()
	id := vote.TransactionID{Coordinator: record.Coordinator, Start: record.Start}
	attempt := o.byRequest[requestKey{instance, string(record.RequestId)}]
	if attempt == nil {
		attempt = o.byTransaction[id]
	}
	if attempt == nil {
		attempt = &commitAttempt{} // of an internal transaction, which can be a dependency
	}
	switch record.Kind {
	case nodestate.Record_COMMIT:
		attempt.proposal = stamp
	case nodestate.Record_PREPARE:
		o.byTransaction[id], attempt.proposal = attempt, max(attempt.proposal, stamp)
		for _, dependency := range record.Dependencies {
			attempt.dependencies = append(attempt.dependencies, o.byTransaction[vote.TransactionID{Coordinator: dependency.Coordinator, Start: dependency.Start}])
		}
	case nodestate.Record_OUTCOME:
		attempt.outcome = max(attempt.outcome, record.CommitTimestamp)
	default:
	}
}

// takeFinalAttempt returns the attempt that decides the transaction which the session has just ended, or nil.
func (o *commitObserver) takeFinalAttempt(sessionPID uint32) *commitAttempt {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer delete(o.bySession, sessionPID)
	return o.bySession[sessionPID]
}

func (o *commitObserver) isFenced(instance string) bool {
	return slices.ContainsFunc(o.cluster.ListAllNodes(), func(node *sim.Node) bool {
		view := o.cluster.State.GetView()
		// While a node is being sealed it can still commit, and no proxy repeats its requests yet.
		return node.Process.Name == instance && view.IsFenced(node.ID) && view.GetNode(node.ID).GetState() != cluster.NodeState_SEALING
	})
}
