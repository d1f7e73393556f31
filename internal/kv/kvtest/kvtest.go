// Package kvtest is an in-memory kv.DB for tests of the layers above it, and for package schemacheck.
//
// It is serializable by the simplest means: readers use a snapshot, and one transaction at a time may
// lock or write. Each index of keys.SystemGroup has a lock of its own, so that sequence transactions can run
// during a user's. Rows have no locks, so wait policy Skip skips nothing.
package kvtest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/kv"
	"spate/internal/kv/keys"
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

// One node without storage never speculates, redirects or defers.

func (*transaction) TryFixSnapshot(context.Context) error { return nil }

func (*transaction) SyncWithLockHolders(context.Context) error { return nil }

func (*transaction) ValidateOverdueReads(context.Context) error { return nil }

func (*transaction) FinishSkippingScan(context.Context, bool) error { return nil }

func (*transaction) StartSkippingScan(bool) kv.SkippingScanID               { return 0 }
func (*transaction) SwitchSkippingScan(kv.SkippingScanID) kv.SkippingScanID { return 0 }

func (*transaction) SetKeepsSnapshot(bool)           {}
func (*transaction) SkipLockedRow([]byte) bool       { return false }
func (*transaction) TakeNewestCommit() uint64        { return 0 }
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
