package lsm

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"spate/internal/kv/row"
)

// A wide row is stored as a blob, in a file that holds only blobs. Its record has the narrow fields and a pointer, so a compaction, or
// a read of narrow columns, does not touch the blob. Deltas are added to the record's fields, which take precedence over the
// blob's. See journal/decisions/blobs.md.
const (
	// pointerColumn is the last field of a record with flagBlob. No table has that column.
	pointerColumn = row.ColumnID(protowire.MaxValidNumber)
	// A field is wide from 1/wideFieldDivisor of limits.blobBytes.
	wideFieldDivisor = 4
)

// blobPointer locates the blob of a record.
type blobPointer struct {
	// wideColumns are those that only the blob has.
	wideColumns row.Mask
	address     blockAddress
	// rowBytes is the size of the blob before compression.
	rowBytes int64
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func cutUvarints(encoded []byte, values []uint64) (rest []byte) {
	for index := range values {
		values[index], encoded = cutUvarint(encoded)
	}
	return encoded
}

// appendPointer completes the value of a record with flagBlob. The last byte is the length of the pointer's field.
func appendPointer(narrowFields []byte, p blobPointer) []byte {
	var buffer [6*binary.MaxVarintLen64 + 1]byte
	a := p.address
	encoded := appendUvarints(buffer[:0], p.wideColumns, a.file.Node, a.file.Sequence, uint64(a.length), uint64(p.rowBytes), uint64(a.offset))
	value := row.AppendBytes(narrowFields, pointerColumn, append(encoded, 0))
	value[len(value)-1] = byte(len(value) - len(narrowFields))
	return value
}

// cutPointer reverses appendPointer.
func cutPointer(value []byte) (narrowFields []byte, pointer blobPointer) {
	start := len(value) - int(value[len(value)-1])
	field, _ := row.DecodeField(value[start:])
	var v [6]uint64
	cutUvarints(field.Bytes, v[:])
	return value[:start:start], blobPointer{v[0], blockAddress{FileID{v[1], v[2]}, uint32(v[5]), uint32(v[3])}, int64(v[4])}
}

// appendNarrowFields appends the narrow fields of value and returns the columns of the others. wideColumns is 0, and buffer unchanged,
// if value is not a row, or if its wide fields have less than blobBytes or than half of it.
func appendNarrowFields(buffer, value []byte, blobBytes int) (_ []byte, wideColumns row.Mask) {
	var field row.Field
	start := len(buffer)
	for remaining := value; len(remaining) > 0; {
		previous := field.Column
		rest := field.Decode(remaining)
		switch {
		case field.Column <= previous || field.Column >= pointerColumn:
			return buffer[:start], 0
		case len(field.Bytes)*wideFieldDivisor >= blobBytes && field.Column != row.OrderColumn:
			wideColumns |= row.GetMask(field.Column)
		default:
			buffer = append(buffer, remaining[:len(remaining)-len(rest)]...)
		}
		remaining = rest
	}
	if narrowBytes := len(buffer) - start; len(value)-narrowBytes < max(blobBytes, narrowBytes) {
		return buffer[:start], 0
	}
	return buffer, wideColumns
}

// overrideFields returns base with the fields of overrides. It returns base itself if that has them already.
func overrideFields(base, overrides []byte) []byte {
	var merged []byte
	var field, existing row.Field
	copiedBytes := 0 // of base
	for remaining := base; len(overrides) > 0; {
		following := field.Decode(overrides)
		added, replaced := overrides[:len(overrides)-len(following)], []byte(nil)
		for len(remaining) > 0 && replaced == nil {
			rest := existing.Decode(remaining)
			if existing.Column > field.Column {
				break
			} else if existing.Column == field.Column {
				replaced = remaining[:len(remaining)-len(rest)]
			}
			remaining = rest
		}
		if end := len(base) - len(remaining); string(replaced) != string(added) {
			merged, copiedBytes = append(append(merged, base[copiedBytes:end-len(replaced)]...), added...), end
		}
		overrides = following
	}
	if merged == nil {
		return base
	}
	return append(merged, base[copiedBytes:]...)
}

// resolveBlob returns the row of a record with flagBlob, without its wide fields if columns has none of them. It returns nil if the
// blob must be fetched.
func (r *Read) resolveBlob(value []byte, columns row.Mask) []byte {
	narrowFields, pointer := cutPointer(value)
	if pointer.wideColumns&normalizeColumns(columns) == 0 {
		return narrowFields
	} else if r.blobReadAhead != nil {
		r.blobReadAhead.addBlob(pointer)
		return narrowFields
	}
	found := r.findBlock(pointer.address, nil)
	switch {
	case found == nil:
		return nil
	case found.kind == typeCompressedBlob:
		return overrideFields(decompressBlock(nil, found.payload), narrowFields)
	}
	return overrideFields(found.payload, narrowFields)
}
