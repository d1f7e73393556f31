package query

import (
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
)

// hasCommittedRows reads in a transaction of its own, to which the writes of r.Txn are invisible.
func (r *Runtime) hasCommittedRows(primary *catalog.Index) (bool, error) {
	txn, err := r.engine.db.Begin(r.Context, kv.Options{})
	if err != nil {
		return false, err
	}
	defer txn.Rollback()
	request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Columns: row.Existence}, Span: primary.GetEnclosingSpan(), Limit: 1}
	for !request.Span.IsEmpty() {
		if entries, err := txn.Scan(r.Context, &request, nil); err != nil || len(entries) > 0 {
			return len(entries) > 0, err
		}
	}
	return false, txn.Confirm(r.Context)
}
