package replication

import (
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/kv/keys"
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

// getRows returns the row of each key at snapshot, or nil. Its storage reads are parallel.
func (s *rowStore) getRows(ctx context.Context, batch [][]byte, snapshot hlc.Timestamp) ([][]byte, error) {
	values, read := make([][]byte, len(batch)), &lsm.Read{Snapshot: snapshot}
	var missing []int
	for index, key := range batch {
		var ok bool
		if values[index], ok = s.findPartition(key).Get(read, key); !ok {
			missing = append(missing, index)
		}
	}
	for len(missing) > 0 {
		if _, err := s.files.Fetch(ctx, read); err != nil {
			return nil, err
		}
		missing = slices.DeleteFunc(missing, func(index int) (ok bool) {
			values[index], ok = s.findPartition(batch[index]).Get(read, batch[index])
			return ok
		})
	}
	return values, nil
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
		hasRoom := func() bool { return len(entries) < maxBatchRows && byteCount < maxBatchBytes }
		for hasRoom() && !span.IsEmpty() {
			var ok bool
			span, ok = partition.ScanWithDeleted(read, span, func(key, value []byte) bool {
				entries, byteCount = append(entries, kv.Entry{Key: key, Value: value}), byteCount+len(value)
				return hasRoom()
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
