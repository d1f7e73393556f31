package table

import (
	"bytes"
	"slices"
	"strings"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (w *Writer) findEncoder(oid types.OID) *indexEncoder {
	return w.indexes[slices.IndexFunc(w.indexes, func(index *indexEncoder) bool { return index.OID == oid })]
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

// BackfillIndex writes the entries of a write-only index for up to limit rows from the start of span,
// which holds keys of the primary index, and returns the rest of span. Concurrent writers maintain the
// index, so an entry may exist already.
func BackfillIndex(host Host, w *Writer, oid types.OID, span keys.Span, limit int) (keys.Span, error) {
	var batch Batch
	batch.Start(host)
	batch.useWriter(w)
	transaction, index := host.GetTransaction(), w.findEncoder(oid)
	request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Mode: kv.Shared}, Span: span, Limit: limit}
	entries, err := transaction.Scan(host.GetContext(), &request, nil)
	if err != nil {
		return span, err
	}
	values := make([]types.Value, len(w.Table.Columns))
	for _, entry := range entries {
		if err := w.indexes[0].decoder.Decode(entry.Key, entry.Value, values); err != nil {
			return span, err
		}
		if err := batch.putEntry(w, index, values); err != nil {
			return span, err
		}
	}
	if index.Unique && len(batch.mutations) > 0 {
		lookups := make([][]byte, len(batch.mutations))
		for position, mutation := range batch.mutations {
			lookups[position] = mutation.Key
		}
		stored, err := transaction.GetBatch(host.GetContext(), lookups, kv.ReadOptions{Mode: kv.Exclusive})
		if err != nil {
			return span, err
		}
		for position := range batch.mutations {
			if stored[position] != nil && bytes.Equal(stored[position], batch.mutations[position].Value) {
				batch.mutations[position].MustNotExist = false
			}
		}
	}
	return request.Span, ConvertBuildError(batch.Flush())
}

// ValidateForeignKey checks every row of the table of foreignKey, which is part of schema.
func ValidateForeignKey(host Host, schema *catalog.Catalog, foreignKey *catalog.ForeignKey) error {
	var queue referenceQueue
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
