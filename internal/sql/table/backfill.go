package table

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (w *Writer) findEncoder(oid types.OID) *indexEncoder {
	return w.indexes[slices.IndexFunc(w.indexes, func(index *indexEncoder) bool { return index.OID == oid })]
}

// newInputReader returns the decoder and the options of a read that locks whole rows, and needs only the inputs of index. It loads no
// other wide field.
func (w *Writer) newInputReader(index *indexEncoder) (*Decoder, kv.ReadOptions) {
	var positions []int
	for _, column := range w.Table.Columns {
		if index.inputs&row.GetMask(column.ID) != 0 {
			positions = append(positions, column.Position)
		}
	}
	decoder := NewDecoder(w.Table.Primary, positions)
	return decoder, kv.ReadOptions{Mode: kv.Shared, UnusedColumns: w.indexes[0].decoder.GetMask() &^ decoder.GetMask()}
}

// ScanIndexInputs is Scan with kv.Shared that sets only the values on which the index with oid depends.
func ScanIndexInputs(host Host, w *Writer, oid types.OID, visit func(values []types.Value) error) error {
	decoder, options := w.newInputReader(w.findEncoder(oid))
	return scanTable(host, w.Table, decoder, options, visit)
}

// Rewrite stores an existing row in the new index with oid, or in every index if oid is 0.
func (b *Batch) Rewrite(w *Writer, oid types.OID, values []types.Value) error {
	if oid == 0 && w.hasRowID && values[len(values)-1].IsNull() {
		values[len(values)-1] = newRowID()
	}
	for _, index := range w.indexes {
		if oid == 0 || index.OID == oid {
			if err := b.putEntry(w, index, values); err != nil {
				return err
			}
		}
	}
	return b.flushIfFull()
}

// ConvertBuildError turns a unique violation into the error that PostgreSQL reports while it builds an index.
func ConvertBuildError(err error) error {
	if sqlerr.GetCode(err) != sqlerr.UniqueViolation {
		return err
	}
	converted := sqlerr.Convert(err)
	converted.Message = `could not create unique index "` + converted.Constraint + `"`
	converted.Detail = strings.TrimSuffix(converted.Detail, "already exists.") + "is duplicated."
	return converted
}

// ListRowKeys returns the keys of up to limit rows from the start of span, which holds keys of a primary index, and the rest of span.
// It takes no lock.
func ListRowKeys(host Host, span keys.Span, limit int) (rowKeys [][]byte, rest keys.Span, err error) {
	const maxKeyBytes, maxListingCalls = 4 << 20, 64
	request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Columns: row.Existence}, Span: span}
	var entries []kv.Entry
	// The bound on calls keeps the transaction short where few rows exist.
	for callCount, keyBytes := 0, 0; len(rowKeys) < limit && keyBytes < maxKeyBytes && callCount < maxListingCalls && !request.Span.IsEmpty(); callCount++ {
		request.Limit = limit - len(rowKeys)
		if entries, err = host.GetTransaction().Scan(host.GetContext(), &request, entries[:0]); err != nil {
			return nil, span, err
		}
		for _, entry := range entries {
			rowKeys, keyBytes = append(rowKeys, bytes.Clone(entry.Key)), keyBytes+len(entry.Key)
		}
	}
	return rowKeys, keys.Span{Start: bytes.Clone(request.Span.Start), End: bytes.Clone(request.Span.End)}, nil
}

// FilterRowKeys returns those of rowKeys whose rows exist. It takes no lock.
func FilterRowKeys(host Host, rowKeys [][]byte) (existing [][]byte, err error) {
	rows, err := host.GetTransaction().GetBatch(host.GetContext(), rowKeys, kv.ReadOptions{Columns: row.Existence})
	for position, stored := range rows {
		if stored != nil {
			existing = append(existing, rowKeys[position])
		}
	}
	return existing, err
}

var errBackfillBatchFull = errors.New("the entries have reached the size of a Batch")

