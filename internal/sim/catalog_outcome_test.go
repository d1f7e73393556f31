package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func (s *scenario) pauseAllControllers() {
	for _, controller := range s.ListControllers() {
		controller.Pause(false)
	}
}

func TestUndecidedSchemaChangeBlocksOnlyUsersOfItsObjects(t *testing.T) {
	for pausedIndex := range 2 { // the coordinator, then another participant
		t.Run(fmt.Sprint(pausedIndex), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				paused, healthy, account := s.nodes[pausedIndex], s.nodes[1-pausedIndex], int64(1-pausedIndex)
				s.pauseAllControllers()
				prepare := s.holdRequests(matchRecords(paused.Process, memstore.BeforeEffect, isPrepare))
				startCall(s.beginSchemaChange().commit)
				prepare.waitForHit(nil)
				time.Sleep(100 * time.Millisecond) // the other nodes prepare
				paused.Process.Pause(false)
				time.Sleep(5 * time.Second)
				require.NoError(t, s.begin(healthy).put(account, 7).commit())

				user := s.begin(healthy)
				require.Nil(t, user.GetCatalog().Objects[changedObject])
				user.UseCatalog([]kv.ObjectID{changedObject})
				confirm := startCall(user.confirm)
				time.Sleep(time.Second)
				prepare.release()
				paused.Process.Resume()
				require.ErrorAs(t, confirm.wait(t), new(*kv.RetryError))
				time.Sleep(5 * time.Second)
				require.Equal(t, "changed", string(s.begin(healthy).GetCatalog().Objects[changedObject]))
			})
		})
	}
}

// rejectStoredOutcome fails the write by which a coordinator acknowledges a schema change without some node.
func (s *scenario) rejectStoredOutcome() {
	s.AddStoreHook(func(_ *Process, request memstore.Request) error {
		if request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect && request.Name == "cluster/schema-outcome" {
			return objstore.ErrRejected
		}
		return nil
	})
}

