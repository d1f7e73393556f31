package main

import (
	_ "embed"
	"strings"
	"time"
)

// recordedSteal has a line for each of 21 virtual machines during a spike, and a digit for each second: the tenths of its
// runnable time that its host withheld.
//
//go:embed steal.txt
var recordedSteal string

var stealByMachine = strings.Fields(recordedSteal)

// getCoreShare returns the part of its core that the node at index of the cluster state gets, and adds the cause to its heartbeat.
func (s *simulation) getCoreShare(index int) float64 {
	elapsed, id := s.now.Sub(s.start), s.state.Nodes[index].Id
	heartbeat := s.nodes[id].heartbeat
	if s.workload.hasRecordedSteal {
		series := stealByMachine[(int(id)-1)%len(stealByMachine)]
		stolenShare := float64(series[int(elapsed/time.Second)%len(series)]-'0') / 10
		heartbeat.StolenShare = float32(stolenShare)
		return 1 - stolenShare
	}
	if index == int(elapsed/stealInterval)%len(s.state.Nodes) && elapsed%stealInterval >= stealInterval-stealTime {
		heartbeat.PausedNanos = int64(s.workload.stolenShare * float64(tick))
		return 1 - s.workload.stolenShare
	}
	return 1
}
