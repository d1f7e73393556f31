package coordinator

import (
	"bytes"
	"context"
	"errors"
	sync "sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"spate/internal/base/delay"
	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// A read of a busy counter waits for its prepared writers, and then passes every delta that committed meanwhile, so the cost
// of its readers is the product of both rates. A transaction that has read nothing can take any later snapshot. Those that start with
// the same contended row therefore share one read that begins after all of them. See journal/decisions/orm-scaling.md.

const (
	// sharedReadInterval is the least time between two shared reads of a row.
	sharedReadInterval = 4 * time.Millisecond
	sharedRowCount     = 251
)

// sharedRowTable holds, by the hash of its key and columns, a row whose last read had to wait.
type sharedRowTable [sharedRowCount]atomic.Pointer[sharedRow]

type sharedRow struct {
	key     []byte
	columns row.Mask

	mu sync.Mutex
	// next has not started. It may be nil.
	next      *sharedRead
	startedAt time.Time
}

// sharedRead has its result once done is closed.
type sharedRead struct {
	done                    chan struct{}
	value                   []byte
	snapshot, observedStamp hlc.Timestamp
	err                     error
}

func (s *sharedRowTable) getSlot(key []byte, columns row.Mask) *atomic.Pointer[sharedRow] {
	return &s[(xxhash.Sum64(key)+columns)%sharedRowCount]
}

// mayShareRead reports whether op, a GET of one key, is the transaction's first operation and a plain read on this node.
func (t *Txn) mayShareRead(op *wire.Request) bool {
	return !t.hasOperated && kv.ReadMode(op.Mode) == kv.Snapshot && op.ImplicitLock == wire.Operation_NO_LOCK && t.options.IsRerunnable &&
		!t.mayWrite && !t.hasLocks && t.round == nil && t.lockTimeout == 0 && t.locateOwner(keys.GetRoute(op.Keys[0])) == t.db.Node
}

// getShared runs an operation for which mayShareRead holds.
func (t *Txn) getShared(ctx context.Context, op *wire.Request) ([]byte, error) {
	db, key, columns := t.db, op.Keys[0], op.GetReadColumns()
	slot := db.sharedRows.getSlot(key, columns)
	if shared := slot.Load(); shared != nil && shared.columns == columns && bytes.Equal(shared.key, key) {
		read, wait := db.joinSharedRead(shared), delay.StartSpan(ctx)
		select {
		case <-read.done:
			wait.End(delay.Writer)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if read.err == nil {
			return read.value, t.adoptSharedRead(ctx, op, read)
		} else if errors.Is(read.err, wire.ErrUnavailable) { // a second wait would exceed the limit of I12
			t.failure = wire.ErrUnavailable
			return nil, t.failure
		}
	}
	result, err := t.runAtOwner(ctx, keys.GetRoute(key), op)
	if err != nil {
		return nil, err
	}
	if t.isContended {
		slot.Store(&sharedRow{key: bytes.Clone(key), columns: columns})
	}
	return result.Values[0], nil
}

// adoptSharedRead leaves t as if it had run op itself at the snapshot of read.
func (t *Txn) adoptSharedRead(ctx context.Context, op *wire.Request, read *sharedRead) error {
	if err := t.advanceSnapshot(ctx, read.snapshot); err != nil {
		return err
	}
	op.ObservedStamp = read.observedStamp
	op.IsTrackingOnly = true
	op.Before = t.position
	_, err := t.runAtOwner(ctx, keys.GetRoute(op.Keys[0]), op)
	return err
}

// joinSharedRead returns a read of shared that has not started yet.
func (db *DB) joinSharedRead(shared *sharedRow) *sharedRead {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if shared.next == nil {
		shared.next = &sharedRead{done: make(chan struct{})}
		time.AfterFunc(sharedReadInterval-time.Since(shared.startedAt), func() { db.runSharedRead(shared) })
	}
	return shared.next
}

func (db *DB) runSharedRead(shared *sharedRow) {
	shared.mu.Lock()
	read := shared.next
	shared.next = nil
	shared.startedAt = time.Now()
	shared.mu.Unlock()
	defer close(read.done)
	reader, err := db.beginTransaction(db.Context, kv.Options{Redirect: true, IsRerunnable: true}, false)
	if err != nil {
		read.err = err
		return
	}
	defer reader.Rollback()
	op := reader.newGetRequest([][]byte{shared.key}, &kv.ReadOptions{Columns: shared.columns})
	result, err := reader.runAtOwner(db.Context, keys.GetRoute(shared.key), op)
	switch {
	case err != nil:
		read.err = err
	case len(reader.remotes) > 0 || reader.local.HasReadCopies():
		read.err = wire.ErrMoved
	default:
		read.value = result.Values[0]
		read.snapshot = reader.snapshot
		read.observedStamp = reader.local.GetBarrier().Stamp
	}
	if read.err != nil || !reader.isContended {
		db.sharedRows.getSlot(shared.key, shared.columns).CompareAndSwap(shared, nil)
	}
}
