package admission

import (
	"time"

	"spate/internal/fifo"
)

const (
	// creditBytes is the size of a request that costs one more credit.
	creditBytes = 4 << 10
	// A range that has had most of its node's starts for shedAfter is not being split, as with a hot row. Its gate then holds
	// only shedGrantCount grants' worth of requests, because they occupy the pooled connections that other ranges need.
	shedAfter      = time.Second
	shedGrantCount = 3
	// maxRefusalsPerCredit bounds the CPU time that clients cause which retry at once. Further requests wait.
	maxRefusalsPerCredit = 3
	maxReportedRoutes    = 256
)

// Waiter is a request at a Gate.
type Waiter struct {
	Key       Key
	Route     []byte
	ByteCount int
	// IsRetry excludes the request from the arrivals.
	IsRetry bool
	// Done is for the gate's owner, which calls it once the waiter has left the gate.
	Done func(error)

	// The gate sets the remaining fields. IsReported says that a Demand has included the request.
	Credit     Scope
	HeldDelay  time.Duration
	IsReported bool
	arrival    time.Time
	isHeld     bool
}

// Cancel removes w from its gate, and reports whether it was still there.
func (w *Waiter) Cancel() bool {
	wasHeld := w.isHeld
	w.isHeld = false
	return wasHeld
}

// Demand is what a gate has held or refused since its last probe.
type Demand struct {
	ArrivalCount, RefusedCount int
	// Routes is a sample of the arrivals.
	Routes [][]byte
}

// Decision is the result of Gate.Admit.
type Decision uint8

// Decisions.
const (
	Admitted Decision = iota
	Held
	Refused
)

// Gate holds one sender's requests for one congested key, in order, until the node grants credits. It is not safe for
// concurrent use.
type Gate struct {
	key       Key
	createdAt time.Time
	// waiters includes cancelled ones. unreported holds those that have arrived since TakeDemand.
	waiters    fifo.Queue[*Waiter]
	unreported []*Waiter
	demand     Demand

	// creditCount is the unspent part of grantedCount.
	grantedCount, creditCount  int
	startCount, nodeStartCount int
	refusalBudget              int
}

// NewGate returns a gate without credits.
func NewGate(key Key, now time.Time) *Gate { return &Gate{key: key, createdAt: now} }

// Admit decides about a new request.
func (g *Gate) Admit(w *Waiter, now time.Time) Decision {
	w.arrival = now
	switch length := g.waiters.Len(); {
	case length == 0 && g.creditCount > 0:
		g.spendCredit(w, now)
		return Admitted
	case g.refusalBudget > 0 && length >= max(minBatchLength, shedGrantCount*g.grantedCount):
		g.refusalBudget--
		g.countRefusal(w)
		return Refused
	}
	w.isHeld = true
	g.waiters.Push(w)
	g.unreported = append(g.unreported, w)
	return Held
}

func (g *Gate) spendCredit(w *Waiter, now time.Time) {
	g.creditCount -= 1 + w.ByteCount/creditBytes
	w.Credit, w.HeldDelay = KeyCredit, now.Sub(w.arrival)
	if g.key == NodeKey {
		w.Credit = NodeCredit
	}
}

// ApplyGrant returns the waiters that may now be sent. isCongested is false if the gate is no longer needed; otherwise the
// next probe must precede them.
func (g *Gate) ApplyGrant(grant Grant, now time.Time) (admitted []*Waiter, isCongested bool) {
	g.grantedCount, g.creditCount = grant.CreditCount, grant.CreditCount
	for g.waiters.Len() > 0 && g.creditCount > 0 {
		if w := g.waiters.Pop(); w.Cancel() {
			g.spendCredit(w, now)
			admitted = append(admitted, w)
		}
	}
	g.startCount += grant.StartCount
	g.nodeStartCount += grant.NodeStartCount
	g.refusalBudget = 0
	if g.key < NodeKey && now.Sub(g.createdAt) >= shedAfter && 2*g.startCount > g.nodeStartCount {
		g.refusalBudget = maxRefusalsPerCredit * len(admitted)
	}
	return admitted, g.waiters.Len() > 0 || grant.Delay >= grantDuration
}

// TakeExpired removes the waiters that have been held for MaxDelay.
func (g *Gate) TakeExpired(now time.Time) (expired []*Waiter) {
	for g.waiters.Len() > 0 && now.Sub(g.waiters.Peek().arrival) >= MaxDelay {
		if w := g.waiters.Pop(); w.Cancel() {
			g.countRefusal(w)
			expired = append(expired, w)
		}
	}
	return expired
}

// TakeMatching removes the waiters for which matches returns true.
func (g *Gate) TakeMatching(matches func(*Waiter) bool) (taken []*Waiter) {
	for range g.waiters.Len() {
		switch w := g.waiters.Pop(); {
		case !w.isHeld:
		case matches(w):
			w.Cancel()
			taken = append(taken, w)
		default:
			g.waiters.Push(w)
		}
	}
	return taken
}

// TakeDemand returns the contents of the next probe.
func (g *Gate) TakeDemand() (demand Demand, previousCreditCount int) {
	for _, w := range g.unreported {
		if w.isHeld {
			g.countArrival(w)
		}
	}
	demand = g.demand
	g.demand, g.unreported = Demand{}, nil
	return demand, g.grantedCount
}

func (g *Gate) countRefusal(w *Waiter) {
	g.demand.RefusedCount++
	g.countArrival(w)
}

func (g *Gate) countArrival(w *Waiter) {
	if w.IsReported || w.IsRetry {
		return
	}
	w.IsReported = true
	g.demand.ArrivalCount++
	if len(g.demand.Routes) < maxReportedRoutes {
		g.demand.Routes = append(g.demand.Routes, append([]byte{}, w.Route...))
	}
}
