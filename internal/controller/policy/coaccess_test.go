package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestContendedLinkOutlastsSamplesOfQueuedTransactions(t *testing.T) {
	state := &cluster.State{Ranges: []*cluster.Range{{Start: getRoute(0), End: getRoute(1)}, {Start: getRoute(1), End: getRoute(2)}}}
	var graph coAccessGraph
	now := time.Unix(0, 0)
	runFor := func(duration time.Duration, useCount int) (links []link) {
		for index := range int(duration / cluster.HeartbeatInterval) {
			now = now.Add(cluster.HeartbeatInterval)
			uses := []*cluster.RouteUse{{Route: getRoute(0), IsLock: true}, {Route: getRoute(1, index), IsLock: true}}
			graph.observe(now, &cluster.Heartbeat{
				Requests: &cluster.RequestLoad{ArrivalCount: 100}, Transactions: []*cluster.TransactionSample{{Uses: uses[:useCount]}},
			})
			ranges := make([]Range, len(state.Ranges))
			graph.linkRanges(now, state, ranges)
			links = ranges[1].links
		}
		return links
	}
	require.Len(t, runFor(time.Second, 2), 1)
	require.Len(t, runFor(10*time.Second, 1), 1)
	require.Empty(t, runFor(returnDelay, 1))
}
