package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/objstore/memstore"
)

func TestLockWaitersOfAMovingRangePollAtABoundedRate(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const waiterCount = 4000
		source := s.nodes[0]
		defer s.begin(source).put(0, 1).Rollback()
		var waiters sync.WaitGroup
		for range waiterCount {
			waiter := s.begin(source)
			waiters.Go(func() {
				defer waiter.Rollback()
				_, err := waiter.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Exclusive})
				assert.ErrorContains(t, err, "has moved")
			})
		}
		time.Sleep(time.Second)
		polls := &source.Engine.Statistics.WaitPolls
		previousCount := polls.Load()
		isRelease := func(record *nodestate.Record) bool { return record.Kind == nodestate.Record_RESHAPE }
		release := s.holdRequests(matchRecords(source.Process, memstore.BeforeEffect, isRelease))
		time.AfterFunc(400*time.Millisecond, release.release)
		s.move(keys.GetRoute(getAccountKey(0)), s.nodes[1])
		waiters.Wait()
		require.NotEmpty(t, release.listHits())
		require.Less(t, polls.Load()-previousCount, uint64(10*waiterCount))
	})
}
