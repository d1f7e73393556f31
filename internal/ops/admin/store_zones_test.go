package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/base/placement"
)

func TestHealthNamesAStoreThatCannotSurviveOneZone(t *testing.T) {
	for zones, expected := range map[string]string{
		"a,b,c":   "ok",
		"a,a,a":   "ok",
		"a,,c":    "degraded: storage node 1 has no --zone, although others have",
		"a,b,c,a": `degraded: the cluster cannot survive the loss of zone "a", which has most replicas of storage shard 2 (nodes [2 3 0])`,
	} {
		layout, health := placement.Layout{Zones: strings.Split(zones, ",")}, Health{State: HealthOK}
		layout.Shards = placement.NewRing(len(layout.Zones))
		health.addStoreZoneCauses(layout, []Node{{Zone: "a"}})
		assert.Equal(t, expected, health.String(), zones)
	}
}
