package main

import "time"

// From congestionStart, every congestedNodeStride-th node is on a machine whose network stack is short of CPU time. Its round trips
// take a random congestionDelay longer, and its requests congestionCostRatio times as long. Its host reports no stolen time.
const (
	congestionStart     = 40 * time.Second
	congestedNodeStride = 11
	congestionDelay     = 15 * time.Millisecond
	congestionCostRatio = 2.5
)

// applyCongestion adds the delay of the node's machine to its heartbeat, and returns the factor for its cost of a request.
func (s *simulation) applyCongestion(id uint64) float64 {
	if !s.workload.hasCongestedMachine || id%congestedNodeStride != 0 || s.now.Sub(s.start) < congestionStart {
		return 1
	}
	s.nodes[id].heartbeat.RoundTripNanos += int64(s.workload.random.ExpFloat64() * float64(congestionDelay))
	return congestionCostRatio
}
