package report

import (
	"encoding/xml"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/stats"
)

func TestPageHoldsAStandaloneSVG(t *testing.T) {
	summary := &driver.Summary{
		DurationSeconds: 3,
		Timeline:        []stats.Second{{Offered: 10, Goodput: 10, P99: 40_000}, {Offered: 20, P99: stats.Infinite}, {}},
		Cluster: []driver.ClusterStatus{
			{ComputeNodeCount: 4},
			{Offset: time.Second, ComputeNodeCount: 8, Counters: map[string]int64{"moves": 5}},
		},
	}
	var output strings.Builder
	require.NoError(t, WriteHTML(&output, "title", "<script>", summary))
	page := output.String()
	require.NotRegexp(t, `NaN|Inf|<script>|ZgotmplZ`, page)

	var svg struct {
		Lines []struct{} `xml:"g>polyline"`
	}
	require.NoError(t, xml.Unmarshal([]byte(regexp.MustCompile(`(?s)<svg.*</svg>`).FindString(page)), &svg))
	require.Len(t, svg.Lines, 8)
	require.NoError(t, WriteHTML(&output, "empty", "", &driver.Summary{}))
}
