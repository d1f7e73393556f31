package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHealthNamesLayoutThatCannotSurviveOneZone(t *testing.T) {
	for layout, expected := range map[string]string{
		"compute: controller: proxy:":                                   "ok",
		"compute:a compute:b controller:a controller:b proxy:b proxy:c": "ok",
		"compute:a controller:a proxy:a":                                `ok: the cluster cannot survive the loss of its only zone "a"`,
		"compute:a compute:b controller:b controller:b proxy:a proxy:b": `degraded: the cluster cannot survive the loss of zone "b", which has every controller process`,
		"compute:a compute: controller:a controller:b proxy:a proxy:b":  "degraded: a compute process has no --zone, although others have",
	} {
		var nodes []Node
		for process := range strings.FieldsSeq(layout) {
			role, zone, _ := strings.Cut(process, ":")
			nodes = append(nodes, Node{Role: role, Zone: zone})
		}
		health := Health{State: HealthOK}
		health.addZoneCauses(nodes)
		assert.Equal(t, expected, health.String(), layout)
	}
}
