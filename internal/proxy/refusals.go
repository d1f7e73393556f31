package proxy

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/protocol"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/sqlerr"
)

// encodedRefusal is protocol.Reply.Error of a request that has expired in the queue of its node.
var encodedRefusal = pgwire.AppendError(nil, sqlerr.Convert(protocol.ErrOverloaded))

const (
	// A refused request is remembered for one to two times refusalMemory, which covers its wait in the client's pool.
	refusalMemory = 4 * time.Second
	// maxRefusalCount bounds the distinct requests of one generation.
	maxRefusalCount = 1 << 17
)

// attemptHistory relates the first request of a client's transaction to earlier refusals.
type attemptHistory struct {
	// firstStart is exchange.start of the request's first refused attempt, or zero.
	firstStart time.Time
	// keepsConnection is set if the request repeats the one that this connection had refused last.
	keepsConnection bool
	// isMatched is set if both describe the request that is built next.
	isMatched bool
	// refusedHash is hashFirstStatement of the request once it is refused. timedOutAt is set if that was no early refusal.
	refusedHash uint64
	timedOutAt  time.Time
}

// recordRefusal lets the proxy recognize a retry of the current request, whose present attempt began at start.
func (c *client) recordRefusal(start time.Time) {
	if attempts := &c.exchange.attempts; c.batch.firstExecute > 0 {
		attempts.refusedHash = c.hashFirstStatement()
		c.proxy.router.refusals.addRefusal(attempts.refusedHash, cmp.Or(attempts.firstStart, start), time.Now())
	}
}

// matchRefusal sets exchange.attempts for the first request of a transaction.
func (c *client) matchRefusal() {
	e, r := &c.exchange, c.proxy.router
	if e.attempts.isMatched {
		e.attempts.isMatched = false
		return
	}
	previous := e.attempts
	e.attempts = attemptHistory{}
	if !r.refusals.isUsed.Load() {
		return
	}
	hash := c.hashFirstStatement()
	e.attempts.firstStart = r.refusals.takeRefusal(hash, e.start)
	e.attempts.keepsConnection = hash == previous.refusedHash
	if !e.attempts.keepsConnection && !previous.timedOutAt.IsZero() {
		r.held.allowShedding(previous.timedOutAt)
	}
}

// refusal counts the refused requests with one hash that have not been repeated yet.
type refusal struct {
	count      int
	firstStart time.Time
	// refusedAt is zero if several requests have shared the entry.
	refusedAt time.Time
}

// refusalSet recognizes the retry of a refused request. A client with a connection pool sends it on any connection.
// The zero value is empty.
type refusalSet struct {
	// isUsed is false if both generations are empty.
	isUsed atomic.Bool
	// retryDelays is updated under mu.
	retryDelays retryDelayMeter

	mu sync.Mutex
	// generations is keyed by hashFirstStatement. The first has been filled since rotatedAt.
	generations [2]map[uint64]refusal
	rotatedAt   time.Time
}

// addRefusal records a refusal of the request with hash, whose first attempt began at firstStart.
func (s *refusalSet) addRefusal(hash uint64, firstStart, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rotateGenerations(now)
	if s.generations[0] == nil {
		s.generations[0] = map[uint64]refusal{}
	}
	entry, found := s.generations[0][hash]
	if !found && len(s.generations[0]) >= maxRefusalCount {
		return
	}
	if !found || firstStart.Before(entry.firstStart) {
		entry.firstStart = firstStart
	}
	entry.refusedAt = time.Time{}
	if !found {
		entry.refusedAt = now
	}
	entry.count++
	s.generations[0][hash] = entry
	s.isUsed.Store(true)
}

// takeRefusal removes one refusal with hash and returns its firstStart, or the zero time if there is none.
func (s *refusalSet) takeRefusal(hash uint64, now time.Time) (firstStart time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rotateGenerations(now)
	for _, generation := range s.generations {
		entry, found := generation[hash]
		if !found {
			continue
		}
		if entry.count--; entry.count == 0 {
			delete(generation, hash)
		} else {
			generation[hash] = entry
		}
		if !entry.refusedAt.IsZero() {
			s.retryDelays.addDelay(now.Sub(entry.refusedAt), now)
		}
		firstStart = entry.firstStart
		break
	}
	s.isUsed.Store(len(s.generations[0])+len(s.generations[1]) > 0)
	return firstStart
}

// rotateGenerations requires s.mu.
func (s *refusalSet) rotateGenerations(now time.Time) {
	switch age := now.Sub(s.rotatedAt); {
	case age >= 2*refusalMemory:
		s.generations, s.rotatedAt = [2]map[uint64]refusal{}, now
	case age >= refusalMemory:
		s.generations, s.rotatedAt = [2]map[uint64]refusal{nil, s.generations[0]}, now
	}
}
