package participant

import (
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
)

const (
	// maxLoggedBytes is the size of a write set above which it commits by reference to files, so that it
	// does not delay the node's other records.
	maxLoggedBytes = 4 << 20
	// A statement's new rows leave the lock table once they take bulkInsertBytes there. Its other writes do so
	// only at MaxTransactionBytes / spillDivisor, because the conflicts of files are coarser while they commit.
	// Its locks without a write do so at MaxTransactionBytes / lockSpillDivisor.
	bulkInsertBytes    = 2 << 20
	bulkInsertInterval = 256
	spillDivisor       = 8
	lockSpillDivisor   = 2
	// maxHeldBytes bounds the latter, because a large lock table is slow.
	maxHeldBytes = 8 << 20
	// Besides one for each existing row, absentLockFactor times the locks that fit in MaxTransactionBytes may spill without a write.
	absentLockFactor = 4
	// spill.keyFilter takes MaxTransactionBytes / keyFilterDivisor, and at most bulkInsertBytes.
	keyFilterDivisor = 64
	// maxBufferBytes bounds the writes that one upload takes to files.
	maxBufferBytes = 24 << 20
)

// spill holds the writes and locks of one participant that have left the lock table for sorted files. A key in it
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
	// lockCount counts the calls of addLock.
	lockCount int64
	// upload takes the previous buffer to files while the next one fills, and merge combines some of bulks. Both may be nil.
	upload, merge *upload
	// bounds covers the keys, in ascending order.
	bounds []*spillBound
	// keyFilter holds every key that was ever spilled. It is nil until the first is.
	keyFilter lsm.KeyFilter
	// final holds every put and delete that was still in the lock table at commit. Their locks remain.
	final *lsm.Bulk
}

// The methods of spill that only read accept a nil receiver.

func (s *spill) isFinal() bool { return s != nil && s.final != nil }

// isInMemory reports whether some writes of s are not in files yet.
func (s *spill) isInMemory() bool { return s != nil && s.rows.HasBufferedWrites(hlc.Max) }

// rollBackTo drops the keys that were spilled since savepoint, which must not be above s.position.
func (s *spill) rollBackTo(files *lsm.Store, savepoint uint32) {
	cancelUpload(&s.upload)
	cancelUpload(&s.merge)
	s.position = 0
	s.isBulkInsert = false
	s.retainedBytes = 0
	s.bounds = slices.DeleteFunc(s.bounds, func(bound *spillBound) bool { return bound.firstPosition >= savepoint })
	s.bulks = slices.DeleteFunc(s.bulks, func(bulk spilledBulk) bool {
		if bulk.position >= savepoint {
			bulk.Finish()
			return true
		}
		s.position = bulk.position
		return false
	})
	s.rows = files.NewWriteSet()
	s.rows.ReplaceFiles(s.listBulks)
}

// add buffers a put or delete of the statement at s.position.
func (s *spill) add(key []byte, write *locktable.Write) {
	s.rows.Apply(key, write.ApplyTo(nil), write.Columns, hlc.Timestamp(s.position)+1)
	s.extendBounds(key).columns |= write.Columns
}

// addLock is add for an exclusive lock without a write.
func (s *spill) addLock(key []byte) {
	s.lockCount++
	s.rows.AddLock(key, lsm.UnwrittenLock, hlc.Timestamp(s.position)+1)
	s.extendBounds(key).hasLocks = true
}

