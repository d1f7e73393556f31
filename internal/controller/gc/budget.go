package gc

import (
	"math"
	"time"

	"spate/internal/cluster"
	"spate/internal/objstore"
)

// Each deleted object counts against the store's write rate limit. See journal/decisions/write-budget.md.
const (
	// For throttleMemory after a PUT of any process was throttled, deletions are limited to deletionShare of the accepted PUTs, or minDeletionRate.
	throttleMemory  = 30 * time.Second
	deletionShare   = 0.2
	minDeletionRate = 2
	// The share doubles with each backlogDoublingTime that a deletion has taken, up to maxDeletionShare, so no backlog grows without bound.
	backlogDoublingTime = 20 * time.Second
	maxDeletionShare    = 2
	// throttledBatchesPerSecond keeps each request far below the burst that a limit allows.
	throttledBatchesPerSecond = 20
	usageSampleInterval       = time.Second
)

// deletionBudget derives the rate of deletions from the cluster's totals of storage requests.
type deletionBudget struct {
	sampledAt, throttledAt        time.Time
	acceptedCount, throttledCount uint64
	acceptedRate                  float64
}

// updateRate returns how many objects may be deleted per second, or 0 for any number.
func (b *deletionBudget) updateRate(now time.Time, backlogAge time.Duration, usage *cluster.Usage) float64 {
	if len(usage.GetStorageRequests()) == 0 {
		return 0
	}
	if usage.ThrottledPuts > b.throttledCount {
		b.throttledAt, b.throttledCount = now, usage.ThrottledPuts
	}
	if elapsed := now.Sub(b.sampledAt); elapsed >= usageSampleInterval {
		acceptedCount := max(usage.StorageRequests[objstore.OpPut], b.acceptedCount+usage.ThrottledPuts) - usage.ThrottledPuts
		b.acceptedRate = float64(acceptedCount-b.acceptedCount) / elapsed.Seconds()
		b.sampledAt, b.acceptedCount = now, acceptedCount
	}
	if now.Sub(b.throttledAt) >= throttleMemory {
		return 0
	}
	share := min(deletionShare*math.Exp2(float64(backlogAge/backlogDoublingTime)), maxDeletionShare)
	return max(share*b.acceptedRate, minDeletionRate)
}
