package participant

import (
	"bytes"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

// A transaction that misses a section's row usually misses that section's seats next. A node records such pairs from consecutive misses,
// and fetches the second with the first. See journal/decisions/aged-reads.md.
const (
	// A pair is used for up to maxRelatedReadCount misses before unassisted ones test it again. The count doubles if one of maxTestCount confirms it.
	maxRelatedReadCount = 256
	maxTestCount        = 4
	maxMissSourceCount  = 4096
)

// missSource classifies the first miss of a participant.
type missSource struct {
	index keys.IndexID
	site  uint32
	kind  wire.Operation_Kind
}

// firstMiss has a nil key once a miss in another index has followed.
type firstMiss struct {
	source missSource
	key    []byte
}

// missTarget stands for the keys of index that share elementCount tuple elements with the key of a first miss.
type missTarget struct {
	index        keys.IndexID
	elementCount int
}

type relatedRead struct {
	target                                  missTarget
	grantedCount, remainingCount, testCount int
}

// collectRelatedMisses follows a miss of op. It requires the central mutex.
func (p *participant) collectRelatedMisses(op *request) {
	key := op.SpanStart
	if len(op.Keys) > 0 {
		key = op.Keys[0]
	}
	if len(key) < keys.PrefixLength || !p.engine.Switches.IsEnabled(tuning.RelatedReads) {
		return
	}
	if first := p.firstMiss; first == nil {
		p.firstMiss = &firstMiss{missSource{keys.GetIndex(key), op.Site, op.Kind}, bytes.Clone(key)}
		p.requestRelatedRead(p.engine.relatedReads[p.firstMiss.source], key)
	} else if first.key != nil && keys.GetIndex(key) != first.source.index {
		p.engine.recordRelatedRead(first.source, missTarget{keys.GetIndex(key), countSharedElements(first.key, key)})
		first.key = nil
	}
}

func (p *participant) requestRelatedRead(related *relatedRead, key []byte) {
	if related == nil {
		return
	} else if related.remainingCount == 0 {
		related.testCount++
		return
	}
	related.remainingCount--
	end := keys.PrefixLength
	for range related.target.elementCount {
		end += keys.GetElementLength(key[end:])
	}
	start := keys.Join(related.target.index, keys.GetRoute(key[:end]))
	if owned := p.engine.directory.Load().Find(keys.GetRoute(key)); owned != nil {
		span := owned.ClipSpan(keys.Span{Start: start, End: keys.PrefixEnd(start)})
		owned.Scan(p.startRead(row.Existence), span, false, func(_, _ []byte) bool { return false })
	}
}

func (e *Engine) recordRelatedRead(source missSource, target missTarget) {
	if target.elementCount == 0 {
		return
	} else if e.relatedReads == nil || len(e.relatedReads) == maxMissSourceCount {
		e.relatedReads = map[missSource]*relatedRead{}
	}
	switch related := e.relatedReads[source]; {
	case related != nil && related.remainingCount > 0:
	case related != nil && related.target == target && related.testCount <= maxTestCount:
		related.grantedCount = min(2*related.grantedCount, maxRelatedReadCount)
		related.remainingCount, related.testCount = related.grantedCount, 0
	default:
		e.relatedReads[source] = &relatedRead{target: target, grantedCount: 1, remainingCount: 1}
	}
}

// countSharedElements returns the number of leading tuple elements that are equal in two keys, or 0 if their groups differ.
func countSharedElements(a, b []byte) (count int) {
	for end := keys.PrefixLength; ; count++ {
		length := keys.GetElementLength(a[end:])
		if end += length; length == 0 || !bytes.HasPrefix(keys.GetRoute(b), keys.GetRoute(a[:end])) {
			return count
		}
	}
}
