package participant

import (
	"bytes"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

const (
	// samplesPerPartition bounds the accesses in one load report.
	samplesPerPartition = 64
	// unsampledCount is how many transactions of each report are not sampled. A partition with fewer is too
	// cold to be split, and most are, unless they scan it for longOperationCount operations or are preempted.
	unsampledCount     = 8
	longOperationCount = 64
	// An operation takes about operationTime, as do rowsPerOperation rows of a scan.
	operationTime    = 25 * time.Microsecond
	rowsPerOperation = 8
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
	if p.local != nil && p.lastUsedCount <= transactionOperationCount {
		owned = p.firstUsed
	}
	owned.Load.OperationCount.Add(1)
}

// countUse attributes one operation on route to owned, and keeps a uniform sample of its transactions.
func (p *participant) countUse(owned *nodestate.Owned, route []byte, result *wire.Result) {
	load := &owned.Load
	p.chargeOperation(owned)
	if p.lastUsed != owned {
		p.lastUsed = owned
		result.PartitionCount++
		load.TransactionCount++
		p.startSample(load, route)
		return
	}
	if p.sampleIndex >= len(load.Samples) {
		return
	}
	switch sample := &load.Samples[p.sampleIndex]; {
	case sample.Transaction != p.id:
	case bytes.Compare(route, sample.Low) < 0:
		sample.Low = append(sample.Low[:0], route...)
	case bytes.Compare(route, sample.High) > 0:
		sample.High = append(sample.High[:0], route...)
	}
}

// startSample sets p.sampleIndex, which is out of range unless the transaction is sampled.
func (p *participant) startSample(load *nodestate.Load, route []byte) {
	switch count := len(load.Samples); {
	case load.TransactionCount <= unsampledCount:
		p.sampleIndex = samplesPerPartition
	case count < samplesPerPartition:
		p.sampleIndex = count
		load.Samples = slices.Grow(load.Samples, 1)[:count+1]
	default:
		p.sampleIndex = int(p.shard.random.Uint32N(load.TransactionCount - unsampledCount))
	}
	if p.sampleIndex < samplesPerPartition {
		p.writeSample(load, route)
	}
}

func (p *participant) writeSample(load *nodestate.Load, route []byte) {
	sample := &load.Samples[p.sampleIndex]
	*sample = nodestate.Sample{Transaction: p.id, Low: append(sample.Low[:0], route...), High: append(sample.High[:0], route...)}
}

// countScannedRows follows the countUse of a scan batch that has read rowCount rows from startKey. It samples a long scan that
// startSample has omitted, but not the same transaction again: a split cannot divide the load of one, and would abort it.
func (p *participant) countScannedRows(owned *nodestate.Owned, startKey []byte, rowCount int) {
	load, operationCount := &owned.Load, rowCount/rowsPerOperation
	if operationCount == 0 {
		return
	}
	load.OperationCount.Add(uint64(operationCount))
	wasLong := p.lastUsedCount > longOperationCount
	p.lastUsedCount += operationCount
	if wasLong || p.lastUsedCount < longOperationCount || load.LastLongScanner == p.id {
		return
	}
	load.LastLongScanner = p.id
	if count := len(load.Samples); p.sampleIndex == samplesPerPartition && count < samplesPerPartition {
		p.sampleIndex = count
		load.Samples = slices.Grow(load.Samples, 1)[:count+1]
		p.writeSample(load, keys.GetRoute(startKey))
	}
}

// addLongWork adds the time and the routes of preempted statements to load.
func addLongWork(load *nodestate.Load, work admission.LongWork) {
	load.OperationCount.Add(uint64(work.RunTime / operationTime))
	for _, route := range work.Routes[:min(len(work.Routes), samplesPerPartition-len(load.Samples))] {
		load.Samples = append(load.Samples, nodestate.Sample{Low: route, High: bytes.Clone(route)})
	}
}

// copySamples needs three allocations in all.
func copySamples(samples []nodestate.Sample) []*cluster.Access {
	byteCount := 0
	for _, sample := range samples {
		byteCount += len(sample.Low) + len(sample.High)
	}
	routes := make([]byte, 0, byteCount)
	copyRoute := func(route []byte) []byte {
		routes = append(routes, route...)
		return slices.Clip(routes[len(routes)-len(route):])
	}
	accesses, copies := make([]cluster.Access, len(samples)), make([]*cluster.Access, len(samples))
	for index, sample := range samples {
		accesses[index].Low = copyRoute(sample.Low)
		accesses[index].High = copyRoute(sample.High)
		copies[index] = &accesses[index]
	}
	return copies
}

// TakeLoad returns the use of each partition since the previous call, which includes longWork. With includesSizes it also reports
// the idle partitions whose size has changed.
func (e *Engine) TakeLoad(includesSizes bool, longWork map[admission.Key]admission.LongWork) (loads []*cluster.PartitionLoad) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, owned := range e.state.Partitions {
		load := &owned.Load
		if work, exists := longWork[owned.Range.Id]; exists {
			addLongWork(load, work)
		}
		isIdle := load.OperationCount.Load() == 0 && load.TransactionCount == 0
		if isIdle && !includesSizes {
			continue
		}
		size := load.ReportedSize
		if includesSizes || !load.IsSizeReported || size == 0 {
			size = owned.SizeBytes()
		}
		if isIdle && load.IsSizeReported && size == load.ReportedSize {
			continue
		}
		report := &cluster.PartitionLoad{Id: owned.Range.Id, OperationCount: load.OperationCount.Load(), SizeBytes: size}
		if len(load.Samples) > 0 {
			report.Samples = copySamples(load.Samples)
		} else {
			load.Samples = nil // a partition that has cooled keeps no memory for them
		}
		*load = nodestate.Load{Samples: load.Samples[:0], ReportedSize: size, IsSizeReported: true, LastLongScanner: load.LastLongScanner}
		loads = append(loads, report)
	}
	return loads
}

// ResetReportedSizes makes TakeLoad report the size of every partition again.
func (e *Engine) ResetReportedSizes() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, owned := range e.state.Partitions {
		owned.Load.IsSizeReported = false
	}
}
