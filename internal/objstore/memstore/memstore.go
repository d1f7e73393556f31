// Package memstore is an in-memory objstore.Store with seeded latency and faults, for tests and the
// simulator. It owns no goroutine and never sleeps with a lock held, so it works inside testing/synctest.
package memstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/objstore"
)

// ErrInjected is the transient error that ErrorProbability and LostReplyProbability cause.
var ErrInjected = errors.New("memstore: injected fault")

// Options configures latency and faults. The zero value has neither.
type Options struct {
	Seed uint64
	// Latency is uniform in [MinLatency, MaxLatency], split at a random point around the effect.
	MinLatency, MaxLatency time.Duration
	// TailProbability is the share of requests that take up to TailLatency longer.
	TailProbability float64
	TailLatency     time.Duration
	// ErrorProbability is the share of requests that fail without effect, like a 503 or a 409.
	ErrorProbability float64
	// LostReplyProbability is the share of requests that take effect and then fail.
	LostReplyProbability float64
	// DuplicateProbability is the share of writes that arrive again up to MaxDuplicateDelay later.
	DuplicateProbability float64
	MaxDuplicateDelay    time.Duration
	// ChecksAbsenceEarly breaks the Store contract: IfAbsent holds if the name was absent when the request began.
	ChecksAbsenceEarly bool
}

// Stats counts what the store has seen, so that a test can assert that a rare branch ran.
type Stats struct {
	Requests                               [objstore.OperationCount]int64
	PreconditionFailures                   int64
	Tails, Errors, LostReplies, Duplicates int64
	// ObjectCount and ByteCount describe the current contents.
	ObjectCount, ByteCount int64
}

// Store holds the objects. Its own objstore.Store methods are those of a Client without a hook.
type Store struct {
	*Client

	mu      sync.Mutex
	options Options
	random  *rand.Rand
	objects btree.Map[string, object]
	stats   Stats
}

type object struct {
	data []byte
	etag string
}

// New returns an empty store.
func New(options Options) *Store {
	s := &Store{options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	s.Client = s.NewClient(nil)
	return s
}

// SetOptions changes latency and faults for later requests. It ignores options.Seed.
func (s *Store) SetOptions(options Options) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.options = options
}

// GetStats returns the totals so far.
func (s *Store) GetStats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.ObjectCount = int64(s.objects.Len())
	return stats
}

// requestPlan is the latency and faults drawn for one request.
type requestPlan struct {
	delayBefore, delayAfter       time.Duration
	fails, losesReply, duplicates bool
	duplicateDelay                time.Duration
}

func (s *Store) drawPlan(op objstore.Operation) requestPlan {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stats.Requests[op]++
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(s.random.Int64N(int64(max(limit, 0)) + 1))
	}
	drawFault := func(probability float64, counter *int64) bool {
		if probability == 0 || s.random.Float64() >= probability {
			return false
		}
		*counter++
		return true
	}
	latency := s.options.MinLatency + drawDuration(s.options.MaxLatency-s.options.MinLatency)
	if drawFault(s.options.TailProbability, &s.stats.Tails) {
		latency += drawDuration(s.options.TailLatency)
	}
	plan := requestPlan{delayBefore: drawDuration(latency)}
	plan.delayAfter = latency - plan.delayBefore
	plan.fails = drawFault(s.options.ErrorProbability, &s.stats.Errors)
	plan.losesReply = !plan.fails && drawFault(s.options.LostReplyProbability, &s.stats.LostReplies)
	if isWrite(op) && drawFault(s.options.DuplicateProbability, &s.stats.Duplicates) {
		plan.duplicates = true
		plan.duplicateDelay = latency + drawDuration(s.options.MaxDuplicateDelay)
	}
	return plan
}

func isWrite(op objstore.Operation) bool {
	return op == objstore.OpPut || op == objstore.OpDelete
}

// newObject derives the ETag from the contents, as S3 does.
func newObject(data []byte) object {
	digest := sha256.Sum256(data)
	return object{data: data, etag: fmt.Sprintf(`"%x"`, digest[:16])}
}

// passesEarlyCheck implements Options.ChecksAbsenceEarly.
func (s *Store) passesEarlyCheck(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, exists := s.objects.Get(name)
	return s.options.ChecksAbsenceEarly && !exists
}

func (s *Store) putObject(name string, next object, condition objstore.Condition) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	current, exists := s.objects.Get(name)
	if (condition.IfAbsent && exists) || (condition.IfMatch != "" && condition.IfMatch != current.etag) {
		s.stats.PreconditionFailures++
		return fmt.Errorf("put %q: %w", name, objstore.ErrPreconditionFailed)
	}
	s.objects.Set(name, next)
	s.stats.ByteCount += int64(len(next.data) - len(current.data))
	return nil
}

func (s *Store) getObject(name string) (object, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	current, exists := s.objects.Get(name)
	if !exists {
		return object{}, fmt.Errorf("read %q: %w", name, objstore.ErrNotFound)
	}
	return current, nil
}

// listObjects shuffles its result, because the Store contract promises no order.
func (s *Store) listObjects(prefix string) (objects []objstore.Object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects.Ascend(prefix, func(name string, current object) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		objects = append(objects, objstore.Object{Name: name, Size: int64(len(current.data)), ETag: current.etag})
		return true
	})
	s.random.Shuffle(len(objects), func(i, j int) { objects[i], objects[j] = objects[j], objects[i] })
	return objects
}

func (s *Store) deleteObjects(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		deleted, _ := s.objects.Delete(name)
		s.stats.ByteCount -= int64(len(deleted.data))
	}
}
