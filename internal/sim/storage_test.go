package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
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

// appendEmptySlots continues the log of a paused node, as the node itself did before its machine was reverted.
func (s *scenario) appendEmptySlots(node *Node, count uint64) {
	const dataSlot = 4
	first := node.GetDurableSlot()
	var previous []byte
	for _, name := range wal.ListNames(node.ID, first-1) {
		if object, _, err := s.Store.Get(s.ctx, name); err == nil {
			previous = object
		}
	}
	putObject := func(name string, condition objstore.Condition, fields ...any) []byte {
		var payload bytes.Buffer
		for _, field := range fields {
			require.NoError(s.t, binary.Write(&payload, binary.LittleEndian, field))
		}
		object := layout.Wrap(name, payload.Bytes())
		go func() { _, _ = s.Store.Put(s.ctx, name, object, condition) }()
		return object
	}
	for index := first; index < first+count; index++ {
		clock := uint64(time.Now().UnixNano()) + index
		previous = putObject(layout.Slot.Name(node.ID, index), objstore.Condition{IfAbsent: true},
			byte(dataSlot), clock, clock+wal.LeaseDuration, index, layout.GetChecksum(previous))
	}
	putObject(wal.GetHeadName(node.ID), objstore.Condition{}, first+count, layout.GetChecksum(previous), false)
}

// revertOwner returns the owner of account 0, paused at a slot that lies below its seal and has been collected.
func (s *scenario) revertOwner(stopsClock bool) *Node {
	old := s.nodes[0]
	old.Process.Pause(stopsClock)
	s.appendEmptySlots(old, 100)
	s.waitForOwner(0, old)
	s.write(0, 2)
	s.waitForRemoval(old)
	for offset := range uint64(100) { // No heartbeat reported these slots, so the sealer has passed over them.
		require.NoError(s.t, s.Store.Delete(s.ctx, wal.ListNames(old.ID, old.GetDurableSlot()+offset)[1:]))
	}
	_, err := s.Store.Head(s.ctx, layout.Slot.Name(old.ID, old.GetDurableSlot()))
	require.ErrorIs(s.t, err, objstore.ErrNotFound, "the next slot of the old owner")
	return old
}

// holdViews keeps process from learning newer versions of the cluster state, until the breakpoint is released.
func (s *scenario) holdViews(process *Process) *breakpoint {
	process.SetTwoWayCuts(s.ListControllers(), true)
	return s.holdRequests(func(p *Process, request memstore.Request) bool {
		return p == process && request.Name == cluster.RootName
	})
}

func TestRevertedNodeAcknowledgesNothingBelowItsSeal(t *testing.T) {
	for _, stopsClock := range []bool{false, true} {
		runScenario(t, func(t *testing.T, s *scenario) {
			time.Sleep(2 * time.Second) // The last checkpoint, which starts a slot, is written.
			late := s.begin(s.nodes[0]).put(0, 99)
			old := s.revertOwner(stopsClock)
			views := s.holdViews(old.Process)
			old.Process.Resume()
			require.ErrorIs(t, late.commit(), kv.ErrInDoubt)
			views.release()
			s.requireDurableAmounts(2)
		})
	}
}

func TestRevertedNodeWithStoppedClockExits(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.revertOwner(true)
		old.Process.Resume()
		time.Sleep(time.Second)
		require.True(t, old.Process.IsDead())
		require.ErrorIs(t, old.Wait(), wal.ErrFenced)
	})
}

func TestLostSlotStopsRecoveryUntilItIsRestored(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		old := s.nodes[0]
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		name := layout.Slot.Name(old.ID, old.GetDurableSlot()+1)
		for amount := range int64(5) {
			require.NoError(t, s.begin(old).put(0, amount).commit())
		}
		old.Process.Kill(false)
		data, _, err := s.Store.Get(s.ctx, name)
		require.NoError(t, err)
		require.NoError(t, s.Store.Delete(s.ctx, []string{name}))

		s.StartController()
		time.Sleep(15 * time.Second)
		require.Equal(t, cluster.NodeState_SEALING, s.getView().GetNode(old.ID).GetState())
		putObjects(t, s.Store, map[string][]byte{name: data})
		s.requireAmounts(4)
	})
}

func TestLostLastSlotsStopRecoveryUntilTheyAreRestored(t *testing.T) {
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
		lostObjects := readObjects(t, s.Store)
		maps.DeleteFunc(lostObjects, func(name string, _ []byte) bool {
			node, index, isSlot := layout.Slot.ParseName(name)
			return !isSlot || node != old.ID || index < firstLostSlot
		})
		require.NoError(t, s.Store.Delete(s.ctx, slices.Collect(maps.Keys(lostObjects))))

		s.StartController()
		time.Sleep(15 * time.Second)
		require.Equal(t, cluster.NodeState_SEALING, s.getView().GetNode(old.ID).GetState())
		putObjects(t, s.Store, lostObjects)
		s.requireAmounts(2)
	})
}

