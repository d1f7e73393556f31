package cluster

import "spate/internal/objstore"

// NewUsage returns the usage of a process with the storage requests that it has sent through store.
func NewUsage(store objstore.Store) *Usage {
	usage := &Usage{}
	if reliable, isCounted := store.(*objstore.Reliable); isCounted {
		for _, counters := range reliable.GetCounters() {
			usage.StorageRequests = append(usage.StorageRequests, uint64(counters.Requests+counters.Retries+counters.Hedges))
		}
		usage.ThrottledPuts = uint64(reliable.GetCounters()[objstore.OpPut].Refusals)
	}
	return usage
}

// AddIncrease adds to u the amount by which each count of current exceeds that of previous. Both may be nil.
func (u *Usage) AddIncrease(previous, current *Usage) {
	u.SingleNodeCommits += getIncrease(previous.GetSingleNodeCommits(), current.GetSingleNodeCommits())
	u.MultiNodeCommits += getIncrease(previous.GetMultiNodeCommits(), current.GetMultiNodeCommits())
	u.ClientErrors += getIncrease(previous.GetClientErrors(), current.GetClientErrors())
	u.ThrottledPuts += getIncrease(previous.GetThrottledPuts(), current.GetThrottledPuts())
	u.StorageRequests = addIncreases(u.StorageRequests, previous.GetStorageRequests(), current.GetStorageRequests())
	u.LatencyCounts = addIncreases(u.LatencyCounts, previous.GetLatencyCounts(), current.GetLatencyCounts())
}

// AddIncrease is that of Usage.
func (t *SlowTime) AddIncrease(previous, current *SlowTime) {
	t.RequestCount += getIncrease(previous.GetRequestCount(), current.GetRequestCount())
	t.Microseconds = addIncreases(t.Microseconds, previous.GetMicroseconds(), current.GetMicroseconds())
}

// SumMicroseconds returns the time of all causes.
func (t *SlowTime) SumMicroseconds() (total uint64) {
	for _, microseconds := range t.Microseconds {
		total += microseconds
	}
	return total
}

func getIncrease(previous, current uint64) uint64 { return current - min(previous, current) }

func addIncreases(totals, previous, current []uint64) []uint64 {
	totals = append(totals, make([]uint64, max(len(current)-len(totals), 0))...)
	for index, count := range current {
		if index < len(previous) {
			count = getIncrease(previous[index], count)
		}
		totals[index] += count
	}
	return totals
}
