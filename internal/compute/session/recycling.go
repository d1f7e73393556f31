package session

import (
	"context"

	"spate/internal/admission"
	"spate/internal/base/cpu"
	"spate/internal/base/delay"
	"spate/internal/kv/tuning"
)

const (
	// maxSpareTransactions is the number of transactions of one link that a slot of a busy node completes.
	maxSpareTransactions = 256
	maxSpareReplyBytes   = 1 << 10
)

// taskContext is the root of a transaction's contexts. It is never reused, because any callee may retain a context.
type taskContext struct {
	task   admission.Task
	delays delay.Recorder
}

// newTransaction requires l.mu.
func (l *link) newTransaction(id uint64) *transaction {
	var t *transaction
	if last := len(l.spareTransactions) - 1; last >= 0 {
		t, l.spareTransactions[last] = l.spareTransactions[last], nil
		l.spareTransactions = l.spareTransactions[:last]
		cpu.Prefetch(t)
	} else {
		t = &transaction{}
		t.completeDeferred = t.sendDeferred
	}
	t.link, t.id, t.taskContext = l, id, &taskContext{}
	t.delays.Context = context.Background()
	t.task.Initialize(&t.delays, l.server.config.Scheduler, t)
	return t
}

// prefetch overlaps the misses of the processor's cache in t, which has waited or was last used on another core.
func (t *transaction) prefetch() {
	cpu.Prefetch(t)
	cpu.Prefetch(t.taskContext)
}

// recycleTransaction follows the last reply of t, which has ended. A statement timer that fires late still finds t, with another
// ctx. So t stays with l, whose mutex that timer takes.
func (l *link) recycleTransaction(t *transaction) {
	if t.requestNumber > 1 || t.cursors != nil || t.continuations != nil || !l.server.config.Switches.IsEnabled(tuning.ObjectPools) {
		return
	}
	spareReply := t.deferred.encoded[:0]
	if cap(spareReply) > maxSpareReplyBytes {
		spareReply = nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spareTransactions) < maxSpareTransactions {
		*t = transaction{completeDeferred: t.completeDeferred, spareReply: spareReply}
		l.spareTransactions = append(l.spareTransactions, t)
	}
}
