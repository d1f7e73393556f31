package kvtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

func (t *transaction) openForRead(ctx context.Context, key []byte, options kv.ReadOptions) (*tree, error) {
	if t.firstRead == 0 {
		t.firstRead = t.CreateSavepoint()
	}
	if t.anchorRoute == nil {
		t.anchorRoute = bytes.Clone(keys.GetRoute(key))
	}
	return t.openView(ctx, getDomain(key), options.Mode != kv.Snapshot || t.options.LockReads, options.Wait)
}

// getVisible returns the row at key without the changes since options.Before, reduced to
// options.Columns so that a caller that reads other columns fails its test. A deleted key is nil in rows.
func (t *transaction) getVisible(key string, value []byte, options kv.ReadOptions) []byte {
	if changes := t.history[key]; options.Before != 0 {
		if first, _ := slices.BinarySearch(changes, int(options.Before)-1); first < len(changes) {
			value = t.undo[changes[first]].value
		}
	}
	if value == nil || options.Columns|options.UnusedColumns == 0 || options.Mode == kv.Exclusive {
		return value
	}
	reduced := []byte{}
	for len(value) > 0 {
		field, rest := row.DecodeField(value)
		if cmp.Or(options.Columns, row.AllColumns)&^options.UnusedColumns&row.GetMask(field.Column) != 0 {
			reduced = append(reduced, value[:len(value)-len(rest)]...)
		}
		value = rest
	}
	return reduced
}

func (t *transaction) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	rows, err := t.openForRead(ctx, key, options)
	if err != nil {
		return nil, err
	}
	value, _ := rows.Get(string(key))
	return t.getVisible(string(key), value, options), nil
}

func (t *transaction) GetBatch(ctx context.Context, batch [][]byte, options kv.ReadOptions) (values [][]byte, err error) {
	values = make([][]byte, len(batch))
	for index, key := range batch {
		if values[index], err = t.Get(ctx, key, options); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// scanBatchSize is small, so that tests exercise the continuation of scans.
const scanBatchSize = 100

func (t *transaction) Scan(ctx context.Context, request *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	if request.Mode == kv.Exclusive && request.Wait != kv.Skip {
		return entries, errors.New("kvtest: a Scan in mode Exclusive requires wait policy Skip")
	}
	rows, err := t.openForRead(ctx, request.Span.Start, request.ReadOptions)
	if err != nil {
		return entries, err
	}
	span, remaining := request.Span, scanBatchSize
	if request.Limit > 0 {
		remaining = request.Limit
	}
	request.Span = keys.Span{}
	visit := func(text string, value []byte) bool {
		key := []byte(text)
		if !span.Contains(key) {
			return request.Reverse && bytes.Equal(key, span.End)
		}
		if !kv.MatchesKey(key, request.KeyConditions) {
			return true
		}
		if whole := t.getVisible(text, value, kv.ReadOptions{Before: request.Before}); whole == nil || !row.Matches(whole, request.Conditions) {
			return true
		}
		if request.CountOnly {
			request.Count++
			return true
		}
		entries = append(entries, kv.Entry{Key: key, Value: t.getVisible(text, value, request.ReadOptions)})
		if remaining--; remaining == 0 && request.Reverse {
			request.Span = keys.Span{Start: span.Start, End: key}
		} else if remaining == 0 {
			request.Span = keys.Span{Start: keys.Next(key), End: span.End}
		}
		return remaining > 0
	}
	if request.Reverse {
		rows.Descend(string(span.End), visit)
	} else {
		rows.Ascend(string(span.Start), visit)
	}
	return entries, nil
}

func (t *transaction) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	return ScanSequentially(ctx, t, request, reduction, visit)
}

// ScanSequentially implements kv.Txn.ScanParallel with t.Scan.
func ScanSequentially(ctx context.Context, t kv.Reader, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	for !request.Span.IsEmpty() {
		entries, err := t.Scan(ctx, request, nil)
		if err != nil {
			return err
		}
		if err := visit(reduceEntries(entries, reduction)); err != nil {
			return err
		}
	}
	return nil
}

func reduceEntries(entries []kv.Entry, reduction *kv.Reduction) (groups []kv.Entry) {
	if reduction == nil {
		return entries
	}
	reducer := kv.Reducer{Reduction: reduction}
	for _, entry := range entries {
		reducer.Add(entry.Key, entry.Value)
	}
	for key, value := range reducer.ListGroups {
		groups = append(groups, kv.Entry{Key: key, Value: value})
	}
	return groups
}

func (t *transaction) ScanBatch(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, spans []keys.Span) ([][]kv.Entry, error) {
	batches := make([][]kv.Entry, len(spans))
	for index, span := range spans {
		if span.IsEmpty() {
			continue
		}
		request.Span = span
		entries, err := t.Scan(ctx, request, nil)
		if err != nil {
			return nil, err
		}
		batches[index], spans[index] = reduceEntries(entries, reduction), request.Span
	}
	return batches, nil
}

func (t *transaction) Claim(ctx context.Context, request *kv.ScanRequest, candidates [][]byte, entries []kv.Entry) ([]kv.Entry, int, error) {
	examinedCount, limit := 0, cmp.Or(request.Limit, len(candidates))
	for ; examinedCount < len(candidates) && limit > 0; examinedCount++ {
		value, err := t.Get(ctx, candidates[examinedCount], request.ReadOptions)
		if err != nil {
			return entries, examinedCount, err
		} else if value != nil && row.Matches(value, request.Conditions) {
			entries = append(entries, kv.Entry{Key: candidates[examinedCount], Value: value})
			limit--
		}
	}
	return entries, examinedCount, nil
}

// Unlock does nothing, because rows have no locks.
func (*transaction) Unlock(context.Context, [][]byte, kv.ReadMode) error { return nil }

// DiscardRead keeps the lock too.
func (*transaction) DiscardRead(context.Context, []byte) error { return nil }

// Prefetch does nothing, because all rows are in memory.
func (*transaction) Prefetch([][]byte) {}
