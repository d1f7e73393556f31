package txn

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/nodestate"
	"spate/internal/partition"
	"spate/internal/row"
)

const (
	// maxLoggedBytes is the size of a write set above which it commits by reference to files, so that it
	// does not delay the node's other records.
	maxLoggedBytes = 4 << 20
	// A statement's new rows leave the lock table once they take bulkInsertBytes there. Its other writes do so
	// only at MaxTransactionBytes / spillDivisor, because files do not record which columns have changed.
	bulkInsertBytes    = 2 << 20
	bulkInsertInterval = 256
	spillDivisor       = 8
	// maxHeldBytes bounds the latter, because a large lock table is slow.
	maxHeldBytes = 8 << 20
	// largeTransactionBytes is the size at which a transaction has a spill at every participant.
	largeTransactionBytes = 1 << 20
	// maxBufferBytes bounds the writes that one upload takes to files.
	maxBufferBytes = 24 << 20
)

// spill holds the writes of one participant that have left the lock table for sorted files. A key in it
// counts as locked exclusively: whoever asks for a lock within bounds looks the key up.
type spill struct {
	// rows serves each write at the timestamp position+1, so that a snapshot selects a savepoint.
	rows  *partition.WriteSet
	bulks []spilledBulk
	// position is that of the statement whose writes are in the buffer of rows, or in upload.
	position uint32
	// isBulkInsert is set if the new rows of that statement bypass the lock table.
	isBulkInsert bool
	// retainedBytes is the participant's memory after the latest spillHolds.
	retainedBytes int64
	// upload takes the previous buffer to files while the next one fills. It may be nil.
	upload *upload
	// bounds covers the keys, with one span per index.
	bounds []keys.Span
	// final holds every put and delete that was still in the lock table at commit. Their holds remain.
	final *partition.Bulk
}

type spilledBulk struct {
	*partition.Bulk
	position uint32
}

type upload struct {
	cancel context.CancelFunc
	done   chan struct{}
	// err is valid once done is closed.
	err error
}

// The methods of spill that only read accept a nil receiver.

func (s *spill) isFinal() bool { return s != nil && s.final != nil }

// isInMemory reports whether some writes of s are not in files yet.
func (s *spill) isInMemory() bool { return s != nil && s.rows.HasBufferedWrites(hlc.Max) }

// overlaps takes a span, or the key span.Start if span.End is nil.
func (s *spill) overlaps(span keys.Span) bool {
	return s != nil && slices.ContainsFunc(s.bounds, func(bound keys.Span) bool {
		return bound.Contains(span.Start) || span.End != nil && bound.Overlaps(span)
	})
}

func (s *spill) listIngests() []*nodestate.Ingest {
	if s == nil {
		return nil
	}
	ingest := &nodestate.Ingest{}
	for _, bulk := range s.bulks {
		ingest.Files = append(ingest.Files, bulk.Files...)
	}
	if s.final != nil {
		ingest.Files = append(ingest.Files, s.final.Files...)
	}
	return []*nodestate.Ingest{ingest}
}

// rollBackTo drops the writes made since savepoint, and reports whether there may have been any.
func (s *spill) rollBackTo(files *partition.Store, savepoint uint32) (hasDropped bool) {
	if s.position < savepoint {
		return false
	}
	if s.upload != nil {
		s.upload.cancel()
	}
	s.rows, s.upload, s.position, s.isBulkInsert, s.retainedBytes = files.NewWriteSet(), nil, 0, false, 0
	s.bulks = slices.DeleteFunc(s.bulks, func(bulk spilledBulk) bool {
		if bulk.position >= savepoint {
			bulk.Finish()
			return true
		}
		s.rows.AddFiles(bulk.Files, hlc.Timestamp(bulk.position)+1)
		s.position = bulk.position
		return false
	})
	return true
}

// add buffers a write of the statement at s.position. A nil value deletes key.
func (s *spill) add(key, value []byte) {
	s.rows.Apply(key, value, hlc.Timestamp(s.position)+1)
	index := slices.IndexFunc(s.bounds, func(bound keys.Span) bool { return keys.GetIndex(bound.Start) == keys.GetIndex(key) })
	if index < 0 {
		s.bounds = append(s.bounds, keys.Span{Start: bytes.Clone(key), End: keys.Next(key)})
	} else if bound := &s.bounds[index]; bytes.Compare(key, bound.End) >= 0 {
		bound.End = append(append(bound.End[:0], key...), 0)
	} else if bytes.Compare(key, bound.Start) < 0 {
		bound.Start = append(bound.Start[:0], key...)
	}
}

