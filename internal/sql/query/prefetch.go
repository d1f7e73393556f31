package query

import (
	"bytes"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
)

// A statement reads its tables one after another, so each cold row costs a storage round of its own. After an execution that has
// waited for several, the next ones first ask for the keys that they know. A warm statement pays nothing for this.

// prefetchedExecutions is the number of executions that prefetch before one tests whether the rows are still cold.
const prefetchedExecutions = 8

// recordPrefetchable records s if it reads one key that the parameters give.
func (s *tableScan) recordPrefetchable() {
	if s.path.isSingleKey() && collect.All(s.path.prefix, func(element prefixElement) bool { return element.value.IsKnownAtStart() }) {
		s.knownKeyScans = append(s.knownKeyScans, s)
	}
}

// runWithPrefetch runs p on f.
func (p *Program) runWithPrefetch(f *frame) error {
	if len(p.knownKeyScans) < 2 && !p.hasBatch || !f.runtime.GetSwitches().IsEnabled(tuning.Prefetch) {
		return p.run(f)
	}
	txn := f.runtime.txn
	if p.prefetchCredit.Load() > 0 {
		p.prefetchCredit.Add(-1)
		p.prefetchKeys(f)
	}
	earlierReadCount := txn.GetStatistics().StorageReads
	err := p.run(f)
	if txn.GetStatistics().StorageReads-earlierReadCount > 1 {
		p.prefetchCredit.Store(prefetchedExecutions)
	}
	return err
}

func (p *Program) prefetchKeys(f *frame) {
	if p.hasBatch {
		f.batch.EnableParentPrefetch()
	}
	var batch [][]byte
	for _, scan := range p.knownKeyScans {
		key, err := scan.appendSingleKey(f, nil)
		if err == nil && key != nil && !slices.ContainsFunc(batch, func(other []byte) bool { return bytes.Equal(key, other) }) {
			batch = append(batch, key)
		}
	}
	if len(batch) > 1 {
		f.runtime.txn.Prefetch(batch)
	}
}
