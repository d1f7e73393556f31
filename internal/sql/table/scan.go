package table

import (
	"hash/maphash"

	"spate/internal/admission"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Scan calls visit for each row of table in key order. values is valid only during the call. visit may
// write; the scan does not see those writes.
func Scan(host Host, table *catalog.Table, mode kv.ReadMode, visit func(values []types.Value) error) error {
	return scanTable(host, table, NewFullDecoder(table.Primary), kv.ReadOptions{Mode: mode}, visit)
}

// ScanColumns is Scan with kv.Snapshot that reads, and so conflicts on, only the columns at positions.
func ScanColumns(host Host, table *catalog.Table, positions []int, visit func(values []types.Value) error) error {
	decoder := NewDecoder(table.Primary, positions)
	return scanTable(host, table, decoder, kv.ReadOptions{Mode: kv.Snapshot, HighColumns: decoder.GetHighColumns()}, visit)
}

func scanTable(host Host, table *catalog.Table, decoder *Decoder, options kv.ReadOptions, visit func(values []types.Value) error) error {
	host.GetTransaction().UseCatalog([]kv.ObjectID{table.GetObjectID()})
	options.Before = host.GetTransaction().CreateSavepoint()
	return scanSpan(host, table.Primary, decoder, GetSpan(table.Primary), options, visit)
}

func scanSpan(host Host, index *catalog.Index, decoder *Decoder, span keys.Span, options kv.ReadOptions, visit func(values []types.Value) error) error {
	options.Columns = decoder.GetMask() | options.UnusedColumns
	values := make([]types.Value, len(index.Table.Columns))
	return scanEntries(host, index, span, options, func(entry kv.Entry) error {
		if err := decoder.Decode(entry.Key, entry.Value, values); err != nil {
			return err
		}
		return visit(values)
	})
}

// HashEntries returns a hash of the entries of index that does not depend on its ID.
func HashEntries(host Host, index *catalog.Index, seed maphash.Seed) (sum uint64, err error) {
	err = scanEntries(host, index, GetSpan(index), kv.ReadOptions{}, func(entry kv.Entry) error {
		sum += maphash.Comparable(seed, [2]uint64{maphash.Bytes(seed, entry.Key[keys.PrefixLength:]), maphash.Bytes(seed, entry.Value)})
		return nil
	})
	return sum, err
}

func scanEntries(host Host, index *catalog.Index, span keys.Span, options kv.ReadOptions, visit func(entry kv.Entry) error) (err error) {
	transaction := host.GetTransaction()
	request := kv.ScanRequest{ReadOptions: options, Span: span}
	var entries []kv.Entry
	var scanner Scanner
	if err := scanner.Start(host.GetContext(), transaction, &request, index, span); err != nil {
		return err
	}
	for !scanner.IsDone() {
		if err := admission.Yield(host.GetContext()); err != nil {
			return err
		}
		if entries, err = scanner.Next(host.GetContext(), transaction, entries[:0]); err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// LockAllRows keeps other transactions from committing a write to target. The owners visit each row, but return none.
func LockAllRows(host Host, target *catalog.Table, wait kv.WaitPolicy) error {
	request := kv.ScanRequest{ReadOptions: kv.ReadOptions{Mode: kv.Shared, Wait: wait}, Span: target.Primary.GetEnclosingSpan(), CountOnly: true}
	for !request.Span.IsEmpty() {
		if _, err := host.GetTransaction().Scan(host.GetContext(), &request, nil); err != nil {
			return err
		} else if err := admission.Yield(host.GetContext()); err != nil {
			return err
		}
	}
	return nil
}