func (p *participant) releaseSpill() {
	if p.spill != nil {
		p.spill.rollBackTo(p.engine.Files, 0)
		if p.spill.final != nil {
			p.spill.final.Finish()
		}
		p.spill = nil
		p.engine.spilling = slices.DeleteFunc(p.engine.spilling, func(other *participant) bool { return other == p })
	}
}

func (p *participant) startSpillRead(before uint32) *partition.Read {
	read := p.startRead(row.AllColumns)
	if before != 0 {
		read.Snapshot = hlc.Timestamp(before)
	}
	return read
}

// findOwnWrite returns the effect of the writes to key made before savepoint before, or nil. ok is false
// if blocks are missing.
func (p *participant) findOwnWrite(entry *lockEntry, key []byte, before uint32) (write *pendingWrite, ok bool) {
	if write = p.findHold(entry).getVisibleWrite(before); write != nil || !p.spill.overlaps(keys.Span{Start: key}) {
		return write, true
	}
	value, isWritten, ok := p.spill.rows.Get(p.startSpillRead(before), key)
	if !isWritten {
		return nil, ok
	}
	return newSpilledWrite(value), ok
}

func newSpilledWrite(value []byte) *pendingWrite {
	if value == nil {
		return &pendingWrite{kind: partition.Delete}
	}
	return &pendingWrite{value: value}
}

// findSpilledLock returns what p must wait for because another transaction may have spilled key.
func (p *participant) findSpilledLock(key []byte) blocker {
	for _, other := range p.engine.spilling {
		if other != p && other.spill.overlaps(keys.Span{Start: key}) {
			if _, isWritten, ok := other.spill.rows.Get(p.startSpillRead(0), key); !ok {
				return blocker{isMiss: true}
			} else if isWritten {
				return blocker{other: other}
			}
		}
	}
	return blocker{}
}

// listPinnedSpans returns what a move must not take from a participant with a spill, apart from its locks.
func (p *participant) listPinnedSpans() []keys.Span {
	spans := append(make([]keys.Span, 0, len(p.spill.bounds)+len(p.reads)), p.spill.bounds...)
	for _, tracked := range p.reads {
		spans = append(spans, tracked.span)
	}
	return spans
}

// findSpillReader returns a transaction with a read lock within the bounds of p's files, or nil.
func (p *participant) findSpillReader() *participant {
	if p.spill == nil {
		return nil
	}
	for _, other := range p.engine.active {
		if other != p && (slices.ContainsFunc(other.rangeLocks, func(lock *rangeLock) bool { return p.spill.overlaps(lock.span) }) ||
			slices.ContainsFunc(other.holds, func(h *hold) bool { return h.shared != 0 && p.spill.overlaps(keys.Span{Start: h.entry.key}) })) {
			return other
		}
	}
	return nil
}

// isBulkInsert reports whether the new rows of the statement at position bypass the lock table.
func (p *participant) isBulkInsert(position uint32) bool {
	return p.spill != nil && p.spill.isBulkInsert && p.spill.position == position
}

// startsBulkInsert reports whether the latest writes are new rows of the statement at position and take more than
// bulkInsertBytes. To stay cheap, it looks only once per bulkInsertInterval writes.
func (p *participant) startsBulkInsert(position uint32) bool {
	remainingBytes := min(bulkInsertBytes, p.engine.MaxTransactionBytes/spillDivisor)
	if p.memoryBytes <= remainingBytes || len(p.undo)%bulkInsertInterval != 0 || p.isBulkInsert(position) {
		return false
	}
	for _, h := range slices.Backward(p.undo) {
		if !h.isSpillable(position) || !isNewRow(h.writes[0].kind, h.writes[0].columns) {
			break
		} else if remainingBytes -= h.getSpillableBytes(); remainingBytes < 0 {
			return true
		}
	}
	return false
}

// prepareSpill runs before each write of the statement at position. It moves that statement's earlier writes
// out of the lock table when they are due, and returns false if the buffer must go to files first.
func (p *participant) prepareSpill(position uint32) bool {
	e, grownBytes := p.engine, p.memoryBytes
	if p.spill != nil {
		grownBytes -= p.spill.retainedBytes
	}
	if startsBulkInsert := p.startsBulkInsert(position); startsBulkInsert || grownBytes > min(maxHeldBytes, e.MaxTransactionBytes/spillDivisor) {
		s := p.ensureSpill()
		if s.position != position && s.isInMemory() {
			return false
		}
		s.position, s.isBulkInsert = position, startsBulkInsert || p.isBulkInsert(position)
		p.spillHolds()
	}
	// The buffers and uploads of all participants together stay near MaxTransactionBytes.
	return p.spill == nil || p.spill.rows.GetBufferedBytes() < min(maxBufferBytes, e.MaxTransactionBytes/int64(max(spillDivisor, 3*len(e.spilling))))
}

