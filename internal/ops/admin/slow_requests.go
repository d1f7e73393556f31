package admin

import (
	"time"

	"spate/internal/base/delay"
	"spate/internal/controller"
)

const (
	// statusPointCount lets a client that polls the status every second miss a few polls.
	statusPointCount = 5
	// slowRequestWindow is the time that Overview.SlowRequests covers.
	slowRequestWindow = 30 * time.Second
)

// SlowRequests describes those of the second before Time.
type SlowRequests struct {
	Time time.Time `json:"time"`
	delay.Report
}

// listSlowRequests omits the points without any.
func listSlowRequests(points []*controller.LoadPoint) (seconds []SlowRequests) {
	for _, point := range points {
		if point.SlowTime.GetRequestCount() == 0 {
			continue
		}
		report := delay.Report{
			RequestCount: point.SlowTime.RequestCount, Seconds: delay.ConvertToSeconds(point.SlowTime.Microseconds), NodeSeconds: map[uint64]delay.Seconds{},
		}
		for _, node := range point.SlowestNodes {
			report.NodeSeconds[node.Node] = delay.ConvertToSeconds(node.Microseconds)
		}
		seconds = append(seconds, SlowRequests{time.Unix(0, point.UnixNanos).UTC(), report})
	}
	return seconds
}

// SumSlowRequests adds up the elements of seconds that follow start. end is the time of the last one, or else start.
func SumSlowRequests(seconds []SlowRequests, start time.Time) (sum delay.Report, end time.Time) {
	end = start
	for _, second := range seconds {
		if second.Time.After(start) {
			sum.Add(second.Report)
			end = second.Time
		}
	}
	return sum, end
}
