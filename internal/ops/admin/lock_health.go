package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"spate/internal/cluster/activity"
	"spate/internal/sql/advisory"
)

// minAdvisoryWaiterCount exempts the few sessions that wait for an advisory lock in order to elect a leader.
const minAdvisoryWaiterCount = 8

// addLockCause takes the waits of at least activity.LongLockWait. Its text has no count, because each change is an Event.
func (h *Health) addLockCause(waits []*activity.LockWait) {
	isWaiting, hasOtherLock := map[uint64]bool{}, false
	for _, wait := range waits {
		if wait.Waiter.Statement != nil {
			isWaiting[wait.Waiter.Priority] = true
			hasOtherLock = hasOtherLock || len(wait.Key) == 0 || !advisory.IsLockKey(wait.Key)
		}
	}
	if !hasOtherLock && len(isWaiting) < minAdvisoryWaiterCount {
		return
	}
	waiterCounts := map[uint32]int{}
	for _, wait := range waits {
		if wait.Blocker.Statement != nil && !isWaiting[wait.Blocker.Priority] {
			waiterCounts[wait.Blocker.Statement.ProcessId]++
		}
	}
	var holder string
	if processIDs := slices.Sorted(maps.Keys(waiterCounts)); len(processIDs) > 0 {
		holder = fmt.Sprintf(" that PID %d holds", slices.MaxFunc(processIDs, func(a, b uint32) int { return cmp.Compare(waiterCounts[a], waiterCounts[b]) }))
	}
	h.addCause(HealthDegraded, "statements have waited more than %.0f s for a lock%s", activity.LongLockWait.Seconds(), holder)
}
