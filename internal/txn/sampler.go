package txn

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"spate/internal/cluster"
	"spate/internal/keys"
)

const (
	// clusterSampleCount is the number of transactions that all nodes together sample for one report each. A cluster
	// with more nodes samples none.
	clusterSampleCount = 128
	maxSampledUseCount = 48
)

// transactionSampler records the routes of the first transactions after each report, so that the controller can keep
// ranges together that are used together.
type transactionSampler struct {
	remainingCount atomic.Int32
	// mu guards the lists and their samples. A sample is reported one interval late, when it is usually complete.
	mu                sync.Mutex
	current, previous []*cluster.TransactionSample
}

// sampleUse must precede the first assignment of t.homeRoute.
func (t *Txn) sampleUse(route []byte, isLock bool) {
	s := &t.engine.sampler
	isNew := t.homeRoute == nil && s.remainingCount.Load() > 0
	if t.sample == nil && !isNew {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew {
		s.remainingCount.Add(-1)
		t.sample = &cluster.TransactionSample{}
		s.current = append(s.current, t.sample)
	}
	isEqual := func(use *cluster.RouteUse) bool { return use.IsLock == isLock && bytes.Equal(use.Route, route) }
	if len(t.sample.Uses) < maxSampledUseCount && !slices.ContainsFunc(t.sample.Uses, isEqual) {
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
		t.engine.sampler.mu.Lock()
		defer t.engine.sampler.mu.Unlock()
		t.sample.HasEscrow = true
	}
}

// TakeTransactionSamples returns the transactions that were sampled before the previous call.
func (e *Engine) TakeTransactionSamples() (samples []*cluster.TransactionSample) {
	s := &e.sampler
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sample := range s.previous {
		samples = append(samples, &cluster.TransactionSample{Uses: sample.Uses, HasEscrow: sample.HasEscrow})
	}
	s.previous, s.current = s.current, nil
	s.remainingCount.Store(int32(clusterSampleCount / max(len(e.Cluster.GetView().Nodes), 4)))
	return samples
}
