package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// This test passes while its bug shows. See journal/bugs/backup-and-replication/undecided-notify-fails-rescue-branch.md.
func TestKnownBugUndecidedSystemWriteFailsBranchWithoutCheckpoints(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		instant := s.readSnapshot().instant
		for account := range int64(len(s.nodes)) {
			s.write(account, 1)
		}
		time.Sleep(5 * time.Second)
		s.pauseAllControllers()
		// Node 2 owns the system rows, and prepares. The prepare of node 0 is never stored.
		s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, func(record *nodestate.Record) bool { return record.Kind == nodestate.Record_PREPARE }))
		systemKey := keys.AppendInteger(keys.AppendPrefix(nil, keys.SubscriptionIndex, keys.SystemGroup), 1)
		undecided := s.begin(s.nodes[0]).put(0, 2)
		require.NoError(t, undecided.Write(undecided.ctx, []kv.Mutation{{Key: systemKey, Value: row.AppendInteger(nil, 1, 1)}}))
		startCall(undecided.commit)
		time.Sleep(200 * time.Millisecond)
		for _, node := range s.nodes {
			node.Process.Kill(true)
		}
		for _, node := range s.getView().Nodes {
			s.loseObjects(layout.Checkpoint.Name(node.Id, node.Checkpoint.GetSequence()))
		}
		start := time.Now()
		_, err := s.createBranch(s.NewProcess("operator"), "rescue", instant)
		require.ErrorIs(t, err, objstore.ErrNotFound)
		require.ErrorContains(t, err, "checkpoint")
		require.Greater(t, time.Since(start), 30*time.Second, "it must have waited for the outcome")
	})
}
