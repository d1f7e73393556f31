package main

import "time"

// poolTimeout is how long a request waits for a connection.
const poolTimeout = 5 * time.Second

// clientPools models clients with a limited number of connections. The zero value has no limit.
type clientPools struct {
	connectionCount float64
	// waitingCount counts the requests without a connection.
	waitingCount float64
}

// limitRate returns the rate at which requests reach the cluster in this tick.
func (s *simulation) limitRate(rate float64) float64 {
	pools := &s.pools
	if pools.connectionCount == 0 {
		return rate
	}
	freeCount := pools.connectionCount
	for _, live := range s.state.Nodes {
		n := s.nodes[live.Id]
		freeCount += float64(n.heartbeat.GetRequests().GetCompletedCount()) - n.backlog
	}
	pools.waitingCount = min(pools.waitingCount+rate*tick.Seconds(), rate*poolTimeout.Seconds())
	sentCount := min(pools.waitingCount, max(freeCount, 0))
	pools.waitingCount -= sentCount
	return sentCount / tick.Seconds()
}
