package coordinator

import (
	"context"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/catalog"
)

const (
	// The drop of one in dropMergeInterval index IDs merges the stored entries.
	dropMergeInterval = 64
	// A merge ends after maxMergeWrites writes beyond the transaction's own drops. Releases up to 0.5.0 may have left millions.
	maxMergeWrites = 2048
)

// mergeDroppedIndexes lets adjacent dropped indexes share a stored entry. That changes no node's catalog. It requires the lock of
// JoinLockEntryID, and reads the latest entries, because other databases may have dropped indexes since the snapshot.
func (t *Txn) mergeDroppedIndexes(ctx context.Context) error {
	remainingWrites, isDue := maxMergeWrites, false
	for _, change := range t.catalog.Changes {
		if change.Entry >= catalog.DroppedIndexBase {
			remainingWrites, isDue = remainingWrites+1, isDue || change.Entry%dropMergeInterval == 0
		}
	}
	if !isDue {
		return nil
	}
	scan := &kv.ScanRequest{Span: keys.Span{Start: catalog.EncodeKey(catalog.DroppedIndexBase), End: catalog.EncodeKey(catalog.LockEntryID)}}
	scan.Mode = kv.Shared
	var last []kv.Entry
	for !scan.Span.IsEmpty() && remainingWrites > 0 {
		entries, err := t.Scan(ctx, scan, last)
		if err != nil {
			return err
		}
		merged, writes := catalog.MergeDroppedEntries(entries)
		if len(writes) > 0 {
			if err := t.Write(ctx, writes); err != nil {
				return err
			}
		}
		last, remainingWrites = merged[max(0, len(merged)-1):], remainingWrites-len(writes)
	}
	return nil
}
