package row

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A delta is a row whose fields are added to those of another row, except that the fields listed in OrderColumn are assigned.
//
// Deltas are applied in any order, so the assignment with the highest order wins: by commit timestamp, then by transaction. A row
// keeps the orders of the assignments that it has received, because a compaction can fold one before an earlier one reaches the row.

// OrderColumn holds a row with the order of each assigned column. No table has that column.
const OrderColumn = ColumnID(protowire.MaxValidNumber - 1)

// AppendOrder appends to orders, the value of OrderColumn, an uncommitted assignment of column by the transaction with start and coordinator.
func AppendOrder(orders []byte, column ColumnID, start, coordinator uint64) []byte {
	var order [24]byte
	binary.BigEndian.PutUint64(order[8:], start)
	binary.BigEndian.PutUint64(order[16:], coordinator)
	return AppendBytes(orders, column, order[:])
}

func isUncommitted(order []byte) bool { return binary.BigEndian.Uint64(order) == 0 }

// HasAssignments reports whether delta assigns a column.
func HasAssignments(delta []byte) bool { return FindField(delta, OrderColumn).Kind != Absent }

// CommitAssignments returns delta, or a copy in which the uncommitted assignments have the timestamp commit.
func CommitAssignments(delta []byte, commit uint64) []byte {
	if !HasAssignments(delta) {
		return delta
	}
	delta = bytes.Clone(delta)
	var order Field
	for orders := FindField(delta, OrderColumn).Bytes; len(orders) > 0; {
		if orders = order.Decode(orders); isUncommitted(order.Bytes) {
			binary.BigEndian.PutUint64(order.Bytes, commit)
		}
	}
	return delta
}

// isSuperseded reports whether baseOrders has a later assignment of column than that with order. An uncommitted one is the latest.
func isSuperseded(column ColumnID, order, baseOrders []byte) bool {
	return !isUncommitted(order) && bytes.Compare(order, FindField(baseOrders, column).Bytes) < 0
}

// AppendSum appends base plus delta. A column that base lacks counts as zero, so AppendSum also combines two deltas.
func AppendSum(buffer, base, delta []byte) []byte {
	var baseOrders []byte
	orders := FindField(delta, OrderColumn).Bytes
	if orders != nil {
		baseOrders = FindField(base, OrderColumn).Bytes
	}
	var change, existing Field
	for len(delta) > 0 {
		delta = change.Decode(delta)
		buffer, base = existing.cutFrom(buffer, base, change.Column)
		switch order := FindField(orders, change.Column).Bytes; {
		case change.Column == OrderColumn:
			change.Bytes = mergeOrders(baseOrders, orders)
		case order == nil:
			change.Integer += existing.Integer
		case isSuperseded(change.Column, order, baseOrders):
			change = existing
		}
		buffer = change.appendTo(buffer)
	}
	return append(buffer, base...)
}

// mergeOrders returns the later order of each column.
func mergeOrders(baseOrders, orders []byte) []byte {
	merged := make([]byte, 0, len(baseOrders)+len(orders))
	var order, existing Field
	for len(orders) > 0 {
		if orders = order.Decode(orders); !isSuperseded(order.Column, order.Bytes, baseOrders) {
			merged, baseOrders = existing.cutFrom(merged, baseOrders, order.Column)
			merged = order.appendTo(merged)
		}
	}
	return append(merged, baseOrders...)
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
