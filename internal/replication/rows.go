package replication

import (
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// A batch of rows ends at either limit.
const (
	maxBatchRows  = 2048
	maxBatchBytes = 4 << 20
)

// rowStore reads the rows of a history.Cut, to which the stream adds each later commit. The logs lack the old values of a row, and
// the new ones of a counter.
type rowStore struct {
	files *lsm.Store
	cut   *history.Cut
}

func (s *rowStore) findPartition(key []byte) *lsm.Partition {
	return s.cut.FindPartition(keys.GetRoute(key)).Partition
}

// getRows returns the row at snapshot, or nil, of the first keys of batch: at least one, and as many as fit in memory. Its storage
// reads are parallel.
func (s *rowStore) getRows(ctx context.Context, batch [][]byte, snapshot hlc.Timestamp) ([][]byte, error) {
	values, isRead, read := make([][]byte, len(batch)), make([]bool, len(batch)), &lsm.Read{Snapshot: snapshot}
	for {
		isComplete, byteCount := true, 0
		for index := 0; index < len(values); index++ {
			if !isRead[index] {
				values[index], isRead[index] = s.findPartition(batch[index]).Get(read, batch[index])
			}
			isComplete, byteCount = isComplete && isRead[index], byteCount+len(values[index])
			if byteCount >= maxBatchBytes || !isRead[index] && s.files.IsFetchFull(read) {
				values = values[:index+1]
			}
		}
		if isComplete {
			return values, nil
		} else if _, err := s.files.Fetch(ctx, read); err != nil {
			return nil, err
		}
	}
}

// visitRows calls visit with the index and the row of each key of batch.
func (s *rowStore) visitRows(ctx context.Context, batch [][]byte, snapshot hlc.Timestamp, visit func(index int, value []byte) error) error {
	for index := 0; index < len(batch); {
		values, err := s.getRows(ctx, batch[index:], snapshot)
		for ; err == nil && len(values) > 0; index, values = index+1, values[1:] {
			err = visit(index, values[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasChangedExistence reports whether the transaction at commit has inserted or deleted the row with key.
func (s *rowStore) hasChangedExistence(ctx context.Context, key []byte, commit hlc.Timestamp) (bool, error) {
	read := &lsm.Read{Snapshot: commit, Columns: row.Existence}
	for {
		if hasChanged, ok := s.findPartition(key).HasChanged(read, keys.Span{Start: key}, commit-1, commit); ok {
			return hasChanged, nil
		} else if _, err := s.files.Fetch(ctx, read); err != nil {
			return false, err
		}
	}
}

// scanRows passes the rows of span at snapshot to visit, in ascending batches.
func (s *rowStore) scanRows(ctx context.Context, span keys.Span, snapshot hlc.Timestamp, visit func([]kv.Entry) error) error {
	for _, partition := range s.cut.ListOverlapping(keys.Span{Start: keys.GetRoute(span.Start), End: keys.GetRoute(span.End)}) {
		err := s.scanPartition(ctx, partition.Partition, partition.ClipSpan(span), snapshot, func(entries []kv.Entry) error {
			return visit(slices.DeleteFunc(entries, func(entry kv.Entry) bool { return entry.Value == nil }))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scanPartition is scanRows for a span within partition. It includes deleted rows, with a nil value.
func (s *rowStore) scanPartition(ctx context.Context, partition *lsm.Partition, span keys.Span, snapshot hlc.Timestamp, visit func([]kv.Entry) error) error {
	for !span.IsEmpty() {
		var entries []kv.Entry
		read, byteCount := &lsm.Read{Snapshot: snapshot}, 0
		hasCapacity := func() bool { return len(entries) < maxBatchRows && byteCount < maxBatchBytes }
		for hasCapacity() && !span.IsEmpty() {
			var ok bool
			span, ok = partition.ScanWithDeleted(read, span, func(key, value []byte) bool {
				entries, byteCount = append(entries, kv.Entry{Key: key, Value: value}), byteCount+len(value)
				return hasCapacity()
			})
			if !ok {
				s.files.ReadAhead(read, span, slices.Values([]*lsm.Partition{partition}))
				if _, err := s.files.Fetch(ctx, read); err != nil {
					return err
				}
			}
		}
		if err := visit(entries); err != nil {
			return err
		}
	}
	return ctx.Err()
}
