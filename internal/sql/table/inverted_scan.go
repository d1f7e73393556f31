package table

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/admission"
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
)

// maxBufferedEntries bounds the entries that a TokenScan holds for all its tokens, beyond one for each.
const maxBufferedEntries = 16384

// maxSpansPerRead bounds the tokens of one read. The owner scans their spans without yielding, and an empty span does not fill its reply.
const maxSpansPerRead = 256

// TokenScan finds the rows that a search of a GIN index cannot exclude.
type TokenScan struct {
	inverted.Search
	Index *catalog.Index
	// Position is that of the searched key element.
	Position int
	Before   kv.Savepoint
	// BatchSize bounds the entries of one read, for each token.
	BatchSize int
}

// tokenCursor reads the entries of one token.
type tokenCursor struct {
	prefix []byte
	unread keys.Span
	// rowTuples holds the primary keys that are read and not used yet, in ascending order.
	rowTuples [][]byte
}

func (c *tokenCursor) isDone() bool { return len(c.rowTuples) == 0 && c.unread.IsEmpty() }

// excludes reports whether the token's list is known to lack tuple.
func (c *tokenCursor) excludes(tuple []byte) bool {
	index, found := slices.BinarySearchFunc(c.rowTuples, tuple, bytes.Compare)
	return !found && (index < len(c.rowTuples) || c.unread.IsEmpty())
}

// advancePast removes and returns the buffered tuples up to last, and skips the unread ones.
func (c *tokenCursor) advancePast(last []byte) (passed [][]byte) {
	count, found := slices.BinarySearchFunc(c.rowTuples, last, bytes.Compare)
	if found {
		count++
	}
	if passed, c.rowTuples = c.rowTuples[:count], c.rowTuples[count:]; len(c.rowTuples) == 0 && !c.unread.IsEmpty() {
		c.unread = c.unread.Intersect(keys.Span{Start: keys.Next(slices.Concat(c.prefix, last)), End: c.unread.End})
	}
	return passed
}

// compareProgress orders cursors that have a tuple by how far their lists are known.
func compareProgress(a, b *tokenCursor) int {
	if a.unread.IsEmpty() != b.unread.IsEmpty() && a.unread.IsEmpty() {
		return 1
	} else if a.unread.IsEmpty() != b.unread.IsEmpty() {
		return -1
	}
	return bytes.Compare(a.getLastTuple(), b.getLastTuple())
}

func (c *tokenCursor) getLastTuple() []byte { return c.rowTuples[len(c.rowTuples)-1] }

// Run passes the keys of those rows to visit, in batches. It passes each key once.
func (s *TokenScan) Run(ctx context.Context, transaction kv.Txn, visit func(rowKeys [][]byte) error) error {
	request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Columns: row.Existence, Before: s.Before}, Limit: s.BatchSize}
	if s.MatchesAllRows() {
		return s.scanAllRows(ctx, transaction, &request, visit)
	}
	request.Limit = min(request.Limit, max(1, maxBufferedEntries/max(1, len(s.Tokens))))
	cursors := make([]*tokenCursor, len(s.Tokens))
	for index, token := range s.Tokens {
		prefix := AppendTokenPrefix(nil, s.Index, s.Position, token)
		cursors[index] = &tokenCursor{prefix: prefix, unread: keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)}}
	}
	for {
		if err := fillTokenCursors(ctx, transaction, &request, cursors); err != nil {
			return err
		}
		if cursors = slices.DeleteFunc(cursors, (*tokenCursor).isDone); len(cursors) == 0 || !s.IsUnion && len(cursors) < len(s.Tokens) {
			return nil
		}
		takeTuples := takeIntersection
		if s.IsUnion {
			takeTuples = takeUnion
		}
		rowKeys := takeTuples(cursors)
		for index, tuple := range rowKeys {
			rowKeys[index] = append(AppendPrefix(make([]byte, 0, keys.PrefixLength+len(tuple)), s.Index.Table.Primary), tuple...)
			keys.SetShard(keys.GetRoute(rowKeys[index]))
		}
		if err := visit(rowKeys); err != nil {
			return err
		} else if err := admission.Yield(ctx); err != nil {
			return err
		}
	}
}

// takeUnion returns the tuples up to which every list is known.
func takeUnion(cursors []*tokenCursor) (tuples [][]byte) {
	last := slices.MinFunc(cursors, compareProgress).getLastTuple()
	if slices.MinFunc(cursors, compareProgress).unread.IsEmpty() {
		last = slices.MaxFunc(cursors, compareProgress).getLastTuple()
	}
	for _, cursor := range cursors {
		tuples = append(tuples, cursor.advancePast(last)...)
	}
	slices.SortFunc(tuples, bytes.Compare)
	return slices.CompactFunc(tuples, bytes.Equal)
}

// takeIntersection returns the tuples of the list that reaches furthest, and so is the most selective, without those that another
// excludes. A read of the row costs no more than a lookup in the remaining lists would.
func takeIntersection(cursors []*tokenCursor) (tuples [][]byte) {
	leader := slices.MaxFunc(cursors, compareProgress)
	for _, tuple := range leader.rowTuples {
		if !slices.ContainsFunc(cursors, func(cursor *tokenCursor) bool { return cursor.excludes(tuple) }) {
			tuples = append(tuples, tuple)
		}
	}
	last, isLastBatch := leader.getLastTuple(), leader.unread.IsEmpty()
	for _, cursor := range cursors {
		if cursor.advancePast(last); isLastBatch {
			cursor.unread = keys.Span{}
		}
	}
	return tuples
}

// fillTokenCursors reads until each cursor has a tuple or is done.
func fillTokenCursors(ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, cursors []*tokenCursor) error {
	isDrained := func(cursor *tokenCursor) bool { return len(cursor.rowTuples) == 0 && !cursor.isDone() }
	for drained := collect.Filter(cursors, isDrained); len(drained) > 0; drained = collect.Filter(drained, isDrained) {
		for chunk := range slices.Chunk(drained, maxSpansPerRead) {
			if err := readTokenEntries(ctx, transaction, request, chunk); err != nil {
				return err
			}
		}
	}
	return nil
}

// readTokenEntries reads one batch for each of cursors.
func readTokenEntries(ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, cursors []*tokenCursor) error {
	spans := collect.Map(cursors, func(cursor *tokenCursor) keys.Span { return cursor.unread })
	batches, err := transaction.ScanBatch(ctx, request, nil, spans)
	if err != nil {
		return err
	}
	for index, cursor := range cursors {
		cursor.unread = spans[index]
		for _, entry := range batches[index] {
			cursor.rowTuples = append(cursor.rowTuples, entry.Key[len(cursor.prefix):])
		}
	}
	return admission.Yield(ctx)
}

func (s *TokenScan) scanAllRows(ctx context.Context, transaction kv.Txn, request *kv.ScanRequest, visit func(rowKeys [][]byte) error) error {
	var scanner Scanner
	primary := s.Index.Table.Primary
	err := scanner.Start(ctx, transaction, request, primary, GetSpan(primary))
	for err == nil && !scanner.IsDone() {
		var entries []kv.Entry
		if entries, err = scanner.Next(ctx, transaction, nil); err == nil {
			err = visit(collect.Map(entries, func(entry kv.Entry) []byte { return entry.Key }))
		}
		if err == nil {
			err = admission.Yield(ctx)
		}
	}
	return err
}
