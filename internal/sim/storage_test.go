package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// appendEmptySlots continues the log of a paused node, as the node itself did before its machine was reverted.
func (s *scenario) appendEmptySlots(node *Node, count uint64) {
	const slotHeaderLength = 48
	first := node.GetDurableSlot()
	var segment []byte
	var previousChecksum, archivedCount, archivedChecksum uint64
	putObject := func(payload []byte, names ...string) {
		object := layout.Wrap(names[0], payload)
		for _, name := range names {
			_, err := s.Store.Put(s.ctx, name, object, objstore.Condition{})
			require.NoError(s.t, err)
		}
	}
	s.Store.SetOptions(memstore.Options{})
	defer s.Store.SetOptions(StoreOptions)
	for index := (first - 1) / wal.SlotsPerSegment * wal.SlotsPerSegment; index < first+count; index++ {
		var slot []byte
		if names := wal.ListEntryNames(node.ID, index); index < first {
			for _, object := range s.readEntries(node, index) {
				slot = object[1 : len(object)-layout.TrailerLength]
			}
			archivedCount, archivedChecksum = binary.LittleEndian.Uint64(slot[16:]), binary.LittleEndian.Uint64(slot[24:])
		} else {
			clock := uint64(time.Now().UnixNano()) + index
			body, _ := binary.Append([]byte{0}, binary.LittleEndian, []uint64{clock, clock + wal.LeaseDuration})
			slot, _ = binary.Append(nil, binary.LittleEndian, []uint64{index, previousChecksum, archivedCount, archivedChecksum, index, xxhash.Sum64(body)})
			slot = append(slot, body...)
			putObject(append([]byte{0}, slot...), names[:objstore.QuorumSize]...)
		}
		previousChecksum = xxhash.Sum64(slot[:slotHeaderLength])
		segment = append(binary.LittleEndian.AppendUint32(segment, uint32(len(slot))), slot...)
		if (index+1)%wal.SlotsPerSegment == 0 {
			putObject(segment, layout.Segment.Name(node.ID, index/wal.SlotsPerSegment))
			segment, archivedCount, archivedChecksum = nil, index+1, previousChecksum
		}
	}
}

// readEntries returns the objects that hold a slot of node, by name.
func (s *scenario) readEntries(node *Node, index uint64) map[string][]byte {
	objects := map[string][]byte{}
	for _, name := range wal.ListEntryNames(node.ID, index) {
		if object, _, err := s.Store.Get(s.ctx, name); err == nil && binary.LittleEndian.Uint64(object[1:]) == index {
			objects[name] = object
		}
	}
	require.GreaterOrEqual(s.t, len(objects), objstore.QuorumSize)
	return objects
}

// loseObjects deletes names, and returns those that existed.
func (s *scenario) loseObjects(names ...string) map[string][]byte {
	objects := map[string][]byte{}
	for _, name := range names {
		if object, _, err := s.Store.Get(s.ctx, name); err == nil {
			objects[name] = object
		}
	}
	require.NoError(s.t, s.Store.Delete(s.ctx, names))
	return objects
}

// requireCollected checks that no entry or segment under its first name holds a slot of node.
func (s *scenario) requireCollected(node *Node) {
	objects, err := s.Store.List(s.ctx, "")
	require.NoError(s.t, err)
	for _, object := range objects {
		entryOwner, _, isEntry := layout.Slot.ParseName(object.Name)
		_, sequence, _ := layout.Segment.ParseName(object.Name)
		if isEntry && entryOwner == node.ID || object.Name == layout.Segment.Name(node.ID, sequence) {
			require.True(s.t, wal.IsSeal(object), object.Name)
		}
	}
}

// revertOwner returns the owner of account 0, paused at a slot that lies below its seal and has been collected.
func (s *scenario) revertOwner(stopsClock bool) *Node {
	old := s.nodes[0]
	old.Process.Pause(stopsClock)
	s.appendEmptySlots(old, 100)
	s.waitForOwner(0, old)
	s.write(0, 2)
	s.waitForRemoval(old)
	s.requireCollected(old)
	return old
}

// holdViews keeps process from receiving newer versions of the cluster state, until the breakpoint is released.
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

// commitAndKill leaves the amounts from 1 to lastAmount in the log of the first node, unknown to any controller.
func (s *scenario) commitAndKill(lastAmount int64) (old *Node, lastCommitSlot uint64) {
	old = s.nodes[0]
	for _, controller := range s.ListControllers() {
		controller.Kill(false)
	}
	s.holdRequests(matchObjects(old.Process, objstore.OpPut, layout.Checkpoint, memstore.BeforeEffect))
	commits := s.recordRequests(matchRecords(old.Process, memstore.BeforeEffect, func(*nodestate.Record) bool { return true }))
	for amount := range lastAmount {
		require.NoError(s.t, s.begin(old).put(0, amount+1).commit())
	}
	old.Process.Kill(false)
	time.Sleep(time.Second)
	hits := commits.listHits()
	return old, binary.LittleEndian.Uint64(hits[len(hits)-1].request.Data[1:])
}

