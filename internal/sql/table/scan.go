package table

import (
	"spate/internal/admission"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Scan calls visit for each row of table in key order. values is valid only during the call. visit may
// write; the scan does not see those writes.
func Scan(host Host, table *catalog.Table, mode kv.ReadMode, visit func(values []types.Value) error) error {
	host.GetTransaction().UseCatalog([]kv.ObjectID{table.GetObjectID()})
	options := kv.ReadOptions{Mode: mode, Before: host.GetTransaction().CreateSavepoint()}
	return scanSpan(host, table.Primary, NewFullDecoder(table.Primary), GetSpan(table.Primary), options, visit)
}

func scanSpan(host Host, index *catalog.Index, decoder *Decoder, span keys.Span, options kv.ReadOptions, visit func(values []types.Value) error) (err error) {
	transaction := host.GetTransaction()
	options.Columns = decoder.GetMask()
	request := kv.ScanRequest{ReadOptions: options, Span: span}
	values := make([]types.Value, len(index.Table.Columns))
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
			if err := decoder.Decode(entry.Key, entry.Value, values); err != nil {
				return err
			}
			if err := visit(values); err != nil {
				return err
			}
		}
	}
	return nil
}
