// Package kvtest is an in-memory kv.DB for tests of the layers above it, and for package schemacheck.
//
// It is serializable by the simplest means: readers use a snapshot, and one transaction at a time may
// lock or write. Each index of keys.SystemGroup has a lock of its own, so that sequence transactions can run
// during a user's. Rows have no locks, so wait policy Skip skips nothing.
package kvtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

type tree = btree.Map[string, []byte]

// DB implements kv.DB.
type DB struct {
	mutex   sync.Mutex
	catalog *kv.Catalog
	// domains holds the user keys, and then the system keys by index.
	domains [keys.FirstUserID]domain
	// procedures maps keys.IndexID to kv.Procedure.
	procedures sync.Map
}

type domain struct {
	writer  chan struct{}
	rows    *tree
	version int
}

// New returns an empty database.
func New() *DB {
	db := &DB{catalog: &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}}
	for index := range db.domains {
		db.domains[index] = domain{writer: make(chan struct{}, 1), rows: &tree{}}
	}
	return db
}

// CountKeys returns the number of committed keys outside keys.SystemGroup.
func (db *DB) CountKeys() int {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return db.domains[0].rows.Len()
}

// Begin implements kv.DB.
func (db *DB) Begin(_ context.Context, options kv.Options) (kv.Txn, error) {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	return &transaction{db: db, options: options, catalog: db.catalog, baseCatalog: db.catalog}, nil
}

// DeclareChild implements kv.DB. There is no deadlock detection.
func (*DB) DeclareChild(kv.Txn) {}

// DeclareWaiters implements kv.DB.
func (*DB) DeclareWaiters(uint64, [][]byte) (stop func()) { return func() {} }

// RegisterProcedure implements kv.DB.
func (db *DB) RegisterProcedure(index keys.IndexID, procedure kv.Procedure) {
	db.procedures.Store(index, procedure)
}

// CallOwner implements kv.DB.
func (db *DB) CallOwner(ctx context.Context, key []byte, arguments []int64) ([]int64, error) {
	procedure, _ := db.procedures.Load(keys.GetIndex(key))
	return procedure.(kv.Procedure)(ctx, arguments)
}

// CallAllNodes implements kv.DB.
func (db *DB) CallAllNodes(ctx context.Context, index keys.IndexID, arguments []int64) error {
	_, err := db.CallOwner(ctx, keys.AppendPrefix(nil, index, keys.SystemGroup), arguments)
	return err
}

type transaction struct {
	db                   *DB
	options              kv.Options
	views                [keys.FirstUserID]view
	catalog, baseCatalog *kv.Catalog
	usedObjects          []kv.ObjectID
	// undo has one record per change and savepoint; savepoint n is the state before undo[n-1].
	undo []undoRecord
	// history lists the indexes in undo of the changes to each key.
	history map[string][]int
	// firstRead is the savepoint at which the first read happened, or 0.
	firstRead   kv.Savepoint
	lockTimeout time.Duration
	anchorRoute []byte
	isFinished  bool
}

// view is a private copy of a domain.
type view struct {
	rows     *tree
	version  int
	isLocked bool
}

// undoRecord holds the previous row of key, or the previous catalog, or an index to drop at commit.
type undoRecord struct {
	// isSavepoint marks a record without a change, which makes the next savepoint greater.
	isSavepoint bool
	key         string
	value       []byte
	catalog     *kv.Catalog
	dropped     keys.IndexID
}

var errFinished = errors.New("kvtest: transaction has ended")

func getDomain(key []byte) int {
	if len(key) >= keys.PrefixLength && keys.GroupID(binary.BigEndian.Uint32(keys.GetRoute(key))) == keys.SystemGroup {
		return int(min(max(keys.GetIndex(key), 1), keys.FirstUserID-1))
	}
	return 0
}

