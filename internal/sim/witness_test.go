package sim

import (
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

// waitForWitnessReads returns once a read on the owner of account 0 is faster than any storage request, and that
// node's lease outlasts the return.
func (s *scenario) waitForWitnessReads() {
	WaitUntil(s.t, "a read needs no storage round", func() bool {
		owner := s.waitForOwner(0, nil)
		reader, start := s.begin(owner), time.Now()
		reader.read(0, kv.Snapshot)
		require.NoError(s.t, reader.commit())
		laterRead := wal.Barrier{Snapshot: owner.Engine.Clock.Now() + uint64(2*StoreOptions.MinLatency)}
		return time.Since(start) < StoreOptions.MinLatency && owner.Engine.Log.IsSatisfied(laterRead)
	})
	time.Sleep(StoreOptions.MinLatency) // no reply remains in flight
}

// freeze pauses processes with stopped clocks, and cuts them off from storage.
func freeze(processes ...*Process) {
	for _, p := range processes {
		p.Pause(true)
		p.SetCutFromStorage(true)
	}
}

// requireStaleReadBlocked wakes the replaced owner of account 0 and witnesses. Its check leaves before any new
// view can reach it, and its lease holds, so only the witnesses can stop the read.
func (s *scenario) requireStaleReadBlocked(witnesses ...*Process) {
	old := s.nodes[0]
	s.write(0, 2)
	stale := s.begin(old)
	require.EqualValues(s.t, 0, stale.read(0, kv.Snapshot))
	require.True(s.t, old.Engine.Log.IsSatisfied(wal.Barrier{Snapshot: old.Engine.Clock.Now()}), "the lease must still cover the snapshot")
	commit := startCall(stale.commit)
	time.Sleep(time.Microsecond)
	for _, p := range append(witnesses, old.Process) {
		p.Resume()
	}
	s.requireFenced(old, commit)
}

func TestWitnessesRefuseSealedNodeWithStoppedClock(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		s.waitForWitnessReads()
		freeze(s.nodes[0].Process)
		s.waitForOwner(0, s.nodes[0])
		s.requireStaleReadBlocked()
	})
}

func TestSealedNodeWakesWithOneWitness(t *testing.T) {
	for name, isActive := range map[string]bool{"the deposed controller": true, "the standby": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(_ *testing.T, s *scenario) {
				controllers := s.ListControllers()
				witness := controllers[0]
				if (witness == s.getActiveController()) != isActive {
					witness = controllers[1]
				}
				s.waitForWitnessReads()
				freeze(s.nodes[0].Process, witness)
				s.waitForOwner(0, s.nodes[0])
				// Neither the other controller's refusal nor its view may arrive.
				s.getActiveController().SetTwoWayCuts([]*Process{s.nodes[0].Process, witness}, true)
				s.requireStaleReadBlocked(witness)
			})
		})
	}
}

func TestFailoverWaitsWhileNodeAndAllWitnessesAreUnresponsive(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old, witnesses := s.nodes[0], s.ListControllers()
		s.waitForWitnessReads()
		freeze(old.Process, witnesses[0], witnesses[1])
		s.StartController()
		s.waitForState(old, cluster.NodeState_SEALED)
		time.Sleep(20 * time.Second)
		require.Equal(t, cluster.NodeState_SEALED, s.getView().GetNode(old.ID).GetState())

		// Without storage or a view from the successor, this witness knows only of the revocation.
		witnesses[0].Resume()
		WaitUntil(t, "the set is removed", func() bool { return s.getView().Witnesses == nil })
		s.waitForOwner(0, old)
		s.requireStaleReadBlocked(witnesses[1])
	})
}

func TestFailoverNeedsNoComputeNode(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		s.waitForWitnessReads()
		for _, node := range s.nodes {
			freeze(node.Process)
		}
		s.waitForOwner(0, s.nodes[0])
		s.requireStaleReadBlocked()
	})
}

func TestNodesRevokeSetOfVanishedControllers(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		witnesses := s.ListControllers()
		s.waitForWitnessReads()
		freeze(witnesses...)
		s.requireAmounts(0) // slots prove freshness while there is no controller
		s.StartController()
		WaitUntil(t, "the set is removed", func() bool { return s.getView().Witnesses == nil })
		s.StartController()
		s.waitForWitnessReads()
		freeze(s.nodes[0].Process)
		s.waitForOwner(0, s.nodes[0])
		s.requireStaleReadBlocked(witnesses...)
	})
}

func TestWitnessTimeoutRestoresFailoverAfterEverythingVanished(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		s.waitForWitnessReads()
		freeze(s.ListControllers()...)
		for _, node := range s.nodes {
			freeze(node.Process)
		}
		s.options.WitnessTimeout = 5 * time.Second
		s.StartController()
		s.waitForOwner(0, s.nodes[0])
		s.write(0, 1)
	})
}

func TestWitnessReadWaitsOnlyForTheCommitThatItSaw(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		owner := s.nodes[0]
		s.waitForWitnessReads()
		slots := s.holdRequests(matchObjects(owner.Process, objstore.OpPut, layout.Slot, memstore.BeforeEffect))
		write := startCall(s.begin(owner).put(0, 1).commit)
		slots.waitForHit(owner.Process)

		unrelated, dependent := s.begin(owner), s.begin(owner)
		_, err := unrelated.Get(s.ctx, encodeKey(ledgerIndex, 0), kv.ReadOptions{})
		require.NoError(t, err)
		require.NoError(t, startCall(unrelated.commit).wait(t))
		require.EqualValues(t, 1, dependent.read(0, kv.Snapshot))
		read := startCall(dependent.commit)
		read.requireBlocked(t)
		slots.release()
		require.NoError(t, read.wait(t))
		require.NoError(t, write.wait(t))
	})
}

// Only a cluster of one node applies a schema change before it is durable.
func TestWitnessReadWaitsForTheSchemaChangeThatItSaw(t *testing.T) {
	Run(t, Options{Seed: *firstSeed, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		const object = 1000
		s := &scenario{Cluster: c, t: t, nodes: c.ListNodes()}
		node := s.nodes[0]
		s.write(0, 0)
		s.waitForWitnessReads()
		change := s.begin(node)
		require.NoError(t, change.LockCatalog(s.ctx))
		require.NoError(t, change.WriteCatalog(s.ctx, object, []byte{1}))
		slots := s.holdRequests(matchObjects(node.Process, objstore.OpPut, layout.Slot, memstore.BeforeEffect))
		previous, commit := s.begin(node).GetCatalog(), startCall(change.commit)
		var reader *scriptedTxn
		WaitUntil(t, "the change is visible", func() bool { reader = s.begin(node); return reader.GetCatalog() != previous })
		read := startCall(reader.commit)
		read.requireBlocked(t)
		slots.release()
		require.NoError(t, read.wait(t))
		require.NoError(t, commit.wait(t))
	})
}
