// Package wire holds the messages between the coordinators and the participants of transactions, with their errors and timeouts.
package wire

import (
	"bytes"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// IsValidSpan reports whether span is not empty and lies within one index.
func IsValidSpan(span keys.Span) bool {
	return len(span.Start) >= keys.PrefixLength && len(span.End) >= keys.PrefixLength &&
		keys.GetIndex(span.Start) == keys.GetIndex(span.End) && bytes.Compare(span.Start, span.End) < 0
}

func isRemoteKind(kind Operation_Kind) bool {
	_, isKnown := Operation_Kind_name[int32(kind)]
	return isKnown && kind != Operation_COMMIT && kind != Operation_READ_CATALOG
}

// IsAccess reports whether an operation of kind reads or writes rows.
func IsAccess(kind Operation_Kind) bool {
	return kind == Operation_GET || kind == Operation_SCAN || kind == Operation_WRITE || kind == Operation_ADD || kind == Operation_CLAIM
}

// IsValidOperation checks an operation that node has received.
func IsValidOperation(op *Operation, node uint64) bool {
	switch {
	case !isRemoteKind(op.Kind) || op.Mode > uint32(kv.Unlocked) || max(op.Snapshot, op.Target, op.BufferedSince) >= hlc.Max,
		slices.ContainsFunc(op.Keys, func(key []byte) bool { return len(key) < keys.PrefixLength }),
		!areValidFurtherSpans(op.FurtherBounds),
		op.Kind == Operation_ADD && len(op.Keys) != 1,
		op.Kind == Operation_SCAN && !IsValidSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}),
		op.Kind == Operation_PREPARE && !slices.Contains(op.Participants, node):
		return false
	}
	return true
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
	return &Condition{Column: uint32(c.Element), Accepted: uint32(c.Accepted), Bytes: c.Operand, IsList: c.IsList}
}

func decodeKeyCondition(c *Condition) kv.KeyCondition {
	return kv.KeyCondition{Element: int(c.GetColumn()), Operand: c.GetBytes(), Accepted: row.Ordering(c.GetAccepted()), IsList: c.GetIsList()}
}

// areValidFurtherSpans checks Operation.further_bounds.
func areValidFurtherSpans(bounds [][]byte) bool {
	for pair := range slices.Chunk(bounds, 2) {
		if len(pair) < 2 || !IsValidSpan(keys.Span{Start: pair[0], End: pair[1]}) {
			return false
		}
	}
	return true
}

// TryLock is kv.NoWait for a caller that repeats the read with kv.Block.
const TryLock = kv.Skip + 1
