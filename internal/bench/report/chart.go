package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The geometry of one chart, in pixels.
const (
	chartWidth, chartHeight = 900, 190
	plotLeft, plotRight     = 64, 884
	plotTop, plotBottom     = 34, 160
	legendEntryWidth        = 72
)

var colors = [...]string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

type point struct{ x, y float64 }

// series is one line. layOut fills the exported fields other than Name.
type series struct {
	Name    string
	Color   string
	Points  string
	LegendX int
	points  []point
}

func (s *series) add(x, y float64) { s.points = append(s.points, point{x, y}) }

type tick struct {
	Position int
	Label    string
}

type chart struct {
	Title          string
	Series         []series
	Top            int
	XTicks, YTicks []tick
	isLogarithmic  bool
}

// layOut converts the series to pixels for the chart in row index of the page.
func (c *chart) layOut(durationSeconds float64, index int) {
	c.Top = index * chartHeight
	highest := 1.0
	for _, s := range c.Series {
		for _, p := range s.points {
			if !math.IsInf(p.y, 1) {
				highest = max(highest, p.y)
			}
		}
	}
	// Ticks are evenly spaced on the scale, which is log10 of the value in a logarithmic chart.
	toScale, fromScale, step := func(y float64) float64 { return y }, func(y float64) float64 { return y }, getTickStep(highest, 4)
	if c.isLogarithmic {
		toScale, fromScale, step = math.Log10, func(y float64) float64 { return math.Pow(10, y) }, 1
	}
	top := step * (math.Floor(toScale(highest)/step) + 1)
	getX := func(x float64) float64 { return plotLeft + min(x/durationSeconds, 1)*(plotRight-plotLeft) }
	getY := func(scaled float64) float64 { return plotBottom - min(max(scaled/top, 0), 1)*(plotBottom-plotTop) }

	for y := 0.0; y <= top; y += step {
		c.YTicks = append(c.YTicks, tick{int(getY(y)), strconv.FormatFloat(fromScale(y), 'f', 0, 64)})
	}
	for x := 0.0; x <= durationSeconds; x += getTickStep(durationSeconds, 12) {
		c.XTicks = append(c.XTicks, tick{int(getX(x)), fmt.Sprintf("%.0f s", x)})
	}
	for i := range c.Series {
		s := &c.Series[i]
		var points strings.Builder
		for _, p := range s.points {
			fmt.Fprintf(&points, "%.1f,%.1f ", getX(p.x), getY(toScale(p.y)))
		}
		s.Points, s.Color, s.LegendX = points.String(), colors[i%len(colors)], plotRight-(len(c.Series)-1-i)*legendEntryWidth
	}
}

// getTickStep returns the smallest of 1, 2, 5, 10, 20, ... that covers extent in maxTickCount steps.
func getTickStep(extent, maxTickCount float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, step := range [...]float64{magnitude, 2 * magnitude, 5 * magnitude} {
			if step*maxTickCount >= extent {
				return step
			}
		}
	}
}
