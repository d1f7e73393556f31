package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/history/branch"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestUndecidedSystemWriteDoesNotFailBranchWithoutCheckpoints(t *testing.T) {
	runScenarioWithHistory(t, history.DefaultPeriod, func(t *testing.T, s *scenario) {
		snapshot := s.readSnapshot()
		systemKey := keys.AppendInteger(keys.AppendPrefix(nil, keys.SequenceCounterIndex, keys.SystemGroup), 1)
		s.runAtOwner(2, func(txn kv.Txn) error {
			return txn.Write(s.ctx, []kv.Mutation{{Key: systemKey, Value: row.AppendInteger(nil, 1, 1)}})
		})
		for account := range int64(len(s.nodes)) {
			s.write(account, 1)
		}
		time.Sleep(5 * time.Second)
		s.pauseAllControllers()
		// Node 2 owns the system rows, and prepares. The prepare of node 0 is never stored.
		s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, func(record *nodestate.Record) bool { return record.Kind == nodestate.Record_PREPARE }))
		undecided := s.begin(s.nodes[0]).put(0, 2)
		require.NoError(t, undecided.Write(undecided.ctx, []kv.Mutation{{Key: systemKey, Value: row.AppendInteger(nil, 1, 2)}}))
		startCall(undecided.commit)
		time.Sleep(200 * time.Millisecond)
		for _, node := range s.nodes {
			node.Process.Kill(true)
		}
		for _, node := range s.getView().Nodes {
			s.loseObjects(layout.Checkpoint.Name(node.Id, node.Checkpoint.GetSequence()))
		}
		files := lsm.NewStore(s.Store, 0, 1<<20)
		cut, _, err := branch.OpenCut(s.ctx, objstore.NewReliable(s.NewProcess("operator").Store), files, snapshot.instant)
		require.NoError(t, err)
		counters, err := branch.ScanSystemIndex(s.ctx, files, cut, keys.SequenceCounterIndex)
		require.NoError(t, err)
		require.Len(t, counters, 1)
		require.EqualValues(t, 2, row.FindField(counters[0].Value, 1).Integer, "the undecided reservation may have been used")
		s.requireBranchRows(s.mustCreateBranch("rescue", snapshot.instant), snapshot)
	})
}
