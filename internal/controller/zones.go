package controller

import (
	"fmt"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/autoscaler"
	"spate/internal/controller/provision"
)

// zoneRepairInterval is how long the cluster must have been stable before a node is replaced in another zone.
const zoneRepairInterval = 30 * time.Second

// repairZoneSpread replaces a node of the largest zone if its successor would start in one with at least two nodes fewer, as
// after the return of a zone.
func (s *scaler) repairZoneSpread(view *cluster.View, demand autoscaler.Demand, bounds autoscaler.Bounds) {
	chooser, hasZones := s.Provisioner.(provision.ZoneChooser)
	if !hasZones || demand.HasOutage || demand.IsSaturated || demand.StartingCount > 0 || demand.NodeCount != bounds.Floor {
		s.stableSince = time.Now()
	}
	if time.Since(s.stableSince) < zoneRepairInterval {
		return
	}
	s.stableSince = time.Now()
	counts := map[string]int{}
	for _, node := range view.Nodes {
		if node.State == cluster.NodeState_SERVING {
			counts[node.Zone]++
		}
	}
	nextZone := chooser.GetNextZone()
	for _, id := range s.chooseNodesToDrain(view, demand.NodeCount-1) {
		if zone := view.GetNode(id).Zone; nextZone != "" && counts[zone] >= counts[nextZone]+2 {
			s.recordDecision(fmt.Sprintf("replace node %d", id), fmt.Sprintf("zone %q has %d nodes, and zone %q has %d", zone, counts[zone], nextZone, counts[nextZone]))
			s.monitor.markLeaving(id)
		}
	}
}
