package admin

import (
	"fmt"
	"maps"
	"slices"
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
