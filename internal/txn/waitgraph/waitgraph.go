// Package waitgraph finds deadlocks by edge chasing. A waiter follows waits-for edges through older transactions only, across
// nodes where needed. If it reaches itself it is the youngest of a cycle, and aborts. So exactly one transaction of a cycle
// aborts, and none aborts merely for holding a lock that an older one requests. A node forwards a probe over each edge once, so
// its messages are bounded by the edges, not by the paths. The package does no I/O, and knows no kind of wait.
package waitgraph

import (
	"cmp"
	"time"

	"spate/internal/engine/vote"
	"spate/internal/txn/wire"
)

// historyLifetime is the least time for which a node remembers that it has forwarded a probe.
const historyLifetime = 5 * time.Second

// Transaction identifies a transaction and its age.
type Transaction struct {
	ID       vote.TransactionID
	Priority uint64
}

func (t Transaction) isYoungerThan(other Transaction) bool {
	return cmp.Or(cmp.Compare(t.Priority, other.Priority), cmp.Compare(t.ID.Coordinator, other.ID.Coordinator), cmp.Compare(t.ID.Start, other.ID.Start)) > 0
}

// Vertex is a transaction on one node.
type Vertex interface {
	GetTransaction() Transaction
	// ListEdges returns the vertices that must all make progress before this one can.
	ListEdges() ([]Vertex, []RemoteVertex)
}

// RemoteVertex names a vertex that a probe reaches by a message.
type RemoteVertex struct {
	Transaction
	Node uint64
}

// Detector follows the edges on one node. The caller must serialize its calls, and keep the edges unchanged during each.
type Detector struct {
	Node      uint64
	SendProbe func(node uint64, probe *wire.Probe)

	// current and previous hold the number of the latest probe that was sent over each edge.
	current, previous map[probeEdge]uint64
	rotatedAt         time.Time
	startedCount      uint64
}

// probeEdge is a wire.Probe without its number, and its destination.
type probeEdge struct {
	initiator, target   vote.TransactionID
	origin, destination uint64
}

// GetInitiator returns the transaction that has started probe.
func GetInitiator(probe *wire.Probe) Transaction {
	return Transaction{vote.TransactionID{Coordinator: probe.InitiatorCoordinator, Start: probe.InitiatorStart}, probe.InitiatorPriority}
}

// StartProbe follows the local edges of waiter, and reports whether it is the youngest of a cycle on this node. HandleProbe reports
// a cycle through other nodes.
func (d *Detector) StartProbe(waiter Vertex, waitNumber uint64) (isDeadlock bool) {
	d.startedCount++
	initiator := waiter.GetTransaction()
	return d.followEdges(waiter, &wire.Probe{
		InitiatorCoordinator: initiator.ID.Coordinator, InitiatorStart: initiator.ID.Start, InitiatorPriority: initiator.Priority,
		Origin: d.Node, WaitNumber: waitNumber, Number: d.startedCount,
	}, map[Vertex]bool{})
}

// HandleProbe continues probe at target. It returns true if the initiator waits on this node and is the youngest of a cycle.
func (d *Detector) HandleProbe(probe *wire.Probe, target Vertex) (isDeadlock bool) {
	initiator := GetInitiator(probe)
	hasCycle := target.GetTransaction().ID == initiator.ID || d.followEdges(target, probe, map[Vertex]bool{})
	if hasCycle && probe.Origin != d.Node {
		d.forwardProbe(probe, RemoteVertex{initiator, probe.Origin})
		return false
	}
	return hasCycle
}

// followEdges reports whether source waits for the initiator through this node alone, and forwards probe wherever a path leaves the node.
func (d *Detector) followEdges(source Vertex, probe *wire.Probe, isVisited map[Vertex]bool) bool {
	initiator := GetInitiator(probe)
	local, remote := source.ListEdges()
	for _, next := range local {
		if transaction := next.GetTransaction(); transaction == initiator {
			return true
		} else if !transaction.isYoungerThan(initiator) && !isVisited[next] {
			isVisited[next] = true
			if d.followEdges(next, probe, isVisited) {
				return true
			}
		}
	}
	for _, next := range remote {
		// The initiator's waits on other nodes have probes of their own.
		if source.GetTransaction() != initiator && !next.isYoungerThan(initiator) {
			d.forwardProbe(probe, next)
		}
	}
	return false
}

func (d *Detector) forwardProbe(probe *wire.Probe, target RemoteVertex) {
	edge := probeEdge{GetInitiator(probe).ID, target.ID, probe.Origin, target.Node}
	if max(d.current[edge], d.previous[edge]) >= probe.Number {
		return
	}
	if d.current == nil {
		d.current = map[probeEdge]uint64{}
	}
	d.current[edge] = probe.Number
	forwarded := probe.CloneVT()
	forwarded.Coordinator, forwarded.Start = target.ID.Coordinator, target.ID.Start
	d.SendProbe(target.Node, forwarded)
}

// DropExpiredHistory must be called periodically.
func (d *Detector) DropExpiredHistory() {
	if time.Since(d.rotatedAt) >= historyLifetime {
		d.previous, d.current, d.rotatedAt = d.current, nil, time.Now()
	}
}
