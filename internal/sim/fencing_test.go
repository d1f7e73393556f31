package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestOldOwnerWakesAfterItsLogIsCollected(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		s.write(0, 1)
		late := s.begin(old).put(0, 99)
		old.Process.Pause(true)
		commit := startCall(late.commit)
		s.waitForOwner(0, old)
		s.write(0, 2)
		s.waitForRemoval(old)
		s.requireCollected(old)

		s.holdViews(old.Process) // Only the seal may stop it.
		old.Process.Resume()
		require.ErrorIs(t, commit.wait(t), kv.ErrInDoubt)
		require.ErrorIs(t, old.Wait(), wal.ErrFenced)
		s.requireDurableAmounts(2)
	})
}

func TestPausedControllerWakes(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.getActiveController()
		time.Sleep(10 * time.Second) // the cluster becomes idle, so the next update is the intent
		update := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p == old && request.Operation == objstore.OpPut && request.Name == cluster.RootName && request.Phase == memstore.BeforeEffect
		})
		ctx, cancel := context.WithTimeout(s.ctx, convergenceDelay)
		defer cancel()
		require.Error(t, s.Admin.MovePartition(ctx, s.getView().FindRange(encodeRoute(0)).Id, s.nodes[1].ID))
		update.waitForHit(old)
		s.pauseUntilTakeover(old)
		s.move(encodeRoute(0), s.nodes[2])
		s.write(0, 1)

		term, failureCount := s.getView().Term, s.Store.GetStats().PreconditionFailures
		update.release()
		old.Resume()
		time.Sleep(5 * time.Second)
		require.Greater(t, s.Store.GetStats().PreconditionFailures, failureCount)
		require.Equal(t, term, s.getView().Term)
		require.Equal(t, s.nodes[2], s.waitForOwner(0, nil))
		s.requireDurableAmounts(1)
	})
}

func TestPausedSealerWakes(t *testing.T) {
	for name, waitsForRemoval := range map[string]bool{"after the recovery": false, "after the collection": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				sealer, old := s.getActiveController(), s.nodes[0]
				seals := s.holdRequests(matchObjects(sealer, objstore.OpPut, layout.Slot, memstore.BeforeEffect))
				for _, controller := range s.ListControllers() {
					old.Process.SetCut(controller, true)
				}
				seals.waitForHit(sealer)
				// This commit takes a slot that the sealer is about to seal.
				require.NoError(t, s.begin(old).put(0, 1).commit())
				s.pauseUntilTakeover(sealer)
				s.waitForOwner(0, old)
				if waitsForRemoval {
					s.waitForRemoval(old)
				}
				seals.release()
				sealer.Resume()
				time.Sleep(5 * time.Second)
				s.requireDurableAmounts(1)
			})
		})
	}
}

// replaceOwner pauses the owner of account 0 within its lease, and wakes it, isolated and with a clock that
// stood still, once it has a successor.
func (s *scenario) replaceOwner() (old, successor *Node) {
	old = s.nodes[0]
	old.Process.Pause(true)
	s.setIsolated(old.Process, true)
	successor = s.waitForOwner(0, old)
	old.Process.Resume()
	return old, successor
}

// requireFenced checks that call, an operation on the isolated node old, waits for storage and then fails.
func (s *scenario) requireFenced(old *Node, call pendingCall) {
	call.requireBlocked(s.t)
	s.setIsolated(old.Process, false)
	requireRetryable(s.t, kv.Move, call.wait(s.t))
	require.ErrorIs(s.t, old.Wait(), wal.ErrFenced)
}

func TestSealedNodeWithStoppedClockReceivesNewRead(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 1)
		old, _ := s.replaceOwner()
		s.write(0, 2)
		stale := s.begin(old)
		require.EqualValues(t, 1, stale.read(0, kv.Snapshot))
		require.True(t, old.Engine.Log.IsSatisfied(wal.Barrier{Snapshot: old.Engine.Clock.Now()}), "the lease must still cover the snapshot")
		s.requireFenced(old, startCall(stale.commit))
	})
}

func TestSealedNodeReceivesLockingReadInTransactionThatItServed(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		reader := s.begin(s.nodes[0])
		_, err := reader.Get(s.ctx, encodeKey(ledgerIndex, 0), kv.ReadOptions{})
		require.NoError(t, err)
		require.NoError(t, reader.confirm())
		old, successor := s.replaceOwner()
		// Node 1 soon ends a transaction of a sealed coordinator, so its read must find the row in memory.
		s.holdRequests(matchObjects(s.nodes[1].Process, objstore.OpPut, layout.File, memstore.BeforeEffect))
		require.NoError(t, s.begin(successor).put(0, 1).put(1, 1).commit())
		time.Sleep(convergenceDelay)

		// The reader has a valid freshness proof, and sees half of that commit. Only the lease stops it.
		require.EqualValues(t, 0, reader.read(0, kv.Shared))
		require.EqualValues(t, 1, reader.read(1, kv.Shared))
		s.requireFenced(old, startCall(reader.confirm))
	})
}

func TestSuccessorWithSlowClockTakesOverFromIdleTruncatedLog(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		old.Process.JumpClock(10 * time.Minute)
		s.write(0, 1)
		WaitUntil(t, "only the empty slot of the last checkpoint remains", func() bool {
			node := s.getView().GetNode(old.ID)
			return node.Checkpoint.GetTimestamp() > old.Engine.GetLastRecord() && node.CollectedSlot == old.GetDurableSlot()-1
		})
		lease := old.Engine.Log.GetDurableClock() + wal.LeaseDuration

		// Heartbeats have spread the fast clock, so every process must die for storage to be its only source.
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		s.KillNodes()
		s.StartController()
		successor := s.waitForOwner(0, old)
		require.Less(t, uint64(successor.Process.ReadWallClock().UnixNano()), lease)
		require.Greater(t, successor.Engine.Clock.Now(), lease)
		s.requireAmounts(1)
		s.write(0, 2)
		s.requireDurableAmounts(2)
	})
}
