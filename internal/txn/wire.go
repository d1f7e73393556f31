package txn

import (
	"bytes"
	"errors"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

var errInvalidOperation = errors.New("invalid transaction operation")

// encode completes the Operation of r for the wire.
func (r *request) encode() {
	r.Conditions = nil
	r.KeyConditions = nil
	r.Deltas = nil
	for _, condition := range r.keyConditions {
		r.KeyConditions = append(r.KeyConditions, &Condition{
			Column: uint32(condition.Element), Accepted: uint32(condition.Accepted), Bytes: condition.Operand,
		})
	}
	for _, condition := range r.conditions {
		operand := condition.Operand
		r.Conditions = append(r.Conditions, &Condition{
			Column: operand.Column, Accepted: uint32(condition.Accepted), Integer: operand.Integer, Bytes: operand.Bytes,
			Encoding: uint32(condition.Encoding), Scale: uint32(condition.Scale), Missing: uint32(condition.Missing), IsList: condition.IsList,
		})
	}
	for _, delta := range r.deltas {
		r.Deltas = append(r.Deltas, &Delta{
			Column: delta.Column, Amount: delta.Amount, ConditionMin: delta.Condition.Min, ConditionMax: delta.Condition.Max,
			BoundsMin: delta.Bounds.Min, BoundsMax: delta.Bounds.Max,
		})
	}
}

func isValidSpan(span keys.Span) bool {
	return len(span.Start) >= keys.PrefixLength && len(span.End) >= keys.PrefixLength &&
		keys.GetIndex(span.Start) == keys.GetIndex(span.End) && bytes.Compare(span.Start, span.End) < 0
}

func isRemoteKind(kind Operation_Kind) bool {
	_, isKnown := Operation_Kind_name[int32(kind)]
	return isKnown && kind != Operation_COMMIT && kind != Operation_READ_CATALOG
}

// isAccess reports whether an operation of kind reads or writes rows.
func isAccess(kind Operation_Kind) bool {
	return kind == Operation_GET || kind == Operation_SCAN || kind == Operation_WRITE || kind == Operation_ADD || kind == Operation_CLAIM
}

func isValidOperation(op *Operation, node uint64) bool {
	switch {
	case !isRemoteKind(op.Kind) || op.Mode > uint32(kv.Unlocked) || max(op.Snapshot, op.Target, op.BufferedSince) >= hlc.Max,
		slices.ContainsFunc(op.Keys, func(key []byte) bool { return len(key) < keys.PrefixLength }),
		!areValidFurtherSpans(op.FurtherBounds),
		op.Kind == Operation_ADD && len(op.Keys) != 1,
		op.Kind == Operation_SCAN && !isValidSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}),
		op.Kind == Operation_PREPARE && !slices.Contains(op.Participants, node):
		return false
	}
	return true
}

func decodeRequest(op *Operation, node uint64) (*request, error) {
	if !isValidOperation(op, node) {
		return nil, errInvalidOperation
	}
	decoded := &request{Operation: op, preceding: make([]precedingOperation, len(op.Preceding))}
	for index, buffered := range op.Preceding {
		if !isAccess(buffered.Kind) || !isValidOperation(buffered, node) || buffered.MayTakeOver {
			return nil, errInvalidOperation
		}
		decoded.preceding[index].Operation = buffered
		decoded.preceding[index].decode()
	}
	decoded.decode()
	return decoded, nil
}

// decode reverses encode.
func (r *request) decode() {
	for _, condition := range r.Conditions {
		r.conditions = append(r.conditions, row.Condition{
			Operand: row.Field{Column: condition.Column, Integer: condition.Integer, Bytes: condition.Bytes}, Accepted: row.Ordering(condition.Accepted),
			Encoding: row.Encoding(condition.Encoding), Scale: uint8(condition.Scale), Missing: row.Ordering(condition.Missing), IsList: condition.IsList,
		})
	}
	for _, condition := range r.KeyConditions {
		r.keyConditions = append(r.keyConditions, kv.KeyCondition{
			Element: int(condition.Column), Operand: condition.Bytes, Accepted: row.Ordering(condition.Accepted),
		})
	}
	for _, delta := range r.Deltas {
		r.deltas = append(r.deltas, kv.Delta{
			Column: delta.Column, Amount: delta.Amount,
			Condition: kv.Interval{Min: delta.ConditionMin, Max: delta.ConditionMax}, Bounds: kv.Interval{Min: delta.BoundsMin, Max: delta.BoundsMax},
		})
	}
}
