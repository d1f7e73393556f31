package participant

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
)

const (
	// minIndexedReads is the number of tracked reads from which a repeated one is recognized.
	minIndexedReads = 32
	// Beyond maxExactReadBytes, or MaxTransactionBytes / exactReadDivisor, further reads are tracked as one span per
	// partition and index. That can only add conflicts.
	maxExactReadBytes = 16 << 20
	exactReadDivisor  = 8
)

// trackedRead is a read without a lasting lock, which must still hold when the snapshot advances or the transaction commits.
type trackedRead struct {
	locktable.Read
	// lastRecord is 0 for a read of the snapshot. Otherwise the read saw every write proposed up to it, decided or not.
	lastRecord hlc.Timestamp
	position   uint32
	site       uint32
}

// readIndex bounds the memory of participant.reads. The values of byHash and summaries are indexes in that slice.
type readIndex struct {
	sizeBytes int64
	byHash    map[uint64]int
	summaries map[summaryKey]int
	// partitionSpans covers the reads beyond maxAwaitedReadCount.
	partitionSpans map[*cluster.Range]keys.Span
}

type summaryKey struct {
	rangeID uint64
	index   keys.IndexID
}

// trackRead adds a read of owned, and copies its span.
func (p *participant) trackRead(owned *nodestate.Owned, added trackedRead) {
	p.recordReadPartition(owned, keys.GetIndex(added.Span.Start))
	var hash uint64
	isIndexed := len(p.reads) >= p.engine.Switches.GetThreshold(tuning.IndexedReads, minIndexedReads)
	if isIndexed {
		if p.readIndex.byHash == nil {
			p.readIndex.byHash = map[uint64]int{}
			p.readIndex.summaries = map[summaryKey]int{}
		}
		hash = xxhash.Sum64(added.Span.Start) ^ bits.RotateLeft64(xxhash.Sum64(added.Span.End), 1) ^ added.Columns
		if index, exists := p.readIndex.byHash[hash]; exists && p.reads[index].covers(&added) {
			return
		}
		if p.summarizesReads() {
			p.reads = summarizeRead(p.reads, p.readIndex.summaries, owned, added)
			return
		}
	}
	if isIndexed && added.Predicate == nil {
		p.readIndex.byHash[hash] = len(p.reads)
	}
	previousBytes := p.memoryBytes
	added.Span = p.retainSpan(added.Span)
	p.reads = append(p.reads, added)
	p.memoryBytes += readOverheadBytes + int64(added.Predicate.GetSizeBytes())
	p.readIndex.sizeBytes += p.memoryBytes - previousBytes
}

func (p *participant) summarizesReads() bool {
	return p.readIndex.sizeBytes > p.engine.getExactReadBytes()
}

func (e *Engine) getExactReadBytes() int64 {
	return min(maxExactReadBytes, e.MaxTransactionBytes/exactReadDivisor)
}

// covers reports whether r, which has no predicate, fails validation whenever the later read does.
func (r *trackedRead) covers(later *trackedRead) bool {
	return r.Columns == later.Columns && r.position <= later.position && r.lastRecord <= later.lastRecord &&
		bytes.Equal(r.Span.Start, later.Span.Start) && bytes.Equal(r.Span.End, later.Span.End)
}

// summarizeRead widens the summary of owned and an index to cover added. The values of summaries are indexes in reads.
func summarizeRead(reads []trackedRead, summaries map[summaryKey]int, owned *nodestate.Owned, added trackedRead) []trackedRead {
	if added.Span.End == nil {
		added.Span.End = keys.Next(added.Span.Start)
	}
	key := summaryKey{owned.Range.Id, keys.GetIndex(added.Span.Start)}
	index, exists := summaries[key]
	if !exists {
		index = len(reads)
		summaries[key] = index
		reads = append(reads, trackedRead{lastRecord: added.lastRecord, position: added.position})
	}
	summary := &reads[index]
	if !exists || bytes.Compare(added.Span.Start, summary.Span.Start) < 0 {
		summary.Span.Start = bytes.Clone(added.Span.Start)
	}
	if bytes.Compare(added.Span.End, summary.Span.End) > 0 {
		summary.Span.End = bytes.Clone(added.Span.End)
	}
	summary.Columns |= added.Columns
	summary.lastRecord = min(summary.lastRecord, added.lastRecord)
	summary.position = min(summary.position, added.position)
	return reads
}

// dropReadsSince stops validating the reads made since savepoint.
func (p *participant) dropReadsSince(savepoint uint32) {
	p.reads = slices.DeleteFunc(p.reads, func(tracked trackedRead) bool { return tracked.position >= savepoint })
	p.readIndex.byHash = nil
	p.readIndex.summaries = nil
}

func (p *participant) retainSpan(span keys.Span) keys.Span {
	span.Start = p.retainBytes(span.Start)
	if span.End != nil {
		span.End = p.retainBytes(span.End)
	}
	return span
}
