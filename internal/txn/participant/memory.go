package participant

import "spate/internal/kv"

const (
	// memoryUnitBytes is the unit in which a participant counts in Engine.openBytes, so a small one does not count.
	memoryUnitBytes = 32 << 10
	// All participants together may hold totalMemoryFactor times MaxTransactionBytes.
	totalMemoryFactor = 2
	// A participant may hold memoryShareRatio times the part of that which is free, so the largest ones fail first.
	memoryShareRatio = 3
	// checkHeap applies from MaxTransactionBytes / heapCheckDivisor.
	heapCheckDivisor = 8
	// maxReferenceBytes is half the size limit of an object of the built-in store, which the record of a commit must meet.
	maxReferenceBytes = 128 << 20
)

// checkMemory returns the limit that keeps p from reading or writing more, or nil.
func (p *participant) checkMemory() *kv.LimitError {
	if p.spill.sumReferenceBytes() > maxReferenceBytes {
		return &kv.LimitError{Name: "the list of the files of a transaction on one node", Limit: maxReferenceBytes}
	}
	previousBytes := p.memoryShare.countedBytes
	if exceeded := p.memoryShare.resize(p.engine, p.memoryBytes); exceeded != nil || p.memoryShare.countedBytes <= previousBytes {
		return exceeded
	}
	return p.checkHeap()
}

// checkHeap refuses a retry with very many reference locks while the process is at its memory limit. They cannot spill, and take several times
// LockOverheadBytes. Each measurement refuses at most one such retry, and none refuses the last: MaxTransactionBytes bounds that.
func (p *participant) checkHeap() *kv.LimitError {
	e := p.engine
	if e.MeasureHeapExcess == nil || int64(p.referenceLockCount)*LockOverheadBytes <= e.MaxTransactionBytes/heapCheckDivisor {
		return nil
	}
	if !p.isReferenceHolder {
		p.isReferenceHolder = true
		e.referenceHolderCount.Add(1)
	}
	excessBytes, holderCount := e.MeasureHeapExcess(), e.referenceHolderCount.Load()
	if excessBytes == 0 || holderCount == 1 || e.refusedHeapExcess.Swap(excessBytes) == excessBytes ||
		!e.referenceHolderCount.CompareAndSwap(holderCount, holderCount-1) {
		return nil
	}
	p.isReferenceHolder = false
	return &kv.LimitError{Name: "the size of a transaction on a node without free memory", Limit: e.MaxTransactionBytes / heapCheckDivisor}
}

// memoryShare is a part of Engine.openBytes.
type memoryShare struct {
	countedBytes int64
	exceedsShare bool
}

// resize counts byteCount bytes, and returns the limit that they exceed, or nil.
func (s *memoryShare) resize(e *Engine, byteCount int64) *kv.LimitError {
	if byteCount > e.MaxTransactionBytes {
		return &kv.LimitError{Name: "the size of a transaction on one node", Limit: e.MaxTransactionBytes}
	}
	previousBytes, limit := s.countedBytes, totalMemoryFactor*e.MaxTransactionBytes
	s.setSize(e, byteCount)
	// A share that does not grow is not refused for the growth of others.
	if s.countedBytes > previousBytes || s.exceedsShare {
		s.exceedsShare = s.countedBytes > max(0, memoryShareRatio*(limit-e.openBytes.Load()))
	}
	if s.exceedsShare {
		return &kv.LimitError{Name: "the size of all open transactions on one node", Limit: limit}
	}
	return nil
}

func (s *memoryShare) setSize(e *Engine, byteCount int64) {
	if countedBytes := byteCount / memoryUnitBytes * memoryUnitBytes; countedBytes != s.countedBytes {
		e.openBytes.Add(countedBytes - s.countedBytes)
		s.countedBytes = countedBytes
	}
}

// MemoryAccount counts what a coordinator keeps for its transaction, like the locks and writes of a further participant. It is
// separate from Local, which a conflict can end while the client leaves the transaction open. The zero value is empty.
type MemoryAccount struct {
	share     memoryShare
	byteCount int64
}

// Reserve is kv.Txn.ReserveMemory.
func (a *MemoryAccount) Reserve(e *Engine, byteCount int64) error {
	if byteCount > 0 {
		if exceeded := a.share.resize(e, a.byteCount+byteCount); exceeded != nil {
			a.share.setSize(e, a.byteCount)
			return exceeded
		}
	}
	a.byteCount = max(0, a.byteCount+byteCount)
	a.share.setSize(e, a.byteCount)
	return nil
}

// Release returns all bytes.
func (a *MemoryAccount) Release(e *Engine) {
	if a.byteCount > 0 {
		a.share.setSize(e, 0)
		*a = MemoryAccount{}
	}
}
