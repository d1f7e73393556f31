package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A refused request is remembered for one to two times refusalMemory, which covers its wait in the client's pool.
	refusalMemory = 4 * time.Second
	// maxRefusalCount bounds the distinct requests of one generation.
	maxRefusalCount = 1 << 17
)

// refusal counts the refused requests with one hash that have not been repeated yet.
type refusal struct {
	count      int
	firstStart time.Time
}

// refusalSet recognizes the retry of a refused request. A client with a connection pool sends it on any connection.
// The zero value is empty.
type refusalSet struct {
	// isUsed is false if both generations are empty.
	isUsed atomic.Bool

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
