package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// Reduction says which rows a scan may combine into one entry, and what it computes for them. It needs no schema.
// One group can arrive as any number of entries.
type Reduction struct {
	// KeyElements has bit n set if the rows of a group agree in element n of their keys.
	KeyElements uint64
	// Fields ascends by column. A column has each role at most once.
	Fields    []ReducedField
	FirstRows FirstRows
}

// ReducedField is one use of a column. Every role but Group yields a Partial.
type ReducedField struct {
	Column row.ColumnID
	Role   Role
}

// Role is what a Reduction does with a column.
type Role uint8

// Roles. Sum requires an integer column; Min and Max compare as a row.Condition does.
const (
	Group Role = iota
	Count
	Sum
	Min
	Max
	roleCount
)

// Partial is the aggregate of one column over the rows of an entry.
type Partial struct {
	// Count is the number of values that are not NULL. Value is set if it is positive, unless the role is Count.
	Count int64
	Value row.Field
}

// GroupsByField reports whether a field has the role Group. r may be nil.
func (r *Reduction) GroupsByField() bool {
	return r != nil && slices.ContainsFunc(r.Fields, func(field ReducedField) bool { return field.Role == Group })
}

// Encode returns the wire form of r, which is not empty.
func (r *Reduction) Encode() []byte {
	encoded := binary.AppendUvarint(nil, r.KeyElements)
	for _, field := range r.Fields {
		encoded = binary.AppendUvarint(encoded, uint64(field.Column)*uint64(roleCount)+uint64(field.Role))
	}
	if r.FirstRows.Count > 0 {
		return r.FirstRows.appendEncoded(append(encoded, 0))
	}
	return encoded
}

// DecodeReduction reverses Encode. It returns nil for empty input, and ignores a truncated field.
func DecodeReduction(encoded []byte) (r *Reduction) {
	for {
		number, length := binary.Uvarint(encoded)
		if length <= 0 {
			return r
		}
		if encoded = encoded[length:]; r == nil {
			r = &Reduction{KeyElements: number}
		} else if number == 0 {
			r.FirstRows = decodeFirstRows(encoded)
			return r
		} else {
			r.Fields = append(r.Fields, ReducedField{row.ColumnID(number / uint64(roleCount)), Role(number % uint64(roleCount))})
		}
	}
}

// sampledGroupCount is the number of groups from which a Reducer judges whether rows repeat.
const sampledGroupCount = 512

// Reducer combines the rows of one batch. Only Reduction must be set.
type Reducer struct {
	*Reduction
	groups []group
	// partials has one element per group and field.
	partials []Partial
	// numbers holds the latest group with each identity. It is nil while there is only one, and once almost every
	// row has started a group, because a search then costs more than it saves.
	numbers  map[string]int
	rowCount int
	// identities holds the identity of each group.
	identities []byte
	// current is the group of the previous row, which in key order is usually that of the next.
	current   int
	identity  []byte
	fields    []row.Field
	byteCount int
	selector  rowSelector
}

type group struct {
	// identity holds the key elements and, from fieldsOffset, the fields in which the rows agree.
	identity     []byte
	fieldsOffset int
	firstKey     []byte
	rowCount     int64
}

// GetSize returns the number of entries so far and their approximate bytes.
func (r *Reducer) GetSize() (entryCount, byteCount int) {
	return len(r.groups) + min(len(r.selector.entries), r.FirstRows.Count), r.byteCount + r.selector.byteCount
}

// Add adds a row. It retains key and value.
func (r *Reducer) Add(key, value []byte) {
	if r.FirstRows.Count > 0 {
		r.selector.addEntry(&r.FirstRows, Entry{key, value})
		return
	}
	r.identity, r.fields = r.identity[:0], slices.Grow(r.fields[:0], len(r.Fields))[:len(r.Fields)]
	for elements, tuple := r.KeyElements, key[keys.PrefixLength:]; elements != 0; elements >>= 1 {
		length := keys.GetElementLength(tuple)
		if elements&1 != 0 {
			r.identity = append(r.identity, tuple[:length]...)
		}
		tuple = tuple[length:]
	}
	fieldsOffset := len(r.identity)
	var next row.Field
	var encoded []byte // starts with next
	for index, reduced := range r.Fields {
		for next.Column < reduced.Column && len(value) > 0 {
			encoded = value
			value = next.Decode(value)
		}
		field := &r.fields[index]
		if next.Column != reduced.Column {
			field.Kind, field.Integer = row.Absent, 0
			continue
		}
		// A copy of the whole struct would wait for the narrower stores of Decode.
		field.Column, field.Kind, field.Integer, field.Bytes = next.Column, next.Kind, next.Integer, next.Bytes
		if reduced.Role == Group {
			r.identity = append(r.identity, encoded[:len(encoded)-len(value)]...)
		}
	}
	if !r.findGroup() || r.overflows() {
		r.addGroup(key, fieldsOffset)
	}
	r.groups[r.current].rowCount++
	r.rowCount++
	partials := r.getPartials(r.current)
	for index := range r.fields {
		if field, role := &r.fields[index], r.Fields[index].Role; role != Group && field.Kind >= row.Integer {
			r.accumulateField(&partials[index], role, field)
		}
	}
}

