package admission

import (
	"slices"
	"time"

	"spate/internal/base/fifo"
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
	// Requests that were refused before go first, which gives a burst the least worst latency. Once a gate has refused
	// them again for lastingOverload, or sheds requests, that order would make every request late, so they get one credit in retryShareDivisor.
	lastingOverload   = 8 * time.Second
	retryShareDivisor = 16
	maxReportedRoutes = 256
	// shedDelay replaces MaxDelay for the requests that a Shedding names. It holds a connection about as long as a commit does,
	// and paces a client that retries at once.
	shedDelay = 50 * time.Millisecond
)

// Shedding names the held requests that a sender refuses early, because they occupy its clients' connections.
type Shedding uint8

// The values of Shedding. Retries are the requests with a FirstArrival.
const (
	ShedNone Shedding = iota
	ShedRetries
	ShedAll
)

// Waiter is a request at a Gate.
type Waiter struct {
	Key       Key
	Route     []byte
	ByteCount int
	// IsRetry excludes the request from the arrivals.
	IsRetry bool
	// FirstArrival is set if the client repeats a request that was refused.
	FirstArrival time.Time
	// KeepsConnection exempts the request from a Shedding, because its client would repeat it on the same connection.
	KeepsConnection bool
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
	// retries holds the waiters that have a FirstArrival, in its order. waiters holds the others.
	retries []*Waiter
	// firstExpiryAt and lastExpiryAt bound the current series of early refusals and expiries of retries.
	firstExpiryAt, lastExpiryAt time.Time
	// hasShed reports an early refusal in that series.
	hasShed  bool
	popCount int

	// creditCount is the unspent part of grantedCount.
	grantedCount, creditCount  int
	startCount, nodeStartCount int
	refusalBudget              int
}

// NewGate returns a gate without credits.
func NewGate(key Key, now time.Time) *Gate { return &Gate{key: key, createdAt: now} }

// HasRecentExpiry reports whether an expiry at now would extend the gate's series of expiries.
func (g *Gate) HasRecentExpiry(now time.Time) bool { return now.Sub(g.lastExpiryAt) <= 2*MaxDelay }

// InheritExpiries continues the series of expiries of previous, the last gate of the same key, unless that series has ended.
// An overloaded gate can run empty, and be replaced, while its refused clients are about to retry.
func (g *Gate) InheritExpiries(previous *Gate, now time.Time) {
	if previous != nil && previous.HasRecentExpiry(now) {
		g.firstExpiryAt, g.lastExpiryAt = previous.firstExpiryAt, previous.lastExpiryAt
	}
}

// Admit decides about a new request.
func (g *Gate) Admit(w *Waiter, now time.Time) Decision {
	w.arrival = now
	switch {
	case g.isEmpty() && g.creditCount > 0:
		g.spendCredit(w, now)
		return Admitted
	case g.refusalBudget > 0 && g.Len() >= max(minBatchLength, shedGrantCount*g.grantedCount):
		g.refusalBudget--
		g.countRefusal(w)
		return Refused
	}
	w.isHeld = true
	if !w.FirstArrival.IsZero() {
		index, _ := slices.BinarySearchFunc(g.retries, w, func(a, b *Waiter) int { return a.FirstArrival.Compare(b.FirstArrival) })
		g.retries = slices.Insert(g.retries, index, w)
		return Held
	}
	g.waiters.Push(w)
	g.unreported = append(g.unreported, w)
	return Held
}

// Len counts the held requests, and some that were cancelled.
func (g *Gate) Len() int { return g.waiters.Len() + len(g.retries) }

func (g *Gate) isEmpty() bool { return g.Len() == 0 }

// popWaiter requires a gate that is not empty.
func (g *Gate) popWaiter() *Waiter {
	g.popCount++
	isLasting := g.lastExpiryAt.Sub(g.firstExpiryAt) >= lastingOverload
	if len(g.retries) == 0 {
		return g.waiters.Pop()
	}
	w := g.retries[0]
	// A Shedding spares a retry that keeps its connection, so it does not demote it either.
	if isDemoted := isLasting || g.hasShed && !w.KeepsConnection; isDemoted && g.waiters.Len() > 0 && g.popCount%retryShareDivisor != 0 {
		return g.waiters.Pop()
	}
	g.retries = g.retries[1:]
	return w
}

func (g *Gate) spendCredit(w *Waiter, now time.Time) {
	g.creditCount -= 1 + w.ByteCount/creditBytes
	w.Credit = KeyCredit
	w.HeldDelay = now.Sub(w.arrival)
	if g.key == NodeKey {
		w.Credit = NodeCredit
	}
}

// getCreditCount keeps a distant node busy. Its grant covers only the time in its queue, which then runs empty during the transit. So the
// previous count is scaled toward a wait of grantDuration instead, if that gives more.
func (g *Gate) getCreditCount(grant Grant) int {
	if grant.TransitDelay < grantDuration/2 || grant.CreditCount == 0 {
		return grant.CreditCount
	}
	spentCount := time.Duration(g.grantedCount - max(g.creditCount, 0))
	scaledCount := int(spentCount * (grantDuration + grant.TransitDelay) / (grant.Delay + grant.TransitDelay))
	return max(grant.CreditCount, min(scaledCount, maxCreditCount))
}

// ApplyGrant returns the waiters that may now be sent. isCongested is false if the gate is no longer needed; otherwise the
// next probe must precede them.
func (g *Gate) ApplyGrant(grant Grant, now time.Time) (admitted []*Waiter, isCongested bool) {
	g.grantedCount = g.getCreditCount(grant)
	g.creditCount = g.grantedCount
	for !g.isEmpty() && g.creditCount > 0 {
		w := g.popWaiter()
		if w.isHeld {
			w.isHeld = false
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
	return admitted, !g.isEmpty() || grant.Delay >= grantDuration
}

// TakeExpired removes the waiters that have been held for MaxDelay, or for shedDelay if shedding names them. It sets their HeldDelay.
func (g *Gate) TakeExpired(now time.Time, shedding Shedding) (expired []*Waiter) {
	hasExpired := func(w *Waiter, minShedding Shedding) bool {
		delay := now.Sub(w.arrival)
		return delay >= MaxDelay || delay >= shedDelay && shedding >= minShedding && !w.KeepsConnection
	}
	expired = g.takeRetries(func(w *Waiter) bool { return hasExpired(w, ShedRetries) })
	hasRefusedRetry := len(expired) > 0
	for g.waiters.Len() > 0 && hasExpired(g.waiters.Peek(), ShedAll) {
		w := g.waiters.Pop()
		if w.isHeld {
			w.isHeld = false
			expired = append(expired, w)
		}
	}
	for _, w := range expired {
		w.HeldDelay = now.Sub(w.arrival)
		g.countRefusal(w)
	}
	if hasRefusedRetry || len(expired) > 0 && shedding != ShedNone {
		if !g.HasRecentExpiry(now) {
			g.firstExpiryAt, g.hasShed = now, false
		}
		g.lastExpiryAt, g.hasShed = now, g.hasShed || shedding != ShedNone
	}
	return expired
}

func (g *Gate) takeRetries(matches func(*Waiter) bool) (taken []*Waiter) {
	g.retries = slices.DeleteFunc(g.retries, func(w *Waiter) bool {
		if w.isHeld && matches(w) {
			w.Cancel()
			taken = append(taken, w)
		}
		return !w.isHeld
	})
	return taken
}

// TakeMatching removes the waiters for which matches returns true.
func (g *Gate) TakeMatching(matches func(*Waiter) bool) (taken []*Waiter) {
	taken = g.takeRetries(matches)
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