// addKeyExclusion follows add or addLock for a key that had locktable.Lock.ExcludesKeys.
func (s *spill) addKeyExclusion(key []byte) {
	s.rows.AddLock(key, lsm.KeyExclusion, hlc.Timestamp(s.position)+1)
	s.findBound(key).excludesKeys = true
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
	if write != nil || !p.spill.mayWriteKey(key, row.AllColumns) {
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

// isBulkInsert reports whether the new rows of the statement at position bypass the lock table.
func (p *participant) isBulkInsert(position uint32) bool {
	return p.spill != nil && p.spill.isBulkInsert && p.spill.position >= position
}

// startsBulkInsert reports whether the latest writes are new rows of the statement at position and take more than
// bulkInsertBytes. To stay cheap, it looks only once per bulkInsertInterval writes.
func (p *participant) startsBulkInsert(position uint32) bool {
	remainingBytes := min(int64(p.engine.Switches.GetThreshold(tuning.BulkInsertBytes, bulkInsertBytes)), p.engine.MaxTransactionBytes/spillDivisor)
	if p.memoryBytes <= remainingBytes || len(p.undo)%p.engine.Switches.GetThreshold(tuning.BulkInsertInterval, bulkInsertInterval) != 0 || p.isBulkInsert(position) {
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
	heldBytesLimit := min(int64(e.Switches.GetThreshold(tuning.HeldBytes, maxHeldBytes)), e.MaxTransactionBytes/spillDivisor)
	if startsBulkInsert := p.startsBulkInsert(position); startsBulkInsert || grownBytes > heldBytesLimit {
		if p.isLatchOnly {
			return false
		}
		s := p.ensureSpill()
		if s.position < position && (s.isInMemory() || p.spillEarlierDeletes(position)) {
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

func (p *participant) ensureKeyFilter() {
	if p.spill.keyFilter == nil {
		p.spill.keyFilter = lsm.NewKeyFilter(min(bulkInsertBytes, p.engine.MaxTransactionBytes/keyFilterDivisor))
	}
}

// isSpillable reports whether lock holds only puts and deletes of the statement at position or of a routine that it has
// called, which can be undone only together with the others of that statement.
func isSpillable(lock *locktable.Lock, position uint32) bool {
	return lock.GetWrite().IsComplete() && (position == 0 || lock.GetWriteBefore(position) == nil) && !lock.HasReservations()
}

func getSpillableBytes(lock *locktable.Lock) int64 {
	return int64(len(lock.GetKey())+len(lock.GetWrite().Value)) + LockOverheadBytes + writeOverheadBytes
}

// isLockTableFull reports whether locks without a write must leave the lock table too. No table's size bounds the locks on absent
// keys, so those eventually stay and reach the transaction's limit.
func (p *participant) isLockTableFull() bool {
	limit := p.engine.MaxTransactionBytes
	return p.memoryBytes > limit/lockSpillDivisor &&
		(p.spill == nil || p.spill.lockCount < p.history.lockedRowCount+absentLockFactor*limit/LockOverheadBytes)
}

// spillLocks buffers the effect on each key of the statement at spill.firstPosition, and releases the locks that the
// statement has taken. An earlier lock stays, because it must survive a rollback of the statement.
func (p *participant) spillLocks() {
	s, includesUnwritten := p.spill, p.isLockTableFull()
	p.ensureKeyFilter()
	isPinned := map[string]bool{}
	for _, key := range p.pinnedKeys {
		isPinned[string(key)] = true
	}
	p.undo = slices.DeleteFunc(p.undo, func(lock *locktable.Lock) bool { return isSpillable(lock, s.firstPosition) })
	p.ordered = nil
	p.engine.locks.ReleaseKeys(&p.owner, func(lock *locktable.Lock) bool {
		isReleased := lock.IsExclusiveSince(s.firstPosition) && !isPinned[string(lock.GetKey())]
		switch {
		case isSpillable(lock, s.firstPosition):
			s.add(lock.GetKey(), lock.GetWrite())
		case keys.GetIndex(lock.GetKey()) < keys.FirstUserID: // it guards more than its key, so validation cannot replace it
			return false
		case includesUnwritten && isReleased && lock.GetWriteCount() == 0 && !lock.HasReservations():
			s.addLock(lock.GetKey())
		default:
			return false
		}
		if isReleased && lock.ExcludesKeys() && lock.GetWrittenColumns()&row.Existence == 0 { // a change of the row's existence excludes as much
			s.addKeyExclusion(lock.GetKey())
		}
		for ; lock.GetWriteCount() > 0; lock.PopWrite() {
			p.memoryBytes -= int64(len(lock.GetWrite().Value)) + writeOverheadBytes
		}
		if isReleased {
			p.memoryBytes -= int64(len(lock.GetKey())) + LockOverheadBytes
		}
		return isReleased
	})
	s.retainedBytes = p.memoryBytes
}

// isNewRow reports whether a write replaces every column and the existence of a row, as an insert does.
func isNewRow(write *locktable.Write) bool {
	return write.Kind == lsm.Put && write.Columns == row.AllColumns
}