// BackfillIndex writes the entries of a write-only index for the rows at rowKeys. Concurrent writers maintain the index, so an entry
// may exist already. It never waits while it holds a lock, so it is part of no deadlock: firstWait applies to the first row only. It
// returns the keys of the rows that it has skipped as locked or absent. It stops after visitedCount rows if their entries fill a Batch.
// It adds the size of the entries to writtenBytes.
func BackfillIndex(host Host, w *Writer, oid types.OID, rowKeys [][]byte, firstWait kv.WaitPolicy, writtenBytes *int64) (skipped [][]byte, visitedCount int, err error) {
	var batch Batch
	batch.Start(host)
	batch.useWriter(w)
	transaction, index := host.GetTransaction(), w.findEncoder(oid)
	decoder, options := w.newInputReader(index)
	options.Wait = firstWait
	first, err := transaction.Get(host.GetContext(), rowKeys[0], options)
	if err != nil {
		return nil, 0, err
	}
	values := make([]types.Value, len(w.Table.Columns))
	addEntry := func(key, stored []byte) error {
		if err := decoder.Decode(key, stored, values); err != nil {
			return err
		}
		return batch.putEntry(w, index, values)
	}
	if first != nil {
		if err := addEntry(rowKeys[0], first); err != nil {
			return nil, 0, err
		}
	} else if firstWait == kv.Skip {
		skipped = append(skipped, rowKeys[0])
	}
	others, visitedCount := rowKeys[1:], len(rowKeys)
	options.Wait = kv.Skip
	err = kv.VisitRows(host.GetContext(), transaction, others, options, func(position int, stored []byte) error {
		if batch.isLarge || len(batch.mutations) >= flushMutationCount || len(batch.buffer) >= flushSize {
			visitedCount = 1 + position
			return errBackfillBatchFull
		} else if stored == nil {
			skipped = append(skipped, others[position])
			return nil
		}
		return addEntry(others[position], stored)
	})
	if err != nil && !errors.Is(err, errBackfillBatchFull) {
		return nil, 0, err
	}
	if index.Unique && len(batch.mutations) > 0 {
		lookups := make([][]byte, len(batch.mutations))
		for position, mutation := range batch.mutations {
			lookups[position] = mutation.Key
		}
		stored, err := pollForLocks(host, lookups)
		if err != nil {
			return nil, 0, err
		}
		for position := range batch.mutations {
			if stored[position] != nil && bytes.Equal(stored[position], batch.mutations[position].Value) {
				batch.mutations[position].MustNotExist = false
			}
		}
	}
	for _, mutation := range batch.mutations {
		*writtenBytes += int64(len(mutation.Key) + len(mutation.Value))
	}
	return skipped, visitedCount, ConvertBuildError(batch.Flush())
}

// pollForLocks reads and locks entryKeys without joining a queue. It allows a committed writer a moment to release them, and then
// returns a *kv.RetryError.
func pollForLocks(host Host, entryKeys [][]byte) ([][]byte, error) {
	const maxPollDelay = 32 * time.Millisecond
	for delay := time.Millisecond; delay <= maxPollDelay; delay *= 2 {
		stored, err := host.GetTransaction().GetBatch(host.GetContext(), entryKeys, kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
		if !errors.Is(err, kv.ErrLockUnavailable) {
			return stored, err
		}
		if !ctxtime.Sleep(host.GetContext(), delay) {
			return nil, host.GetContext().Err()
		}
	}
	return nil, &kv.RetryError{Cause: kv.Deadlock, Detail: "the index build would wait for a writer while it holds locks"}
}

// ValidateForeignKey checks every row of the table of foreignKey, which is part of schema.
func ValidateForeignKey(host Host, schema *catalog.Catalog, foreignKey *catalog.ForeignKey) error {
	queue := referenceQueue{isValidation: true}
	r := newReference(schema, foreignKey)
	err := Scan(host, foreignKey.Table, kv.Shared, func(values []types.Value) error {
		if queue.addChildRow(r, values, 0); len(queue.checks) < lookupBatchSize {
			return nil
		}
		defer queue.reset()
		return queue.runChecks(host, false)
	})
	if err != nil {
		return err
	}
	return queue.runChecks(host, false)
}