func (r *Reducer) getPartials(group int) []Partial {
	return r.partials[group*len(r.Fields):][:len(r.Fields)]
}

// findGroup sets current to the group with identity, and reports whether there is one.
func (r *Reducer) findGroup() (isFound bool) {
	if len(r.groups) > 0 && bytes.Equal(r.groups[r.current].identity, r.identity) {
		return true
	}
	r.current, isFound = r.numbers[string(r.identity)]
	return isFound
}

// overflows reports whether the current group cannot take fields, because a sum would exceed 64 bits.
func (r *Reducer) overflows() bool {
	for index, reduced := range r.Fields {
		if reduced.Role == Sum {
			sum, addend := r.getPartials(r.current)[index].Value.Integer, r.fields[index].Integer
			if (sum+addend < sum) != (addend < 0) {
				return true
			}
		}
	}
	return false
}

func (r *Reducer) addGroup(key []byte, fieldsOffset int) {
	r.current, r.byteCount = len(r.groups), r.byteCount+len(key)+len(r.identity)+8*len(r.Fields)
	r.identities = append(r.identities, r.identity...)
	r.groups = append(r.groups, group{identity: r.identities[len(r.identities)-len(r.identity):], fieldsOffset: fieldsOffset, firstKey: key})
	r.partials = append(r.partials, make([]Partial, len(r.Fields))...)
	if r.current == 1 {
		r.numbers = map[string]int{string(r.groups[0].identity): 0}
	} else if r.current == sampledGroupCount && r.rowCount < sampledGroupCount*11/10 {
		r.numbers = nil
		r.groups, r.partials = slices.Grow(r.groups, 7*len(r.groups)+1), slices.Grow(r.partials, 7*len(r.partials)+len(r.Fields))
	}
	if r.numbers != nil {
		r.numbers[string(r.identity)] = r.current
	}
}

func (r *Reducer) accumulateField(partial *Partial, role Role, field *row.Field) {
	switch partial.Count++; {
	case role == Count:
	case role == Sum && partial.Count > 1:
		partial.Value.Integer += field.Integer
	case partial.Count == 1 || (role == Min) == (cmp.Or(cmp.Compare(field.Integer, partial.Value.Integer), bytes.Compare(field.Bytes, partial.Value.Bytes)) < 0):
		r.byteCount += len(field.Bytes) - len(partial.Value.Bytes)
		partial.Value = *field
	}
}

// ListGroups yields the key of each group's first row, and the input of DecodeGroup.
func (r *Reducer) ListGroups(yield func(key, value []byte) bool) {
	if r.Reduction == nil {
		return
	}
	r.selector.pruneEntries(&r.FirstRows)
	for _, entry := range r.selector.entries {
		if !yield(entry.Key, entry.Value) {
			return
		}
	}
	buffer := make([]byte, 0, r.byteCount)
	for number, current := range r.groups {
		start := len(buffer)
		buffer = protowire.AppendVarint(buffer, uint64(current.rowCount))
		for index, partial := range r.getPartials(number) {
			if r.Fields[index].Role == Group {
				continue
			}
			if buffer = protowire.AppendVarint(buffer, uint64(partial.Count)); partial.Value.Kind == row.Integer {
				buffer = row.AppendInteger(buffer, 1, partial.Value.Integer)
			} else if partial.Value.Kind == row.Bytes {
				buffer = row.AppendBytes(buffer, 1, partial.Value.Bytes)
			}
		}
		buffer = append(buffer, current.identity[current.fieldsOffset:]...)
		if !yield(current.firstKey, slices.Clip(buffer[start:])) {
			return
		}
	}
}

// DecodeGroup decodes the value of a reduced entry. It sets the element of partials for each field whose role is
// not Group, and returns the number of rows and a row of the fields whose role is.
func (r *Reduction) DecodeGroup(value []byte, partials []Partial) (rowCount int64, grouped []byte) {
	takeCount := func() int64 {
		count, length := binary.Uvarint(value)
		value = value[max(length, 0):]
		return int64(count)
	}
	rowCount = takeCount()
	for index, reduced := range r.Fields {
		if reduced.Role != Group {
			if partials[index] = (Partial{Count: takeCount()}); partials[index].Count > 0 && reduced.Role != Count {
				partials[index].Value, value = row.DecodeField(value)
			}
		}
	}
	return rowCount, value
}
