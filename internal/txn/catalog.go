package txn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// The catalog is stored in keys.CatalogIndex and copied in the memory of every node. A transaction reads
// its coordinator's copy; a schema change has every live node as a participant and writes all copies. So
// schema changes serialize with other transactions by the ordinary rules.
//
// An entry is an object ID, a dropped index, or one of two locks.
const (
	droppedIndexBase = 1 << 32
	// lockEntryID orders schema changes. Each holds it from its first change.
	lockEntryID = 1 << 33
	// joinLockEntryID orders schema changes and joining nodes. A schema change holds it only while it commits.
	joinLockEntryID = lockEntryID + 1
)

var errCatalogNotLocked = errors.New("a catalog change requires LockCatalog")

func encodeCatalogKey(entry uint64) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, keys.CatalogIndex, keys.SystemGroup), int64(entry))
}

// catalogState is a node's copy of the catalog.
type catalogState struct {
	current  *kv.Catalog
	isLoaded bool
	// changedAt holds the commit timestamp of each entry that changed while this node was live, and an upper
	// bound for the indexes dropped before.
	changedAt map[uint64]hlc.Timestamp
	// lastCommit produced current, at timestamp lastChange.
	lastCommit *catalogCommit
	lastChange hlc.Timestamp
	// writer has announced changes and not yet ended.
	writer *participant
}

// catalogCommit is a schema change that this node has applied. Only transactions that began before it refer to it.
type catalogCommit struct {
	timestamp hlc.Timestamp
	// changes have no data.
	changes []*CatalogChange
	next    *catalogCommit
}

func newCatalogState() catalogState {
	return catalogState{current: &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}, changedAt: map[uint64]hlc.Timestamp{}, lastCommit: &catalogCommit{}}
}

// isCurrent reports whether current holds every schema change that can have been acknowledged.
func (c *catalogState) isCurrent() bool {
	return c.isLoaded && (c.writer == nil || c.writer.proposal == 0)
}

func applyCatalogChanges(base *kv.Catalog, changes []*CatalogChange) *kv.Catalog {
	objects := maps.Clone(base.Objects)
	for _, change := range changes {
		switch {
		case change.Entry >= droppedIndexBase:
		case change.IsDeleted:
			delete(objects, kv.ObjectID(change.Entry))
		default:
			objects[kv.ObjectID(change.Entry)] = change.Data
		}
	}
	return &kv.Catalog{Objects: objects}
}

func (c *catalogState) apply(changes []*CatalogChange, commit hlc.Timestamp) {
	c.current = applyCatalogChanges(c.current, changes)
	c.lastChange = max(c.lastChange, commit)
	applied := &catalogCommit{timestamp: commit}
	for _, change := range changes {
		c.changedAt[change.Entry] = commit
		applied.changes = append(applied.changes, &CatalogChange{Entry: change.Entry, IsAdditive: change.IsAdditive, IsAnnotation: change.IsAnnotation})
	}
	c.lastCommit.next = applied
	c.lastCommit = applied
}

type usedObjects struct {
	ids      []kv.ObjectID
	position uint32
	// stamp is catalogUse.stamp at the first use, or that of the latest catalog that isUnchanged has accepted.
	stamp hlc.Timestamp
	// isResult is set by UseCatalogResult, and so is isUnchanged unless the transaction keeps no further check.
	isResult    bool
	isUnchanged func(context.Context, *kv.Catalog) bool
}

// catalogUse is a transaction's view of the catalog.
type catalogUse struct {
	committed *kv.Catalog
	// lastCommit produced committed.
	lastCommit *catalogCommit
	// stamp is a timestamp at which committed was current.
	stamp      hlc.Timestamp
	used       []usedObjects
	usedBuffer [1]usedObjects
	// The first confirmedCount entries of used preceded a Confirm, and the first completedCount also CompleteStatements.
	confirmedCount, completedCount int
	// confirmedWrites is used as of the last Confirm after a write. The engine's mutex guards it.
	confirmedWrites []usedObjects
	// isLocking is set before isLocked, and needsLatest from RequireLatestCatalog until the next Confirm.
	isLocking, isLocked, needsLatest bool
	changes                          []*CatalogChange
	// resultCount counts the entries with isUnchanged that used has had.
	resultCount int
	// hasResults is set by UseCatalogResult. isCommitting is set by validateCatalogResults.
	hasResults, isCommitting bool
	// isStreaming is the argument of the last CompleteStatements.
	isStreaming bool
	// held lists the objects of HoldCatalog, and awaited those of WaitForHolders.
	held    atomic.Pointer[[]kv.ObjectID]
	awaited []kv.ObjectID
	// waitStart is the time of the first WaitForOpenWriters.
	waitStart hlc.Timestamp
	// positions holds the savepoint position of each change; changed caches committed plus changes.
	positions []uint32
	changed   *kv.Catalog
	// needsOutcome is set once an undecided schema change may have been acknowledged.
	needsOutcome bool
	// requestID is the transaction's key in Engine.undeliveredRequests.
	requestID string
}

