package participant

import "spate/internal/kv"

const (
	// memoryUnitBytes is the unit in which a participant counts in Engine.openBytes, so a small one does not count.
	memoryUnitBytes = 32 << 10
	// All participants together may hold totalMemoryFactor times MaxTransactionBytes.
	totalMemoryFactor = 2
	// A participant may hold memoryShareRatio times the part of that which is free, so the largest ones fail first.
	memoryShareRatio = 3
	// maxReferenceBytes is half the size limit of an object of the built-in store, which the record of a commit must meet.
	maxReferenceBytes = 128 << 20
)

// checkMemory returns the limit that keeps p from reading or writing more, or nil.
func (p *participant) checkMemory() *kv.LimitError {
	e := p.engine
	if p.memoryBytes > e.MaxTransactionBytes {
		return &kv.LimitError{Name: "the size of a transaction on one node", Limit: e.MaxTransactionBytes}
	} else if p.spill.sumReferenceBytes() > maxReferenceBytes {
		return &kv.LimitError{Name: "the list of the files of a transaction on one node", Limit: maxReferenceBytes}
	}
	previousBytes, limit := p.countedBytes, totalMemoryFactor*e.MaxTransactionBytes
	p.setCountedBytes(p.memoryBytes / memoryUnitBytes * memoryUnitBytes)
	// A participant that does not grow is not refused for the growth of others.
	if p.countedBytes > previousBytes || p.exceedsShare {
		p.exceedsShare = p.countedBytes > max(0, memoryShareRatio*(limit-e.openBytes.Load()))
	}
	if p.exceedsShare {
		return &kv.LimitError{Name: "the size of all open transactions on one node", Limit: limit}
	}
	return nil
}

func (p *participant) setCountedBytes(byteCount int64) {
	if byteCount != p.countedBytes {
		p.engine.openBytes.Add(byteCount - p.countedBytes)
		p.countedBytes = byteCount
	}
}
