package participant

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// An owner remembers the rows whose change has failed an interactive transaction, and locks them for the next ones. So the conflict
// does not recur for each statement and coordinator (interceptor/failed_sites.go).

const (
	maxFailedRows     = 8
	failedRowLifetime = 10 * time.Second
)

// failedRowList needs no lock, and may lose one of two concurrent additions.
type failedRowList struct {
	// rows is immutable, and starts with the latest conflict.
	rows atomic.Pointer[[]failedRow]
}

type failedRow struct {
	key       []byte
	columns   row.Mask
	expiresAt time.Time
}

func (l *failedRowList) addRow(key []byte, columns row.Mask) {
	rows := []failedRow{{bytes.Clone(key), columns, time.Now().Add(failedRowLifetime)}}
	if earlier := l.rows.Load(); earlier != nil {
		rows = append(rows, (*earlier)[:min(len(*earlier), maxFailedRows-1)]...)
	}
	l.rows.Store(&rows)
}

// lockIfFailedRow gives op, a read with MayLock that has not started, a shared lock if it reads a row of l.
func (l *failedRowList) lockIfFailedRow(op *request, result *wire.Result) {
	op.MayLock = false
	rows := l.rows.Load()
	if rows == nil || op.IsParallel || op.ReadAheadEnd != nil {
		return
	}
	now := time.Now()
	if now.After((*rows)[0].expiresAt) {
		l.rows.CompareAndSwap(rows, nil)
	}
	isRead := func(failed failedRow) bool {
		return failed.columns&op.GetReadColumns() != 0 && now.Before(failed.expiresAt) && op.readsKey(failed.key)
	}
	if slices.ContainsFunc(*rows, isRead) {
		op.ImplicitLock, result.LockedSite = wire.Operation_SHARED_LOCK, op.Site
	}
}

func (r *request) readsKey(key []byte) bool {
	if r.Kind == wire.Operation_GET {
		return slices.ContainsFunc(r.Keys, func(other []byte) bool { return bytes.Equal(other, key) })
	}
	for bounds := range slices.Chunk(r.FurtherBounds, 2) {
		if (keys.Span{Start: bounds[0], End: bounds[1]}).Contains(key) {
			return true
		}
	}
	return keys.Span{Start: r.SpanStart, End: r.SpanEnd}.Contains(key)
}
