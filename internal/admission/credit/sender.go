package credit

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/admission"
	"spate/internal/rpc"
)

// ErrOverloaded reports that a request got no credit, and was not sent.
var ErrOverloaded = errors.New("the node granted no credit in time")

const expiryInterval = 25 * time.Millisecond

// Senders holds the Sender of each connection of a pool. The zero value is empty.
type Senders struct {
	// GetShedding, if set, names the requests that a sender which holds heldCount refuses early. It must not block.
	GetShedding func(heldCount int) admission.Shedding
	byConn      sync.Map
}

// Register makes handlers, which must be those of the pool, accept throttling by nodes.
func (s *Senders) Register(handlers *rpc.Handlers) {
	rpc.HandleInline(handlers, methodThrottle, func(call rpc.Request, throttle *Throttle) {
		sender := s.GetSender(call.Conn)
		sender.mu.Lock()
		defer sender.mu.Unlock()
		sender.addGate(throttle.Key)
	})
}

// GetSender returns the sender of conn.
func (s *Senders) GetSender(conn *rpc.Conn) *Sender {
	if existing, found := s.byConn.Load(conn); found {
		return existing.(*Sender)
	}
	value, found := s.byConn.LoadOrStore(conn, &Sender{
		conn: conn, getShedding: s.GetShedding, gates: map[admission.Key]*admission.Gate{}, removedGates: map[admission.Key]*admission.Gate{},
	})
	sender := value.(*Sender)
	if !found {
		context.AfterFunc(conn.Context(), func() {
			s.byConn.Delete(conn)
			sender.FailMatching(rpc.ErrClosed, func(*admission.Waiter) bool { return true })
		})
	}
	return sender
}

// Sender holds the requests that wait for credits on one connection.
type Sender struct {
	conn        *rpc.Conn
	gateCount   atomic.Int32
	getShedding func(heldCount int) admission.Shedding

	mu           sync.Mutex
	gates        map[admission.Key]*admission.Gate
	isTimerArmed bool
	// removedGates holds the gates that had a recent expiry at their removal, for Gate.InheritExpiries.
	removedGates map[admission.Key]*admission.Gate
}

// NeedsCredit reports whether a request of byteCount bytes must pass Admit.
func (s *Sender) NeedsCredit(byteCount int) bool {
	return s.gateCount.Load() > 0 || byteCount >= admission.LargeBytes
}

// Admit calls w.Done once, possibly before it returns: with nil if the request may be sent, and otherwise with
// ErrOverloaded, rpc.ErrClosed or the error of FailMatching. w.Done must not block.
func (s *Sender) Admit(w *admission.Waiter) {
	s.mu.Lock()
	if s.conn.Context().Err() != nil {
		s.mu.Unlock()
		w.Done(rpc.ErrClosed)
		return
	}
	if w.ByteCount >= admission.LargeBytes {
		s.addGate(w.Key) // a throttle would come too late to bound the node's memory
	}
	gate := s.gates[w.Key]
	if gate == nil {
		gate = s.gates[admission.NodeKey]
	}
	decision := admission.Admitted
	if gate != nil {
		decision = gate.Admit(w, time.Now())
	}
	s.mu.Unlock()
	switch decision {
	case admission.Admitted:
		w.Done(nil)
	case admission.Refused:
		w.Done(ErrOverloaded)
	case admission.Held:
	}
}

// Cancel ends the wait of w with err, unless it has ended.
func (s *Sender) Cancel(w *admission.Waiter, err error) {
	s.mu.Lock()
	wasHeld := w.Cancel()
	s.mu.Unlock()
	if wasHeld {
		w.Done(err)
	}
}

// FailMatching ends with err the waits for which matches returns true.
func (s *Sender) FailMatching(err error, matches func(*admission.Waiter) bool) {
	var failed []*admission.Waiter
	s.mu.Lock()
	for _, gate := range s.gates {
		failed = append(failed, gate.TakeMatching(matches)...)
	}
	s.mu.Unlock()
	notifyWaiters(failed, err)
}

func notifyWaiters(waiters []*admission.Waiter, err error) {
	for _, w := range waiters {
		w.Done(err)
	}
}

// addGate requires s.mu.
func (s *Sender) addGate(key admission.Key) {
	if s.gates[key] != nil {
		return
	}
	now := time.Now()
	s.gates[key] = admission.NewGate(key, now)
	s.gates[key].InheritExpiries(s.removedGates[key], now)
	delete(s.removedGates, key)
	s.gateCount.Add(1)
	s.sendProbe(key)
	if !s.isTimerArmed {
		s.isTimerArmed = true
		time.AfterFunc(expiryInterval, s.refuseExpired)
	}
}

// removeGate requires s.mu.
func (s *Sender) removeGate(key admission.Key) {
	if now := time.Now(); s.gates[key].HasRecentExpiry(now) {
		maps.DeleteFunc(s.removedGates, func(_ admission.Key, gate *admission.Gate) bool { return !gate.HasRecentExpiry(now) })
		s.removedGates[key] = s.gates[key]
	}
	delete(s.gates, key)
	s.gateCount.Add(-1)
}

// sendProbe requires s.mu. Each gate has exactly one probe in flight.
func (s *Sender) sendProbe(key admission.Key) {
	demand, previousCreditCount := s.gates[key].TakeDemand()
	probe := &Probe{
		Key: key, PreviousCreditCount: uint32(previousCreditCount),
		ArrivalCount: uint32(demand.ArrivalCount), RefusedCount: uint32(demand.RefusedCount), Routes: demand.Routes,
	}
	grant, sentAt := &Grant{}, time.Now()
	s.conn.Go(methodProbe, probe, grant, func(err error) {
		if err != nil {
			s.conn.Close()
			return
		}
		s.applyGrant(key, admission.Grant{
			CreditCount: int(grant.CreditCount), Delay: time.Duration(grant.DelayNanos),
			StartCount: int(grant.StartCount), NodeStartCount: int(grant.NodeStartCount),
			TransitDelay: time.Since(sentAt) - time.Duration(grant.DelayNanos),
		})
	})
}

func (s *Sender) applyGrant(key admission.Key, grant admission.Grant) {
	s.mu.Lock()
	admitted, isCongested := s.gates[key].ApplyGrant(grant, time.Now())
	if isCongested {
		s.sendProbe(key)
	} else {
		s.removeGate(key)
	}
	s.mu.Unlock()
	notifyWaiters(admitted, nil)
}

func (s *Sender) refuseExpired() {
	var expired []*admission.Waiter
	s.mu.Lock()
	shedding, heldCount := admission.ShedNone, 0
	for _, gate := range s.gates {
		heldCount += gate.Len()
	}
	if s.getShedding != nil {
		shedding = s.getShedding(heldCount)
	}
	for _, gate := range s.gates {
		expired = append(expired, gate.TakeExpired(time.Now(), shedding)...)
	}
	s.isTimerArmed = len(s.gates) > 0 && s.conn.Context().Err() == nil
	if s.isTimerArmed {
		time.AfterFunc(expiryInterval, s.refuseExpired)
	}
	s.mu.Unlock()
	notifyWaiters(expired, ErrOverloaded)
}
