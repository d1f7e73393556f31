package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/cluster/witness"
	"spate/internal/kv"
)

// isolateWithWitnesses cuts the owner of account 0 and both witnesses off from storage and from every other process.
func (s *scenario) isolateWithWitnesses(witnesses []*Process, successor *Process) {
	others := []*Process{successor, s.nodes[1].Process, s.nodes[2].Process}
	for _, p := range append(witnesses, s.nodes[0].Process) {
		p.SetCutFromStorage(true)
		p.SetTwoWayCuts(others, true)
		for _, other := range others {
			p.ResetConnections(other)
			other.ResetConnections(p)
		}
	}
}

// extendLeases makes every hybrid clock, and so every lease, stand still a minute ahead of real time.
func (s *scenario) extendLeases() {
	s.nodes[1].Process.JumpClock(time.Minute)
	time.Sleep(time.Second)
	s.nodes[1].Process.JumpClock(-time.Minute)
	for _, node := range s.nodes {
		s.network.update(func() { node.Process.clockStoppedAt = time.Now() })
	}
	time.Sleep(3 * cluster.HeartbeatInterval) // Until heartbeats have spread the highest value, a clock can still pass its lease.
}

func TestRefusedConnectionIsNoEvidenceOfExit(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old, witnesses := s.nodes[0], s.ListControllers()
		s.extendLeases()
		successor := s.StartController()
		s.waitForWitnessReads()
		s.network.update(func() { s.network.isRejecting = true })
		s.isolateWithWitnesses(witnesses, successor)
		s.waitForState(old, cluster.NodeState_SEALED)
		time.Sleep(20 * time.Second)
		require.Equal(t, cluster.NodeState_SEALED, s.getView().GetNode(old.ID).GetState())

		successor.SetTwoWayCuts(witnesses[:1], false)
		s.waitForOwner(0, old)
		s.write(0, 2)
	})
}

// No evidence can tell a clone with the same name and address from a machine that has restarted.
func TestWitnessLeaseEndsBeforeCloneOfItsHostFailsOver(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old, witnesses := s.nodes[0], s.ListControllers()
		s.extendLeases()
		s.waitForWitnessReads()
		clone := s.NewProcess("controller-clone")
		clone.Host = s.getActiveController().Host
		address := s.getView().Witnesses.Members[0].Address
		s.network.update(func() { delete(s.network.listeners, address) }) // established connections remain
		s.isolateWithWitnesses(witnesses, clone)
		term := s.getView().Term
		s.runController(clone)
		WaitUntil(t, "the clone is active", func() bool { return s.getView().Term > term })
		electedAt := time.Now()
		WaitUntil(t, "the set is removed", func() bool { return s.getView().Witnesses == nil })
		require.Greater(t, time.Since(electedAt), witness.LeaseDuration)
		s.waitForOwner(0, old)
		s.write(0, 2)

		stale := s.begin(old)
		require.EqualValues(t, 0, stale.read(0, kv.Snapshot))
		startCall(stale.commit).requireBlocked(t)
	})
}

func TestRestartAfterFullCrashIsAutomatic(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		s.write(0, 1)
		s.waitForWitnessReads()
		for _, p := range s.ListControllers() {
			p.Kill(true)
		}
		for _, node := range s.nodes {
			node.Process.Kill(true)
		}
		s.StartController()
		s.requireAmounts(1)
	})
}

func TestRestartOnOtherHostsAfterShutdownIsAutomatic(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		s.write(0, 1)
		s.waitForWitnessReads()
		for _, p := range s.ListControllers() {
			p.Terminate()
		}
		s.KillNodes()
		s.runController(s.NewProcess("controller-elsewhere"))
		s.requireAmounts(1)
	})
}

func TestControllersWithoutWitnessesRemoveStoredSetAndNeverBlockFailover(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 1)
		s.waitForWitnessReads()
		for _, p := range s.ListControllers() {
			p.Kill(false)
		}
		s.options.OmitsWitnesses = true
		controllers := []*Process{s.StartController(), s.StartController()}
		WaitUntil(t, "the set is removed", func() bool { return s.getView().Witnesses == nil })
		time.Sleep(2 * time.Second)
		freeze(append(controllers, s.nodes[0].Process)...)
		s.StartController()
		s.waitForOwner(0, s.nodes[0])
		s.requireAmounts(1)
	})
}