func TestNoSealIsWrittenAfterStoreLosesAtomicity(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		options := StoreOptions
		options.ChecksAbsenceEarly = true
		s.Store.SetOptions(options)
		seals := s.recordRequests(matchObjects(s.getActiveController(), objstore.OpPut, layout.Slot, memstore.BeforeEffect))
		s.nodes[0].Process.SetTwoWayCuts(s.ListControllers(), true)
		s.waitForState(s.nodes[0], cluster.NodeState_SEALING)
		time.Sleep(10 * time.Second)
		require.Empty(t, seals.listHits())
	})
}

func TestConcurrentSealsShareABoundOnListings(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 1)
		listings := s.holdRequests(func(_ *Process, request memstore.Request) bool {
			return request.Operation == objstore.OpList && request.Phase == memstore.BeforeEffect && strings.Contains(request.Name, "/log/")
		})
		heads := s.holdRequests(matchObjects(nil, objstore.OpGet, layout.Head, memstore.BeforeEffect))
		s.KillNodes()
		for _, node := range s.nodes {
			s.waitForState(node, cluster.NodeState_SEALING)
			require.NoError(t, s.Store.Delete(s.ctx, []string{wal.GetHeadName(node.ID)})) // as before format version 5
		}
		heads.release()
		time.Sleep(convergenceDelay)
		// The bound is per controller, and the standby may take over after all nodes have failed.
		listingCounts, maxListingCount := map[*Process]int{}, 0
		for _, hit := range listings.listHits() {
			listingCounts[hit.process]++
			maxListingCount = max(maxListingCount, listingCounts[hit.process])
		}
		require.Equal(t, 64, maxListingCount)
		listings.release()
		s.requireDurableAmounts(1)
	})
}

func TestSlowServerOfOneHeadGetsNoNodeReplaced(t *testing.T) {
	const unavailable = -1
	for _, delay := range []time.Duration{200, 500, 900, 1500, 3000, unavailable} {
		for _, interval := range []time.Duration{5, 500} {
			t.Run(fmt.Sprintf("%d ms slower, a slot every %d ms", delay, interval), func(t *testing.T) {
				runScenario(t, func(t *testing.T, s *scenario) {
					s.AddStoreHook(func(_ *Process, request memstore.Request) error {
						if request.Name == wal.GetHeadName(s.nodes[0].ID) && request.Phase == memstore.BeforeEffect {
							if delay == unavailable {
								return memstore.ErrInjected
							}
							time.Sleep(delay * time.Millisecond)
						}
						return nil
					})
					for start := time.Now(); time.Since(start) < 15*time.Second; time.Sleep(interval * time.Millisecond) {
						for _, node := range s.nodes {
							node.Engine.Log.StartProof()
						}
					}
					for _, node := range s.nodes {
						require.Equal(t, cluster.NodeState_SERVING, s.getView().GetNode(node.ID).GetState())
					}
				})
			})
		}
	}
}

func TestNodeWithoutStorageIsReplacedWhileStoreIsSlow(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		victim := s.nodes[0]
		s.AddStoreHook(func(process *Process, request memstore.Request) error {
			if process == victim.Process {
				return memstore.ErrInjected
			}
			if request.Phase == memstore.BeforeEffect {
				time.Sleep(550 * time.Millisecond)
			}
			return nil
		})
		for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
			for _, node := range s.nodes {
				node.Engine.Log.StartProof()
			}
		}
		require.True(t, s.getView().IsFenced(victim.ID))
	})
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-throttled-head-prefix-seals-healthy-node.md.
func TestKnownBugRefusedPrefixOfHeadStallsItsLog(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		node, repairTime := s.nodes[0], time.Now().Add(20*time.Second)
		prefix, _, _ := strings.Cut(wal.GetHeadName(node.ID), "/")
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if request.Operation == objstore.OpPut && strings.HasPrefix(request.Name, prefix) && time.Now().Before(repairTime) {
				return memstore.ErrInjected
			}
			return nil
		})
		commit := startCall(s.begin(node).put(0, 1).commit)
		time.Sleep(15 * time.Second)
		require.Empty(t, commit)
		require.Equal(t, cluster.NodeState_SERVING, s.getView().GetNode(node.ID).GetState())
		status, err := s.Admin.GetStatus(s.ctx)
		require.NoError(t, err)
		require.Equal(t, []uint64{node.ID}, status.HeadOutageNodes)
		require.NoError(t, commit.wait(t))
		time.Sleep(time.Second)
		status, err = s.Admin.GetStatus(s.ctx)
		require.NoError(t, err)
		require.Empty(t, status.HeadOutageNodes)
	})
}

func TestNodeWithoutResponsesFromStorageIsReplaced(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		node := s.nodes[0]
		responses := s.holdRequests(func(p *Process, request memstore.Request) bool {
			return p == node.Process && request.Phase == memstore.AfterEffect
		})
		defer responses.release()
		startCall(s.begin(node).put(0, 1).commit)
		s.requireFailover(0, 3*time.Second)
		require.EqualValues(t, 1, s.getView().Counters.GetSeals())
	})
}
