package query

import (
	"spate/internal/kv/tuning"
	"spate/internal/sql/exec"
)

// A statement reads its tables one after another, so each cold row costs a storage round of its own. After an execution that has
// waited for several, the next ones first ask for the keys that they know. A warm statement pays nothing for this.

// prefetchedExecutions is the number of executions that prefetch before one tests whether the rows are still cold.
const prefetchedExecutions = 8

// runWithPrefetch runs p on f.
func (p *Program) runWithPrefetch(f *exec.Frame) error {
	if !f.CanPrefetch() || !getRuntime(f).GetSwitches().IsEnabled(tuning.Prefetch) {
		return p.run(f)
	}
	txn := getRuntime(f).Txn
	if p.prefetchCredit.Load() > 0 {
		p.prefetchCredit.Add(-1)
		f.PrefetchKeys()
	}
	earlierReadCount := txn.GetStatistics().StorageReads
	err := p.run(f)
	if txn.GetStatistics().StorageReads-earlierReadCount > 1 {
		p.prefetchCredit.Store(prefetchedExecutions)
	}
	return err
}
