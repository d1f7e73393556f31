//go:build faults

package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/ops/admin"
)

// renderReports returns the DOM of the dashboard for fixed replies of the admin API.
func renderReports(t *testing.T, overview admin.Overview, activity admin.Activity) string {
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("../ops/admin/dashboard")))
	for path, report := range map[string]any{"/v1/overview": overview, "/v1/activity": activity} {
		mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			assert.NoError(t, json.NewEncoder(writer).Encode(report))
		})
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	return renderPage(t, &admin.Client{URL: server.URL})
}

func TestDashboardShowsNoOutdatedFigureAsCurrent(t *testing.T) {
	overview := admin.Overview{
		UnixMilliseconds: 100_000, Events: []admin.Event{}, Storage: []admin.StorageUsage{},
		History:    []admin.LoadPoint{{UnixMilliseconds: 99_000, P99Milliseconds: 77}},
		Partitions: []admin.Partition{{Owner: "1"}, {Owner: "1"}, {Owner: "2"}},
		Status: &admin.Status{
			Nodes:    []admin.Node{{ID: "1", Role: admin.RoleCompute}},
			Counters: map[string]int64{"moves": 0, "splits": 0, "merges": 0, "seals": 0},
		},
	}
	page := renderReports(t, overview, admin.Activity{})
	assert.Contains(t, page, ">p99 77<")
	assert.Contains(t, page, `<td data-label="Partitions" class="number">2</td>`, "a phone shows each label beside a node's own value")

	overview.UnixMilliseconds, overview.Partitions = 110_000, nil
	page = renderReports(t, overview, admin.Activity{UnresponsiveNodes: []uint64{2}})
	for _, expected := range []string{">p99 –<", `<div id="owners"><p class="note">Unknown`, "No response from nodes 2"} {
		assert.Contains(t, page, expected)
	}
}
