package participant

import (
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

// scanSpans is scan for the span of op, and then for its further spans until the reply has the size of one batch.
func (p *participant) scanSpans(op *request, result *wire.Result) (next blocker) {
	if !op.hasScannedFirstSpan {
		next = p.scanBatch(op, result)
		op.hasScannedFirstSpan = next.isZero() && len(op.FurtherBounds) > 0
	}
	bounds := op.FurtherBounds[2*len(result.Further):]
	if len(bounds) == 0 {
		return next
	}
	var size replySize
	size.addParts(result)
	size.addParts(result.Further...)
	for next.isZero() && len(bounds) > 0 && result.Status == wire.Result_OK && !p.isReplyFull(op, size) {
		further := &wire.Result{}
		op.SpanStart = bounds[0]
		op.SpanEnd = bounds[1]
		next = p.scanBatch(op, further)
		if !next.isZero() {
			break
		}
		if further.Status == wire.Result_OK {
			result.AdvanceTo = max(result.AdvanceTo, further.AdvanceTo)
		}
		result.PartitionCount += further.PartitionCount
		result.Further = append(result.Further, further)
		size.addParts(further)
		bounds = bounds[2:]
	}
	if next.isMiss { // One fetch then loads the first blocks of all spans.
		for pair := range slices.Chunk(bounds, 2) {
			if owned := p.findPartition(keys.GetRoute(pair[0])); owned != nil {
				owned.Scan(&p.read, owned.ClipSpan(keys.Span{Start: pair[0], End: pair[1]}), op.IsReverse, func(_, _ []byte) bool { return false })
			}
		}
	}
	return next
}

type replySize struct {
	rowCount  int64
	byteCount int
}

func (s *replySize) addParts(parts ...*wire.Result) {
	for _, part := range parts {
		s.rowCount += part.Count
		for index, key := range part.Keys {
			s.byteCount += len(key) + len(part.Values[index])
		}
	}
}

func (p *participant) isReplyFull(op *request, size replySize) bool {
	return size.rowCount >= int64(p.scaleBatchBound(op, 2*p.engine.GetMaxScanEntries())) || size.byteCount >= p.engine.getScanBytes()
}
