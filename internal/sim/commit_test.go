package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// commitWithoutOutcome sets accounts 0 and 1 to 1. Node 0 acknowledges the commit, and node 1, which then
// hears nothing from it, stays prepared.
func (s *scenario) commitWithoutOutcome() {
	coordinator, participant := s.nodes[0], s.nodes[1]
	prepare := s.holdRequests(matchRecords(participant.Process, memstore.BeforeEffect, isPrepare))
	commit := startCall(s.begin(coordinator).put(0, 1).put(1, 1).commit)
	prepare.waitForHit(nil)
	coordinator.Process.SetCut(participant.Process, true)
	prepare.release()
	require.NoError(s.t, commit.wait(s.t))
}

func TestReaderMeetsTransactionDecidedOnOneNodeOnly(t *testing.T) {
	// The first reader has seen the decided half. The second one has only the acknowledgement to go by.
	for name, readsDecidedHalf := range map[string]bool{"after the decided half": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.commitWithoutOutcome()
				reader := s.begin(s.nodes[2])
				if readsDecidedHalf {
					require.EqualValues(t, 1, reader.read(0, kv.Snapshot))
				}
				var value []byte
				read := startCall(func() (err error) {
					value, err = reader.Get(s.ctx, getAccountKey(1), kv.ReadOptions{})
					return err
				})
				read.requireBlocked(t)
				require.Positive(t, s.nodes[1].Engine.Statistics.LockWaits.Load())
				s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
				require.NoError(t, read.wait(t))
				require.EqualValues(t, 1, decodeAmount(value))
				require.NoError(t, reader.commit())
			})
		})
	}
}

func TestVoteIsAskedForAfterVoterTruncatedItsLog(t *testing.T) {
	markParallel(t)
	for name, killed := range map[string][]int{"by a participant": nil, "by a recovery": {1}, "of a dead voter": {0}, "with both dead": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithLastingCut(t, func(t *testing.T, s *scenario) {
				voter, participant := s.nodes[0], s.nodes[1]
				s.commitWithoutOutcome()
				s.waitForTruncation(voter)
				require.EqualValues(t, 1, participant.Engine.Statistics.Resolutions.Load())
				require.Less(t, participant.Engine.GetResolvedBefore(), s.getView().GetNode(voter.ID).Checkpoint.Timestamp, "it must still be prepared")
				voter.Process.ResetConnections(participant.Process) // drops the outcome message
				for _, index := range killed {
					s.nodes[index].Process.Kill(false)
				}
				voter.Process.SetCut(participant.Process, false)
				s.requireDurableAmounts(1, 1)
			})
		})
	}
}

func TestTwoPreparesCross(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		left, right := s.begin(s.nodes[0]).put(0, 1), s.begin(s.nodes[1]).put(1, 1)
		left.read(1, kv.Snapshot)
		right.read(0, kv.Snapshot)
		s.nodes[0].Process.SetTwoWayCuts([]*Process{s.nodes[1].Process}, true)
		prepares := s.recordRequests(matchRecords(nil, memstore.AfterEffect, isPrepare))
		commits := []pendingCall{startCall(left.commit), startCall(right.commit)}
		prepares.waitForHit(s.nodes[0].Process)
		prepares.waitForHit(s.nodes[1].Process)
		s.nodes[0].Process.SetTwoWayCuts([]*Process{s.nodes[1].Process}, false)

		// Each prepare meets the other transaction's locks. Waiting for them would never end.
		for index, commit := range commits {
			requireRetryable(t, kv.Conflict, commit.wait(t))
			require.EqualValues(t, 1, s.nodes[index].Engine.Statistics.RefusedPrepares.Load())
		}
		s.requireDurableAmounts(0, 0)
	})
}

func TestSchemaChangeDoesNotPrecedeDelayedPrepareOfSealedCoordinator(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const object kv.ObjectID = 1000
		coordinator, participant := s.nodes[0], s.nodes[1]
		changeSchema := func(txn kv.Txn) error {
			if err := txn.LockCatalog(s.ctx); err != nil {
				return err
			}
			return txn.WriteCatalog(s.ctx, object, []byte{})
		}
		WaitUntil(t, "a checkpoint is recorded", func() bool { return s.getView().GetNode(coordinator.ID).Checkpoint != nil })
		writer := s.begin(coordinator).put(1, 1)
		writer.UseCatalog([]kv.ObjectID{object})
		coordinator.Process.SetCut(participant.Process, true)
		prepares := s.recordRequests(matchRecords(nil, memstore.AfterEffect, isPrepare))
		commit := startCall(writer.commit)
		prepares.waitForHit(coordinator.Process)

		replay := s.holdRequests(matchObjects(nil, objstore.OpGet, layout.Checkpoint, memstore.BeforeEffect))
		coordinator.Process.Pause(false)
		s.waitForState(coordinator, cluster.NodeState_SEALED)
		requireRetryable(t, kv.Move, runOnce(s.ctx, s.nodes[2].Engine, kv.Options{}, changeSchema))
		require.Equal(t, cluster.NodeState_SEALED, s.getView().GetNode(coordinator.ID).State)

		replay.release()
		s.runAtOwner(2, changeSchema)
		coordinator.Process.SetCut(participant.Process, false)
		coordinator.Process.Resume()
		require.Error(t, commit.wait(t))
		time.Sleep(time.Second)
		s.requireDurableAmounts(0, 0)
	})
}
