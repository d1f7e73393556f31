package branch

import (
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/sql/advisory"
)

func getSystemRoutes() keys.Span {
	return keys.Span{Start: keys.AppendGroup(nil, keys.SystemGroup), End: keys.AppendGroup(nil, keys.SystemGroup+1)}
}

// OpenCut returns the data with which a new cluster continues from instant, and a timestamp at or above every version. The sequences
// are advanced, and the sessions' advisory locks removed.
//
// A row can commit below the reservation of its sequence value, on a node with a slow clock. That reservation was durable before
// the row was, so the counters come from a cut that is opened afterwards.
func OpenCut(ctx context.Context, parent objstore.Store, files *lsm.Store, instant hlc.Timestamp) (*history.Cut, hlc.Timestamp, error) {
	cut, err := history.OpenCut(ctx, parent, files, instant, keys.AllRoutes())
	if err != nil {
		return nil, 0, err
	}
	later, err := history.OpenFinalCut(ctx, parent, files, getSystemRoutes())
	if err != nil {
		return nil, 0, err
	}
	floor := max(cut.Instant, later.Instant) + 1
	err = editSystemRows(ctx, files, later, cut, keys.SequenceCounterIndex, floor, func(value []byte) ([]byte, bool) { return value, true })
	if err == nil {
		err = editSystemRows(ctx, files, cut, cut, advisory.GrantIndex, floor, func([]byte) ([]byte, bool) { return nil, true })
	}
	return cut, floor, err
}

// editSystemRows writes to target each row of index in source that getValue changes. A nil value is a deletion.
func editSystemRows(
	ctx context.Context, files *lsm.Store, source, target *history.Cut, index keys.IndexID, commit hlc.Timestamp,
	getValue func(value []byte) (_ []byte, isChanged bool),
) error {
	entries, err := ScanSystemIndex(ctx, files, source, index)
	for _, entry := range entries {
		if value, isChanged := getValue(entry.Value); isChanged && err == nil {
			err = writeRow(target, entry.Key, value, commit)
		}
	}
	return err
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

// ScanSystemIndex returns the rows of an index in keys.SystemGroup.
func ScanSystemIndex(ctx context.Context, files *lsm.Store, cut *history.Cut, index keys.IndexID) (entries []kv.Entry, err error) {
	for _, p := range cut.ListOverlapping(getSystemRoutes()) {
		if err := p.ApplyCommits(); err != nil {
			return nil, err
		}
		err := ScanSpan(ctx, files, p.Partition, keys.GetIndexSpan(index, keys.SystemGroup), func(key, value []byte) error {
			entries = append(entries, kv.Entry{Key: key, Value: value})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// ScanSpan passes the latest rows of p within span to visit, which may retain them.
func ScanSpan(ctx context.Context, files *lsm.Store, p *lsm.Partition, span keys.Span, visit func(key, value []byte) error) (err error) {
	read := &lsm.Read{Snapshot: hlc.Max}
	for span = p.ClipSpan(span); !span.IsEmpty() && err == nil; {
		var isCached bool
		span, isCached = p.Scan(read, span, false, func(key, value []byte) bool {
			err = visit(key, value)
			return err == nil
		})
		if !isCached && err == nil {
			files.ReadAhead(read, span, slices.Values([]*lsm.Partition{p}))
			_, err = files.Fetch(ctx, read)
		}
	}
	return err
}