func (u *catalogUse) rollBackTo(savepoint uint32, discardsUse bool) {
	if count, _ := slices.BinarySearch(u.positions, savepoint); count < len(u.changes) {
		u.changes = u.changes[:count]
		u.positions = u.positions[:count]
		u.changed = nil
	}
	for discardsUse && len(u.used) > 0 && u.used[len(u.used)-1].position >= savepoint {
		u.used = u.used[:len(u.used)-1]
	}
	u.confirmedCount = min(u.confirmedCount, len(u.used))
	u.completedCount = min(u.completedCount, len(u.used))
}

func usesAny(uses []usedObjects, matches func(kv.ObjectID) bool) bool {
	return slices.ContainsFunc(uses, func(used usedObjects) bool { return slices.ContainsFunc(used.ids, matches) })
}

func isWholeCatalog(id kv.ObjectID) bool { return id >= 3<<30 }

// isOutdated reports whether a schema change that committed at or below through affects u.
func (u *catalogUse) isOutdated(catalog *catalogState, through hlc.Timestamp) bool {
	if !usesAny(u.used, func(id kv.ObjectID) bool { return catalog.changedAt[uint64(id)] > u.stamp }) {
		return false
	}
	for applied := u.lastCommit.next; applied != nil; applied = applied.next {
		if applied.timestamp <= through && u.isAffectedBy(applied.changes, applied.timestamp) {
			return true
		}
	}
	return false
}

// hasUsedEarlierVersion reports whether one of uses has a version of a matching object that is not the latest.
func (c *catalogState) hasUsedEarlierVersion(uses []usedObjects, matches func(kv.ObjectID) bool) bool {
	return slices.ContainsFunc(uses, func(used usedObjects) bool {
		return slices.ContainsFunc(used.ids, func(id kv.ObjectID) bool { return matches(id) && used.stamp < c.changedAt[uint64(id)] })
	})
}

// isAffectedBy takes hlc.Max as the commit timestamp of undecided changes.
func (u *catalogUse) isAffectedBy(changes []*CatalogChange, commit hlc.Timestamp) bool {
	return slices.ContainsFunc(changes, func(change *CatalogChange) bool {
		if change.IsAnnotation && u.isStreaming {
			return false
		}
		for index, used := range u.used {
			isExempt := change.IsAdditive && index < u.completedCount && (!used.isResult || !u.isCommitting) ||
				used.isUnchanged != nil && used.stamp >= commit
			if !isExempt && slices.ContainsFunc(used.ids, func(id kv.ObjectID) bool { return change.Entry == uint64(id) }) {
				return true
			}
		}
		return false
	})
}

// validateCatalog is validate for the catalog objects that the transaction uses.
func (p *participant) validateCatalog(through hlc.Timestamp, result *Result) blocker {
	catalog := &p.engine.catalog
	if p.txn == nil || through <= p.txn.catalog.stamp {
		return blocker{}
	}
	use := &p.txn.catalog
	if catalog.lastChange > use.stamp && use.isOutdated(catalog, through) {
		return result.fail(errSchemaChanged)
	}
	writer := catalog.writer
	if writer != nil && writer != p && (through == hlc.Max || writer.proposal != 0) && use.isAffectedBy(writer.catalogChanges, hlc.Max) {
		return blocker{other: writer}
	}
	return blocker{}
}

// confirmCatalog runs when every write so far is at its owner. A write that may follow an additive change must be
// repeated. One that precedes it is recorded for WaitForEarlierWriters.
func (p *participant) confirmCatalog(result *Result) blocker {
	if p.txn == nil {
		return blocker{}
	}
	t, use := p.txn, &p.txn.catalog
	isWriter := t.statistics.HasWrites || use.needsLatest
	// The previous holder of a lock may have changed the schema without changing a row that would advance the snapshot.
	hasReadUnderLock := t.hasLocks && t.round == nil && usesAny(use.used[use.confirmedCount:], isWholeCatalog) ||
		t.lockEpoch.number > 0 && len(use.used) > use.confirmedCount
	through := p.snapshot
	if isWriter || hasReadUnderLock {
		through = hlc.Max - 1
	}
	next := p.validateCatalog(through, result)
	if next.isZero() && result.Status == Result_OK {
		use.confirmedCount = len(use.used)
		use.needsLatest = false
		if isWriter {
			use.confirmedWrites = append(use.confirmedWrites[:0], use.used...)
		}
	}
	return next
}

