package txn

import (
	"bytes"

	"spate/internal/cluster"
	"spate/internal/nodestate"
)

const (
	// samplesPerPartition bounds the accesses in one load report.
	samplesPerPartition = 64
	// unsampledCount is how many transactions of each report are not sampled. A partition with fewer is too
	// cold to be split, and most are.
	unsampledCount = 8
	// transactionOperationCount charges the messages, the SQL and the commit of a transaction to its first partition.
	transactionOperationCount = 4
)

// chargeOperation charges a coordinator's first few operations in each further partition to its first partition. They
// would cost this node as much if that further partition were moved away.
func (p *participant) chargeOperation(owned *nodestate.Owned) {
	if p.lastUsed == nil {
		p.firstUsed = owned
		owned.Load.OperationCount.Add(transactionOperationCount)
	}
	if p.lastUsed != owned {
		p.lastUsedCount = 0
	}
	p.lastUsedCount++
	if p.txn != nil && p.lastUsedCount <= transactionOperationCount {
		owned = p.firstUsed
	}
	owned.Load.OperationCount.Add(1)
}

// countUse attributes one operation on route to owned, and keeps a uniform sample of its transactions.
func (p *participant) countUse(owned *nodestate.Owned, route []byte, result *Result) {
	load := &owned.Load
	p.chargeOperation(owned)
	if p.lastUsed != owned {
		p.lastUsed, p.sample = owned, nil
		result.PartitionCount++
		load.TransactionCount++
		index := len(load.Samples)
		switch {
		case load.TransactionCount <= unsampledCount:
			return
		case index < samplesPerPartition:
			load.Samples = append(load.Samples, nil)
		default:
			index = int(p.shard.random.Uint32N(load.TransactionCount - unsampledCount))
		}
		if index < samplesPerPartition {
			route = bytes.Clone(route)
			p.sample = &cluster.Access{Low: route, High: route}
			load.Samples[index] = p.sample
		}
	}
	switch {
	case p.sample == nil:
	case bytes.Compare(route, p.sample.Low) < 0:
		p.sample.Low = bytes.Clone(route)
	case bytes.Compare(route, p.sample.High) > 0:
		p.sample.High = bytes.Clone(route)
	}
}

// TakeLoad returns the use of each partition since the previous call. With includesSizes it also reports
// the idle partitions whose size has changed.
func (e *Engine) TakeLoad(includesSizes bool) (loads []*cluster.PartitionLoad) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, owned := range e.state.Partitions {
		load := &owned.Load
		isIdle := load.OperationCount.Load() == 0 && load.TransactionCount == 0
		if isIdle && !includesSizes {
			continue
		}
		size := load.ReportedSize
		if includesSizes || size <= 0 {
			size = owned.SizeBytes()
		}
		if isIdle && size == load.ReportedSize {
			continue
		}
		report := &cluster.PartitionLoad{Id: owned.Range.Id, OperationCount: load.OperationCount.Load(), SizeBytes: size}
		for _, sample := range load.Samples {
			report.Samples = append(report.Samples, &cluster.Access{Low: sample.Low, High: sample.High})
		}
		*load = nodestate.Load{Samples: load.Samples[:0], ReportedSize: size}
		loads = append(loads, report)
	}
	return loads
}

// ForgetReportedSizes makes TakeLoad report the size of every partition again.
func (e *Engine) ForgetReportedSizes() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, owned := range e.state.Partitions {
		owned.Load.ReportedSize = -1
	}
}
