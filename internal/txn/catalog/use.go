package catalog

import (
	"context"
	"slices"
	"sync/atomic"

	"spate/internal/base/collect"
	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// UsedObjects is one declared dependency.
type UsedObjects struct {
	IDs      []kv.ObjectID
	Position uint32
	// Stamp is Use.stamp at the first use, or that of the latest catalog that IsUnchanged has accepted.
	Stamp hlc.Timestamp
	// IsResult is set by UseCatalogResult, and so is IsUnchanged unless the transaction keeps no further check.
	IsResult    bool
	IsUnchanged func(context.Context, *kv.Catalog) bool
	// ChangeCount is the number of Use.Changes that a result with IsUnchanged has seen, or -1 if some of them are undone.
	ChangeCount int
}

// Use is a transaction's view of the catalog.
type Use struct {
	Committed *kv.Catalog
	// lastCommit produced committed.
	lastCommit *catalogCommit
	// Stamp is a timestamp at which committed was current.
	Stamp      hlc.Timestamp
	Used       []UsedObjects
	usedBuffer [1]UsedObjects
	// The first ConfirmedCount entries of used preceded a Confirm, and the first CompletedCount also CompleteStatements.
	ConfirmedCount, CompletedCount int
	// ConfirmedWrites is used as of the last Confirm after a write. The engine's mutex guards it.
	ConfirmedWrites []UsedObjects
	// IsLocking is set by LockCatalog, and NeedsLatest from RequireLatestCatalog until the next Confirm.
	IsLocking, NeedsLatest bool
	Changes                []*wire.CatalogChange
	// ResultCount counts the entries with IsUnchanged that used has had.
	ResultCount int
	// HasResults is set by UseCatalogResult. IsCommitting is set by validateCatalogResults.
	HasResults, IsCommitting bool
	// IsStreaming is the argument of the last CompleteStatements.
	IsStreaming bool
	// Held lists the objects of HoldCatalog.
	Held atomic.Pointer[[]kv.ObjectID]
	// positions holds the savepoint position of each change; changed caches committed plus changes.
	positions []uint32
	changed   *kv.Catalog
	// lastIndexes maps an entry to the index of its last change, unless a rollback has removed a later one.
	lastIndexes map[uint64]int
	// The first seenCount changes belong to a result, so no later one replaces them.
	seenCount int
}

// RollBackTo undoes the changes made since savepoint, and with discardsUse also the dependencies. It returns the size of the changes.
func (u *Use) RollBackTo(savepoint uint32, discardsUse bool) (byteCount int64) {
	if count, _ := slices.BinarySearch(u.positions, savepoint); count < len(u.Changes) {
		for _, change := range u.Changes[count:] {
			byteCount += getChangeSize(change)
			delete(u.lastIndexes, change.Entry)
		}
		u.Changes = slices.Delete(u.Changes, count, len(u.Changes))
		u.positions = u.positions[:count]
		u.changed, u.seenCount = nil, min(u.seenCount, count)
		for index := range u.Used {
			if u.Used[index].ChangeCount > count {
				u.Used[index].ChangeCount = -1
			}
		}
	}
	for discardsUse && len(u.Used) > 0 && u.Used[len(u.Used)-1].Position >= savepoint {
		u.Used = u.Used[:len(u.Used)-1]
	}
	u.ConfirmedCount = min(u.ConfirmedCount, len(u.Used))
	u.CompletedCount = min(u.CompletedCount, len(u.Used))
	return byteCount
}

// UsesAny reports whether an object of uses matches.
func UsesAny(uses []UsedObjects, matches func(kv.ObjectID) bool) bool {
	return slices.ContainsFunc(uses, func(used UsedObjects) bool { return slices.ContainsFunc(used.IDs, matches) })
}

// IsOutdated reports whether a schema change that committed at or below through affects u.
func (u *Use) IsOutdated(catalog *State, through hlc.Timestamp) bool {
	if !UsesAny(u.Used, func(id kv.ObjectID) bool { return catalog.HasChangedSince(id, u.Stamp) }) {
		return false
	}
	for applied := u.lastCommit.next; applied != nil; applied = applied.next {
		if applied.timestamp <= through && u.IsAffectedBy(applied.changes, applied.timestamp) {
			return true
		}
	}
	return false
}

// IsAffectedBy takes hlc.Max as the commit timestamp of undecided changes.
func (u *Use) IsAffectedBy(changes []*wire.CatalogChange, commit hlc.Timestamp) bool {
	return slices.ContainsFunc(changes, func(change *wire.CatalogChange) bool {
		if change.IsAnnotation && u.IsStreaming {
			return false
		}
		for index, used := range u.Used {
			isExempt := change.IsAdditive && index < u.CompletedCount && (!used.IsResult || !u.IsCommitting) ||
				used.IsUnchanged != nil && used.Stamp >= commit
			if !isExempt && slices.ContainsFunc(used.IDs, func(id kv.ObjectID) bool { return change.Entry == uint64(id) }) {
				return true
			}
		}
		return false
	})
}

// GetCatalog is kv.Txn.GetCatalog.
func (u *Use) GetCatalog() *kv.Catalog {
	if len(u.Changes) == 0 {
		return u.Committed
	}
	if u.changed == nil {
		u.changed = u.ApplyFirstChanges(u.Committed, len(u.Changes))
	}
	return u.changed
}

// GetCatalogBefore is kv.Txn.GetCatalogBefore.
func (u *Use) GetCatalogBefore(savepoint kv.Savepoint) *kv.Catalog {
	count, _ := slices.BinarySearch(u.positions, uint32(savepoint))
	if count == len(u.Changes) {
		return u.GetCatalog()
	}
	return u.ApplyFirstChanges(u.Committed, count)
}

// AddObjects records a dependency on objects at the savepoint position. It retains objects.
func (u *Use) AddObjects(objects []kv.ObjectID, position uint32, isResult bool) {
	if len(objects) == 0 {
		return
	}
	if u.Used == nil {
		u.Used = u.usedBuffer[:0]
	}
	if containsUse(u.Used[u.ConfirmedCount:], objects, isResult) {
		return
	}
	if len(u.Used) == len(u.usedBuffer) {
		u.Used = slices.Grow(u.Used, 7)
	}
	u.Used = append(u.Used, UsedObjects{objects, position, u.Stamp, isResult, nil, 0})
}

// AddResult records a dependency that isUnchanged can check against a later catalog. It retains objects.
func (u *Use) AddResult(objects []kv.ObjectID, position uint32, isUnchanged func(context.Context, *kv.Catalog) bool) {
	u.ResultCount, u.seenCount = u.ResultCount+1, len(u.Changes)
	u.Used = append(u.Used, UsedObjects{objects, position, u.Stamp, true, isUnchanged, u.seenCount})
}

// ApplyFirstChanges returns committed with the first count changes of the transaction.
func (u *Use) ApplyFirstChanges(committed *kv.Catalog, count int) *kv.Catalog {
	if count == 0 {
		return committed
	}
	changed := applyCatalogChanges(committed, u.Changes[:count])
	changed.Uncommitted = true
	return changed
}

// CompleteStatements is kv.Txn.CompleteStatements.
func (u *Use) CompleteStatements(isStreaming bool) {
	u.IsStreaming = isStreaming
	completed := u.Used[:u.CompletedCount]
	for _, used := range u.Used[u.CompletedCount:u.ConfirmedCount] {
		if !containsUse(completed, used.IDs, used.IsResult) {
			completed = append(completed, used)
		}
	}
	u.Used = slices.Delete(u.Used, len(completed), u.ConfirmedCount)
	u.ConfirmedCount = len(completed)
	u.CompletedCount = len(completed)
}

// containsUse keeps a loop from growing the list.
func containsUse(uses []UsedObjects, objects []kv.ObjectID, isResult bool) bool {
	for _, used := range slices.Backward(uses) {
		if used.IsUnchanged == nil && (used.IsResult || !isResult) && slices.Equal(used.IDs, objects) {
			return true
		}
	}
	return false
}

// AdvanceTo moves u to the version of state, which was current at stamp.
func (u *Use) AdvanceTo(state *State, stamp hlc.Timestamp) {
	u.lastCommit, u.Stamp = state.lastCommit, stamp
	if u.Committed != state.current {
		u.Committed, u.changed = state.current, nil
	}
}

// changeOverheadBytes estimates the memory of a change without its data.
const changeOverheadBytes = 200

func getChangeSize(change *wire.CatalogChange) int64 {
	return int64(changeOverheadBytes + len(change.Data))
}

// mergeChanges returns a change that has the result of later, and fails every dependency that either of the two fails.
func mergeChanges(earlier, later *wire.CatalogChange) *wire.CatalogChange {
	return &wire.CatalogChange{
		Entry: later.Entry, Data: later.Data, IsDeleted: later.IsDeleted,
		IsAdditive: earlier.IsAdditive && later.IsAdditive, IsAnnotation: earlier.IsAnnotation && later.IsAnnotation,
	}
}

// findSuperseded returns the index of the last change of entry, if no savepoint in use lies between that and position.
func (u *Use) findSuperseded(entry uint64, position uint32) (index int, exists bool) {
	index, exists = u.lastIndexes[entry]
	return index, exists && index >= u.seenCount && u.positions[index] >= position
}

// GetGrowth returns the bytes by which AddChange would grow the changes. It can be negative.
func (u *Use) GetGrowth(change *wire.CatalogChange, position uint32) int64 {
	if index, exists := u.findSuperseded(change.Entry, position); exists {
		return getChangeSize(change) - getChangeSize(u.Changes[index])
	}
	return getChangeSize(change)
}

// AddChange records a change of the transaction at the savepoint position.
func (u *Use) AddChange(change *wire.CatalogChange, position uint32) {
	u.changed = nil
	if index, exists := u.findSuperseded(change.Entry, position); exists {
		u.Changes[index] = mergeChanges(u.Changes[index], change)
		return
	}
	collect.SetEntry(&u.lastIndexes, change.Entry, len(u.Changes))
	u.Changes = append(u.Changes, change)
	u.positions = append(u.positions, position)
}

// ListNetChanges returns one change for each entry of u.Changes.
func (u *Use) ListNetChanges() []*wire.CatalogChange {
	var merged Use
	for _, change := range u.Changes {
		merged.AddChange(change, 0)
	}
	return merged.Changes
}

// ConfirmUses follows the validation of u in a Confirm.
func (u *Use) ConfirmUses(isWriter bool) {
	u.ConfirmedCount = len(u.Used)
	u.NeedsLatest = false
	if isWriter {
		u.ConfirmedWrites = append(u.ConfirmedWrites[:0], u.Used...)
	}
}

// ListHeld returns the objects of kv.Txn.HoldCatalog. It needs no lock.
func (u *Use) ListHeld() []kv.ObjectID {
	if held := u.Held.Load(); held != nil {
		return *held
	}
	return nil
}
