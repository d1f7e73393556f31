// Package report renders a run as a self-contained HTML page with SVG charts.
package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"

	"spate/internal/bench/driver"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

// WriteHTML writes a page that plots summary over time and shows details as preformatted text.
func WriteHTML(output io.Writer, title, details string, summary *driver.Summary) error {
	offered, goodput, p99 := series{Name: "offered"}, series{Name: "goodput"}, series{Name: "p99"}
	// The last second of an interrupted run is incomplete and would plot as a drop.
	for second, sample := range summary.Timeline[:min(len(summary.Timeline), max(1, int(summary.DurationSeconds)))] {
		x := float64(second) + 0.5
		offered.add(x, float64(sample.Offered))
		goodput.add(x, float64(sample.Goodput))
		p99.add(x, sample.P99.Milliseconds())
	}
	charts := []chart{
		{Title: "Requests per second", Series: []series{offered, goodput}},
		{Title: "p99 latency in each second, ms (failures at the top edge)", Series: []series{p99}, isLogarithmic: true},
	}
	if len(summary.Cluster) > 0 {
		charts = append(charts, getClusterCharts(summary.Cluster)...)
	}
	for i := range charts {
		charts[i].layOut(math.Max(summary.DurationSeconds, 1), i)
	}
	err := pageTemplate.Execute(output, map[string]any{
		"Title": title, "Details": details, "Charts": charts,
		"Width": chartWidth, "Height": chartHeight * len(charts), "Left": plotLeft, "Right": plotRight, "Bottom": plotBottom,
	})
	if err != nil {
		return fmt.Errorf("write the HTML report: %w", err)
	}
	return nil
}

func getClusterCharts(samples []driver.ClusterStatus) []chart {
	nodes := series{Name: "nodes"}
	changes := []series{{Name: "moves"}, {Name: "splits"}, {Name: "merges"}, {Name: "seals"}}
	for i, sample := range samples {
		nodes.add(sample.Offset.Seconds(), float64(sample.ComputeNodeCount))
		previous := samples[max(i-1, 0)]
		for j := range changes {
			name := changes[j].Name
			changes[j].add(sample.Offset.Seconds(), float64(max(sample.Counters[name]-previous.Counters[name], 0)))
		}
	}
	return []chart{
		{Title: "Compute nodes", Series: []series{nodes}},
		{Title: "Ownership changes per second", Series: changes},
	}
}
