package coordinator

import (
	"bytes"
	"slices"
	sync "sync"
	"sync/atomic"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

const (
	// clusterSampleCount is the number of transactions that all nodes together sample for one report each.
	clusterSampleCount = 128
	maxSampledUseCount = 48
)

// transactionSampler records the routes of the first transactions after each report, so that the controller can keep
// ranges together that are used together.
type transactionSampler struct {
	remainingCount atomic.Int32
	// mu guards the other fields.
	mu    sync.Mutex
	ended []*cluster.TransactionSample
	// credit is the remainder of dividing clusterSampleCount among the nodes.
	credit int
}

// sampleUse must precede the first assignment of t.anchorRoute.
func (t *Txn) sampleUse(route []byte, isLock bool) {
	if remainingCount := &t.db.sampler.remainingCount; t.anchorRoute == nil && remainingCount.Load() > 0 {
		remainingCount.Add(-1)
		t.sample = &cluster.TransactionSample{}
	}
	isEqual := func(use *cluster.RouteUse) bool { return use.IsLock == isLock && bytes.Equal(use.Route, route) }
	if t.sample != nil && len(t.sample.Uses) < maxSampledUseCount && !slices.ContainsFunc(t.sample.Uses, isEqual) {
		t.sample.Uses = append(t.sample.Uses, &cluster.RouteUse{Route: bytes.Clone(route), IsLock: isLock})
	}
}

// sampleBatch records one key of each index in a batch, after the first. A batch of writes has the entries of every index.
func (t *Txn) sampleBatch(count int, isLock bool, getKey func(int) []byte) {
	if t.sample == nil {
		return
	}
	indexes := []keys.IndexID{keys.GetIndex(getKey(0))}
	for position := range count {
		if key := getKey(position); !slices.Contains(indexes, keys.GetIndex(key)) {
			indexes = append(indexes, keys.GetIndex(key))
			t.sampleUse(keys.GetRoute(key), isLock)
		}
	}
}

func (t *Txn) sampleEscrow() {
	if t.sample != nil {
		t.sample.HasEscrow = true
	}
}

// endSample passes the sample to the next report. Until now it may have lacked the routes after a lock wait.
func (t *Txn) endSample() {
	if t.sample == nil {
		return
	}
	s := &t.db.sampler
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = append(s.ended, t.sample)
	t.sample = nil
}

// TakeTransactionSamples returns the sampled transactions that have ended since the previous call.
func (db *DB) TakeTransactionSamples() []*cluster.TransactionSample {
	return db.sampler.takeEnded(max(len(db.Cluster.GetView().Nodes), 4))
}

// takeEnded also starts the sampling for the next report.
func (s *transactionSampler) takeEnded(nodeCount int) []*cluster.TransactionSample {
	s.mu.Lock()
	defer s.mu.Unlock()
	samples := s.ended
	s.ended = nil
	s.credit += clusterSampleCount
	s.remainingCount.Store(int32(s.credit / nodeCount))
	s.credit %= nodeCount
	return samples
}
