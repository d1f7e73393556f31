package participant

import (
	"maps"
	"slices"

	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
)

// A write cannot spill while the lock table has one of an earlier statement under its key. So before the first spill of a statement
// that inserts rows, the deletes of earlier statements go to files, each under its own position. Their locks stay.

// maxEarlierDeleteFiles bounds the files that this adds to a statement.
const maxEarlierDeleteFiles = 8

// findEarlierDeletes returns the position of the next statement before position whose deletes are worth a file. Files ascend by position.
func (p *participant) findEarlierDeletes(position uint32) (earlier uint32, isFound bool) {
	if len(p.undo) == 0 {
		return 0, false
	} else if latest := p.undo[len(p.undo)-1].GetWrite(); latest.Position < position || !isNewRow(latest) {
		return 0, false
	}
	deleteCounts := map[uint32]int{}
	for _, lock := range p.owner.ListLocks() {
		if write := lock.GetFirstDelete(); write != nil && write.Position >= p.spill.position && write.Position < position && !lock.HasReservations() {
			deleteCounts[write.Position]++
		}
	}
	minCount := p.engine.Switches.GetThreshold(tuning.BulkInsertInterval, bulkInsertInterval)
	maps.DeleteFunc(deleteCounts, func(_ uint32, count int) bool { return count < minCount })
	positions := slices.Sorted(maps.Keys(deleteCounts))
	if len(positions) == 0 {
		return 0, false
	}
	return positions[max(0, len(positions)-maxEarlierDeleteFiles)], true
}

// spillEarlierDeletes buffers the deletes of one statement before position, and reports whether there was one. The buffer must be empty.
func (p *participant) spillEarlierDeletes(position uint32) bool {
	earlier, isFound := p.findEarlierDeletes(position)
	if !isFound {
		return false
	}
	p.engine.mu.latchAllShards()
	p.ensureKeyFilter()
	p.spill.position, p.spill.isBulkInsert, p.ordered = earlier, false, nil
	// The first entry of a lock in undo is that of its oldest write.
	p.undo = slices.DeleteFunc(p.undo, func(lock *locktable.Lock) bool {
		write := lock.GetFirstDelete()
		if write == nil || write.Position != earlier || lock.HasReservations() {
			return false
		}
		p.spill.add(lock.GetKey(), write)
		p.memoryBytes -= int64(len(write.Value)) + writeOverheadBytes
		lock.RemoveFirstDelete()
		return true
	})
	return true
}