func TestSchemaChangeIsAcknowledgedWithoutNodeThatFailsAfterItsVote(t *testing.T) {
	runScenarioWithLastingCut(t, func(t *testing.T, s *scenario) {
		coordinator, participant, others := s.nodes[0], s.nodes[1], []*Process{s.nodes[0].Process, s.nodes[2].Process}
		for _, data := range []string{"first", "second"} { // The second outcome replaces the first.
			change := s.begin(coordinator)
			require.NoError(t, change.LockCatalog(s.ctx))
			require.NoError(t, change.WriteCatalog(s.ctx, changedObject, []byte(data)))
			prepare := s.holdRequests(matchRecords(coordinator.Process, memstore.BeforeEffect, isPrepare))
			commit := startCall(change.commit)
			prepare.waitForHit(nil)
			time.Sleep(100 * time.Millisecond) // the other votes arrive
			participant.Process.SetTwoWayCuts(others, true)
			prepare.release()
			time.Sleep(time.Second)
			require.Len(t, commit, 1, "the commit must not wait for the participant")
			require.NoError(t, commit.wait(t))
			require.Equal(t, data, string(s.begin(participant).GetCatalog().Objects[changedObject]))
			participant.Process.SetTwoWayCuts(others, false)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestSchemaChangeIsAcknowledgedOnlyAfterEveryNodeHasAppliedIt(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.rejectStoredOutcome()
		coordinator, participant, requestID := s.nodes[0], s.nodes[1], []byte("request")
		s.pauseAllControllers()
		prepare := s.holdRequests(matchRecords(coordinator.Process, memstore.BeforeEffect, isPrepare))
		change := s.beginSchemaChange()
		commit := startCall(func() error { return change.Commit(s.ctx, kv.RequestRecord{RequestID: requestID}) })
		prepare.waitForHit(nil)
		time.Sleep(100 * time.Millisecond) // the other votes arrive
		setCut := func(isCut bool) {
			for _, node := range []*Node{coordinator, s.nodes[2]} {
				node.Process.SetCut(participant.Process, isCut)
			}
		}
		setCut(true)
		prepare.release()
		time.Sleep(5 * time.Second)
		require.Equal(t, "changed", string(s.begin(coordinator).GetCatalog().Objects[changedObject]))
		require.Nil(t, s.begin(participant).GetCatalog().Objects[changedObject])
		commit.requireBlocked(t)
		node := s.getView().GetNode(coordinator.ID)
		lookup := &cluster.LookupRequest{Node: node.Id, FirstSlot: node.GetTruncatedSlot(), RequestIds: [][]byte{requestID}}
		err := s.nodes[2].Engine.Pool.Call(s.ctx, node.GetPeer(), cluster.MethodLookup, lookup, &cluster.LookupResponse{})
		require.ErrorContains(t, err, "has not reached every node")

		setCut(false)
		require.NoError(t, commit.wait(t))
		require.Equal(t, "changed", string(s.begin(participant).GetCatalog().Objects[changedObject]))
	})
}

func TestUndecidedSchemaChangeOfPartlySealedCoordinatorBlocksNoOtherTransaction(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.NodeState_SEALING, cluster.NodeState_SEALED} {
		t.Run(state.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				coordinator := s.nodes[0]
				prepare := s.holdRequests(matchRecords(coordinator.Process, memstore.AfterEffect, isPrepare))
				startCall(s.beginSchemaChange().commit)
				prepare.waitForHit(nil)
				time.Sleep(100 * time.Millisecond) // the other nodes prepare
				coordinator.Process.Kill(false)
				prepare.release()
				s.pollForNodeState(coordinator, cluster.NodeState_SEALING)
				for _, node := range s.nodes[1:] { // no vote arrives before the controllers pause
					node.Process.SetTwoWayCuts(s.ListControllers(), true)
				}
				if state != cluster.NodeState_SEALING {
					s.pollForNodeState(coordinator, state)
				}
				s.pauseAllControllers()
				time.Sleep(5 * time.Second)
				require.Equal(t, state, s.getView().GetNode(coordinator.ID).State)
				writer := s.begin(s.nodes[1])
				require.Nil(t, writer.GetCatalog().Objects[changedObject])
				require.NoError(t, writer.put(1, 7).commit())
				for _, controller := range s.ListControllers() {
					controller.SetTwoWayCuts([]*Process{s.nodes[1].Process, s.nodes[2].Process}, false)
					controller.Resume()
				}
				time.Sleep(10 * time.Second)
				require.Equal(t, "changed", string(s.begin(s.nodes[1]).GetCatalog().Objects[changedObject]))
			})
		})
	}
}

func TestSchemaChangeOfRecoveredCoordinatorIsDecidedWithoutController(t *testing.T) {
	runScenarioWithLastingCut(t, func(t *testing.T, s *scenario) {
		s.rejectStoredOutcome()
		coordinator, participant := s.nodes[0], s.nodes[1]
		prepare := s.holdRequests(matchRecords(coordinator.Process, memstore.BeforeEffect, isPrepare))
		startCall(s.beginSchemaChange().commit)
		prepare.waitForHit(nil)
		time.Sleep(100 * time.Millisecond) // the other votes arrive
		participant.Process.SetTwoWayCuts([]*Process{coordinator.Process, s.nodes[2].Process}, true)
		prepare.release()
		time.Sleep(5 * time.Second) // the coordinator logs the outcome
		coordinator.Process.Kill(false)
		s.pollForNodeState(coordinator, cluster.NodeState_SEALING)
		participant.Process.SetTwoWayCuts(s.ListControllers(), true)
		s.pollForNodeState(coordinator, cluster.NodeState_RECOVERED)
		s.pauseAllControllers()
		time.Sleep(10 * time.Second)
		require.Equal(t, "changed", string(s.begin(participant).GetCatalog().Objects[changedObject]))
	})
}

func (s *scenario) pollForNodeState(node *Node, state cluster.NodeState) {
	for deadline := time.Now().Add(time.Minute); s.getView().GetNode(node.ID).State < state; time.Sleep(time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "node %d has not reached state %s", node.ID, state)
	}
}
