package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bugs/log-and-files/stale-reads-through-witnesses.md.
func TestSuspendedWitnessesPermitStaleRead(t *testing.T) {
	for name, isClone := range map[string]bool{"witness timeout": false, "cloned machine": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				old, witnesses, successor := s.nodes[0], s.ListControllers(), s.NewProcess("successor")
				s.extendLeases() // The controller's hybrid clock cannot be stopped, but stands still while it is ahead.
				s.waitForWitnessReads()
				// Timers run during Pause, so a witness would notice that the other is unresponsive. Only the clocks stop instead.
				for _, p := range append(witnesses, old.Process) {
					s.network.update(func() { p.clockStoppedAt = time.Now() })
				}
				s.isolateWithWitnesses(witnesses, successor)
				if isClone {
					successor.Host = s.getActiveController().Host
					address := s.getView().Witnesses.Members[0].Address
					s.network.update(func() { delete(s.network.listeners, address) }) // established connections remain
				} else {
					s.options.WitnessTimeout = 5 * time.Second
				}
				s.runController(successor)
				s.waitForOwner(0, old)
				s.write(0, 2)
				stale := s.begin(old)
				require.EqualValues(t, 0, stale.read(0, kv.Snapshot))
				require.NoError(t, startCall(stale.commit).wait(t), "the read misses an acknowledged write")
			})
		})
	}
}

// See journal/bugs/cluster/failovers-wait-for-unreachable-witnesses.md.
func TestKnownBugFailoverWaitsForUnresponsiveWitnesses(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		s.waitForWitnessReads()
		freeze(append(s.ListControllers(), old.Process)...)
		s.StartController()
		s.waitForState(old, cluster.NodeState_SEALED)
		time.Sleep(time.Minute)
		require.NotNil(t, s.getView().Witnesses)
		require.Equal(t, old.ID, s.getView().FindRange(encodeRoute(0)).Owner)
	})
}
