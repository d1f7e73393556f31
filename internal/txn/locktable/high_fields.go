package locktable

import (
	"hash/maphash"
	"slices"

	"spate/internal/engine/lsm"
	"spate/internal/kv/row"
)

const maxHashedRows = 64

// highFields tells the columns of row.HighColumns apart, by the values that a read has found in them.
type highFields struct {
	columns []row.ColumnID
	// rowHashes holds hashRow of the first maxHashedRows rows.
	rowHashes []uint64
}

// rowSeed is random, because a collision would hide a conflict.
var rowSeed = maphash.MakeSeed()

// SetHighColumns declares that r uses only columns, and those of conditions, within row.HighColumns.
func (r *Read) SetHighColumns(columns []row.ColumnID, conditions []row.Condition) {
	fields := &highFields{columns: slices.Clone(columns)}
	for _, condition := range conditions {
		if row.GetMask(condition.Operand.Column) == row.HighColumns {
			fields.columns = append(fields.columns, condition.Operand.Column)
		}
	}
	if r.Predicate == nil {
		r.Predicate = &Predicate{}
	}
	r.Predicate.highFields = fields
}

// AddHighFields records that value was read at key. It does nothing without Read.SetHighColumns.
func (p *Predicate) AddHighFields(key, value []byte) {
	if p != nil && p.highFields != nil && len(p.highFields.rowHashes) < maxHashedRows {
		p.highFields.rowHashes = append(p.highFields.rowHashes, p.highFields.hashRow(key, value))
	}
}

func (f *highFields) hashRow(key, value []byte) uint64 {
	hash := maphash.Bytes(rowSeed, key)
	for _, column := range f.columns {
		field := row.FindField(value, column)
		hash = maphash.Comparable(rowSeed, [...]uint64{hash, uint64(field.Kind), uint64(field.Integer), maphash.Bytes(rowSeed, field.Bytes)})
	}
	return hash
}

// mayChangeHighFields accepts a nil p.
func (p *Predicate) mayChangeHighFields(key []byte, write *Write) bool {
	switch {
	case p == nil || p.highFields == nil:
		return true
	case write.Kind == lsm.Delta:
		return slices.ContainsFunc(p.highFields.columns, func(column row.ColumnID) bool { return row.FindField(write.Value, column).Kind != row.Absent })
	}
	return write.Kind != lsm.Put || !slices.Contains(p.highFields.rowHashes, p.highFields.hashRow(key, write.Value))
}
