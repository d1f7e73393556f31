package query

import (
	"slices"

	"spate/internal/base/spill"
	"spate/internal/kv"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	// heapCheckPeriod is the number of recorded updates between two checks of the node's free memory.
	heapCheckPeriod = 4096
	// updateOverheadBytes estimates the memory of an update besides its key.
	updateOverheadBytes = 96
	// Updates go to a file once those in memory take table.SpillOptions.ThresholdBytes / updateSpillDivisor.
	updateSpillDivisor = 4
)

// rowChanges maps the key of a row to the savepoint of the last statement that has changed it. The zero value is empty.
type rowChanges struct {
	updates map[string]kv.Savepoint
	undoLog []updateUndo
	// memoryBytes estimates the size of both.
	memoryBytes int64
	// file holds the updates that follow those of undoLog. It may be nil.
	file *changeFile
}

// updateUndo restores an entry of rowChanges.updates. previous is 0 if it was absent.
type updateUndo struct {
	key      string
	previous kv.Savepoint
}

func (u updateUndo) getSize() int64 { return int64(len(u.key) + updateOverheadBytes) }

func (c *rowChanges) isEmpty() bool { return len(c.updates) == 0 && c.file == nil }

// addUpdate records that the statement with the savepoint position has changed the row with key.
func (c *rowChanges) addUpdate(key []byte, position kv.Savepoint, options table.SpillOptions) error {
	if c.isUpdatedSince(key, position) {
		return nil
	}
	if c.file == nil && options.Directories != nil && c.memoryBytes >= options.ThresholdBytes/updateSpillDivisor {
		c.file = &changeFile{pool: options.NewPool()}
	}
	if c.file != nil {
		return c.file.addUpdate(key, position)
	}
	if c.updates == nil {
		c.updates = map[string]kv.Savepoint{}
	}
	entry := updateUndo{key: string(key), previous: c.updates[string(key)]}
	c.undoLog, c.updates[entry.key] = append(c.undoLog, entry), position
	if c.memoryBytes += entry.getSize(); len(c.undoLog)%heapCheckPeriod == 0 {
		return types.CheckHeap(types.LargeValueSize)
	}
	return nil
}

// removeUpdates frees the memory of a key that nobody looks up again. It takes time in proportion to the entries of undoLog since
// the first one of key.
func (c *rowChanges) removeUpdates(key string) {
	if _, found := c.updates[key]; !found {
		return
	}
	delete(c.updates, key)
	first := len(c.undoLog) - 1
	for c.undoLog[first] != (updateUndo{key: key}) {
		first--
	}
	kept := slices.DeleteFunc(c.undoLog[first:], func(entry updateUndo) bool { return entry.key == key })
	c.memoryBytes -= int64(len(c.undoLog)-first-len(kept)) * updateUndo{key: key}.getSize()
	c.undoLog = c.undoLog[:first+len(kept)]
}

func (c *rowChanges) isUpdatedSince(key []byte, savepoint kv.Savepoint) bool {
	return c.updates[string(key)] >= savepoint || c.file != nil && c.file.getSavepoint(key) >= savepoint
}

func (c *rowChanges) rollBackTo(savepoint kv.Savepoint) {
	if c.file != nil {
		if c.file.rollBackTo(savepoint); c.file.undoCount > 0 || c.file.err != nil {
			return
		}
		c.closeFile()
	}
	for index, entry := range slices.Backward(c.undoLog) {
		if c.updates[entry.key] < savepoint {
			return
		}
		c.undoLog, c.updates[entry.key] = c.undoLog[:index], entry.previous
		if c.memoryBytes -= entry.getSize(); entry.previous == 0 {
			delete(c.updates, entry.key)
		}
	}
}

func (c *rowChanges) removeAll() {
	c.closeFile()
	*c = rowChanges{}
}

func (c *rowChanges) closeFile() {
	if f := c.file; f != nil {
		f.updates.Clear(f.pool)
		f.undoLog.Clear(f.pool)
		c.file = nil
	}
}

// changeFile is rowChanges in a temporary file. The garbage collector closes an abandoned one.
type changeFile struct {
	pool    *spill.Pool
	updates spill.Map
	// undoLog holds undoCount entries, each with the previous value of its key.
	undoLog   spill.Array
	undoCount int
	// err is the first failure of the file. It fails every later statement that needs the updates.
	err error
}

// getSavepoint panics with a *sqlerr.Error, which fails the statement, if the file has failed.
func (f *changeFile) getSavepoint(key []byte) kv.Savepoint {
	var savepoint uint32
	if f.err == nil {
		savepoint, f.err = f.updates.GetValue(spill.NewDigest(key))
	}
	if f.err != nil {
		panic(table.NewSpillError(f.err))
	}
	return kv.Savepoint(savepoint)
}

func (f *changeFile) addUpdate(key []byte, position kv.Savepoint) error {
	entry := spill.Entry{Key: spill.NewDigest(key), Value: uint32(position)}
	if entry.Value, f.err = f.updates.SwapValue(f.pool, entry); f.err == nil {
		f.err = f.undoLog.WriteAt(f.pool, entry.Encode(), f.undoCount*spill.EntryBytes)
	}
	if f.undoCount++; f.err != nil {
		return table.NewSpillError(f.err)
	} else if f.undoCount%heapCheckPeriod == 0 && f.pool.IsOverflowing() {
		return types.CheckHeap(types.LargeValueSize)
	}
	return nil
}

func (f *changeFile) rollBackTo(savepoint kv.Savepoint) {
	buffer := make([]byte, spill.EntryBytes)
	for ; f.undoCount > 0 && f.err == nil; f.undoCount-- {
		if f.err = f.undoLog.ReadAt(buffer, (f.undoCount-1)*spill.EntryBytes); f.err != nil {
			return
		}
		entry := spill.DecodeEntry(buffer)
		var current uint32
		if current, f.err = f.updates.GetValue(entry.Key); f.err != nil || kv.Savepoint(current) < savepoint {
			return
		}
		_, f.err = f.updates.SwapValue(f.pool, entry)
	}
}
