// Package catalog holds a node's copy of the catalog, and what a transaction has used of it. It does no I/O and takes no lock.
package catalog

import (
	"bytes"
	fmt "fmt"
	"maps"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

// The catalog is stored in keys.CatalogIndex and copied in the memory of every node. A transaction reads
// its coordinator's copy; a schema change has every live node as a participant and writes all copies. So
// schema changes serialize with other transactions by the ordinary rules.
//
// An entry is an object ID, a range of dropped indexes, or a lock.
const (
	DroppedIndexBase = 1 << 32
	// LockEntryID is held by each schema change from its first change: exclusively if that concerns all databases.
	LockEntryID = 1 << 33
	// JoinLockEntryID orders schema changes and joining nodes. A schema change holds it only while it commits.
	JoinLockEntryID = LockEntryID + 1
	// DatabaseLockBase plus the object ID of a database orders the changes of its objects. It is locked before LockEntryID.
	DatabaseLockBase = JoinLockEntryID + 1
)

// EncodeKey returns the stored key of entry.
func EncodeKey(entry uint64) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, keys.CatalogIndex, keys.SystemGroup), int64(entry))
}

// State is a node's copy of the catalog.
type State struct {
	current  *kv.Catalog
	IsLoaded bool
	// changedAt holds the commit timestamp of each object that changed while this node was live, and after forgottenThrough.
	changedAt        map[kv.ObjectID]hlc.Timestamp
	forgottenThrough hlc.Timestamp
	Dropped          DroppedIndexes
	// lastCommit produced current, at timestamp LastChange.
	lastCommit *catalogCommit
	LastChange hlc.Timestamp
}

// catalogCommit is a schema change that this node has applied. Only transactions that began before it refer to it.
type catalogCommit struct {
	timestamp hlc.Timestamp
	// changes have no data.
	changes []*wire.CatalogChange
	next    *catalogCommit
}

// NewState returns a catalog that is not loaded.
func NewState() State {
	return State{current: &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}, changedAt: map[kv.ObjectID]hlc.Timestamp{}, lastCommit: &catalogCommit{}}
}

// GetCurrent returns the latest version.
func (c *State) GetCurrent() *kv.Catalog { return c.current }

func applyCatalogChanges(base *kv.Catalog, changes []*wire.CatalogChange) *kv.Catalog {
	objects := maps.Clone(base.Objects)
	for _, change := range changes {
		switch {
		case change.Entry >= DroppedIndexBase:
		case change.IsDeleted:
			delete(objects, kv.ObjectID(change.Entry))
		default:
			objects[kv.ObjectID(change.Entry)] = change.Data
		}
	}
	return &kv.Catalog{Objects: objects}
}

// ApplyChanges installs a committed schema change.
func (c *State) ApplyChanges(changes []*wire.CatalogChange, commit hlc.Timestamp) {
	c.current = applyCatalogChanges(c.current, changes)
	c.LastChange = max(c.LastChange, commit)
	applied := &catalogCommit{timestamp: commit}
	var dropped []droppedRange
	for _, change := range changes {
		if change.Entry >= DroppedIndexBase {
			dropped = append(dropped, droppedRange{change.Entry, change.Entry + 1, commit})
			continue
		}
		c.changedAt[kv.ObjectID(change.Entry)] = commit
		applied.changes = append(applied.changes, &wire.CatalogChange{Entry: change.Entry, IsAdditive: change.IsAdditive, IsAnnotation: change.IsAnnotation})
	}
	c.lastCommit.next = applied
	c.lastCommit = applied
	if dropped != nil {
		c.Dropped = c.Dropped.mergeRanges(dropped, 0)
	}
}

// HasChangedSince reports whether a change of the object with id may have committed after stamp.
func (c *State) HasChangedSince(id kv.ObjectID, stamp hlc.Timestamp) bool {
	return max(c.changedAt[id], c.forgottenThrough) > stamp
}

// minForgottenCount spares a small catalog the work of ForgetChanges.
const minForgottenCount = 4096

// ForgetChanges frees the timestamps up to through once most belong to dropped objects. For an earlier stamp, every object then
// counts as changed, so through should not exceed the start of any open transaction.
func (c *State) ForgetChanges(through hlc.Timestamp) {
	through = min(through, c.LastChange)
	if c.IsLoaded && through > c.forgottenThrough && len(c.changedAt) > 2*len(c.current.Objects)+minForgottenCount {
		c.forgottenThrough = through
		maps.DeleteFunc(c.changedAt, func(_ kv.ObjectID, commit hlc.Timestamp) bool { return commit <= through })
	}
}

// IsWholeCatalog reports whether id is kv.WholeCatalog or its equivalent for a database.
func IsWholeCatalog(id kv.ObjectID) bool { return id >= 3<<30 }

// HasUsedEarlierVersion reports whether one of uses has a version of a matching object that is not the latest.
func (c *State) HasUsedEarlierVersion(uses []UsedObjects, matches func(kv.ObjectID) bool) bool {
	return slices.ContainsFunc(uses, func(used UsedObjects) bool {
		return slices.ContainsFunc(used.IDs, func(id kv.ObjectID) bool { return matches(id) && c.HasChangedSince(id, used.Stamp) })
	})
}

// LoadEntries adds the stored entries, which were read at snapshot.
func (c *State) LoadEntries(entries []kv.Entry, snapshot hlc.Timestamp) error {
	// A change that was applied here while the load ran, and committed after it, takes precedence.
	objects := maps.Clone(c.current.Objects)
	maps.DeleteFunc(objects, func(id kv.ObjectID, _ []byte) bool { return c.changedAt[id] <= snapshot })
	var dropped []droppedRange
	for _, entry := range entries {
		element, _, ok := keys.DecodeElement(entry.Key[keys.PrefixLength:])
		if !ok {
			return fmt.Errorf("catalog key %x has no entry ID", entry.Key)
		}
		if start, end, isDropped := DecodeDroppedRange(entry); isDropped {
			dropped = append(dropped, droppedRange{start, end, snapshot})
		} else if id := kv.ObjectID(element.Integer); c.changedAt[id] <= snapshot {
			objects[id] = bytes.Clone(entry.Value)
		}
	}
	c.current, c.Dropped = &kv.Catalog{Objects: objects}, c.Dropped.mergeRanges(dropped, 0)
	c.IsLoaded = true
	return nil
}
