package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/txn/catalog"
	"spate/internal/txn/wire"
)

// schemaChangeState concerns the transaction's own schema change, and those for which it waits.
type schemaChangeState struct {
	// locks lists the locks of the catalog that the transaction holds.
	locks []catalogLock
	// awaited lists the objects of WaitForHolders.
	awaited []kv.ObjectID
	// waitStart is the time of the first WaitForOpenWriters.
	waitStart hlc.Timestamp
	// needsOutcome is set once an undecided schema change may have been acknowledged.
	needsOutcome bool
	// requestID is the transaction's key in DB.undeliveredRequests.
	requestID string
}

type catalogLock struct {
	entry uint64
	mode  kv.ReadMode
}

var errCatalogNotLocked = errors.New("a catalog change requires LockCatalog")

func (t *Txn) refreshCatalog(ctx context.Context) error {
	t.recheckCatalogResults(ctx)
	op := t.newRequest(wire.Operation_READ_CATALOG)
	op.AcceptsPreviousCatalog = !t.catalog.IsLocking && !t.schemaChanges.needsOutcome && !t.options.Deferrable
	result, err := t.runAt(ctx, t.db.Node, op)
	if err != nil {
		return err
	}
	target := result.AdvanceTo
	if coordinator := uint64(result.Count); coordinator != 0 {
		if err := t.verifyUnacknowledged(ctx, coordinator); err != nil {
			return err
		}
	}
	return t.advanceSnapshot(ctx, target)
}

// GetCatalog implements kv.Txn.
func (t *Txn) GetCatalog() *kv.Catalog {
	return t.catalog.GetCatalog()
}

// GetCatalogBefore implements kv.Txn.
func (t *Txn) GetCatalogBefore(savepoint kv.Savepoint) *kv.Catalog {
	return t.catalog.GetCatalogBefore(savepoint)
}

// RequireLatestCatalog implements kv.Txn.
func (t *Txn) RequireLatestCatalog() { t.catalog.NeedsLatest = true }

// UseCatalog implements kv.Txn.
func (t *Txn) UseCatalog(objects []kv.ObjectID) { t.catalog.AddObjects(objects, t.position, false) }

// CompleteStatements implements kv.Txn.
func (t *Txn) CompleteStatements(isStreaming bool) {
	t.catalog.CompleteStatements(isStreaming)
}

// LockCatalog implements kv.Txn.
func (t *Txn) LockCatalog(ctx context.Context) error {
	return t.lockCatalogEntry(ctx, catalogLock{catalog.LockEntryID, kv.Exclusive})
}

// LockCatalogShared implements kv.Txn.
func (t *Txn) LockCatalogShared(ctx context.Context) error {
	return t.lockCatalogEntry(ctx, catalogLock{catalog.LockEntryID, kv.Shared})
}

// HasSharedCatalogLock implements kv.Txn.
func (t *Txn) HasSharedCatalogLock() bool {
	return slices.Contains(t.schemaChanges.locks, catalogLock{catalog.LockEntryID, kv.Shared})
}

// LockDatabaseCatalog implements kv.Txn.
func (t *Txn) LockDatabaseCatalog(ctx context.Context, database kv.ObjectID) error {
	return t.lockCatalogEntry(ctx, catalogLock{catalog.DatabaseLockBase + uint64(database), kv.Exclusive})
}

func (t *Txn) lockCatalogEntry(ctx context.Context, lock catalogLock) error {
	if slices.Contains(t.schemaChanges.locks, lock) {
		return nil
	}
	if _, err := t.Get(ctx, catalog.EncodeKey(lock.entry), kv.ReadOptions{Mode: lock.mode}); err != nil {
		return err
	}
	t.catalog.IsLocking = true
	err := t.refreshCatalog(ctx)
	if err == nil {
		t.schemaChanges.locks = append(t.schemaChanges.locks, lock)
	}
	return err
}

// WriteCatalog implements kv.Txn.
func (t *Txn) WriteCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.writeCatalogEntry(ctx, &wire.CatalogChange{Entry: uint64(object), Data: data})
}

// ExtendCatalog implements kv.Txn.
func (t *Txn) ExtendCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.writeCatalogEntry(ctx, &wire.CatalogChange{Entry: uint64(object), Data: data, IsAdditive: true})
}

// AnnotateCatalog implements kv.Txn.
func (t *Txn) AnnotateCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.writeCatalogEntry(ctx, &wire.CatalogChange{Entry: uint64(object), Data: data, IsAdditive: true, IsAnnotation: true})
}

