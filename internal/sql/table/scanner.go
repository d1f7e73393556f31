package table

import (
	"cmp"
	"context"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
)

// shardBatchRows bounds the entries that a Scanner buffers for one shard.
const shardBatchRows = 512

// spareClaimCandidates is the number of further entries per shard that replace those which concurrent claimers take first.
const spareClaimCandidates = 3

// Scanner reads a range of tuples of one index in their order, also if its group is sharded. It can be reused.
type Scanner struct {
	request *kv.ScanRequest
	// remaining holds the spans that follow request.Span, and cursors the unfinished shards of a merge.
	remaining []keys.Span
	cursors   []shardCursor
	// candidates holds the merged keys that a claiming scan has not tried to lock yet.
	candidates [][]byte
}

type shardCursor struct {
	unread  keys.Span
	entries []kv.Entry
}

// listSpans returns the spans of index that hold ranges, without the shards that a small table leaves empty. isOrdered is set if
// the result is in the order of the scan.
func listSpans(
	ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, index *catalog.Index, ranges []keys.Span,
) (spans []keys.Span, isOrdered bool, err error) {
	isOrdered = true
	for _, tuples := range ranges {
		if tuples.IsEmpty() {
			continue
		}
		var buffer [2]catalog.IndexRange
		start := len(spans)
		for _, indexRange := range index.AppendRanges(buffer[:0], tuples) {
			parts, arePartsOrdered := indexRange.ListSpans()
			if !arePartsOrdered && len(ranges) == 1 {
				arePartsOrdered, err = areSpreadShardsEmpty(ctx, transaction, request, parts)
				if err != nil {
					return nil, false, err
				} else if arePartsOrdered {
					parts = parts[:1]
				}
			}
			spans, isOrdered = append(spans, parts...), isOrdered && arePartsOrdered
		}
		if request.Reverse {
			slices.Reverse(spans[start:])
		}
	}
	return spans, isOrdered, nil
}

// areSpreadShardsEmpty reports whether only the first of spans, which has one for each shard, can hold a key.
func areSpreadShardsEmpty(ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, spans []keys.Span) (bool, error) {
	if sharding, _ := keys.GetGroup(keys.GetRoute(spans[0].Start)).GetSharding(); sharding == keys.ByHash {
		return false, nil
	}
	probe := kv.ScanRequest{ReadOptions: request.ReadOptions, Span: keys.Span{Start: spans[1].Start, End: spans[keys.ShardCount].End}, Limit: 1}
	probe.Columns, probe.Mode = row.Existence, getLookaheadMode(request.Mode)
	if probe.Mode == kv.Unlocked && probe.Scope != kv.Unvalidated {
		probe.Scope = kv.UnskippedRows
	}
	for !probe.Span.IsEmpty() {
		if entries, err := transaction.Scan(ctx, &probe, nil); err != nil || len(entries) > 0 {
			return false, err
		}
	}
	return true, nil
}

// getLookaheadMode returns the mode for entries that a scan may not return. A claiming scan must not lock those.
func getLookaheadMode(mode kv.ReadMode) kv.ReadMode {
	if mode == kv.Exclusive {
		return kv.Unlocked
	}
	return mode
}

func isSharded(index *catalog.Index) bool { return index.Group.IsSharded() || index.RowGroup != 0 }

// Start begins a scan of ranges, which are disjoint and in the order of the scan. The bounds of each have the same shard. Next
// modifies request, of which the caller may change Limit and Conditions. Without a Limit, several spans are read at once.
func (s *Scanner) Start(ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, index *catalog.Index, ranges ...keys.Span) error {
	*s = Scanner{request: request}
	if len(ranges) == 1 && !isSharded(index) {
		request.Span = ranges[0]
		return nil
	}
	spans, isOrdered, err := listSpans(ctx, transaction, request, index, ranges)
	request.Span = keys.Span{}
	if len(spans) == 1 || isOrdered && request.Limit > 0 {
		s.remaining = spans
		return err
	}
	for _, span := range spans {
		s.cursors = append(s.cursors, shardCursor{unread: span})
	}
	return err
}

// IsDone reports whether Next has returned every entry.
func (s *Scanner) IsDone() bool {
	return s.request.Span.IsEmpty() && len(s.remaining)+len(s.cursors)+len(s.candidates) == 0
}

