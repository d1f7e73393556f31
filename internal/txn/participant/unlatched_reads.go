package participant

import (
	"cmp"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// Reading a partition takes most of a step's time and needs no lock. In a shard whose latch is contended, a latch-only step reads
// without the latch, and checks under it that no commit intervened. So one busy partition can use several cores too.

const (
	// contentionMemory is the number of acquisitions without a wait after which a latch no longer counts as contended.
	contentionMemory = 64
	maxEarlyRows     = lsm.RecentRowCount
)

func (s *shard) isContended() bool { return s.contention.Load() > 0 }

// lockAndMeasure takes the latch for a latch-only step.
func (s *shard) lockAndMeasure() {
	isAcquired := s.latch.TryLock()
	if !isAcquired {
		s.latch.Lock()
		s.contention.Store(contentionMemory)
	} else if s.isContended() {
		s.contention.Add(-1)
	}
}

// readEarly reads the first rows that op needs from one partition, which remembers them unless a commit intervenes. It needs no lock.
func (p *participant) readEarly(op *request, result *wire.Result) {
	read, count := lsm.Read{Snapshot: hlc.Max, Columns: row.Existence}, 0
	var first *nodestate.Owned
	visitUnreadKeys(op, result, func(key []byte) {
		owned := p.findPartition(keys.GetRoute(key))
		if first = cmp.Or(first, owned); owned != nil && owned == first && count < maxEarlyRows {
			count++
			owned.Get(&read, key)
		}
	})
}

// visitUnreadKeys visits the first keys whose rows op, and each operation that it carries, has yet to read.
func visitUnreadKeys(op *request, result *wire.Result, visit func(key []byte)) {
	for index := range op.preceding {
		visitUnreadKeys(&op.preceding[index].request, &op.preceding[index].result, visit)
	}
	unread := op.Keys[min(int(result.DoneCount), len(op.Keys)):]
	for _, key := range unread[:min(len(unread), maxEarlyRows)] {
		visit(key)
	}
	var write nodestate.Write
	var err error
	for rest, count := op.Writes, 0; len(rest) > 0 && count < maxEarlyRows; count++ {
		rest, err = nodestate.DecodeWrite(rest, &write)
		if err == nil && write.MustNotExist {
			visit(write.Key)
		}
	}
}

// latchGap is the part of a scan that runs without the latch.
type latchGap struct {
	isOpen bool
	// isInvalid is set if the scan must start again.
	isInvalid   bool
	changeCount uint64
	directory   *nodestate.Directory
}

// openGap releases the latch before span is read, if others are likely to need it meanwhile.
func (s *scanner) openGap(span keys.Span) {
	p := s.p
	mayBeLong := s.mode == snapshotScan && s.op.Limit == 0
	if !p.isLatchOnly || s.op.keepsLatch || len(s.pending) > 0 || !mayBeLong && !p.shard.isContended() ||
		!p.engine.Switches.IsEnabled(tuning.UnlatchedReads) {
		return
	}
	// Only the outcome of such a writer could add a version that is visible at the snapshot, or uncertain.
	whole := locktable.Read{Span: span, Columns: s.read.Columns}
	if s.mode == snapshotScan && p.findPreparedWriter(&whole, max(p.read.Snapshot, p.read.ObservedTimestamp)) != nil {
		return
	}
	s.gap = latchGap{isOpen: true, changeCount: p.shard.changeCount.Load(), directory: p.engine.directory.Load()}
	p.releaseLatch()
}

// closeGap must precede the next use of the shard or of the participant.
func (s *scanner) closeGap() {
	if !s.gap.isOpen {
		return
	}
	p, e := s.p, s.p.engine
	p.acquireLatch(p.shard)
	s.gap.isOpen = false
	isOutdated := s.mode != snapshotScan && s.gap.changeCount != p.shard.changeCount.Load()
	s.gap.isInvalid = isOutdated || p.hasEnded() || s.gap.directory != e.directory.Load() || len(e.spilling) > 0
	s.op.keepsLatch = s.gap.isInvalid
}
