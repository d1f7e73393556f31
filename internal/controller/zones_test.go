package controller_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/controller"
)

// GetNextZone implements provision.ZoneChooser.
func (c *testCluster) GetNextZone() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chooseZone()
}

// chooseZone requires c.mu.
func (c *testCluster) chooseZone() string {
	if len(c.zones) == 0 {
		return ""
	}
	sizes := map[string]int{}
	for _, running := range c.instances {
		if running.ctx.Err() == nil {
			sizes[running.zone]++
		}
	}
	return slices.MinFunc(c.zones, func(first, second string) int { return sizes[first] - sizes[second] })
}

func (c *testCluster) setZones(zones ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.zones = zones
}

func (c *testCluster) killNodes() {
	for _, node := range c.readState().Nodes {
		c.getInstance(node.Id).kill()
	}
}

func (c *testCluster) waitForZoneSizes(expected map[string]int) {
	c.t.Helper()
	c.waitUntil("the zones have the expected sizes", func() bool {
		sizes := map[string]int{}
		for _, node := range c.getStatus().Nodes {
			if node.IsReady {
				sizes[node.Zone]++
			}
		}
		return maps.Equal(expected, sizes)
	})
}

func TestNodesReturnToEmptyZoneAndScaleInKeepsThemSpread(t *testing.T) {
	runCluster(t, controller.Policy{MinNodes: 6, MaxNodes: 6}, func(t *testing.T, c *testCluster) {
		c.splitInto(rowCount)
		c.writeRows(rowCount, 1)
		c.setZones("a", "b")
		c.killNodes()
		c.waitForZoneSizes(map[string]int{"a": 3, "b": 3})
		c.setZones("a", "b", "c")
		c.waitForZoneSizes(map[string]int{"a": 2, "b": 2, "c": 2})
		time.Sleep(time.Minute)
		require.EqualValues(t, 6+2, c.getStatus().Counters.Seals)
		require.NoError(t, c.admin.Scale(c.ctx, 3))
		c.waitForZoneSizes(map[string]int{"a": 1, "b": 1, "c": 1})
		c.checkRows(rowCount, 1)
	})
}

// HasCapacity implements provision.CapacityReporter.
func (c *testCluster) HasCapacity() bool { return !c.isFull.Load() }

func TestReplacementsStartAsSoonAsCapacityReturns(t *testing.T) {
	runCluster(t, controller.Policy{MinNodes: 2}, func(t *testing.T, c *testCluster) {
		c.isFull.Store(true)
		c.getInstance(1).kill()
		time.Sleep(40 * time.Second)
		c.isFull.Store(false)
		start := time.Now()
		c.waitForNodes(2)
		require.Less(t, time.Since(start), 3*time.Second)
	})
}
