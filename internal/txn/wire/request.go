package wire

import (
	"bytes"
	"encoding/binary"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// Request is an Operation with the decoded forms of its fields, which a participant on the coordinator's node takes as they are.
type Request struct {
	*Operation
	RowConditions     []row.Condition
	ElementConditions []kv.KeyCondition
	ColumnDeltas      []kv.Delta
	SumConstraints    []kv.Constraint
	OrderBound        kv.OrderBound
	// ExpectedCount is the number of keys or writes of a GET or WRITE that may be buffered.
	ExpectedCount int

	// The other fields reach only the participant on the coordinator's node.
	RequestRecord kv.RequestRecord
	// ObservedStamp is that of a result which the transaction has taken from another.
	ObservedStamp hlc.Timestamp
	// CONFIRM: with IsWriter or HasReadUnderLock, the catalog objects must be unchanged also after the snapshot.
	IsWriter, HasReadUnderLock bool
	// READ_CATALOG: AcceptsPreviousCatalog limits the wait for an undecided schema change.
	AcceptsPreviousCatalog bool
	// PREPARE: with KeepsLocks, no transaction follows this one until the other prepares are sent.
	KeepsLocks bool
}

// Encode completes the Operation of op for the wire.
func (op *Request) Encode() {
	op.Conditions = nil
	op.KeyConditions = nil
	op.Deltas = nil
	op.Constraints = nil
	op.OrderTerms = nil
	for _, condition := range op.ElementConditions {
		op.KeyConditions = append(op.KeyConditions, encodeKeyCondition(condition))
	}
	for _, condition := range op.RowConditions {
		op.Conditions = append(op.Conditions, encodeCondition(condition))
	}
	for _, term := range op.OrderBound {
		op.OrderTerms = append(op.OrderTerms, &OrderTerm{Index: uint32(term.Index), Key: encodeKeyCondition(term.Key), Field: encodeCondition(term.Field)})
	}
	for _, delta := range op.ColumnDeltas {
		op.Deltas = append(op.Deltas, &Delta{
			Column: delta.Column, Amount: delta.Amount, ConditionMin: delta.Condition.Min, ConditionMax: delta.Condition.Max,
			BoundsMin: delta.Bounds.Min, BoundsMax: delta.Bounds.Max,
		})
	}
	for _, constraint := range op.SumConstraints {
		encoded := &Constraint{Kind: uint32(constraint.Kind), SumMin: constraint.Sum.Min, SumMax: constraint.Sum.Max}
		for _, term := range constraint.Terms {
			encoded.Columns, encoded.Factors = append(encoded.Columns, term.Column), append(encoded.Factors, term.Factor)
		}
		op.Constraints = append(op.Constraints, encoded)
	}
}

// Decode reverses encode.
func (op *Request) Decode() {
	for _, condition := range op.Conditions {
		op.RowConditions = append(op.RowConditions, decodeCondition(condition))
	}
	for _, condition := range op.KeyConditions {
		op.ElementConditions = append(op.ElementConditions, decodeKeyCondition(condition))
	}
	for _, term := range op.OrderTerms {
		op.OrderBound = append(op.OrderBound, kv.OrderTerm{Index: keys.IndexID(term.Index), Key: decodeKeyCondition(term.Key), Field: decodeCondition(term.Field)})
	}
	for _, delta := range op.Deltas {
		op.ColumnDeltas = append(op.ColumnDeltas, kv.Delta{
			Column: delta.Column, Amount: delta.Amount,
			Condition: kv.Interval{Min: delta.ConditionMin, Max: delta.ConditionMax}, Bounds: kv.Interval{Min: delta.BoundsMin, Max: delta.BoundsMax},
		})
	}
	for _, encoded := range op.Constraints {
		constraint := kv.Constraint{Kind: kv.ConstraintKind(encoded.Kind), Sum: kv.Interval{Min: encoded.SumMin, Max: encoded.SumMax}}
		for index, column := range encoded.Columns {
			constraint.Terms = append(constraint.Terms, kv.Term{Column: column, Factor: encoded.Factors[index]})
		}
		op.SumConstraints = append(op.SumConstraints, constraint)
	}
}

var bufferedPool = sync.Pool{New: func() any { return new(Operation) }}

// ReleaseBuffered ends the validity of results of CloneForBuffer, but not of the slices in their fields.
func ReleaseBuffered(operations []*Operation) {
	for _, op := range operations {
		*op = Operation{}
		bufferedPool.Put(op)
	}
}

// CloneForBuffer returns the access op as an element of Operation.Preceding. It shares only Writes, which never changes.
// TestEveryOperationFieldIsBufferedOrOmitted lists the fields that it omits.
func (op *Request) CloneForBuffer() *Operation {
	op.Encode()
	clone := bufferedPool.Get().(*Operation)
	*clone = Operation{
		Kind: op.Kind, Mode: op.Mode, Wait: op.Wait, Columns: op.GetReadColumns(), Before: op.Before, Scope: op.Scope,
		LocksKeys: op.LocksKeys, UnlockedColumns: op.UnlockedColumns, IsPinned: op.IsPinned, InheritsLock: op.InheritsLock,
		IsTrackingOnly: op.IsTrackingOnly, Writes: op.Writes, Deltas: op.Deltas, Constraints: op.Constraints,
	}
	if op.Kind == Operation_SCAN { // a GET may ignore its conditions
		clone.SpanStart, clone.SpanEnd, clone.FurtherBounds, clone.IsReverse = op.SpanStart, op.SpanEnd, op.FurtherBounds, op.IsReverse
		clone.Limit, clone.IsCountOnly, clone.Reduction = op.Limit, op.IsCountOnly, op.Reduction
		clone.Keys, clone.Conditions, clone.KeyConditions = op.Keys, op.Conditions, op.KeyConditions
		return clone.CloneVT()
	}
	for _, key := range op.Keys {
		clone.Keys = append(clone.Keys, bytes.Clone(key))
	}
	return clone
}

// IsReferenceCheck reports whether op has the scope kv.ReferencedRow.
func (op *Operation) IsReferenceCheck() bool { return kv.LockScope(op.Scope) == kv.ReferencedRow }

// GetReadColumns returns the columns on which the result of op depends.
func (op *Request) GetReadColumns() row.Mask {
	if op.Columns == 0 || kv.ReadMode(op.Mode) == kv.Exclusive {
		return row.AllColumns
	}
	return op.Columns | op.GetConditionColumns()
}

// GetConditionColumns returns the columns that decide whether a row matches op.
func (op *Request) GetConditionColumns() row.Mask {
	columns := row.Existence
	for index := range op.RowConditions {
		columns |= row.GetMask(op.RowConditions[index].Operand.Column)
	}
	return columns
}

// EncodeReadResult returns all that the caller of op may use of result. It is never empty.
func (op *Request) EncodeReadResult(result *Result) []byte {
	encoded := protowire.AppendBytes(binary.AppendVarint(nil, result.Count), result.Resume)
	columns := op.GetReadColumns()
	var fields []byte
	for index, value := range result.Values {
		if op.Kind == Operation_SCAN {
			encoded = protowire.AppendBytes(encoded, result.Keys[index])
		}
		encoded = protowire.AppendVarint(encoded, protowire.EncodeBool(value != nil))
		fields = fields[:0]
		for len(value) > 0 && len(op.Reduction) == 0 {
			field, rest := row.DecodeField(value)
			if columns&row.GetMask(field.Column) != 0 {
				fields = append(fields, value[:len(value)-len(rest)]...)
			}
			value = rest
		}
		encoded = protowire.AppendBytes(protowire.AppendBytes(encoded, fields), value)
	}
	return encoded
}

// MatchesRow reports whether a row, which may be absent, satisfies the conditions of op.
func (op *Request) MatchesRow(key, value []byte) bool {
	return value != nil && kv.MatchesKey(key, op.ElementConditions) && row.Matches(value, op.RowConditions)
}
