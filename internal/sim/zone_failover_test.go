package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore/memstore"
)

var zoneNodeCount = flag.Int("zone-nodes", 9, "compute nodes of TestUnresponsiveZoneFailsOverLikeOneNode")

func TestUnresponsiveZoneFailsOverLikeOneNode(t *testing.T) {
	markParallel(t)
	for role, test := range map[string]struct {
		getController func(*scenario) *Process
		maxOutage     time.Duration
	}{
		"active":  {(*scenario).getActiveController, 2 * time.Second},
		"standby": {(*scenario).getStandby, 1600 * time.Millisecond},
	} {
		t.Run(role, func(t *testing.T) {
			runZonedCluster(t, Options{NodeCount: *zoneNodeCount}, lightZoneLoad, func(t *testing.T, c *zonedCluster) {
				controller, start := test.getController(c.scenario), time.Now()
				c.setZoneCut(controller, true)
				outage := c.waitForFailover(c.listZoneNodes())
				time.Sleep(time.Until(start.Add(6 * time.Second)))
				term := c.getView().Term
				c.setZoneCut(controller, false)
				time.Sleep(3 * time.Second)
				c.requireNormalService(start.Add(test.maxOutage), time.Now())
				require.Less(t, outage, test.maxOutage)
				require.EqualValues(t, len(c.listZoneNodes()), c.getView().Counters.Seals)
				require.Equal(t, term, c.getView().Term)
			})
		})
	}
}

func TestUnresponsiveZoneLeavesConnectionsForOtherPartitions(t *testing.T) {
	runZonedCluster(t, Options{NodeCount: 6}, zoneLoad{requestRate: 400, connectionCount: 75}, func(t *testing.T, c *zonedCluster) {
		// The failover takes 4 s, as it does on slow storage.
		checkpoints, controller, start := c.holdRequests(c.matchFinalCheckpoints(memstore.BeforeEffect)), c.getStandby(), time.Now()
		c.setZoneCut(controller, true)
		time.Sleep(4 * time.Second)
		checkpoints.release()
		end := time.Now()
		summary := c.summarizeRequests(start, end, c.avoidsFirstZone)
		require.Zero(t, summary.errorCount)
		require.Less(t, summary.maxLatency, 1500*time.Millisecond, "a new connection may have prepared its statement in the zone")
		require.Less(t, c.summarizeRequests(start.Add(time.Second), end, c.avoidsFirstZone).maxLatency, slowRequestLatency)
	})
}

func TestFailoverOfOneNodeIsInvisibleToFullPool(t *testing.T) {
	markParallel(t)
	for _, isPowerLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("isPowerLoss=", isPowerLoss), func(t *testing.T) {
			runZonedCluster(t, Options{NodeCount: 4}, zoneLoad{requestRate: 300, connectionCount: 40, twoRowPercent: 10}, func(t *testing.T, c *zonedCluster) {
				start := time.Now()
				if isPowerLoss {
					c.nodes[0].Process.Pause(false)
				} else {
					c.nodes[0].Process.Kill(false)
				}
				c.waitForFailover(c.nodes[:1])
				require.Zero(t, c.summarizeRequests(start.Add(-time.Second), time.Now(), nil).errorCount)
			})
		})
	}
}

// delayStorage returns the mean delay that is added to each storage request, which the caller sets.
func (c *Cluster) delayStorage() (meanNanos *atomic.Int64) {
	meanNanos = &atomic.Int64{}
	c.AddStoreHook(func(_ *Process, request memstore.Request) error {
		if mean := meanNanos.Load(); mean > 0 && request.Phase == memstore.BeforeEffect {
			time.Sleep(time.Duration(mean/2 + rand.New(rand.NewPCG(c.drawSeed(), 0)).Int64N(mean)))
		}
		return nil
	})
	return meanNanos
}

func TestStorageBrownOutCausesNoFailoverAndEnds(t *testing.T) {
	markParallel(t)
	for _, delay := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			load := zoneLoad{requestRate: 100, connectionCount: 30, twoRowPercent: 25, poolTimeout: time.Second, clientTimeout: 2 * time.Second}
			runZonedCluster(t, Options{NodeCount: 6}, load, func(t *testing.T, c *zonedCluster) {
				meanNanos := c.delayStorage()
				meanNanos.Store(int64(delay))
				time.Sleep(4 * time.Second)
				if delay > time.Second { // Whatever saturates the paths to storage delays those between nodes too.
					c.nodes[0].Process.SetTwoWayCuts(listNodeProcesses(c.nodes[4:]), true)
				}
				time.Sleep(3 * time.Second)
				c.nodes[0].Process.SetTwoWayCuts(listNodeProcesses(c.nodes[4:]), false)
				time.Sleep(5 * time.Second)
				meanNanos.Store(0)
				time.Sleep(3*delay/2 + 3*time.Second)
				c.requireNormalService(time.Now().Add(-time.Second), time.Now())
				require.Zero(t, c.getView().Counters.Seals)
				require.Equal(t, c.firstView.Term, c.getView().Term)
			})
		})
	}
}