// openView returns the rows of a domain, after taking its lock if needsLock.
func (t *transaction) openView(ctx context.Context, domainIndex int, needsLock bool, wait kv.WaitPolicy) (*tree, error) {
	if t.isFinished {
		return nil, errFinished
	}
	shared, private := &t.db.domains[domainIndex], &t.views[domainIndex]
	if needsLock && !private.isLocked {
		if err := t.acquireLock(ctx, shared.writer, wait); err != nil {
			return nil, err
		}
		private.isLocked = true
	}
	t.db.mutex.Lock()
	defer t.db.mutex.Unlock()
	switch {
	case private.rows == nil:
		private.rows, private.version = shared.rows.Copy(), shared.version
	case !needsLock:
		return private.rows, ctx.Err()
	case private.version != shared.version:
		return nil, &kv.RetryError{Cause: kv.Conflict, Detail: "rows changed after the snapshot"}
	}
	return private.rows, errors.Join(t.validateCatalog(), ctx.Err())
}

func (t *transaction) acquireLock(ctx context.Context, lock chan struct{}, wait kv.WaitPolicy) error {
	select {
	case lock <- struct{}{}:
		return nil
	default:
		if wait == kv.NoWait {
			return kv.ErrLockUnavailable
		}
	}
	var timeout <-chan time.Time
	if t.lockTimeout > 0 {
		timeout = time.After(t.lockTimeout)
	}
	select {
	case lock <- struct{}{}:
		return nil
	case <-timeout:
		return kv.ErrLockUnavailable
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *transaction) validateCatalog() error {
	if t.baseCatalog == t.db.catalog {
		return nil
	}
	for _, id := range t.usedObjects {
		if !bytes.Equal(t.baseCatalog.Objects[id], t.db.catalog.Objects[id]) {
			return &kv.RetryError{Cause: kv.SchemaChange, Detail: "a catalog object changed"}
		}
	}
	return nil
}

func (t *transaction) openForRead(ctx context.Context, key []byte, options kv.ReadOptions) (*tree, error) {
	if t.firstRead == 0 {
		t.firstRead = t.CreateSavepoint()
	}
	if t.anchorRoute == nil {
		t.anchorRoute = bytes.Clone(keys.GetRoute(key))
	}
	return t.openView(ctx, getDomain(key), options.Mode != kv.Snapshot || t.options.LockReads, options.Wait)
}

// getVisible returns the row at key without the changes since options.Before, reduced to
// options.Columns so that a caller that reads other columns fails its test. A deleted key is nil in rows.
func (t *transaction) getVisible(key string, value []byte, options kv.ReadOptions) []byte {
	if changes := t.history[key]; options.Before != 0 {
		if first, _ := slices.BinarySearch(changes, int(options.Before)-1); first < len(changes) {
			value = t.undo[changes[first]].value
		}
	}
	if value == nil || options.Columns|options.UnusedColumns == 0 || options.Mode == kv.Exclusive {
		return value
	}
	reduced := []byte{}
	for len(value) > 0 {
		field, rest := row.DecodeField(value)
		if cmp.Or(options.Columns, row.AllColumns)&^options.UnusedColumns&row.GetMask(field.Column) != 0 {
			reduced = append(reduced, value[:len(value)-len(rest)]...)
		}
		value = rest
	}
	return reduced
}

func (t *transaction) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	rows, err := t.openForRead(ctx, key, options)
	if err != nil {
		return nil, err
	}
	value, _ := rows.Get(string(key))
	return t.getVisible(string(key), value, options), nil
}

