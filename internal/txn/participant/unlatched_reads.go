package participant

import (
	"bytes"
	sync "sync"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// Reading a partition takes most of a step's time and needs no lock. In a shard whose latch is contended, a latch-only step reads
// without the latch, and checks under it that no commit intervened. So one busy partition can use several cores too.

const (
	// contentionMemory is the number of acquisitions without a wait after which a latch no longer counts as contended.
	contentionMemory = 64
	maxEarlyRows     = 16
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

// earlyRead holds the latest versions of some rows of owned while its shard had changeCount.
type earlyRead struct {
	owned       *nodestate.Owned
	changeCount uint64
	rows        []earlyRow
	read        lsm.Read
}

type earlyRow struct {
	key, value       []byte
	commit, proposal hlc.Timestamp
}

var earlyReadPool = sync.Pool{New: func() any { return new(earlyRead) }}

// readEarly reads the first rows that op needs from owned. It needs no lock.
func readEarly(owned *nodestate.Owned, target *shard, op *request, result *wire.Result) *earlyRead {
	early := earlyReadPool.Get().(*earlyRead)
	early.owned = owned
	early.changeCount = target.changeCount.Load()
	visitUnreadKeys(op, result, early.addRow)
	return early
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

func (r *earlyRead) addRow(key []byte) {
	if len(r.rows) == maxEarlyRows || !r.owned.Range.Span().Contains(keys.GetRoute(key)) {
		return
	}
	r.read = lsm.Read{Snapshot: hlc.Max}
	value, ok := r.owned.Get(&r.read, key)
	if ok {
		r.rows = append(r.rows, earlyRow{key, value, r.read.NewestCommit, r.read.NewestProposal})
	}
}

func (r *earlyRead) release() {
	clear(r.rows)
	*r = earlyRead{rows: r.rows[:0]}
	earlyReadPool.Put(r)
}

// readRow is owned.Get, for which it uses an early read if that is still current. It may run latch-only.
func (p *participant) readRow(owned *nodestate.Owned, read *lsm.Read, key []byte) (value []byte, ok bool) {
	if early := p.early; early != nil && early.owned == owned && early.changeCount == p.shard.changeCount.Load() {
		for index := range early.rows {
			if row := &early.rows[index]; row.commit <= read.Snapshot && bytes.Equal(row.key, key) {
				read.NewestCommit = max(read.NewestCommit, row.commit)
				read.NewestProposal = max(read.NewestProposal, row.proposal)
				return row.value, true
			}
		}
	}
	return owned.Get(read, key)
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
