package admin

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/delay"
	"spate/internal/cluster"
	"spate/internal/controller"
)

func TestHealthCountsPartitionsOfDrainingNodeAsServed(t *testing.T) {
	for state, isServed := range map[string]bool{StateServing: true, "draining": true, "sealing": false} {
		status := &Status{PartitionCount: 1, Nodes: []Node{{Role: RoleProxy, State: StateServing}, {Role: RoleCompute, State: state, PartitionCount: 1}}}
		health := Health{State: HealthOK}
		health.addCausesOf(status)
		require.Equal(t, !isServed, health.State == HealthDown, state)
		require.Equal(t, isServed, status.checkPartitionsServed() == nil, state)
		status.UnservedPartitionCount = 1
		require.Error(t, status.checkPartitionsServed(), state)
	}
}

func TestHealthNamesStarvedNodesAndLongQueues(t *testing.T) {
	getHealth := func(starvedNodes []uint64, cause delay.Cause, waitSeconds uint64) string {
		point := &controller.LoadPoint{RequestRate: 100, SlowTime: &cluster.SlowTime{Microseconds: make([]uint64, delay.CauseCount)}}
		point.SlowTime.Microseconds[cause] = waitSeconds * 1e6
		return observation{source: &controller.Status{
			Nodes:   []*controller.NodeStatus{{Id: 1, IsReady: true, PartitionCount: 1}},
			Proxies: []*controller.ProcessStatus{{IsActive: true}}, PartitionCount: 1, Counters: &cluster.Counters{},
			StarvedNodes: starvedNodes, LoadHistory: slices.Repeat([]*controller.LoadPoint{point}, 10),
		}}.getHealth().String()
	}
	require.Equal(t, HealthOK, getHealth(nil, delay.Credit, 5))
	require.Equal(t, HealthOK, getHealth(nil, delay.Lock, 30))
	require.Contains(t, getHealth(nil, delay.Credit, 30), "degraded: requests wait for overloaded nodes")
	require.Contains(t, getHealth([]uint64{1}, delay.Credit, 0), "degraded: compute nodes [1] get less than half of the CPU time")
}

func TestKnownBugHealthOmitsQueueDelayOfRequestsBelowSlowThreshold(t *testing.T) {
	listCauses := func(queueDelay time.Duration) []string {
		const requestCount, node = 100, 1
		var totals delay.Totals
		for range requestCount {
			totals.Record(&delay.Breakdown{Durations: delay.Durations{delay.Admission: queueDelay}}, node)
		}
		_, sums := totals.GetSums()
		sum, health := sums[node], Health{}
		point := &controller.LoadPoint{RequestRate: requestCount, SlowTime: &cluster.SlowTime{Microseconds: sum.Microseconds[:]}}
		health.addQueueCause(slices.Repeat([]*controller.LoadPoint{point}, statusPointCount))
		return health.Causes
	}
	require.Len(t, listCauses(delay.SlowThreshold), 1)
	require.Empty(t, listCauses(2*maxMeanQueueDelay), "the bug is fixed if health names a cause")
}
