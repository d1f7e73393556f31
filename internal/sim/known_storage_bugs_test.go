package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/wal"
)

// These tests are expected to fail: each passes while its bug shows. See journal/bug-log-has-no-head-object.md.

func TestKnownBugRevertedNodeWithStoppedClockLosesCommit(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		time.Sleep(2 * time.Second) // The last checkpoint, which starts a slot, is written.
		late := s.begin(s.nodes[0]).put(0, 99)
		old := s.revertOwner(true)
		views := s.holdViews(old.Process)
		old.Process.Resume()
		require.NoError(t, late.commit())
		views.release()
		time.Sleep(time.Second)
		s.requireDurableAmounts(2)
	})
}

func TestKnownBugLostLastSlotsAreTakenForLogEnd(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		require.NoError(t, s.begin(old).put(0, 1).commit())
		firstLostSlot := old.GetDurableSlot()
		require.NoError(t, s.begin(old).put(0, 2).commit())
		old.Process.Kill(false)
		time.Sleep(time.Second)
		for offset := range uint64(100) {
			require.NoError(t, s.Store.Delete(s.ctx, wal.ListNames(old.ID, firstLostSlot+offset)))
		}
		s.StartController()
		time.Sleep(15 * time.Second)
		s.requireAmounts(1)
	})
}
