package sales

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"spate/internal/check"
)

// ReportPeriod is the age of the oldest orders that a Report counts, by the servers' clocks.
const ReportPeriod = time.Second

// checkReports checks the number of orders that each Report counted. Checker.clockSkew must bound the servers' clocks too.
func (c *Checker) checkReports() {
	var reports []*Request
	var acknowledged []interval
	var starts, ends []int64 // of the payments that may have committed
	for i := range c.requests {
		switch r := &c.requests[i]; {
		case r.Kind == Report && r.IsAcknowledged():
			reports = append(reports, r)
		case r.Kind == Pay && r.mayTakeEffect():
			paid := c.getInterval(r)
			starts = append(starts, paid.start)
			ends = append(ends, paid.end)
			if r.Outcome == check.Committed {
				acknowledged = append(acknowledged, paid)
			}
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	slices.SortFunc(acknowledged, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	const period, resolution = int64(ReportPeriod), int64(time.Microsecond)
	for _, r := range reports {
		during := c.getInterval(r)
		lowest := 0
		first := sort.Search(len(acknowledged), func(i int) bool { return acknowledged[i].start > during.end+c.clockSkew-period+resolution })
		for i := first; i < len(acknowledged) && acknowledged[i].start < during.start; i++ {
			if acknowledged[i].end < during.start {
				lowest++
			}
		}
		startedCount, _ := slices.BinarySearch(starts, during.end+1)
		olderCount, _ := slices.BinarySearch(ends, during.start-c.clockSkew-period-resolution)
		if highest := startedCount - olderCount; int(r.Value) < lowest || int(r.Value) > highest {
			c.report.Addf(RuleFreshRead, "%v counted %d orders, expected %d to %d", r, r.Value, lowest, highest)
		}
	}
	c.report.Count("reports", len(reports))
}
