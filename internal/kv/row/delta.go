package row

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A delta is a row whose fields are added to those of another row. In the deltas that format version 6 has stored, the fields listed in
// OrderColumn are assigned instead. No transaction writes such a delta now, but additions are still combined with the stored ones.
//
// Deltas are applied out of commit order, so the assignment with the highest order wins: by commit timestamp, then by transaction. A row
// keeps the orders of the assignments that it has received, because a compaction can fold one before an earlier one reaches the row.
//
// A sum of deltas does not know whether its assignment will win. So its field is the value if it does, and its order has the sum of
// the additions, which apply if it does not. That makes AppendSum associative.

// OrderColumn holds a row with the order of each assigned column: orderBytes that compare as bytes, and then the sum of the additions
// as a varint, unless that is 0. No table has that column.
const OrderColumn = ColumnID(protowire.MaxValidNumber - 1)

// orderBytes hold the commit timestamp, which is 0 in a log, and the start and the coordinator of the transaction.
const orderBytes = 24

// CommitAssignments returns delta, or a copy in which the uncommitted assignments have the timestamp commit.
func CommitAssignments(delta []byte, commit uint64) []byte {
	if FindField(delta, OrderColumn).Kind == Absent {
		return delta
	}
	delta = bytes.Clone(delta)
	var order Field
	for orders := FindField(delta, OrderColumn).Bytes; len(orders) > 0; {
		if orders = order.Decode(orders); binary.BigEndian.Uint64(order.Bytes) == 0 {
			binary.BigEndian.PutUint64(order.Bytes, commit)
		}
	}
	return delta
}

// AppendSum appends base plus delta. A column that base lacks counts as zero, so AppendSum also combines two deltas.
// The assignments of both must be committed.
func AppendSum(buffer, base, delta []byte) []byte {
	if FindField(base, OrderColumn).Kind != Absent || FindField(delta, OrderColumn).Kind != Absent {
		return appendSumWithAssignments(buffer, base, delta)
	}
	var change, existing Field
	for len(delta) > 0 {
		delta = change.Decode(delta)
		buffer, base = existing.cutFrom(buffer, base, change.Column)
		change.Integer += existing.Integer
		buffer = change.appendTo(buffer)
	}
	return append(buffer, base...)
}

func appendSumWithAssignments(buffer, base, delta []byte) []byte {
	baseOrders, deltaOrders := FindField(base, OrderColumn).Bytes, FindField(delta, OrderColumn).Bytes
	var orders []byte
	var change, existing, existingOrder Field
	for len(delta) > 0 {
		if delta = change.Decode(delta); change.Column == OrderColumn {
			continue
		}
		buffer, base = existing.cutFrom(buffer, base, change.Column)
		orders, baseOrders = existingOrder.cutFrom(orders, baseOrders, change.Column)
		olderOrder, olderAmount := decodeOrder(existingOrder.Bytes, existing)
		order, amount := decodeOrder(FindField(deltaOrders, change.Column).Bytes, change)
		if order == nil || bytes.Compare(order, olderOrder) < 0 {
			// An absent field with an order is in a blob, and must stay absent.
			if amount == 0 && olderOrder != nil {
				change = existing
			} else {
				change.Kind, change.Integer = Integer, existing.Integer+amount
			}
			order = olderOrder
		}
		buffer = change.appendTo(buffer)
		if total := olderAmount + amount; order != nil && total != 0 {
			orders = AppendBytes(orders, change.Column, binary.AppendVarint(slices.Clip(order), total))
		} else if order != nil {
			orders = AppendBytes(orders, change.Column, order)
		}
	}
	buffer, base = existing.cutFrom(buffer, base, OrderColumn)
	return append(AppendBytes(buffer, OrderColumn, append(orders, baseOrders...)), base...)
}

// decodeOrder returns the order of the assignment in field, or nil, and the sum of its additions. encoded is from OrderColumn, or nil.
func decodeOrder(encoded []byte, field Field) (order []byte, amount int64) {
	if encoded == nil {
		return nil, field.Integer
	}
	amount, _ = binary.Varint(encoded[orderBytes:])
	return encoded[:orderBytes], amount
}

// MaxIntegerGrowth is the number of bytes by which deltas can lengthen one field.
const MaxIntegerGrowth = binary.MaxVarintLen64 - 1

// GetInvariantSize returns the size of encoded with one byte for each integer, which no delta changes.
func GetInvariantSize(encoded []byte) int {
	size := len(encoded)
	for field := (Field{}); len(encoded) > 0; {
		if encoded = field.Decode(encoded); field.Kind == Integer {
			size -= protowire.SizeVarint(protowire.EncodeZigZag(field.Integer)) - 1
		}
	}
	return size
}

// cutFrom sets f to the field of column in encoded, appends the preceding fields to buffer, and returns the following ones as rest.
func (f *Field) cutFrom(buffer, encoded []byte, column ColumnID) (_, rest []byte) {
	for len(encoded) > 0 {
		if rest = f.Decode(encoded); f.Column == column {
			return buffer, rest
		} else if f.Column > column {
			break
		}
		buffer, encoded = append(buffer, encoded[:len(encoded)-len(rest)]...), rest
	}
	*f = Field{}
	return buffer, encoded
}

func (f *Field) appendTo(buffer []byte) []byte {
	switch f.Kind {
	case Integer:
		return AppendInteger(buffer, f.Column, f.Integer)
	case Bytes:
		return AppendBytes(buffer, f.Column, f.Bytes)
	case Null:
		return AppendNull(buffer, f.Column)
	default:
		return buffer
	}
}
