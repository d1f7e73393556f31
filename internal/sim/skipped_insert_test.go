package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// FOR UPDATE SKIP LOCKED fetches the row of an index entry, which can commit first on another node, with kv.Unlocked.
func TestUnlockedFetchOfCommittingInsertConflicts(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.runAtOwner(1, func(txn kv.Txn) error { return txn.Write(s.ctx, []kv.Mutation{{Key: getAccountKey(1)}}) })
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		insertion := startCall(s.begin(s.nodes[0]).put(0, 1).put(1, 1).commit)
		prepare.waitForHit(nil)

		scanner := s.begin(s.nodes[1])
		scanner.StartSkippingScan(false)
		value, err := scanner.Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Unlocked})
		require.NoError(t, err)
		require.Nil(t, value)
		time.AfterFunc(100*time.Millisecond, prepare.release)
		validation := startCall(func() error { return scanner.FinishSkippingScan(s.ctx, true) })
		requireRetryable(t, kv.Conflict, validation.wait(t))
		require.NoError(t, insertion.wait(t))
	})
}
