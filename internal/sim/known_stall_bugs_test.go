package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/compute"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// Each test in this file is expected to fail: it passes while its bug shows. See journal/decisions/unexplained-stalls.md.

const (
	// machineStartDelay is the start time of a node in the runs on separate machines.
	machineStartDelay = 10 * time.Second
	// generatorPoolTimeout is the default --queue-timeout of `spate bench`.
	generatorPoolTimeout = 5 * time.Second
	// maxPartitionWait is the promised bound on the wait for a failed partition.
	maxPartitionWait = 2 * time.Second
)

// delayNodeStarts blocks the storage requests of each later instance until it is machineStartDelay old.
func (c *Cluster) delayNodeStarts() {
	start := time.Now()
	c.AddStoreHook(func(p *Process, _ memstore.Request) error {
		var delay time.Duration
		c.mu.Lock()
		if index := slices.IndexFunc(c.instances, func(started instance) bool { return started.process == p }); index >= 0 && !c.instances[index].StartedAt.Before(start) {
			delay = time.Until(c.instances[index].StartedAt.Add(machineStartDelay))
		}
		c.mu.Unlock()
		time.Sleep(delay)
		return nil
	})
}

// simulateStolenTime returns an Options.ConfigureNode for requests of expensiveRequestCost. The instance whose name is in
// starvedInstance gets one part in slowdown of its core, and reports the rest as stolen.
func simulateStolenTime(starvedInstance *atomic.Value, slowdown int) func(*compute.Config) {
	return func(config *compute.Config) {
		var cpuNanos atomic.Int64
		instanceName := config.Instance
		getSlowdown := func() int {
			if starvedInstance.Load() == instanceName {
				return slowdown
			}
			return 1
		}
		config.ReadCPUTime = func() time.Duration { return time.Duration(cpuNanos.Load()) }
		config.TakeStolenShare = func() float64 { return 1 - 1/float64(getSlowdown()) }
		config.SimulateWork = func() {
			time.Sleep(time.Duration(getSlowdown()) * expensiveRequestCost)
			cpuNanos.Add(int64(expensiveRequestCost))
		}
	}
}

func TestKnownBugStarvedNodeKeepsMoreLoadThanItServes(t *testing.T) {
	const nodeCount, requestRate = 4, 7 * nodeRequestRate / 4 // 58% of the capacity of the three others
	var starvedInstance atomic.Value
	options := Options{NodeCount: nodeCount, ConfigureNode: simulateStolenTime(&starvedInstance, 10)}
	load := zoneLoad{requestRate: 20, connectionCount: 60, retryTimeout: 20 * time.Second, preparesOnce: true, hasUniqueRequests: true}
	runZonedCluster(t, options, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, nodeCount))
		c.requestRate.Store(requestRate)
		time.Sleep(2 * time.Second)
		starved, start := c.nodes[1], time.Now()
		starvedInstance.Store(starved.Process.Name)
		time.Sleep(7 * time.Second)
		require.Positive(t, starved.Engine.GetPartitionCount())
		require.Greater(t, c.summarizeRequests(start.Add(5*time.Second), time.Now(), nil).maxLatency, goodLatency)
		require.Less(t, c.summarizeRequests(start.Add(-2*time.Second), start.Add(-time.Second), nil).maxLatency, goodLatency, "before the fault")
		require.Zero(t, c.getView().Counters.Seals)
	})
}

