package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// In these tests storage keeps no trace of the last commit, so only a count of durable slots shows that the log was longer.

// undoneCommit is a commit whose slots storage has undone. The seal of its node waits for sealerReads.
type undoneCommit struct {
	sealerReads *breakpoint
	lostEntries map[string][]byte
}

// undoCommit runs commit after two laps of the first node's ring. It then kills the node, and undoes the slots of commit.
func (s *scenario) undoCommit(commit func()) undoneCommit {
	const undoneSlotCount = 8
	old := s.nodes[0]
	s.holdRequests(matchObjects(old.Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
	for range 2 * wal.RingSize {
		require.NoError(s.t, s.begin(old).put(0, 1).commit())
	}
	time.Sleep(2 * time.Second)
	var names []string
	first, earlierEntries := old.GetDurableSlot(), map[string][]byte{}
	for slot := first; slot < first+undoneSlotCount; slot++ {
		entryNames := wal.ListEntryNames(old.ID, slot)
		names = append(names, entryNames[:]...)
		maps.Copy(earlierEntries, s.readEntries(old, slot-wal.RingSize))
	}
	commit()
	undone := undoneCommit{sealerReads: s.holdRequests(matchObjects(nil, objstore.OpGet, layout.Slot, memstore.BeforeEffect))}
	old.Process.Kill(false)
	undone.lostEntries = s.loseObjects(names...)
	putObjects(s.t, s.Store, earlierEntries)
	return undone
}

// requireStoppedRecovery then restores the entries.
func (s *scenario) requireStoppedRecovery(undone undoneCommit) {
	undone.sealerReads.release()
	time.Sleep(10 * time.Second)
	require.Equal(s.t, cluster.NodeState_SEALING, s.getView().GetNode(s.nodes[0].ID).GetState())
	putObjects(s.t, s.Store, undone.lostEntries)
}

func (s *scenario) listShortenedLogs() []uint64 {
	status, err := s.Admin.GetStatus(s.ctx)
	require.NoError(s.t, err)
	return status.ShortenedLogNodes
}

// cutFromControllers keeps the reports of process from the controllers.
func (s *scenario) cutFromControllers(process *Process, isCut bool) {
	process.SetTwoWayCuts(s.ListControllers(), isCut)
}

// stopCounts keeps node from reporting its slots, in a heartbeat or in its head.
func (s *scenario) stopCounts(node *Node) {
	s.cutFromControllers(node.Process, true)
	s.holdRequests(matchObjects(node.Process, objstore.OpPut, layout.Head, memstore.BeforeEffect))
}

// undoUnreportedIncrement is undoCommit for a commit that its node has not counted.
func (s *sqlScenario) undoUnreportedIncrement(beforeCommit func()) undoneCommit {
	return s.undoCommit(func() {
		s.stopCounts(s.nodes[0])
		beforeCommit()
		require.NoError(s.t, s.startIncrement("id = 0").wait(s.t))
	})
}

func TestUndoneSlotThatAHeartbeatCountedStopsRecovery(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.requireStoppedRecovery(s.undoCommit(func() {
			s.holdRequests(matchObjects(s.nodes[0].Process, objstore.OpPut, layout.Head, memstore.BeforeEffect))
			require.NoError(t, s.begin(s.nodes[0]).put(0, 2).commit())
			time.Sleep(2 * cluster.HeartbeatInterval)
		}))
		s.requireAmounts(2)
	})
}

func TestUndoneSlotThatAProxyCountedStopsRecovery(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.requireStoppedRecovery(s.undoUnreportedIncrement(func() {}))
		s.waitForState(s.nodes[0], cluster.NodeState_RECOVERED)
		require.Equal(t, []string{"[1]"}, formatRows(s.client.mustRunScript("SELECT total FROM counters WHERE id = 0")[0]))
		require.Empty(t, s.listShortenedLogs())
	})
}

func TestCountThatArrivesDuringTheSealStopsRecovery(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		undone := s.undoUnreportedIncrement(func() { s.cutFromControllers(s.proxy.Process, true) })
		s.waitForState(s.nodes[0], cluster.NodeState_SEALING)
		time.Sleep(convergenceDelay)
		s.cutFromControllers(s.proxy.Process, false)
		time.Sleep(2 * cluster.ProxyHeartbeatInterval)
		s.requireStoppedRecovery(undone)
	})
}

func TestCountThatArrivesAfterTheSealIsReportedUnlessItsProxyIsLost(t *testing.T) {
	for _, isProxyLost := range []bool{false, true} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.undoUnreportedIncrement(func() { s.cutFromControllers(s.proxy.Process, true) }).sealerReads.release()
			s.waitForState(s.nodes[0], cluster.NodeState_RECOVERED)
			s.cutFromControllers(s.proxy.Process, isProxyLost)
			time.Sleep(5 * time.Second)
			require.Equal(t, !isProxyLost, slices.Equal([]uint64{s.nodes[0].ID}, s.listShortenedLogs()))
		})
	}
}

func TestUndonePrepareThatItsCoordinatorCountedStopsRecovery(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		undone := s.undoCommit(func() {
			s.stopCounts(s.nodes[0])
			require.NoError(t, s.begin(s.nodes[1]).put(0, 2).put(1, 2).commit())
		})
		s.waitForState(s.nodes[0], cluster.NodeState_SEALING)
		time.Sleep(2 * cluster.HeartbeatInterval)
		s.requireStoppedRecovery(undone)
		s.requireAmounts(2, 2)
	})
}

// restartControllers makes the controllers forget every count.
func (s *scenario) restartControllers() {
	for _, process := range s.ListControllers() {
		process.Kill(false)
	}
	s.StartController()
}

func TestUndoneSlotStopsRecoveryAfterEveryProcessThatCountedItHasEnded(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		undone := s.undoCommit(func() {
			require.NoError(t, s.begin(s.nodes[0]).put(0, 1).commit())
			require.NoError(t, s.begin(s.nodes[0]).put(0, 2).commit())
			time.Sleep(250 * time.Millisecond)
		})
		s.restartControllers()
		s.requireStoppedRecovery(undone)
		s.requireAmounts(2)
	})
}

func TestRecoveryThatACountHasStoppedStaysStoppedUnderANewController(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		undone := s.undoUnreportedIncrement(func() {})
		undone.sealerReads.release()
		time.Sleep(5 * time.Second)
		s.proxy.Kill(false)
		s.restartControllers()
		undone.sealerReads = s.holdRequests(func(*Process, memstore.Request) bool { return false })
		s.requireStoppedRecovery(undone)
	})
}

func TestTruncatedEntriesDoNotKeepAPausedNodeFromBeingSealed(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		s.write(0, 1)
		time.Sleep(3 * time.Second)
		old.Process.Pause(false)
		for slot := old.GetDurableSlot(); slot < old.GetDurableSlot()+wal.RingSize/2; slot++ {
			putObjects(t, s.Store, map[string][]byte{wal.ListEntryNames(old.ID, slot)[0]: {}})
		}
		s.waitForOwner(0, old)
		s.requireAmounts(1)
	})
}
