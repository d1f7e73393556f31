package table

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// RecomputeRows updates, without their triggers, the outdated generated columns of up to limit rows from the start of span,
// which holds keys of the primary index. It returns the rest of span. If skipsRow accepts the error of a row, that row keeps its values.
func RecomputeRows(host Host, w *Writer, span keys.Span, limit int, skipsRow func(error) bool) (keys.Span, error) {
	if err := host.GetDeferredChecks().SetMode(host, nil, false); err != nil {
		return span, err
	}
	ctx, transaction, locking := host.GetContext(), host.GetTransaction(), kv.ReadOptions{Mode: kv.Shared}
	request := kv.ScanRequest{ReadOptions: locking, Span: span, Limit: limit}
	entries, err := transaction.Scan(ctx, &request, nil)
	if err != nil {
		return span, err
	}
	w = w.withValidatedChecks()
	w.generated = slices.DeleteFunc(slices.Clone(w.generated), func(generated generatedColumn) bool {
		return !w.Table.Columns[generated.position].Generated.HasOutdatedResults
	})
	var batch Batch
	values, mayHaveCascaded := make([]types.Value, len(w.Table.Columns)), false
	for _, entry := range entries {
		if mayHaveCascaded {
			if entry.Value, err = transaction.Get(ctx, entry.Key, locking); err != nil {
				return span, err
			} else if entry.Value == nil {
				continue // The cascade that changed its key has recomputed it.
			}
		}
		if err := w.indexes[0].decoder.Decode(entry.Key, entry.Value, values); err != nil {
			return span, err
		}
		savepoint, newValues := transaction.CreateSavepoint(), slices.Clone(values)
		batch.Start(host)
		if err = batch.Update(w, values, newValues); err == nil {
			mayHaveCascaded = mayHaveCascaded || len(w.children) > 0 && batch.findChanges(w.Table, values, newValues) != 0
			err = batch.Finish()
		}
		if err != nil && skipsRow(err) {
			err = transaction.RollbackTo(ctx, savepoint)
		}
		if err != nil {
			return span, err
		}
	}
	return request.Span, nil
}

// withValidatedChecks returns a copy of w without the checks that a stored row may violate already.
func (w *Writer) withValidatedChecks() *Writer {
	result := *w
	result.checks = slices.DeleteFunc(slices.Clone(w.checks), func(compiled compiledCheck) bool {
		return slices.ContainsFunc(w.Table.Checks, func(check *catalog.Check) bool {
			return check.Name == compiled.name && (check.NotValid || check.Expression.HasOutdatedResults)
		})
	})
	return &result
}
