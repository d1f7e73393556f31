package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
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
	rows  *lsm.WriteSet
	bulks []spilledBulk
	// position is that of the statement whose writes are in the buffer of rows, or in upload.
	position uint32
	// firstPosition is the lowest of the writes that the latest spillLocks took. The savepoints above it were released.
	firstPosition uint32
	// isBulkInsert is set if the new rows of that statement bypass the lock table.
	isBulkInsert bool
	// retainedBytes is the participant's memory after the latest spillLocks.
	retainedBytes int64
	// upload takes the previous buffer to files while the next one fills. It may be nil.
	upload *upload
	// bounds covers the keys, with one span per index and shard, in ascending order.
	bounds []keys.Span
	// boundPrefixes has the index and the shard of each of bounds.
	boundPrefixes []uint64
	// final holds every put and delete that was still in the lock table at commit. Their locks remain.
	final *lsm.Bulk
}

type spilledBulk struct {
	*lsm.Bulk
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
	if s == nil {
		return false
	} else if span.End != nil {
		return slices.ContainsFunc(s.bounds, span.Overlaps)
	}
	index, isFound := s.findBound(span.Start)
	return isFound && s.bounds[index].Contains(span.Start)
}

func (s *spill) findBound(key []byte) (index int, isFound bool) {
	return slices.BinarySearch(s.boundPrefixes, binary.BigEndian.Uint64(key))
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
func (s *spill) rollBackTo(files *lsm.Store, savepoint uint32) (hasDropped bool) {
	if s.position < savepoint {
		return false
	}
	if s.upload != nil {
		s.upload.cancel()
	}
	s.rows = files.NewWriteSet()
	s.upload = nil
	s.position = 0
	s.isBulkInsert = false
	s.retainedBytes = 0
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
	index, isFound := s.findBound(key)
	if !isFound {
		s.boundPrefixes = slices.Insert(s.boundPrefixes, index, binary.BigEndian.Uint64(key))
		s.bounds = slices.Insert(s.bounds, index, keys.Span{Start: bytes.Clone(key), End: keys.Next(key)})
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
		p.engine.mu.latchAllShards()
		p.engine.spilling = slices.DeleteFunc(p.engine.spilling, func(other *participant) bool { return other == p })
	}
}

func (p *participant) startSpillRead(before uint32) *lsm.Read {
	read := p.startRead(row.AllColumns)
	if before != 0 {
		read.Snapshot = hlc.Timestamp(before)
	}
	return read
}

// findOwnWrite returns the effect of the writes to key made before savepoint before, or nil. ok is false
// if blocks are missing.
func (p *participant) findOwnWrite(entry *locktable.Entry, key []byte, before uint32) (write *locktable.Write, ok bool) {
	write = p.owner.FindLock(entry).GetWriteBefore(before)
	if write != nil || !p.spill.overlaps(keys.Span{Start: key}) {
		return write, true
	}
	value, isWritten, ok := p.spill.rows.Get(p.startSpillRead(before), key)
	if !isWritten {
		return nil, ok
	}
	return newSpilledWrite(value), ok
}

func newSpilledWrite(value []byte) *locktable.Write {
	if value == nil {
		return &locktable.Write{Kind: lsm.Delete}
	}
	return &locktable.Write{Value: value}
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

// findPreparedSpill returns a transaction that was prepared at or below through and may have spilled a key of span, or nil.
func (e *Engine) findPreparedSpill(span keys.Span, through hlc.Timestamp) *participant {
	for _, other := range e.spilling {
		if other.isPrepared() && other.proposal <= through && other.spill.overlaps(span) {
			return other
		}
	}
	return nil
}

// listPinnedSpans returns what a move must not take from a participant with a spill, apart from its locks.
func (p *participant) listPinnedSpans() []keys.Span {
	spans := append(make([]keys.Span, 0, len(p.spill.bounds)+len(p.reads)), p.spill.bounds...)
	for _, tracked := range p.reads {
		spans = append(spans, tracked.Span)
	}
	return spans
}

// findSpillReader returns a transaction with a read lock within the bounds of p's files, or nil.
func (p *participant) findSpillReader() *participant {
	if p.spill == nil {
		return nil
	}
	isRead := func(lock *locktable.Lock) bool {
		return lock.GetSharedColumns() != 0 && p.spill.overlaps(keys.Span{Start: lock.GetKey()})
	}
	for _, other := range p.engine.listActive() {
		if other != p && (other.owner.HasRangeLock(p.spill.overlaps) || slices.ContainsFunc(other.owner.ListLocks(), isRead)) {
			return other
		}
	}
	return nil
}

// isBulkInsert reports whether the new rows of the statement at position bypass the lock table.
func (p *participant) isBulkInsert(position uint32) bool {
	return p.spill != nil && p.spill.isBulkInsert && p.spill.position >= position
}

// startsBulkInsert reports whether the latest writes are new rows of the statement at position and take more than
// bulkInsertBytes. To stay cheap, it looks only once per bulkInsertInterval writes.
func (p *participant) startsBulkInsert(position uint32) bool {
	remainingBytes := min(bulkInsertBytes, p.engine.MaxTransactionBytes/spillDivisor)
	if p.memoryBytes <= remainingBytes || len(p.undo)%bulkInsertInterval != 0 || p.isBulkInsert(position) {
		return false
	}
	for _, lock := range slices.Backward(p.undo) {
		if !isSpillable(lock, position) || !isNewRow(lock.GetWrite()) {
			break
		}
		remainingBytes -= getSpillableBytes(lock)
		if remainingBytes < 0 {
			return true
		}
	}
	return false
}

// prepareSpill runs before each write of the statement at position. It moves that statement's earlier writes
// out of the lock table when they are due, and returns false if the buffer must go to files first.
func (p *participant) prepareSpill(position uint32) bool {
	e, grownBytes := p.engine, p.memoryBytes
	if p.spill != nil && p.spill.firstPosition <= position { // A nested statement has left its caller's writes.
		grownBytes -= p.spill.retainedBytes
	}
	if startsBulkInsert := p.startsBulkInsert(position); startsBulkInsert || grownBytes > min(maxHeldBytes, e.MaxTransactionBytes/spillDivisor) {
		if p.isLatchOnly {
			return false
		}
		s := p.ensureSpill()
		if s.position < position && s.isInMemory() {
			return false
		}
		s.isBulkInsert = startsBulkInsert || p.isBulkInsert(position)
		s.firstPosition, s.position = position, max(s.position, position) // A later write needs no lower timestamp.
		p.spillLocks()
	}
	// The buffers and uploads of all participants together stay near MaxTransactionBytes.
	return p.spill == nil || p.spill.rows.GetBufferedBytes() < min(maxBufferBytes, e.MaxTransactionBytes/int64(max(spillDivisor, 3*len(e.spilling))))
}

func (p *participant) ensureSpill() *spill {
	if e := p.engine; p.spill == nil {
		e.mu.latchAllShards()
		p.spill = &spill{rows: e.Files.NewWriteSet()}
		e.spilling = append(e.spilling, p)
	}
	return p.spill
}

// isSpillable reports whether lock holds only a put or delete of the statement at position or of a routine that it has
// called, which can be undone only together with the others of that statement.
func isSpillable(lock *locktable.Lock, position uint32) bool {
	return lock.GetWriteCount() == 1 && lock.GetWrite().IsComplete() && lock.GetWrite().Position >= position && !lock.HasReservations()
}

func getSpillableBytes(lock *locktable.Lock) int64 {
	return int64(len(lock.GetKey())+len(lock.GetWrite().Value)) + lockOverheadBytes + writeOverheadBytes
}

// spillLocks buffers the puts and deletes of the statement at spill.firstPosition, and releases their locks.
func (p *participant) spillLocks() {
	s := p.spill
	p.undo = slices.DeleteFunc(p.undo, func(lock *locktable.Lock) bool { return isSpillable(lock, s.firstPosition) })
	p.ordered = nil
	p.engine.locks.ReleaseKeys(&p.owner, func(lock *locktable.Lock) bool {
		if !isSpillable(lock, s.firstPosition) {
			return false
		}
		s.add(lock.GetKey(), lock.GetWrite().ApplyTo(nil))
		p.memoryBytes -= getSpillableBytes(lock)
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
func isNewRow(write *locktable.Write) bool {
	return write.Kind == lsm.Put && write.Columns == row.AllColumns
}

// spillWrites takes the next step toward having the writes of p in files: it waits for the upload, starts
// one, or at commit writes the puts and deletes of the lock table. It may release the central mutex meanwhile.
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
	defer p.engine.mu.LockCentral()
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
		e.mu.LockCentral()
		defer e.mu.Unlock()
		switch isCurrent := s.upload == started; {
		case isCurrent && err != nil:
			started.err = err
		case isCurrent:
			s.upload = nil
			s.bulks = append(s.bulks, spilledBulk{bulk, s.position})
			s.rows.AddFiles(bulk.Files, hlc.Timestamp(s.position)+1)
		case err == nil:
			bulk.Finish()
		}
	}()
}

func (p *participant) writeFinalBulk(ctx context.Context) error {
	e := p.engine
	var rows []kv.Entry
	for _, lock := range p.owner.ListLocks() {
		if write := lock.GetWrite(); write.IsComplete() {
			rows = append(rows, kv.Entry{Key: lock.GetKey(), Value: write.ApplyTo(nil)})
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
	e.mu.LockCentral()
	if err != nil {
		return err
	} else if p.hasEnded() {
		bulk.Finish()
		return nil
	}
	p.ensureSpill().final = bulk
	return nil
}