func (p *participant) ensureSpill() *spill {
	if e := p.engine; p.spill == nil {
		p.spill, e.spilling = &spill{rows: e.Files.NewWriteSet()}, append(e.spilling, p)
	}
	return p.spill
}

// isSpillable reports whether h holds only a put or delete of the statement at position, which can be undone
// only together with the others of that statement.
func (h *hold) isSpillable(position uint32) bool {
	return len(h.writes) == 1 && h.writes[0].isComplete() && h.writes[0].position == position && len(h.counters) == 0
}

func (h *hold) getSpillableBytes() int64 {
	return int64(len(h.entry.key)+len(h.writes[0].value)) + holdOverheadBytes + writeOverheadBytes
}

// spillHolds buffers the puts and deletes of the statement at spill.position, and releases their holds.
func (p *participant) spillHolds() {
	s := p.spill
	p.undo, p.ordered = slices.DeleteFunc(p.undo, func(h *hold) bool { return h.isSpillable(s.position) }), nil
	p.holds = slices.DeleteFunc(p.holds, func(h *hold) bool {
		if !h.isSpillable(s.position) {
			return false
		}
		s.add(h.entry.key, h.writes[0].applyTo(nil))
		p.memoryBytes -= h.getSpillableBytes()
		p.releaseHold(h)
		return true
	})
	s.retainedBytes = p.memoryBytes
}

// markLarge tells every participant, once t has written largeTransactionBytes, that moves must not abort t: that would
// waste much work, and the input of a COPY cannot be read again.
func (t *Txn) markLarge(ctx context.Context) error {
	if t.isLarge || t.writtenBytes < largeTransactionBytes {
		return nil
	}
	t.isLarge = true
	return t.joinNodes(ctx, t.listNodes(func(*remote) bool { return true }))
}

// isNewRow reports whether a write replaces every column and the existence of a row, as an insert does.
func isNewRow(kind partition.Kind, columns row.Mask) bool {
	return kind == partition.Put && columns == row.AllColumns
}

// spillWrites takes the next step toward having the writes of p in files: it waits for the upload, starts
// one, or at commit writes the puts and deletes of the lock table. It may release Engine.mu meanwhile.
func (p *participant) spillWrites(ctx context.Context, op *request) error {
	switch s := p.spill; {
	case s != nil && s.upload != nil:
		return p.waitForUpload(ctx, s.upload)
	case s.isInMemory():
		p.startUpload()
	case op.Kind == Operation_PREPARE || op.Kind == Operation_COMMIT:
		return p.writeFinalBulk(ctx)
	}
	return nil
}

func (p *participant) waitForUpload(ctx context.Context, running *upload) error {
	p.engine.mu.Unlock()
	defer p.engine.mu.Lock()
	select {
	case <-running.done:
		return running.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// startUpload writes the buffer to files in the background. A failed upload stays in spill.upload, so that
// the participant cannot commit.
func (p *participant) startUpload() {
	e, s := p.engine, p.spill
	ctx, cancel := context.WithCancel(e.ctx)
	started, writeFiles := &upload{cancel: cancel, done: make(chan struct{})}, s.rows.FreezeBuffer()
	s.upload = started
	go func() {
		defer close(started.done)
		defer cancel()
		bulk, err := writeFiles(ctx)
		e.mu.Lock()
		defer e.mu.Unlock()
		switch isCurrent := s.upload == started; {
		case isCurrent && err != nil:
			started.err = err
		case isCurrent:
			s.upload, s.bulks = nil, append(s.bulks, spilledBulk{bulk, s.position})
			s.rows.AddFiles(bulk.Files, hlc.Timestamp(s.position)+1)
		case err == nil:
			bulk.Finish()
		}
	}()
}

func (p *participant) writeFinalBulk(ctx context.Context) error {
	e := p.engine
	var rows []kv.Entry
	for _, h := range p.holds {
		if write := h.getVisibleWrite(0); write.isComplete() {
			rows = append(rows, kv.Entry{Key: h.entry.key, Value: write.applyTo(nil)})
		}
	}
	e.mu.Unlock()
	slices.SortFunc(rows, func(a, b kv.Entry) int { return bytes.Compare(a.Key, b.Key) })
	bulk, err := e.Files.WriteBulk(ctx, func(yield func(key, value []byte) bool) {
		for _, entry := range rows {
			if !yield(entry.Key, entry.Value) {
				return
			}
		}
	})
	e.mu.Lock()
	if err != nil {
		return err
	} else if p.hasEnded {
		bulk.Finish()
		return nil
	}
	p.ensureSpill().final = bulk
	return nil
}
