package table

import (
	"spate/internal/admission"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxUncheckedMissingBytes bounds the defaults that ADD COLUMN gives to the rows of a table without reading them.
const maxUncheckedMissingBytes = 64 << 10

// checkValueSize returns an error if value, which is a result of appendValue, exceeds MaxRowSize. ADD COLUMN can take a row beyond that, so
// an update that does not lengthen oldValues succeeds. Integers count as one byte, because a counter update does not see its row.
func (e *indexEncoder) checkValueSize(value []byte, oldValues []types.Value) error {
	size := row.GetInvariantSize(value)
	if size <= MaxRowSize || oldValues != nil && size <= MaxRowSize+e.missingBytes && size <= row.GetInvariantSize(e.appendValue(nil, oldValues)) {
		return nil
	}
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "row is too big: size %d, maximum size %d", len(value), MaxRowSize)
}

// HasLargeMissingValues reports whether the defaults of added columns are large enough for CheckRowSizes.
func HasLargeMissingValues(table *catalog.Table) bool {
	byteCount := 0
	for _, column := range table.GetVisibleColumns() {
		byteCount += len(column.Missing)
	}
	return byteCount > maxUncheckedMissingBytes
}

// CheckRowSizes locks table, and returns an error if one of its rows exceeds MaxRowSize.
func CheckRowSizes(host Host, schema *catalog.Catalog, table *catalog.Table) error {
	encoder, err := compileIndex(host, schema, table.Primary)
	if err != nil {
		return err
	}
	var value []byte
	return Scan(host, table, kv.Shared, func(values []types.Value) error {
		value = encoder.appendValue(value[:0], values)
		return encoder.checkValueSize(value, nil)
	})
}

// reserveForWideRow takes the memory of a large statement before values is encoded, so that a statement which waits holds no copy.
func (b *Batch) reserveForWideRow(values []types.Value) error {
	if b.isLarge {
		return nil
	}
	byteCount := 0
	for _, value := range values {
		byteCount += value.GetSize()
	}
	if byteCount < flushSize {
		return nil
	}
	b.isLarge = true
	admission.ChargeBytes(b.host.GetContext(), byteCount)
	return b.host.ReserveRowMemory(min(byteCount, MaxRowSize))
}
