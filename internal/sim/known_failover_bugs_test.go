package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// Each test in this file is expected to fail: it passes while its bug shows.

// The promised bound is 3 s. See journal/bugs/cluster/slow-store-never-replaces-cut-off-node.md.
func TestKnownBugCutOffNodeIsReplacedLateUnderSlowStorage(t *testing.T) {
	for latency, delayBounds := range map[time.Duration][2]time.Duration{0: {0, 3 * time.Second}, 550 * time.Millisecond: {10 * time.Second, 15 * time.Second}} {
		t.Run(latency.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				victim, start := s.nodes[0], time.Now()
				s.AddStoreHook(func(process *Process, request memstore.Request) error {
					if process == victim.Process {
						return memstore.ErrInjected
					}
					if request.Phase == memstore.BeforeEffect {
						time.Sleep(latency)
					}
					return nil
				})
				WaitUntil(t, "the node is fenced", func() bool {
					for _, node := range s.nodes {
						node.Engine.Log.StartProof()
					}
					return s.nodes[1].Engine.Cluster.GetView().IsFenced(victim.ID)
				})
				require.WithinRange(t, time.Now(), start.Add(delayBounds[0]), start.Add(delayBounds[1])) // in virtual time
			})
		})
	}
}

// See journal/bugs/cluster/intermittent-queues-block-relief.md.
func TestKnownBugLateReplacementStaysEmptyUnderManualPlacement(t *testing.T) {
	options := getScenarioOptions()
	options.IsPlacementManual = true
	for name, isLate := range map[string]bool{"before the recovery": false, "after the recovery": true} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
				failed, replacementID := s.nodes[0], s.getView().NextNodeId
				earlierProcesses := append(s.ListControllers(), failed.Process, s.nodes[1].Process, s.nodes[2].Process)
				held := s.holdRequests(func(process *Process, request memstore.Request) bool {
					if isLate {
						return process.Name != "admin" && !slices.Contains(earlierProcesses, process)
					}
					node, _, isCheckpoint := layout.Checkpoint.ParseName(request.Name)
					return isCheckpoint && node == failed.ID && request.Operation == objstore.OpPut
				})
				failed.Process.Kill(false)
				if isLate {
					s.waitForOwner(0, failed)
					held.release()
				}
				WaitUntil(t, "the replacement has registered", func() bool { return s.getView().GetNode(replacementID) != nil })
				time.Sleep(convergenceDelay)
				if !isLate {
					held.release()
				}
				time.Sleep(20 * time.Second)
				require.True(t, s.findNode(replacementID).IsReady())
				require.Equal(t, !isLate, slices.ContainsFunc(s.getView().Ranges, func(partition *cluster.Range) bool { return partition.Owner == replacementID }))
			})
		})
	}
}
