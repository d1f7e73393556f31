package admin

import (
	"fmt"
	"maps"
	"slices"

	"spate/internal/base/placement"
)

// addZoneCauses names each role that the loss of one zone would end. A cluster that is wholly in one zone is not degraded by
// that, and one without any zone is not checked.
func (h *Health) addZoneCauses(nodes []Node) {
	allZones, zonesByRole := map[string]bool{}, map[string]map[string]bool{}
	for _, node := range nodes {
		if node.State == "sealing" || node.State == "sealed" {
			continue
		}
		if zonesByRole[node.Role] == nil {
			zonesByRole[node.Role] = map[string]bool{}
		}
		allZones[node.Zone], zonesByRole[node.Role][node.Zone] = true, true
	}
	if len(allZones) == 1 {
		if zone := slices.Collect(maps.Keys(allZones))[0]; zone != "" {
			h.Causes = append(h.Causes, fmt.Sprintf("the cluster cannot survive the loss of its only zone %q", zone))
		}
		return
	}
	for _, role := range slices.Sorted(maps.Keys(zonesByRole)) {
		if zones := slices.Sorted(maps.Keys(zonesByRole[role])); zones[0] == "" {
			h.addCause(HealthDegraded, "a %s process has no --zone, although others have", role)
		} else if len(zones) == 1 {
			h.addCause(HealthDegraded, "the cluster cannot survive the loss of zone %q, which has every %s process", zones[0], role)
		}
	}
}

// addStoreZoneCauses is addZoneCauses for the built-in store.
func (h *Health) addStoreZoneCauses(layout placement.Layout, nodes []Node) {
	zones := slices.Clone(layout.Zones)
	for _, node := range nodes {
		zones = append(zones, node.Zone)
	}
	if len(slices.Compact(zones)) <= 1 {
		return
	}
	if nodeIndex := slices.Index(layout.Zones, ""); nodeIndex >= 0 {
		h.addCause(HealthDegraded, "storage node %d has no --zone, although others have", nodeIndex)
	} else if zone, shardIndex := layout.FindCriticalZone(); shardIndex >= 0 {
		h.addCause(HealthDegraded, "the cluster cannot survive the loss of zone %q, which has most replicas of storage shard %d (nodes %v)",
			zone, shardIndex, layout.Shards[shardIndex])
	}
}