// announceCatalogChanges stops dependent transactions from committing, and waits for the prepared ones,
// whose commit timestamps could otherwise follow the schema change.
func (p *participant) announceCatalogChanges(changes []*CatalogChange, result *Result) blocker {
	e := p.engine
	if len(changes) == 1 && changes[0].IsWait {
		return p.runCatalogWait(changes[0], result)
	}
	if writer := e.catalog.writer; writer != nil && writer != p {
		return blocker{other: writer}
	}
	e.mu.latchAllShards()
	e.catalog.writer = p
	e.catalogUnchangedSince.Store(hlc.Max)
	p.catalogChanges = changes
	for _, other := range e.listActive() {
		if other.isPrepared() && other.txn != nil && other.txn.catalog.isAffectedBy(changes, hlc.Max) {
			return blocker{other: other}
		}
	}
	return blocker{}
}

// readCatalog moves the transaction to the node's latest catalog. If that lacks an undecided change, result.Count is
// its coordinator.
func (p *participant) readCatalog(result *Result) blocker {
	catalog, now := &p.engine.catalog, p.engine.Clock.Now()
	if !catalog.isLoaded {
		return blocker{isStall: true}
	}
	stamp := now
	result.AdvanceTo, result.Count = now, 0
	if writer := catalog.writer; !catalog.isCurrent() {
		if !p.txn.mayUsePreviousCatalog(writer) {
			return blocker{other: writer}
		}
		stamp, result.Count = writer.proposal-1, int64(writer.id.Coordinator)
	}
	use := &p.txn.catalog
	if use.isLocking && catalog.hasUsedEarlierVersion(use.used, isWholeCatalog) {
		return result.fail(errSchemaChanged)
	}
	if next := p.validateCatalog(now, result); !next.isZero() {
		return next
	}
	if result.Status == Result_OK {
		use.lastCommit = catalog.lastCommit
		p.observedStamp = max(p.observedStamp, catalog.lastChange)
		use.stamp = stamp
		if use.committed != catalog.current {
			use.committed = catalog.current
			use.changed = nil
		}
	}
	return blocker{}
}

func (t *Txn) refreshCatalog(ctx context.Context) error {
	t.recheckCatalogResults(ctx)
	result, err := t.runAt(ctx, t.engine.Node, t.newRequest(Operation_READ_CATALOG))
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
	use := &t.catalog
	if len(use.changes) == 0 {
		return use.committed
	}
	if use.changed == nil {
		use.changed = applyCatalogChanges(use.committed, use.changes)
		use.changed.Uncommitted = true
	}
	return use.changed
}

// GetCatalogBefore implements kv.Txn.
func (t *Txn) GetCatalogBefore(savepoint kv.Savepoint) *kv.Catalog {
	use := &t.catalog
	count, _ := slices.BinarySearch(use.positions, uint32(savepoint))
	switch count {
	case len(use.changes):
		return t.GetCatalog()
	case 0:
		return use.committed
	}
	earlier := applyCatalogChanges(use.committed, use.changes[:count])
	earlier.Uncommitted = true
	return earlier
}

// RequireLatestCatalog implements kv.Txn.
func (t *Txn) RequireLatestCatalog() { t.catalog.needsLatest = true }

// UseCatalog implements kv.Txn.
func (t *Txn) UseCatalog(objects []kv.ObjectID) { t.addCatalogUse(objects, false) }

func (t *Txn) addCatalogUse(objects []kv.ObjectID, isResult bool) {
	use := &t.catalog
	if len(objects) == 0 {
		return
	}
	if use.used == nil {
		use.used = use.usedBuffer[:0]
	}
	if containsUse(use.used[use.confirmedCount:], objects, isResult) {
		return
	}
	if len(use.used) == len(use.usedBuffer) {
		use.used = slices.Grow(use.used, 7)
	}
	use.used = append(use.used, usedObjects{objects, t.position, use.stamp, isResult, nil})
}

// CompleteStatements implements kv.Txn.
func (t *Txn) CompleteStatements(isStreaming bool) {
	use := &t.catalog
	use.isStreaming = isStreaming
	completed := use.used[:use.completedCount]
	for _, used := range use.used[use.completedCount:use.confirmedCount] {
		if !containsUse(completed, used.ids, used.isResult) {
			completed = append(completed, used)
		}
	}
	use.used = slices.Delete(use.used, len(completed), use.confirmedCount)
	use.confirmedCount = len(completed)
	use.completedCount = len(completed)
}

