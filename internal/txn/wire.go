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
	r.OrderTerms = nil
	for _, condition := range r.keyConditions {
		r.KeyConditions = append(r.KeyConditions, encodeKeyCondition(condition))
	}
	for _, condition := range r.conditions {
		r.Conditions = append(r.Conditions, encodeCondition(condition))
	}
	for _, term := range r.orderBound {
		r.OrderTerms = append(r.OrderTerms, &OrderTerm{Index: uint32(term.Index), Key: encodeKeyCondition(term.Key), Field: encodeCondition(term.Field)})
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
		r.conditions = append(r.conditions, decodeCondition(condition))
	}
	for _, condition := range r.KeyConditions {
		r.keyConditions = append(r.keyConditions, decodeKeyCondition(condition))
	}
	for _, term := range r.OrderTerms {
		r.orderBound = append(r.orderBound, kv.OrderTerm{Index: keys.IndexID(term.Index), Key: decodeKeyCondition(term.Key), Field: decodeCondition(term.Field)})
	}
	for _, delta := range r.Deltas {
		r.deltas = append(r.deltas, kv.Delta{
			Column: delta.Column, Amount: delta.Amount,
			Condition: kv.Interval{Min: delta.ConditionMin, Max: delta.ConditionMax}, Bounds: kv.Interval{Min: delta.BoundsMin, Max: delta.BoundsMax},
		})
	}
}

func encodeCondition(c row.Condition) *Condition {
	return &Condition{
		Column: c.Operand.Column, Accepted: uint32(c.Accepted), Integer: c.Operand.Integer, Bytes: c.Operand.Bytes,
		Encoding: uint32(c.Encoding), Scale: uint32(c.Scale), Missing: uint32(c.Missing), IsList: c.IsList,
	}
}

func decodeCondition(c *Condition) row.Condition {
	return row.Condition{
		Operand: row.Field{Column: c.GetColumn(), Integer: c.GetInteger(), Bytes: c.GetBytes()}, Accepted: row.Ordering(c.GetAccepted()),
		Encoding: row.Encoding(c.GetEncoding()), Scale: uint8(c.GetScale()), Missing: row.Ordering(c.GetMissing()), IsList: c.GetIsList(),
	}
}

func encodeKeyCondition(c kv.KeyCondition) *Condition {
	return &Condition{Column: uint32(c.Element), Accepted: uint32(c.Accepted), Bytes: c.Operand}
}

func decodeKeyCondition(c *Condition) kv.KeyCondition {
	return kv.KeyCondition{Element: int(c.GetColumn()), Operand: c.GetBytes(), Accepted: row.Ordering(c.GetAccepted())}
}
