package branch

import (
	"context"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/sql/advisory"
	"spate/internal/sql/catalog"
)

func getSystemRoutes() keys.Span {
	return keys.Span{Start: keys.AppendGroup(nil, keys.SystemGroup), End: keys.AppendGroup(nil, keys.SystemGroup+1)}
}

// adjustSystemRows advances the sequences of cut, and removes its roles' passwords and its sessions' advisory locks. It returns a
// timestamp at or above every version.
//
// A row can commit below the reservation of its sequence value, on a node with a slow clock. That reservation was durable before
// the row was, so the counters come from a cut that is opened afterwards.
func adjustSystemRows(ctx context.Context, parent objstore.Store, files *lsm.Store, cut *history.Cut) (hlc.Timestamp, error) {
	later, err := history.OpenCut(ctx, parent, files, history.Latest, getSystemRoutes())
	if err != nil {
		return 0, err
	}
	floor := max(cut.Instant, later.Instant) + 1
	for _, step := range []struct {
		source *history.Cut
		index  keys.IndexID
		// getValue returns the new value, which is nil for a deletion.
		getValue func(value []byte) (_ []byte, isChanged bool)
	}{
		{later, keys.SequenceCounterIndex, func(value []byte) ([]byte, bool) { return value, true }},
		{cut, advisory.GrantIndex, func([]byte) ([]byte, bool) { return nil, true }},
		{cut, keys.CatalogIndex, catalog.RemovePassword},
	} {
		entries, err := scanSystemIndex(ctx, files, step.source, step.index)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			if value, isChanged := step.getValue(entry.Value); isChanged {
				if err := writeRow(cut, entry.Key, value, floor); err != nil {
					return 0, err
				}
			}
		}
	}
	return floor, nil
}

func writeRow(cut *history.Cut, key, value []byte, commit hlc.Timestamp) error {
	version := lsm.Version{Commit: commit, Proposal: commit, Kind: lsm.Put, Columns: ^row.Mask(0), Value: value}
	if value == nil {
		version.Kind = lsm.Delete
	}
	p := cut.FindPartition(keys.GetRoute(key))
	if err := p.ApplyCommits(); err != nil {
		return err
	}
	p.Apply(key, version)
	return nil
}

func scanSystemIndex(ctx context.Context, files *lsm.Store, cut *history.Cut, index keys.IndexID) (entries []kv.Entry, err error) {
	for _, p := range cut.ListOverlapping(getSystemRoutes()) {
		read := &lsm.Read{Snapshot: hlc.Max}
		var isCached bool
		err = p.ApplyCommits()
		for span := p.ClipSpan(keys.GetIndexSpan(index, keys.SystemGroup)); !span.IsEmpty() && err == nil; {
			span, isCached = p.Scan(read, span, false, func(key, value []byte) bool {
				entries = append(entries, kv.Entry{Key: key, Value: value})
				return true
			})
			if !isCached {
				_, err = files.Fetch(ctx, read)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}
