package table

import (
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// AppendPrefix appends the index ID and the group of index. A key also needs keys.SetShard.
func AppendPrefix(buffer []byte, index *catalog.Index) []byte {
	return keys.AppendPrefix(buffer, index.ID, index.Group)
}

// AppendKey appends the prefix of the keys of index whose first elements are elements. With one
// non-NULL value per key element of a unique index, the result is a whole key.
func AppendKey(buffer []byte, index *catalog.Index, elements []types.Value) []byte {
	start := len(buffer)
	buffer = AppendPrefix(buffer, index)
	for position, element := range elements {
		buffer = types.AppendKey(buffer, element, index.Keys[position].Descending)
	}
	keys.SetShard(keys.GetRoute(buffer[start:]))
	return buffer
}

// AppendPrimaryKey appends the key of a row of table. It reads only the primary-key columns of values.
func AppendPrimaryKey(buffer []byte, table *catalog.Table, values []types.Value) []byte {
	start := len(buffer)
	buffer = AppendPrefix(buffer, table.Primary)
	for _, key := range table.Primary.Keys {
		buffer = types.AppendKey(buffer, values[key.Position], key.Descending)
	}
	keys.SetShard(keys.GetRoute(buffer[start:]))
	return buffer
}

// GetSpan returns the span of all tuples of index. Only a Scanner reads it in the order of the tuples.
func GetSpan(index *catalog.Index) keys.Span { return keys.GetIndexSpan(index.ID, index.Group) }

func hasKeyColumn(index *catalog.Index, column *catalog.Column) bool {
	return slices.ContainsFunc(index.Keys, func(key *catalog.IndexKey) bool { return key.Column == column.ID })
}

// ListSuffixKeys returns the primary-key elements that are not key elements of index. In an index that
// is not unique they follow the key elements, and so extend the order of a scan.
func ListSuffixKeys(index *catalog.Index) []*catalog.IndexKey {
	var suffix []*catalog.IndexKey
	for _, key := range index.Table.Primary.Keys {
		if !hasKeyColumn(index, index.Table.Columns[key.Position]) {
			suffix = append(suffix, key)
		}
	}
	return suffix
}

// listCertainKeys returns the elements that every key of index has.
func listCertainKeys(index *catalog.Index) []*catalog.IndexKey {
	if index.Unique {
		return index.Keys
	}
	return slices.Concat(index.Keys, ListSuffixKeys(index))
}

// Covers reports whether the entries of index hold column. Every index covers the primary key.
func Covers(index *catalog.Index, column *catalog.Column) bool {
	return index.IsPrimary() || hasKeyColumn(index, column) || hasKeyColumn(index.Table.Primary, column) ||
		slices.Contains(index.Include, column.ID)
}

// isField reports whether column is stored in the values of index.
func isField(index *catalog.Index, column *catalog.Column) bool {
	isInKey := hasKeyColumn(index, column) || !index.Unique && hasKeyColumn(index.Table.Primary, column)
	return Covers(index, column) && (!isInKey || !column.Type.IsKeyDecodable())
}

// CanFilter reports whether the values of column are fields of index, with the encoding row.Ordered and no default for an absent one.
func CanFilter(index *catalog.Index, column *catalog.Column) bool {
	return isField(index, column) && column.Missing == nil && column.Type.IsFieldOrdered()
}

// CanCompare reports whether the result of EncodeCondition for column is valid in a read of index.
func CanCompare(index *catalog.Index, column *catalog.Column) bool {
	return isField(index, column) && column.Type.IsFieldComparable()
}

// EncodeCondition is types.Type.EncodeCondition for column.
func EncodeCondition(column *catalog.Column, value types.Value, accepted row.Ordering) row.Condition {
	condition := column.Type.EncodeCondition(column.ID, value, accepted)
	condition.Missing = condition.CompareRow(column.Missing)
	return condition
}

// EncodeListCondition returns a condition that column equals one of values, which are of its kind or NULL.
func EncodeListCondition(column *catalog.Column, values []types.Value) row.Condition {
	condition := column.Type.EncodeCondition(column.ID, types.Null, row.Equal)
	var operands []row.Field
	for _, value := range values {
		if !value.IsNull() {
			operands = append(operands, column.Type.EncodeField(column.ID, value))
		}
	}
	condition.SetList(operands)
	condition.Missing = condition.CompareRow(column.Missing)
	return condition
}

// GetUniqueKeyMask returns row.Existence and the columns of the unique keys that a foreign key could reference.
func GetUniqueKeyMask(table *catalog.Table) row.Mask {
	mask := row.Existence
	for _, index := range table.ListIndexes() {
		hasExpression := slices.ContainsFunc(index.Keys, func(key *catalog.IndexKey) bool { return key.Expression != nil })
		if index.Unique && index.Predicate == nil && !hasExpression {
			mask |= getMask(index.GetKeyColumns())
		}
	}
	return mask
}

// Decoder decodes some columns of the entries of one index. It is safe for concurrent use.
type Decoder struct {
	// elements has one entry per key element up to the last one needed; nil skips the element.
	elements []*catalog.Column
	// fields ascends by column ID.
	fields []*catalog.Column
	mask   row.Mask
	// highColumns holds those of fields whose mask is row.HighColumns.
	highColumns []row.ColumnID
}

// NewDecoder returns a decoder for those columns at positions that index covers.
func NewDecoder(index *catalog.Index, positions []int) *Decoder {
	decoder := &Decoder{mask: row.Existence}
	elements := listCertainKeys(index)
	for _, column := range index.Table.Columns {
		switch {
		case !slices.Contains(positions, column.Position) || !Covers(index, column):
		case isField(index, column):
			decoder.fields = append(decoder.fields, column)
			decoder.mask |= row.GetMask(column.ID)
			if row.GetMask(column.ID) == row.HighColumns {
				decoder.highColumns = append(decoder.highColumns, column.ID)
			}
		default:
			element := slices.IndexFunc(elements, func(key *catalog.IndexKey) bool { return key.Column == column.ID })
			for len(decoder.elements) <= element {
				decoder.elements = append(decoder.elements, nil)
			}
			decoder.elements[element] = column
		}
	}
	return decoder
}

// NewFullDecoder returns a decoder for every column that index covers.
func NewFullDecoder(index *catalog.Index) *Decoder {
	positions := make([]int, len(index.Table.Columns))
	for position := range positions {
		positions[position] = position
	}
	return NewDecoder(index, positions)
}

// GetMask returns the kv.ReadOptions.Columns that cover what Decode reads.
func (d *Decoder) GetMask() row.Mask { return d.mask }

// GetHighColumns returns the kv.ReadOptions.HighColumns that cover what Decode reads.
func (d *Decoder) GetHighColumns() []row.ColumnID { return d.highColumns }

// GetSources returns the key elements, as bits, and the fields that Decode reads. ok is false if the bits do not suffice.
func (d *Decoder) GetSources() (keyElements uint64, fields []row.ColumnID, ok bool) {
	for position, column := range d.elements {
		if column != nil {
			keyElements |= 1 << position
		}
	}
	for _, column := range d.fields {
		fields = append(fields, column.ID)
	}
	return keyElements, fields, len(d.elements) <= 64
}

// Decode sets the decoder's columns in values, and leaves the others alone. The results may alias key
// and value, which must never change.
func (d *Decoder) Decode(key, value []byte, values []types.Value) (err error) {
	if len(d.elements) > 0 {
		tuple := key[keys.PrefixLength:]
		for _, column := range d.elements {
			if column == nil {
				tuple = tuple[keys.GetElementLength(tuple):]
			} else if values[column.Position], tuple, err = column.Type.DecodeKey(tuple); err != nil {
				return err
			}
		}
	}
	var next row.Field
	for _, column := range d.fields {
		for next.Column < column.ID && len(value) > 0 {
			value = next.Decode(value)
			if next.Kind == row.Absent {
				return sqlerr.New(sqlerr.DataCorrupted, "row at key %x is truncated", key)
			}
		}
		field := &next
		if next.Column != column.ID {
			field = new(row.Field)
			field.Decode(column.Missing)
		}
		if values[column.Position], err = column.Type.DecodeField(field); err != nil {
			return err
		}
	}
	return nil
}

// indexEncoder builds the entries of one index.
type indexEncoder struct {
	*catalog.Index
	// expressions has one entry per key element; it is nil for a column.
	expressions []Expression
	predicate   Expression
	suffix      []*catalog.IndexKey
	fields      []*catalog.Column
	// inputs holds the columns on which an entry depends.
	inputs row.Mask
	// classes has one entry per key element of a GIN index, and is nil otherwise.
	classes []*inverted.Class
	decoder *Decoder
	// verifiesOwner is set if the key that is computed from a stored row can be that of another row's entry, which a foreign key
	// or a query on the leading column still needs, or which a writer could select through its search path.
	verifiesOwner bool
	// missingBytes is the sum of the Missing of fields.
	missingBytes int
}

func compileIndex(compiler Compiler, schema *catalog.Catalog, index *catalog.Index) (_ *indexEncoder, err error) {
	encoder := &indexEncoder{
		Index: index, expressions: make([]Expression, len(index.Keys)), suffix: ListSuffixKeys(index), decoder: NewFullDecoder(index),
		verifiesOwner: index.Unique && schema.MayHaveStaleEntries(index) && (index.Keys[0].Position >= 0 || schema.MayDependOnSearchPath(index)),
	}
	for position, key := range index.Keys {
		if index.Method == catalog.GIN {
			encoder.classes = append(encoder.classes, inverted.FindClass(key.OperatorClass, key.Type))
		}
		if key.Expression != nil {
			if encoder.expressions[position], err = compiler.CompileStoredExpression(schema, index.Table, key.Expression, key.Type); err != nil {
				return nil, err
			}
		}
	}
	if index.Predicate != nil {
		if encoder.predicate, err = compiler.CompileStoredExpression(schema, index.Table, index.Predicate, types.Bool); err != nil {
			return nil, err
		}
	}
	for _, column := range index.Table.Columns {
		if isField(index, column) {
			encoder.fields = append(encoder.fields, column)
			encoder.missingBytes += len(column.Missing)
		}
		if Covers(index, column) {
			encoder.inputs |= row.GetMask(column.ID)
		}
	}
	for _, expression := range index.ListExpressions() {
		for _, id := range expression.Columns {
			encoder.inputs |= row.GetMask(id)
		}
	}
	return encoder, nil
}

func (e *indexEncoder) includesRow(host Host, values []types.Value) (bool, error) {
	if e.predicate == nil {
		return true, nil
	}
	isIncluded, err := e.predicate.Evaluate(host, values)
	return err == nil && isIncluded.Bool(), err
}

// appendKey appends the key of the entry of a row, or nothing if the predicate excludes the row.
// canCollide is set if another row could have the same key.
func (e *indexEncoder) appendKey(host Host, buffer []byte, values []types.Value) (_ []byte, canCollide bool, err error) {
	if isIncluded, err := e.includesRow(host, values); !isIncluded {
		return buffer, false, err
	}
	start := len(buffer)
	buffer, canCollide = AppendPrefix(buffer, e.Index), e.Unique
	for position, key := range e.Keys {
		var element types.Value
		if key.Position >= 0 {
			element = values[key.Position]
		} else if element, err = e.expressions[position].Evaluate(host, values); err != nil {
			return buffer, false, err
		}
		if element.IsNull() && !e.NullsNotDistinct {
			canCollide = false
		}
		buffer = types.AppendKey(buffer, element, key.Descending)
	}
	if !canCollide {
		for _, key := range e.suffix {
			buffer = types.AppendKey(buffer, values[key.Position], key.Descending)
		}
	}
	if end := len(buffer); e.IsColocated(buffer[start+keys.PrefixLength:]) {
		rowKey := e.Table.Primary.Keys[0]
		buffer = types.AppendKey(buffer, values[rowKey.Position], rowKey.Descending)
		keys.SetShardOf(keys.GetRoute(buffer[start:]), e.RowGroup, buffer[end:])
		return buffer[:end], canCollide, nil
	}
	keys.SetShard(keys.GetRoute(buffer[start:]))
	return buffer, canCollide, nil
}

// appendValue stops once the row.GetInvariantSize of the value must exceed MaxRowSize plus e.missingBytes.
func (e *indexEncoder) appendValue(buffer []byte, values []types.Value) []byte {
	start := len(buffer)
	for _, column := range e.fields {
		switch value := values[column.Position]; {
		case len(buffer)-start > MaxRowSize+e.missingBytes+len(e.fields)*row.MaxIntegerGrowth:
			return buffer
		case !value.IsNull() && e.IsPrimary():
			buffer = column.Type.AppendRowField(buffer, column.ID, value)
		case !value.IsNull():
			buffer = column.Type.AppendField(buffer, column.ID, value)
		case column.Missing != nil:
			buffer = row.AppendNull(buffer, column.ID)
		}
	}
	return buffer
}
