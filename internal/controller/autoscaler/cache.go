package autoscaler

import (
	"fmt"
	"math"
	"time"

	"spate/internal/controller/load"
)

const (
	// cacheSettleTime lets partitions reach new nodes, their caches fill, and the average of misses follow.
	cacheSettleTime = time.Minute
	// A step against misses multiplies the node count by cacheStepRatio. It is undone unless it divides the misses per request by
	// hysteresisRatio. Either result holds for cacheStepLifetime.
	cacheStepRatio    = 1.5
	cacheStepLifetime = time.Hour
)

// cacheScaler derives the node count that the caches need. See journal/decisions/cache-scaling.md.
type cacheScaler struct {
	indexFloor, missFloor int
	// unsettledAt is when the node count last changed, or the caches last did not thrash.
	unsettledAt   time.Time
	previousCount int
	// beforeStep is the load at the last step, which was taken at steppedAt.
	beforeStep    load.Cache
	steppedAt     time.Time
	hasStepFailed bool
}

// getFloor records demand, and returns the least node count and its reason.
func (s *cacheScaler) getFloor(now time.Time, demand Demand) (int, string) {
	// Nodes that have not reported, and partitions in transit, lower the estimate for a moment. A scale-in waits longer than that.
	neededCount := demand.Cache.GetIndexShare() / load.MaxIndexShare * float64(demand.Cache.NodeCount)
	s.indexFloor = min(max(s.indexFloor, int(math.Ceil(neededCount))), int(math.Ceil(hysteresisRatio*neededCount)))
	s.updateMissFloor(now, demand)
	if s.missFloor > s.indexFloor {
		return s.missFloor, fmt.Sprintf("a request missed the full caches %.1f times", s.beforeStep.GetMissesPerRequest())
	}
	return s.indexFloor, fmt.Sprintf("the indexes of the data files need %d MiB of cache", demand.Cache.IndexBytes>>20)
}

func (s *cacheScaler) updateMissFloor(now time.Time, demand Demand) {
	if !demand.Cache.IsThrashing() || demand.NodeCount != s.previousCount || demand.StartingCount > 0 || demand.HasOutage || demand.PinnedCount > 0 {
		s.unsettledAt, s.previousCount = now, demand.NodeCount
	}
	if now.Sub(s.steppedAt) > cacheStepLifetime || 2*demand.Cache.RequestRate < s.beforeStep.RequestRate && !demand.HasOutage {
		s.missFloor, s.hasStepFailed = 0, false
	}
	switch {
	case now.Sub(s.unsettledAt) < cacheSettleTime || s.hasStepFailed || demand.NodeCount < s.missFloor:
	case s.missFloor > 0 && hysteresisRatio*demand.Cache.GetMissesPerRequest() > s.beforeStep.GetMissesPerRequest():
		s.missFloor, s.hasStepFailed = s.beforeStep.NodeCount, true
	default:
		s.missFloor = int(math.Ceil(cacheStepRatio * float64(demand.NodeCount)))
		s.beforeStep, s.steppedAt = demand.Cache, now
	}
}