func TestLostSlotsStopRecoveryUntilTheyAreRestored(t *testing.T) {
	markParallel(t)
	const lastAmount = 2 * wal.RingSize
	for name, loss := range map[string]struct {
		expectedState cluster.NodeState
		listNames     func(node, lastSlot uint64) []string
	}{
		"a segment": {cluster.NodeState_SEALED, func(node, lastSlot uint64) []string {
			return wal.ListObjectNames(node, (lastSlot-wal.RingSize)/wal.SlotsPerSegment)
		}},
		"every copy of the last slots": {cluster.NodeState_SEALING, func(node, lastSlot uint64) []string {
			last, next := wal.ListEntryNames(node, lastSlot), wal.ListEntryNames(node, lastSlot+1)
			return slices.Concat(last[:], next[:], wal.ListObjectNames(node, lastSlot/wal.SlotsPerSegment))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer // It is read after every process has ended.
			var lostNames []string
			options := getScenarioOptions()
			options.LogHandler = slog.NewTextHandler(&log, nil)
			runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
				old, lastSlot := s.commitAndKill(lastAmount)
				lostNames = loss.listNames(old.ID, lastSlot)
				lostObjects := s.loseObjects(lostNames...)
				s.StartController()
				time.Sleep(15 * time.Second)
				require.Equal(t, loss.expectedState, s.getView().GetNode(old.ID).GetState())
				putObjects(t, s.Store, lostObjects)
				s.requireAmounts(lastAmount)
			})
			require.Regexp(t, `task keeps failing.*object storage has lost a log slot.*: (`+strings.Join(lostNames, "|")+`) is gone`, log.String())
		})
	}
}

func TestLostEntryOfLastSlotLosesNoCommit(t *testing.T) {
	for keptIndex := range objstore.QuorumSize {
		runScenario(t, func(_ *testing.T, s *scenario) {
			names := slices.Sorted(maps.Keys(s.readEntries(s.commitAndKill(2))))
			s.loseObjects(slices.Delete(names, keptIndex, keptIndex+1)...)
			s.StartController()
			s.requireDurableAmounts(2)
		})
	}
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
	// The logs of format version 4 have no head, so each seal lists its log.
	Run(t, Options{Seed: 2, Objects: readArchive(t, "testdata/stores/4.json.gz").Objects}, func(t *testing.T, c *Cluster) {
		s := &scenario{Cluster: c, t: t}
		s.holdRequests(matchObjects(nil, objstore.OpList, layout.File, memstore.BeforeEffect)) // The collector would list logs too.
		listings := s.holdRequests(func(_ *Process, request memstore.Request) bool {
			isOfOneLog := strings.Contains(request.Name, "/log/") && !strings.HasSuffix(request.Name, "/log/")
			return request.Operation == objstore.OpList && request.Phase == memstore.BeforeEffect && isOfOneLog
		})
		sealer := listings.waitForHit(nil).process
		time.Sleep(convergenceDelay)
		require.Equal(t, 64, len(slices.DeleteFunc(listings.listHits(), func(hit breakpointHit) bool { return hit.process != sealer })))
		listings.release()
		WaitUntil(t, "every seal is complete", func() bool {
			return !slices.ContainsFunc(s.getView().Nodes, func(node *cluster.Node) bool { return node.State == cluster.NodeState_SEALING })
		})
	})
}

func TestSlowServersOfOneLogGetNoNodeReplaced(t *testing.T) {
	markParallel(t)
	const unavailable = -1
	for _, delay := range []time.Duration{200, 500, 900, 1500, 3000, unavailable} {
		for _, interval := range []time.Duration{5, 500} {
			t.Run(fmt.Sprintf("%d ms slower, a slot every %d ms", delay, interval), func(t *testing.T) {
				runScenario(t, func(t *testing.T, s *scenario) {
					s.AddStoreHook(func(_ *Process, request memstore.Request) error {
						if node, _, isEntry := layout.Slot.ParseName(request.Name); isEntry && node == s.nodes[0].ID && request.Phase == memstore.BeforeEffect {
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

func TestOneRefusedPrefixStallsNoLog(t *testing.T) {
	for replica := range objstore.ReplicaCount {
		runScenario(t, func(t *testing.T, s *scenario) {
			node := s.nodes[0]
			prefix, _, _ := strings.Cut(wal.ListEntryNames(node.ID, node.GetDurableSlot())[replica], "/")
			s.AddStoreHook(func(_ *Process, request memstore.Request) error {
				if request.Operation == objstore.OpPut && strings.HasPrefix(request.Name, prefix+"/") {
					return &objstore.ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
				}
				return nil
			})
			for amount := range int64(4 * wal.RingSize) {
				start := time.Now()
				require.NoError(t, s.begin(node).put(0, amount).commit())
				require.Less(t, time.Since(start), convergenceDelay)
			}
		})
	}
}

func TestUploadsUnderARefusedPrefixDoNotSlowTheLog(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		node := s.nodes[0]
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if strings.HasPrefix(request.Name, "refused/") {
				return &objstore.ResponseError{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
			}
			return nil
		})
		for _, name := range []string{"refused/first", "refused/second"} {
			go func() {
				_, _ = objstore.NewReliable(node.Store).Put(node.Process.Context(), name, []byte{1}, objstore.Condition{})
			}()
		}
		for amount := range int64(200) {
			start := time.Now()
			require.NoError(t, s.begin(node).put(0, amount).commit())
			require.Less(t, time.Since(start), convergenceDelay)
		}
	})
}

func TestTwoRefusedPrefixesStallALogWithoutASeal(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		node, repairTime := s.nodes[0], time.Now().Add(20*time.Second)
		names := wal.ListEntryNames(node.ID, node.GetDurableSlot())
		isRefused := func(name string) bool {
			return slices.ContainsFunc(names[1:], func(entry string) bool { return strings.HasPrefix(name, path.Dir(path.Dir(entry))) })
		}
		s.AddStoreHook(func(_ *Process, request memstore.Request) error {
			if request.Operation == objstore.OpPut && isRefused(request.Name) && time.Now().Before(repairTime) {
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
		require.Contains(t, status.EntryOutageNodes, node.ID)
		require.NoError(t, commit.wait(t))
		time.Sleep(time.Second)
		status, err = s.Admin.GetStatus(s.ctx)
		require.NoError(t, err)
		require.Empty(t, status.EntryOutageNodes)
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
