package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/base/delay"
	"spate/internal/bench/stats"
)

func TestSlowRequestsCoverOnlyTheWorstWindow(t *testing.T) {
	newSample := func(second time.Duration, node uint64, seconds delay.Seconds) ClusterStatus {
		report := delay.Report{RequestCount: 2, Seconds: seconds, NodeSeconds: map[uint64]delay.Seconds{node: seconds}}
		return ClusterStatus{Offset: second * time.Second, SlowRequests: report}
	}
	summary := Summary{Cluster: []ClusterStatus{
		newSample(9, 1, delay.Seconds{"move": 50}), newSample(11, 1, delay.Seconds{"log": 1}),
		newSample(16, 2, delay.Seconds{"miss": 8, "log": 1}), newSample(30, 1, delay.Seconds{"move": 50}),
	}}
	assert.Equal(t, `from 10 to 17 s, the proxies reported 4 requests of 250ms or more:
  all nodes      10.0 s 100%  miss 80%, log 20%
  node 2          9.0 s  90%  miss 80%, log 10%
  node 1          1.0 s  10%  log 10%
`, summary.FormatSlowRequests(stats.Summary{WorstWindowStart: 10}))
	assert.Empty(t, summary.FormatSlowRequests(stats.Summary{WorstWindowStart: 40}))
}