// The simulated recovery takes no CPU time, so this shows only the longer heartbeat timeout.
func TestKnownBugPausedOverloadedNodeIsReplacedLate(t *testing.T) {
	const nodeCount = 3
	for requestCost, outageBounds := range map[time.Duration][2]time.Duration{
		0:                    {0, 1400 * time.Millisecond},
		expensiveRequestCost: {1500 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(requestCost.String(), func(t *testing.T) {
			options := Options{NodeCount: nodeCount, RequestCost: requestCost, IsPlacementManual: true}
			runZonedCluster(t, options, zoneLoad{requestRate: 20, connectionCount: 100, hotPercent: 100}, func(t *testing.T, c *zonedCluster) {
				require.NoError(t, c.Admin.Scale(c.ctx, nodeCount))
				c.requestRate.Store(3 * nodeRequestRate / 2)
				time.Sleep(2 * time.Second)
				start := time.Now()
				c.nodes[0].Process.Pause(false)
				c.waitForFailover(c.nodes[:1])
				require.WithinRange(t, time.Now(), start.Add(outageBounds[0]), start.Add(outageBounds[1])) // in virtual time
			})
		})
	}
}

func TestKnownBugSealOfStalledLogWaitsForItsSlowPuts(t *testing.T) {
	const putDelay = 2 * time.Second
	for name, delaysSealer := range map[string]bool{"only the node's PUTs": false, "all PUTs": true} {
		t.Run(name, func(t *testing.T) {
			runZonedCluster(t, Options{NodeCount: 4}, zoneLoad{requestRate: 50, connectionCount: 100}, func(t *testing.T, c *zonedCluster) {
				stalled, start := c.nodes[1], time.Now()
				c.AddStoreHook(func(p *Process, request memstore.Request) error {
					node, _, isSlot := layout.Slot.ParseName(request.Name)
					isLogPut := isSlot && node == stalled.ID && request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect
					if isLogPut && (delaysSealer || p == stalled.Process) {
						time.Sleep(putDelay)
					}
					return nil
				})
				WaitUntil(t, "the seal begins", func() bool { return !c.State.GetView().GetNode(stalled.ID).IsLive() })
				sealStart := time.Now()
				WaitUntil(t, "the seal ends", func() bool { return c.State.GetView().GetNode(stalled.ID).GetState() != cluster.NodeState_SEALING })
				sealDuration := time.Since(sealStart)
				t.Logf("the seal began after %v and took %v", sealStart.Sub(start), sealDuration)
				require.Equal(t, delaysSealer, sealDuration > maxPartitionWait)
				require.Equal(t, delaysSealer, c.summarizeRequests(start, time.Now(), nil).maxLatency > maxPartitionWait)
			})
		})
	}
}

// The load is 60% of the capacity of three nodes, and 90% of that of the two that remain.
func TestKnownBugZoneLossDelaysRequestsUntilNodesStart(t *testing.T) {
	const nodeCount = 3
	load := zoneLoad{requestRate: 20, connectionCount: 100, retryTimeout: 20 * time.Second}
	runZonedCluster(t, Options{NodeCount: nodeCount, RequestCost: expensiveRequestCost}, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, nodeCount))
		c.delayNodeStarts()
		c.requestRate.Store(9 * nodeRequestRate / 5)
		time.Sleep(2 * time.Second)
		start := time.Now()
		c.setZoneCut(c.getActiveController(), true)
		require.Less(t, c.waitForFailover(c.listZoneNodes()), 4*time.Second)
		time.Sleep(time.Until(start.Add(7 * time.Second)))
		summary := c.summarizeRequests(start.Add(5*time.Second), time.Now(), nil)
		require.Less(t, summary.goodCount, summary.count*9/10)
		require.Zero(t, summary.errorCount)
		require.Less(t, c.summarizeRequests(start.Add(-2*time.Second), start.Add(-time.Second), nil).maxLatency, goodLatency, "before the fault")
		require.EqualValues(t, 1, c.getView().Counters.Seals)
	})
}

func TestKnownBugSaturationBehindSmallPoolEndsGoodput(t *testing.T) {
	load := zoneLoad{requestRate: 50, connectionCount: 30, poolTimeout: generatorPoolTimeout, retryTimeout: 20 * time.Second, preparesOnce: true, hasUniqueRequests: true}
	runZonedCluster(t, Options{NodeCount: 1, RequestCost: expensiveRequestCost}, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, 1))
		start := time.Now()
		c.requestRate.Store(2 * nodeRequestRate)
		time.Sleep(6 * time.Second)
		summary := c.summarizeRequests(start.Add(3*time.Second), time.Now(), nil)
		require.Less(t, summary.goodCount, summary.count/10)
		require.Positive(t, summary.errorCount)
		for _, request := range c.requests {
			if request.err != nil {
				require.ErrorIs(t, request.err, errNoPooledConnection)
			}
		}
	})
}
