package delay

import (
	"cmp"
	"maps"
	"sync"
	"time"
)

// SlowThreshold is the latency from which a request is also counted by node.
const SlowThreshold = 250 * time.Millisecond

// nodeRetention is how long the totals of a node outlast its latest slow request. Node IDs are never reused.
const nodeRetention = 10 * time.Minute

// Bands are the ranges of total latency by which Totals groups requests, in ascending order.
var Bands = [...]struct {
	Name       string
	LowerBound time.Duration
}{{"0-100ms", 0}, {"100-250ms", 100 * time.Millisecond}, {"250ms-1s", SlowThreshold}, {"1s+", time.Second}}

// Sum is the time of several requests. It counts microseconds, because 50,000 busy connections overflow a time.Duration in two days.
type Sum struct {
	RequestCount uint64
	Microseconds [CauseCount]uint64
}

// nodeSum is the time that slow requests have spent on one node. RequestCount counts those that it coordinated.
type nodeSum struct {
	Sum
	updatedAt time.Time
}

// Totals adds up the requests of a proxy. The zero value is empty, and it is safe for concurrent use.
type Totals struct {
	mu    sync.Mutex
	bands [len(Bands)]Sum
	nodes map[uint64]*nodeSum
}

// Record adds a request whose longest call went to coordinator, which is 0 if it reached no node.
func (t *Totals) Record(request *Breakdown, coordinator uint64) {
	total, band := request.GetTotal(), len(Bands)-1
	for band > 0 && total < Bands[band].LowerBound {
		band--
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bands[band].RequestCount++
	for cause, duration := range &request.Durations {
		t.bands[band].Microseconds[cause] += uint64(duration.Microseconds())
	}
	if total < SlowThreshold {
		return
	}
	now := time.Now()
	local, remote := t.touchNode(coordinator, now), t.touchNode(cmp.Or(request.RemoteNode, coordinator), now)
	local.RequestCount++
	for cause, duration := range &request.Durations {
		target := local
		if Cause(cause).isRemote() {
			target = remote
		}
		target.Microseconds[cause] += uint64(duration.Microseconds())
	}
}

// touchNode requires t.mu.
func (t *Totals) touchNode(node uint64, now time.Time) *nodeSum {
	if t.nodes == nil {
		t.nodes = map[uint64]*nodeSum{}
	}
	sum := t.nodes[node]
	if sum == nil {
		maps.DeleteFunc(t.nodes, func(_ uint64, other *nodeSum) bool { return now.Sub(other.updatedAt) > nodeRetention })
		sum = &nodeSum{}
		t.nodes[node] = sum
	}
	sum.updatedAt = now
	return sum
}

// GetSums returns the totals of each of Bands, and those of the slow requests by node.
func (t *Totals) GetSums() (bands [len(Bands)]Sum, nodes map[uint64]Sum) {
	t.mu.Lock()
	defer t.mu.Unlock()
	nodes = make(map[uint64]Sum, len(t.nodes))
	for node, sum := range t.nodes {
		nodes[node] = sum.Sum
	}
	return t.bands, nodes
}
