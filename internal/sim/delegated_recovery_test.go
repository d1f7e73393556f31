package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

var lightZoneLoad = zoneLoad{requestRate: 100, connectionCount: 300, twoRowPercent: 25}

// matchFinalCheckpoints selects the PUTs of the checkpoints of zone 0 by other processes.
func (c *zonedCluster) matchFinalCheckpoints(phase memstore.Phase) requestMatcher {
	isCheckpoint, zone := matchObjects(nil, objstore.OpPut, layout.Checkpoint, phase), listNodeProcesses(c.listZoneNodes())
	return func(p *Process, request memstore.Request) bool {
		node, _, _ := layout.Checkpoint.ParseName(request.Name)
		return isCheckpoint(p, request) && isInFirstZone(node) && node <= uint64(len(c.nodes)) && !slices.Contains(zone, p)
	}
}

func (c *zonedCluster) killZoneNodes() {
	for _, node := range c.listZoneNodes() {
		node.Process.Kill(false)
	}
}

func TestLogsOfFailedNodesAreReplayedByDifferentProcesses(t *testing.T) {
	runZonedCluster(t, Options{NodeCount: 9}, lightZoneLoad, func(t *testing.T, c *zonedCluster) {
		checkpoints := c.recordRequests(c.matchFinalCheckpoints(memstore.AfterEffect))
		c.killZoneNodes()
		require.Less(t, c.waitForFailover(c.listZoneNodes()), time.Second)
		writers := map[*Process]bool{}
		for _, hit := range checkpoints.listHits() {
			writers[hit.process] = true
		}
		require.Len(t, writers, len(c.listZoneNodes()))
	})
}

func TestControllerReplaysLogOfDelegateThatFails(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct {
		phase    memstore.Phase
		isKilled bool
	}{
		"storage does not respond to it":       {phase: memstore.BeforeEffect},
		"it dies after writing the checkpoint": {phase: memstore.AfterEffect, isKilled: true},
	} {
		t.Run(name, func(t *testing.T) {
			runZonedCluster(t, Options{NodeCount: 6}, lightZoneLoad, func(t *testing.T, c *zonedCluster) {
				active, isFinal := c.getActiveController(), c.matchFinalCheckpoints(test.phase)
				delegated := c.holdRequests(func(p *Process, request memstore.Request) bool { return p != active && isFinal(p, request) })
				c.killZoneNodes()
				if delegate := delegated.waitForHit(nil).process; test.isKilled {
					delegate.Kill(false)
				}
				require.Less(t, c.waitForFailover(c.listZoneNodes()), 3*time.Second)
				delegated.release()
				time.Sleep(time.Second)
				c.KillNodes()
			})
		})
	}
}

func TestConcurrentLookupsShareTheirReads(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const lookupCount = 20
		failed, firstSlot := s.nodes[0], s.nodes[0].GetDurableSlot()
		s.write(0, 1)
		failed.Process.Kill(false)
		s.waitForOwner(0, failed)
		reads := s.recordRequests(matchObjects(s.getActiveController(), objstore.OpGet, layout.Slot, memstore.BeforeEffect))
		countReads := func(callCount byte) int {
			var calls []pendingCall
			earlierCount := len(reads.listHits())
			for index := range callCount {
				request := &cluster.LookupRequest{Node: failed.ID, FirstSlot: firstSlot, RequestIds: [][]byte{{index}}}
				calls = append(calls, startCall(func() error { return s.State.CallController(s.ctx, cluster.MethodLookup, request, nil) }))
			}
			for _, call := range calls {
				require.NoError(t, call.wait(t))
			}
			return len(reads.listHits()) - earlierCount
		}
		require.Less(t, countReads(lookupCount), 4*countReads(1))
	})
}

func TestOutcomeOfRecoveredNodeIsFoundWithoutController(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		// The controller stops at its first read for the lookup, which follows the final checkpoint.
		active := s.getActiveController()
		isCheckpoint := matchObjects(active, objstore.OpPut, layout.Checkpoint, memstore.AfterEffect)
		isSlotRead := matchObjects(active, objstore.OpGet, layout.Slot, memstore.BeforeEffect)
		var isRecovered atomic.Bool
		reads := s.holdRequests(func(p *Process, request memstore.Request) bool {
			isRecovered.CompareAndSwap(false, isCheckpoint(p, request))
			return isRecovered.Load() && isSlotRead(p, request)
		})
		increment := s.incrementWithoutReply(func() { s.nodes[0].Process.SetCut(s.proxy.Process, true) })
		s.nodes[0].Process.Kill(false)
		s.waitForOwner(0, s.nodes[0])
		reads.waitForHit(active)
		for _, controller := range s.ListControllers() {
			controller.Kill(false)
		}
		require.NoError(t, increment.wait(t))
		s.StartController()
		s.requireOneRun("[1]", "[0]", "[0]")
	})
}