// DropIndex implements kv.Txn.
func (t *Txn) DropIndex(ctx context.Context, index keys.IndexID) error {
	return t.writeCatalogEntry(ctx, &wire.CatalogChange{Entry: catalog.DroppedIndexBase + uint64(index), Data: []byte{}})
}

// writeCatalogEntry retains change, with a copy of its data.
func (t *Txn) writeCatalogEntry(ctx context.Context, change *wire.CatalogChange) error {
	if len(t.schemaChanges.locks) == 0 {
		return errCatalogNotLocked
	}
	growth := t.catalog.GetGrowth(change, t.position)
	if err := t.ReserveMemory(max(0, growth)); err != nil {
		return err
	}
	change.Data, change.IsDeleted = bytes.Clone(change.Data), change.Data == nil
	if err := t.Write(ctx, []kv.Mutation{{Key: catalog.EncodeKey(change.Entry), Value: change.Data}}); err != nil {
		_ = t.ReserveMemory(-max(0, growth))
		return err
	}
	t.catalog.AddChange(change, t.position)
	return t.ReserveMemory(min(0, growth))
}

// acquireJoinLock keeps other schema changes from committing, if the transaction has changed the catalog.
func (t *Txn) acquireJoinLock(ctx context.Context) (err error) {
	if len(t.catalog.Changes) > 0 {
		_, err = t.Get(ctx, catalog.EncodeKey(catalog.JoinLockEntryID), kv.ReadOptions{Mode: kv.Exclusive})
	}
	return err
}

// announceCatalogChanges makes every node a participant if the transaction changed the catalog. The list
// is read while JoinLockEntryID is locked, so a node that registers later loads the result instead.
func (t *Txn) announceCatalogChanges(ctx context.Context) error {
	if len(t.catalog.Changes) == 0 {
		return nil
	} else if err := t.mergeDroppedIndexes(ctx); err != nil {
		return err
	}
	op, err := newAnnouncement(t.catalog.ListNetChanges())
	if err != nil {
		return err
	}
	return t.runOnAllNodes(ctx, op)
}

// maxAnnouncementBytes leaves room for the other parts of a message.
const maxAnnouncementBytes = rpc.MaxMessageBytes - 12<<20

// newAnnouncement refuses changes that no message can hold, because a failure to send them looks like an unavailable node.
func newAnnouncement(changes []*wire.CatalogChange) (*wire.Operation, error) {
	op := &wire.Operation{Kind: wire.Operation_CHANGE_CATALOG, CatalogChanges: changes}
	if op.SizeVT() > maxAnnouncementBytes {
		return nil, &kv.LimitError{Name: "the size of the changed definitions of a transaction", Limit: maxAnnouncementBytes}
	}
	return op, nil
}

// LoadCatalog reads the stored catalog. The node must have registered. Transactions wait until it succeeds.
func (db *DB) LoadCatalog(ctx context.Context) error {
	t, err := db.beginTransaction(ctx, kv.Options{}, false)
	if err != nil {
		return err
	}
	defer t.Rollback()
	if _, err := t.Get(ctx, catalog.EncodeKey(catalog.JoinLockEntryID), kv.ReadOptions{Mode: kv.Shared}); err != nil {
		return err
	}
	var entries []kv.Entry
	scan := &kv.ScanRequest{Span: keys.Span{Start: catalog.EncodeKey(0), End: catalog.EncodeKey(catalog.LockEntryID)}}
	scan.Mode = kv.Shared
	for !scan.Span.IsEmpty() {
		mergedCount := max(0, len(entries)-1)
		entries, err = t.Scan(ctx, scan, entries)
		if err != nil {
			return err
		}
		merged, _ := catalog.MergeDroppedEntries(entries[mergedCount:])
		entries = entries[:mergedCount+len(merged)]
	}
	if err := t.Commit(ctx, kv.RequestRecord{}); err != nil {
		return err
	}
	return db.participants.InstallCatalog(entries, t.snapshot)
}

// hasReadCatalogUnderLock is true if the previous holder of a lock may have changed the schema without changing a row that would
// advance the snapshot.
func (t *Txn) hasReadCatalogUnderLock() bool {
	unconfirmed := t.catalog.Used[t.catalog.ConfirmedCount:]
	return t.hasLocks && t.round == nil && catalog.UsesAny(unconfirmed, catalog.IsWholeCatalog) || t.lockEpoch.number > 0 && len(unconfirmed) > 0
}