// Next appends the next entries to entries. It may append none.
func (s *Scanner) Next(ctx context.Context, transaction kv.Txn, entries []kv.Entry) ([]kv.Entry, error) {
	if len(s.candidates) > 0 {
		return s.claimEntries(ctx, transaction, entries)
	}
	if len(s.cursors) > 0 {
		if err := s.fillCursors(ctx, transaction); err != nil {
			return entries, err
		}
		if s.request.Mode == kv.Exclusive {
			for _, candidate := range s.mergeCursors(nil, 0) {
				s.candidates = append(s.candidates, candidate.Key)
			}
			return s.claimEntries(ctx, transaction, entries)
		}
		return s.mergeCursors(entries, s.request.Limit), nil
	}
	if s.request.Span.IsEmpty() {
		s.request.Span, s.remaining = s.remaining[0], s.remaining[1:]
	}
	return transaction.Scan(ctx, s.request, entries)
}

// fillCursors gives each cursor an entry, and removes those that have no more.
func (s *Scanner) fillCursors(ctx context.Context, transaction kv.Txn) (err error) {
	request := *s.request
	request.Limit = min(cmp.Or(request.Limit, shardBatchRows), shardBatchRows)
	if request.Mode == kv.Exclusive {
		request.Mode, request.Limit = kv.Unlocked, request.Limit+spareClaimCandidates
	}
	for {
		s.cursors = slices.DeleteFunc(s.cursors, func(cursor shardCursor) bool { return len(cursor.entries) == 0 && cursor.unread.IsEmpty() })
		var drained []*shardCursor
		var spans []keys.Span
		for index := range s.cursors {
			if cursor := &s.cursors[index]; len(cursor.entries) == 0 {
				drained, spans = append(drained, cursor), append(spans, cursor.unread)
			}
		}
		if len(spans) == 0 {
			return nil
		}
		batches, err := transaction.ScanBatch(ctx, &request, nil, spans)
		if err != nil {
			return err
		}
		for index, cursor := range drained {
			cursor.entries, cursor.unread = batches[index], spans[index]
		}
	}
}

// claimEntries locks the next candidates that are still unlocked, up to the limit, and appends them to entries.
func (s *Scanner) claimEntries(ctx context.Context, transaction kv.Txn, entries []kv.Entry) ([]kv.Entry, error) {
	entries, examinedCount, err := transaction.Claim(ctx, s.request, s.candidates, entries)
	s.candidates = s.candidates[examinedCount:]
	return entries, err
}

// mergeCursors appends entries in order, up to limit if that is not 0, or until a cursor has none left.
func (s *Scanner) mergeCursors(entries []kv.Entry, limit int) []kv.Entry {
	compare := func(a, b shardCursor) int {
		if s.request.Reverse {
			a, b = b, a
		}
		return keys.CompareTuples(a.entries[0].Key, b.entries[0].Key)
	}
	slices.SortFunc(s.cursors, compare)
	for count := 0; len(s.cursors) > 0 && (limit == 0 || count < limit); count++ {
		first := &s.cursors[0]
		entries, first.entries = append(entries, first.entries[0]), first.entries[1:]
		if len(first.entries) == 0 && !first.unread.IsEmpty() {
			break
		} else if len(first.entries) == 0 {
			s.cursors = s.cursors[1:]
		}
		for index := 1; index < len(s.cursors) && compare(s.cursors[index-1], s.cursors[index]) > 0; index++ {
			s.cursors[index-1], s.cursors[index] = s.cursors[index], s.cursors[index-1]
		}
	}
	return entries
}

// ScanParallel is kv.Txn.ScanParallel for ranges of tuples, as in Scanner.Start. One round reads all those that are short.
// chooseReduction returns the reduction, or nil, of the entries that visit gets next. If that groups by a field, it is asked
// again after the first round.
func ScanParallel(
	ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, chooseReduction func() *kv.Reduction,
	index *catalog.Index, ranges []keys.Span, visit func([]kv.Entry) error,
) (err error) {
	spans := ranges
	if first := ranges[0]; isSharded(index) && !first.IsEmpty() && len(first.Start) == keys.PrefixLength && len(first.End) <= keys.PrefixLength {
		spans = nil
		for _, group := range index.ListGroups() {
			spans = append(spans, keys.GetIndexSpan(index.ID, group))
		}
	} else if isSharded(index) {
		spans, _, err = listSpans(ctx, transaction, request, index, ranges)
	}
	if reduction := chooseReduction(); err == nil && (len(spans) > 1 || reduction.GroupsByField()) {
		var batches [][]kv.Entry
		batches, err = transaction.ScanBatch(ctx, request, reduction, spans)
		if err == nil {
			err = visit(slices.Concat(batches...))
		}
	}
	for _, span := range spans {
		if err == nil && !span.IsEmpty() {
			request.Span = span
			err = transaction.ScanParallel(ctx, request, chooseReduction(), visit)
		}
	}
	return err
}
