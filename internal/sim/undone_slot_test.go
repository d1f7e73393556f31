package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// Storage keeps no trace of the last commit, so only the node's heartbeat shows that the log was longer.
func TestUndoneSlotThatAHeartbeatCountedStopsRecovery(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const undoneSlotCount = 4
		old := s.nodes[0]
		s.holdRequests(matchObjects(old.Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
		for range 2 * wal.RingSize {
			require.NoError(t, s.begin(old).put(0, 1).commit())
		}
		time.Sleep(2 * time.Second)
		var names []string
		first, earlierEntries := old.GetDurableSlot(), map[string][]byte{}
		for slot := first; slot < first+undoneSlotCount; slot++ {
			entryNames := wal.ListEntryNames(old.ID, slot)
			names = append(names, entryNames[:]...)
			maps.Copy(earlierEntries, s.readEntries(old, slot-wal.RingSize))
		}
		require.NoError(t, s.begin(old).put(0, 2).commit())
		time.Sleep(2 * cluster.HeartbeatInterval)

		sealerReads := s.holdRequests(matchObjects(nil, objstore.OpGet, layout.Slot, memstore.BeforeEffect))
		old.Process.Kill(false)
		lostEntries := s.loseObjects(names...)
		putObjects(t, s.Store, earlierEntries)
		sealerReads.release()
		time.Sleep(10 * time.Second)
		require.Equal(t, cluster.NodeState_SEALING, s.getView().GetNode(old.ID).GetState())

		putObjects(t, s.Store, lostEntries)
		s.requireAmounts(2)
	})
}