func (t *transaction) GetBatch(ctx context.Context, batch [][]byte, options kv.ReadOptions) (values [][]byte, err error) {
	values = make([][]byte, len(batch))
	for index, key := range batch {
		if values[index], err = t.Get(ctx, key, options); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// scanBatchSize is small, so that tests exercise the continuation of scans.
const scanBatchSize = 100

func (t *transaction) Scan(ctx context.Context, request *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	if request.Mode == kv.Exclusive && request.Wait != kv.Skip {
		return entries, errors.New("kvtest: a Scan in mode Exclusive requires wait policy Skip")
	}
	rows, err := t.openForRead(ctx, request.Span.Start, request.ReadOptions)
	if err != nil {
		return entries, err
	}
	span, remaining := request.Span, scanBatchSize
	if request.Limit > 0 {
		remaining = request.Limit
	}
	request.Span = keys.Span{}
	visit := func(text string, value []byte) bool {
		key := []byte(text)
		if !span.Contains(key) {
			return request.Reverse && bytes.Equal(key, span.End)
		}
		if !kv.MatchesKey(key, request.KeyConditions) {
			return true
		}
		if whole := t.getVisible(text, value, kv.ReadOptions{Before: request.Before}); whole == nil || !row.Matches(whole, request.Conditions) {
			return true
		}
		if request.CountOnly {
			request.Count++
			return true
		}
		entries = append(entries, kv.Entry{Key: key, Value: t.getVisible(text, value, request.ReadOptions)})
		if remaining--; remaining == 0 && request.Reverse {
			request.Span = keys.Span{Start: span.Start, End: key}
		} else if remaining == 0 {
			request.Span = keys.Span{Start: keys.Next(key), End: span.End}
		}
		return remaining > 0
	}
	if request.Reverse {
		rows.Descend(string(span.End), visit)
	} else {
		rows.Ascend(string(span.Start), visit)
	}
	return entries, nil
}

func (t *transaction) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	return ScanSequentially(ctx, t, request, reduction, visit)
}

// ScanSequentially implements kv.Txn.ScanParallel with t.Scan.
func ScanSequentially(ctx context.Context, t kv.Reader, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	for !request.Span.IsEmpty() {
		entries, err := t.Scan(ctx, request, nil)
		if err != nil {
			return err
		}
		if err := visit(reduceEntries(entries, reduction)); err != nil {
			return err
		}
	}
	return nil
}

func reduceEntries(entries []kv.Entry, reduction *kv.Reduction) (groups []kv.Entry) {
	if reduction == nil {
		return entries
	}
	reducer := kv.Reducer{Reduction: reduction}
	for _, entry := range entries {
		reducer.Add(entry.Key, entry.Value)
	}
	for key, value := range reducer.ListGroups {
		groups = append(groups, kv.Entry{Key: key, Value: value})
	}
	return groups
}

func (t *transaction) ScanBatch(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, spans []keys.Span) ([][]kv.Entry, error) {
	batches := make([][]kv.Entry, len(spans))
	for index, span := range spans {
		if span.IsEmpty() {
			continue
		}
		request.Span = span
		entries, err := t.Scan(ctx, request, nil)
		if err != nil {
			return nil, err
		}
		batches[index], spans[index] = reduceEntries(entries, reduction), request.Span
	}
	return batches, nil
}

func (t *transaction) Claim(ctx context.Context, request *kv.ScanRequest, candidates [][]byte, entries []kv.Entry) ([]kv.Entry, int, error) {
	examinedCount, limit := 0, cmp.Or(request.Limit, len(candidates))
	for ; examinedCount < len(candidates) && limit > 0; examinedCount++ {
		value, err := t.Get(ctx, candidates[examinedCount], request.ReadOptions)
		if err != nil {
			return entries, examinedCount, err
		} else if value != nil && row.Matches(value, request.Conditions) {
			entries = append(entries, kv.Entry{Key: candidates[examinedCount], Value: value})
			limit--
		}
	}
	return entries, examinedCount, nil
}

// Unlock does nothing, because rows have no locks.
func (*transaction) Unlock(context.Context, [][]byte) error { return nil }

// Prefetch does nothing, because all rows are in memory.
func (*transaction) Prefetch([][]byte) {}

func (t *transaction) Write(ctx context.Context, mutations []kv.Mutation) error {
	for index, mutation := range mutations {
		rows, err := t.openForRead(ctx, mutation.Key, kv.ReadOptions{Mode: kv.Exclusive})
		if err != nil {
			return err
		}
		key := string(mutation.Key)
		previous, _ := rows.Get(key)
		if mutation.MustNotExist && previous != nil {
			return &kv.KeyExistsError{Index: index}
		}
		if t.history == nil {
			t.history = map[string][]int{}
		}
		t.history[key] = append(t.history[key], len(t.undo))
		t.undo = append(t.undo, undoRecord{key: key, value: previous})
		rows.Set(key, bytes.Clone(mutation.Value))
	}
	return nil
}

func (t *transaction) Add(ctx context.Context, key []byte, deltas []kv.Delta, constraints ...kv.Constraint) (kv.AddResult, error) {
	value, err := t.Get(ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
	if value == nil {
		return kv.NotMatched, err
	}
	var amounts, orders []byte
	result := kv.Applied
	for _, kind := range []kv.ConstraintKind{kv.Precondition, kv.Condition, kv.Bound} {
		switch isTrue, isKnown := evaluateConstraints(value, kind, constraints); {
		case !isKnown, !isTrue && kind == kv.Precondition:
			return kv.NeedsLock, nil
		case !isTrue && kind == kv.Condition:
			return kv.NotMatched, nil
		case !isTrue:
			result = kv.NeedsLock
		}
	}
	for _, delta := range deltas {
		if delta.Field != nil {
			amounts, orders = append(amounts, delta.Field...), row.AppendOrder(orders, delta.Column, 0, 0)
			continue
		}
		field := row.FindField(value, delta.Column)
		sum := field.Integer + delta.Amount
		switch {
		case field.Kind != row.Integer, field.Integer > 1<<60, field.Integer < -1<<60:
			return kv.NeedsLock, nil
		case field.Integer < delta.Condition.Min || field.Integer > delta.Condition.Max:
			return kv.NotMatched, nil
		case sum < delta.Bounds.Min || sum > delta.Bounds.Max || (sum < field.Integer) != (delta.Amount < 0):
			result = kv.NeedsLock
		}
		amounts = row.AppendInteger(amounts, delta.Column, delta.Amount)
	}
	if result != kv.Applied {
		return result, nil
	}
	if orders != nil {
		amounts = row.AppendBytes(amounts, row.OrderColumn, orders)
	}
	return result, t.Write(ctx, []kv.Mutation{{Key: key, Value: row.AppendSum([]byte{}, value, amounts)}})
}

// evaluateConstraints evaluates those of kind on the row value. isKnown is false if a term is no integer below 2^56.
func evaluateConstraints(value []byte, kind kv.ConstraintKind, constraints []kv.Constraint) (isTrue, isKnown bool) {
	for _, constraint := range constraints {
		var sum int64
		for _, term := range constraint.Terms {
			field := row.FindField(value, term.Column)
			if product := float64(field.Integer) * float64(term.Factor); field.Kind != row.Integer || max(product, -product) >= 1<<56 {
				return false, false
			}
			sum += field.Integer * term.Factor
		}
		if constraint.Kind == kind && (sum < constraint.Sum.Min || sum > constraint.Sum.Max) {
			return false, true
		}
	}
	return true, true
}

func (t *transaction) CreateSavepoint() kv.Savepoint {
	t.undo = append(t.undo, undoRecord{isSavepoint: true})
	return kv.Savepoint(len(t.undo))
}

func (t *transaction) GetSavepoint() kv.Savepoint { return kv.Savepoint(len(t.undo) + 1) }

func (t *transaction) hasWrites() bool {
	return slices.ContainsFunc(t.undo, func(record undoRecord) bool { return !record.isSavepoint })
}

func (t *transaction) ReleaseSavepoints(kv.Savepoint) {}

func (t *transaction) RollbackTo(_ context.Context, savepoint kv.Savepoint) error {
	for len(t.undo) > int(savepoint) || len(t.undo) == int(savepoint) && !t.undo[savepoint-1].isSavepoint {
		record := t.undo[len(t.undo)-1]
		t.undo = t.undo[:len(t.undo)-1]
		if record.catalog != nil {
			t.catalog = record.catalog
		} else if record.key != "" {
			t.views[getDomain([]byte(record.key))].rows.Set(record.key, record.value)
			t.history[record.key] = t.history[record.key][:len(t.history[record.key])-1]
		}
	}
	return nil
}

// RollbackAndUnlock keeps the locks, which cover more than rows.
func (t *transaction) RollbackAndUnlock(ctx context.Context, savepoint kv.Savepoint) error {
	return t.RollbackTo(ctx, savepoint)
}

// RestartFrom cannot tell reads before savepoint from those after it, so it fails if there may be any.
func (t *transaction) RestartFrom(ctx context.Context, savepoint kv.Savepoint) error {
	if t.firstRead != 0 && t.firstRead <= savepoint {
		return &kv.RetryError{Cause: kv.Conflict, Detail: "kvtest restarts only whole transactions"}
	}
	return t.RollbackTo(ctx, savepoint)
}

func (t *transaction) GetCatalog() *kv.Catalog { return t.catalog }

func (t *transaction) GetCatalogBefore(savepoint kv.Savepoint) *kv.Catalog {
	for _, record := range t.undo[min(int(savepoint)-1, len(t.undo)):] {
		if record.catalog != nil {
			return record.catalog
		}
	}
	return t.catalog
}

func (*transaction) RequireLatestCatalog() {}

func (t *transaction) UseCatalog(objects []kv.ObjectID) {
	for _, id := range objects {
		if !slices.Contains(t.usedObjects, id) {
			t.usedObjects = append(t.usedObjects, id)
		}
	}
}

func (t *transaction) UseCatalogResult(objects []kv.ObjectID, _ func(context.Context, *kv.Catalog) bool) {
	t.UseCatalog(objects)
}

func (*transaction) HoldCatalog(context.Context, []kv.ObjectID) error { return nil }

func (*transaction) UseTable(context.Context, kv.ObjectID, kv.TableUse, kv.WaitPolicy) error {
	return nil
}

func (*transaction) ExcludeTableUses(context.Context, kv.ObjectID, kv.TableUse, kv.WaitPolicy) error {
	return nil
}

func (*transaction) WaitForHolders(context.Context, kv.ObjectID) error { return nil }

func (t *transaction) LockCatalog(ctx context.Context) error {
	if _, err := t.openView(ctx, 0, true, kv.Block); err != nil || t.catalog.Uncommitted {
		return err
	}
	t.db.mutex.Lock()
	defer t.db.mutex.Unlock()
	t.catalog, t.baseCatalog = t.db.catalog, t.db.catalog
	return nil
}

var errCatalogNotLocked = errors.New("kvtest: LockCatalog must precede a catalog change")

func (*transaction) WaitForEarlierWriters(context.Context, kv.ObjectID) error { return nil }

func (*transaction) WaitForOpenWriters(context.Context, kv.ObjectID) error { return nil }

func (*transaction) CompleteStatements(bool) {}

func (t *transaction) AnnotateCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.ExtendCatalog(ctx, object, data)
}

func (t *transaction) ExtendCatalog(ctx context.Context, object kv.ObjectID, data []byte) error {
	return t.WriteCatalog(ctx, object, data)
}

func (t *transaction) WriteCatalog(_ context.Context, object kv.ObjectID, data []byte) error {
	if !t.views[0].isLocked {
		return errCatalogNotLocked
	}
	t.undo = append(t.undo, undoRecord{catalog: t.catalog})
	t.catalog = &kv.Catalog{Objects: maps.Clone(t.catalog.Objects), Uncommitted: true}
	if data == nil {
		delete(t.catalog.Objects, object)
	} else {
		t.catalog.Objects[object] = bytes.Clone(data)
	}
	return nil
}

func (t *transaction) DropIndex(_ context.Context, index keys.IndexID) error {
	if !t.views[0].isLocked {
		return errCatalogNotLocked
	}
	t.undo = append(t.undo, undoRecord{dropped: index})
	return nil
}

// One node without storage never speculates, redirects or defers.

func (*transaction) SyncWithLockHolders(context.Context) error { return nil }

func (*transaction) FinishSkippingScan(context.Context, bool) error { return nil }

func (*transaction) SkipLockedRow([]byte) bool       { return false }
func (*transaction) TakeNewestCommit() uint64        { return 0 }
func (*transaction) StartSkippingScan(bool)          {}
func (*transaction) BoundSkippingScan(kv.OrderBound) {}
func (*transaction) RecordSessionLock()              {}
func (*transaction) SetOwnerDeadline(time.Time)      {}
func (*transaction) Speculate(bool)                  {}
func (*transaction) DisableRedirect()                {}
func (*transaction) Release()                        {}
func (*transaction) AllowDeferral(bool)              {}
func (*transaction) NotifyDeferred(func(error))      { panic("NotifyDeferred without kv.ErrDeferred") }

func (t *transaction) SetLockTimeout(timeout time.Duration) { t.lockTimeout = timeout }

func (t *transaction) ReadClock() uint64 { return uint64(time.Now().UnixNano()) }

func (t *transaction) GetPriority() uint64 { return max(t.options.Priority, 1) }

func (t *transaction) GetAnchorRoute() []byte { return t.anchorRoute }

func (t *transaction) GetStatistics() kv.Statistics {
	return kv.Statistics{NodeCount: 1, PartitionCount: 1, HasWrites: t.hasWrites()}
}

func (t *transaction) Confirm(context.Context) error { return nil }

// SetRollbackOnly does nothing, because Confirm never waits.
func (*transaction) SetRollbackOnly() {}

// FixSnapshot does nothing, because the snapshot of a reader never moves.
func (*transaction) FixSnapshot(context.Context) error { return nil }

// AllowAdaptiveLocks does nothing, because rows have no locks.
func (*transaction) AllowAdaptiveLocks(bool) {}

func (t *transaction) Commit(context.Context, kv.RequestRecord) error {
	if t.isFinished {
		return errFinished
	}
	defer t.Rollback()
	if !t.hasWrites() {
		return nil
	}
	t.db.mutex.Lock()
	defer t.db.mutex.Unlock()
	if err := t.validateCatalog(); err != nil {
		return err
	}
	t.removeDeletedKeys()
	for index, private := range t.views {
		if private.isLocked {
			t.db.domains[index].rows = private.rows
			t.db.domains[index].version++
		}
	}
	if t.catalog.Uncommitted {
		t.db.catalog = &kv.Catalog{Objects: t.catalog.Objects}
	}
	return nil
}

func (t *transaction) removeDeletedKeys() {
	for key := range t.history {
		rows := t.views[getDomain([]byte(key))].rows
		if value, _ := rows.Get(key); value == nil {
			rows.Delete(key)
		}
	}
	for _, record := range t.undo {
		if record.dropped != 0 {
			rows := t.views[0].rows
			rows.Copy().Ascend(string(keys.Join(record.dropped, nil)), func(key string, _ []byte) bool {
				isDropped := keys.GetIndex([]byte(key)) == record.dropped
				if isDropped {
					rows.Delete(key)
				}
				return isDropped
			})
		}
	}
}

func (t *transaction) Rollback() {
	t.isFinished = true
	for index := range t.views {
		if t.views[index].isLocked {
			t.views[index].isLocked = false
			<-t.db.domains[index].writer
		}
	}
}

// ExportSnapshot fails, because there is no timestamp.
func (t *transaction) ExportSnapshot(context.Context) (kv.FixedSnapshot, error) {
	return kv.FixedSnapshot{}, kv.ErrUnknownSnapshot
}

// GetFixedSnapshot reports false, because there is no other node.
func (t *transaction) GetFixedSnapshot() (kv.FixedSnapshot, bool) { return kv.FixedSnapshot{}, false }
