package table

import (
	"bytes"
	"errors"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// This file enforces catalog.Index.RejectsNewDuplicates and catalog.Index.IsEnforcedByScan.

// buildUniquePrefix returns the key of a row without the primary key's elements, or nil if the row cannot collide.
func (e *indexEncoder) buildUniquePrefix(host Host, values []types.Value) ([]byte, error) {
	key, _, err := e.appendKey(host, nil, values)
	if err != nil || len(key) == 0 {
		return nil, err
	}
	length := keys.PrefixLength
	for _, element := range e.Keys {
		if !e.NullsNotDistinct && bytes.HasPrefix(key[length:], types.AppendKey(nil, types.Null, element.Descending)) {
			return nil, nil
		}
		length += keys.GetElementLength(key[length:])
	}
	return key[:length], nil
}

// findDuplicate locks the entries of index that collide with values, and returns the first one, or nil. oldValues is
// nil, or the row that values replaces: a row that keeps its key collides with none.
func (b *Batch) findDuplicate(index *indexEncoder, oldValues, values []types.Value) (*kv.Entry, error) {
	prefix, err := index.buildUniquePrefix(b.host, values)
	if prefix == nil {
		return nil, err
	}
	if oldValues != nil {
		oldPrefix, err := index.buildUniquePrefix(b.host, oldValues)
		if err != nil && !sqlerr.IsCausedByValues(err) || bytes.Equal(oldPrefix, prefix) {
			return nil, err
		}
	}
	if err := b.Flush(); err != nil {
		return nil, err
	}
	if index.IsEnforcedByScan() {
		return b.scanForDuplicate(index, prefix)
	}
	request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Mode: kv.Shared}, Span: keys.Span{Start: prefix, End: keys.PrefixEnd(prefix)}, Limit: 1}
	for !request.Span.IsEmpty() {
		entries, err := b.host.GetTransaction().Scan(b.host.GetContext(), &request, nil)
		if err != nil {
			return nil, err
		} else if len(entries) > 0 {
			return &entries[0], nil
		}
	}
	return nil, nil
}

var errDuplicateFound = errors.New("a row has the key")

// scanForDuplicate locks the table, and returns the entry in index that the first row with prefix would have, or nil. A row whose
// values make the key fail collides with none.
func (b *Batch) scanForDuplicate(index *indexEncoder, prefix []byte) (*kv.Entry, error) {
	var duplicate *kv.Entry
	err := Scan(b.host, index.Table, kv.Shared, func(values []types.Value) error {
		key, _, err := index.appendKey(b.host, nil, values)
		switch {
		case err == nil && bytes.HasPrefix(key, prefix):
			duplicate = &kv.Entry{Key: key, Value: index.appendValue(nil, values)}
			return errDuplicateFound
		case err != nil && !sqlerr.IsCausedByValues(err):
			return err
		}
		return nil
	})
	if duplicate != nil {
		return duplicate, nil
	}
	return nil, err
}

// rejectNewDuplicates must precede the mutations of the row. oldValues is nil for an insert.
func (b *Batch) rejectNewDuplicates(w *Writer, oldValues, values []types.Value) error {
	for _, index := range w.indexes {
		if !index.RejectsNewDuplicates && !index.IsEnforcedByScan() {
			continue
		}
		duplicate, err := b.findDuplicate(index, oldValues, values)
		if err != nil {
			return err
		} else if duplicate != nil {
			b.failedRow = b.rowCount
			return w.newUniqueError(b.host, index, duplicate.Key, duplicate.Value)
		}
	}
	return nil
}

// lockDuplicate returns the first row that collides with values in index, or nil, as FindConflict describes.
func (b *Batch) lockDuplicate(w *Writer, target ConflictTarget, index *indexEncoder, values []types.Value) ([]types.Value, error) {
	duplicate, err := b.findDuplicate(index, nil, values)
	if duplicate == nil {
		return nil, err
	}
	existing, err := w.decodeEntry(index, duplicate.Key, duplicate.Value)
	if err != nil || !target.IsUpdate {
		return existing, err
	}
	return b.lockRow(w, target, w.indexes[0], AppendPrimaryKey(nil, w.Table, existing))
}
