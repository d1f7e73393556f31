package proxy

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/protocol"
)

// A request that waits for an unavailable node occupies a pooled connection of its client. So that the other partitions keep
// theirs, such requests share one protocol.MaxPartitionWait and half of the connections (I12). See journal/decisions/lasting-outage.md.

const (
	// outageWait holds a connection about as long as a commit does, and paces a client that retries at once.
	outageWait = 40 * time.Millisecond
	// These many requests may wait however few connections are open. The first hides the failover of one node.
	minWaiterLimitForOneNode      = 1024
	minWaiterLimitForSeveralNodes = 16
	// The limit applies to a node that is suspected after a response gap, or has been unavailable for promptFailoverTime.
	promptFailoverTime = time.Second
)

// outage is the time in which a node takes no request, until it responds again or is recovered.
type outage struct {
	start          time.Time
	isUnresponsive bool
	// callCount counts the calls that awaited the node's reply at start.
	callCount int64
}

func (o outage) isLimited() bool {
	return o.isUnresponsive || time.Since(o.start) >= promptFailoverTime
}

// outageSet decides which requests may wait for a node.
type outageSet struct {
	// waiterCount counts the requests that wait for a link.
	waiterCount atomic.Int64

	mu sync.Mutex
	// byNode is keyed by node ID. nodeCount counts the nodes that are live or being recovered.
	byNode    map[uint64]outage
	nodeCount int
}

// recordOutage starts the outage of node unless it has one. l is its last link, or nil.
func (s *outageSet) recordOutage(node uint64, l *link) {
	started := outage{start: time.Now()}
	if l != nil {
		started.callCount = int64(l.getCallCount() - l.replyCount.Load())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, hasOutage := s.byNode[node]; !hasOutage {
		s.byNode[node] = started
	}
}

func (s *outageSet) markUnresponsive(node uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current, hasOutage := s.byNode[node]; hasOutage {
		current.isUnresponsive = true
		s.byNode[node] = current
	}
}

func (s *outageSet) endOutage(node uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byNode, node)
}

// applyView ends the outages of the recovered nodes.
func (s *outageSet) applyView(view *cluster.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previous := s.byNode
	s.byNode, s.nodeCount = map[uint64]outage{}, 0
	for _, entry := range view.Nodes {
		if entry.State == cluster.NodeState_RECOVERED {
			continue
		}
		s.nodeCount++
		if current, hasOutage := previous[entry.Id]; hasOutage {
			s.byNode[entry.Id] = current
		}
	}
}

// mayWait reports whether a request may keep waiting for node, while connectionCount clients are connected.
func (s *outageSet) mayWait(node uint64, connectionCount int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	current, hasOutage := s.byNode[node]
	if !hasOutage || !current.isLimited() {
		return true
	}
	return time.Since(current.start) < protocol.MaxPartitionWait && s.waiterCount.Load() <= s.getWaiterLimit(connectionCount)
}

// getWaiterLimit requires s.mu.
func (s *outageSet) getWaiterLimit(connectionCount int64) int64 {
	var outageCount, callCount int64
	for _, current := range s.byNode {
		if current.isLimited() {
			outageCount++
			callCount += current.callCount
		}
	}
	switch outageCount {
	case int64(s.nodeCount): // no request could use a free connection
		return math.MaxInt64
	case 1:
		return max(connectionCount/2, minWaiterLimitForOneNode) - callCount
	default:
		return max(connectionCount/2, minWaiterLimitForSeveralNodes) - callCount
	}
}