// containsUse keeps a loop from growing the list.
func containsUse(uses []usedObjects, objects []kv.ObjectID, isResult bool) bool {
	for _, used := range slices.Backward(uses) {
		if used.isUnchanged == nil && (used.isResult || !isResult) && slices.Equal(used.ids, objects) {
			return true
		}
	}
	return false
}

// LockCatalog implements kv.Txn.
func (t *Txn) LockCatalog(ctx context.Context) error {
	if t.catalog.isLocked {
		return nil
	}
	if _, err := t.Get(ctx, encodeCatalogKey(lockEntryID), kv.ReadOptions{Mode: kv.Exclusive}); err != nil {
		return err
	}
	t.catalog.isLocking = true
	err := t.refreshCatalog(ctx)
	t.catalog.isLocked = err == nil
	return err
}

// WriteCatalog implements kv.Txn.
func (t *Txn) WriteCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.writeCatalogEntry(ctx, uint64(object), bytes.Clone(data))
}

// ExtendCatalog implements kv.Txn.
func (t *Txn) ExtendCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	if err := t.WriteCatalog(ctx, object, data); err != nil {
		return err
	}
	t.catalog.changes[len(t.catalog.changes)-1].IsAdditive = true
	return nil
}

// AnnotateCatalog implements kv.Txn.
func (t *Txn) AnnotateCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	if err := t.ExtendCatalog(ctx, object, data); err != nil {
		return err
	}
	t.catalog.changes[len(t.catalog.changes)-1].IsAnnotation = true
	return nil
}

// DropIndex implements kv.Txn.
func (t *Txn) DropIndex(ctx context.Context, index keys.IndexID) error {
	return t.writeCatalogEntry(ctx, droppedIndexBase+uint64(index), []byte{})
}

func (t *Txn) writeCatalogEntry(ctx context.Context, entry uint64, data []byte) error {
	use := &t.catalog
	if !use.isLocked {
		return errCatalogNotLocked
	}
	if err := t.Write(ctx, []kv.Mutation{{Key: encodeCatalogKey(entry), Value: data}}); err != nil {
		return err
	}
	use.changes = append(use.changes, &CatalogChange{Entry: entry, Data: data, IsDeleted: data == nil})
	use.positions = append(use.positions, t.position)
	use.changed = nil
	return nil
}

// announceCatalogChanges makes every node a participant if the transaction changed the catalog. The list
// is read while joinLockEntryID is locked, so a node that registers later loads the result instead.
func (t *Txn) announceCatalogChanges(ctx context.Context) error {
	if len(t.catalog.changes) == 0 {
		return nil
	}
	if _, err := t.Get(ctx, encodeCatalogKey(joinLockEntryID), kv.ReadOptions{Mode: kv.Exclusive}); err != nil {
		return err
	}
	return t.runOnAllNodes(ctx, &Operation{Kind: Operation_CHANGE_CATALOG, CatalogChanges: t.catalog.changes})
}

// LoadCatalog reads the stored catalog. The node must have registered. Transactions wait until it succeeds.
func (e *Engine) LoadCatalog(ctx context.Context) error {
	t, err := e.beginTransaction(ctx, kv.Options{}, false)
	if err != nil {
		return err
	}
	defer t.Rollback()
	if _, err := t.Get(ctx, encodeCatalogKey(joinLockEntryID), kv.ReadOptions{Mode: kv.Shared}); err != nil {
		return err
	}
	var entries []kv.Entry
	scan := &kv.ScanRequest{Span: keys.Span{Start: encodeCatalogKey(0), End: encodeCatalogKey(lockEntryID)}}
	scan.Mode = kv.Shared
	for !scan.Span.IsEmpty() {
		entries, err = t.Scan(ctx, scan, entries)
		if err != nil {
			return err
		}
	}
	if err := t.Commit(ctx, kv.RequestRecord{}); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	// A change that was applied here while the load ran, and committed after it, takes precedence.
	catalog, objects := &e.catalog, maps.Clone(e.catalog.current.Objects)
	maps.DeleteFunc(objects, func(id kv.ObjectID, _ []byte) bool { return catalog.changedAt[uint64(id)] <= t.snapshot })
	for _, entry := range entries {
		element, _, ok := keys.DecodeElement(entry.Key[keys.PrefixLength:])
		if !ok {
			return fmt.Errorf("catalog key %x has no entry ID", entry.Key)
		}
		if id := uint64(element.Integer); id >= droppedIndexBase {
			catalog.changedAt[id] = max(catalog.changedAt[id], t.snapshot)
		} else if catalog.changedAt[id] <= t.snapshot {
			objects[kv.ObjectID(id)] = bytes.Clone(entry.Value)
		}
	}
	catalog.current = &kv.Catalog{Objects: objects}
	catalog.isLoaded = true
	e.wakeStalled()
	return nil
}
