package main

import (
	"slices"
	"time"

	"spate/internal/cluster"
)

const (
	// handoffTime is the time from a plan until its outputs serve. A range is paused in the last tick of it.
	handoffTime = 2 * tick
	// If a source gets more than maxColdMoveCount intents in one plan, its moves wait for their targets to warm up.
	maxColdMoveCount = 16
)

// handoff is an intent in progress.
type handoff struct {
	*cluster.Intent
	endsAt time.Time
}

type departure struct{ rangeID, node uint64 }

func (s *simulation) startHandoffs(intents []*cluster.Intent) {
	intentCounts := map[uint64]int{}
	for _, intent := range intents {
		intentCounts[intent.Source]++
		if s.workload.hasHandoffCosts {
			s.nodes[intent.Source].backlog += intentCost.Seconds() / requestSeconds
		}
	}
	for _, intent := range intents {
		duration := handoffTime
		if len(intent.Outputs) == 1 && intentCounts[intent.Source] > maxColdMoveCount {
			duration += s.workload.warmingTime
		}
		s.handoffs = append(s.handoffs, handoff{intent, s.now.Add(duration)})
	}
}

// expediteMove ends the warming of a range with a burst.
func (s *simulation) expediteMove(rangeID uint64) {
	for index, current := range s.handoffs {
		if current.Inputs[0].Id == rangeID && current.endsAt.Sub(s.now) > tick {
			s.handoffs[index].endsAt = s.now.Add(tick)
		}
	}
}

func (s *simulation) advanceHandoffs() {
	clear(s.isPaused)
	s.handoffs = slices.DeleteFunc(s.handoffs, func(current handoff) bool {
		remaining := current.endsAt.Sub(s.now)
		if remaining <= 0 {
			s.completeIntent(current.Intent)
		} else if remaining <= tick {
			s.isPaused[current.Inputs[0].Id] = true
		}
		return remaining <= 0
	})
}

func (s *simulation) completeIntent(intent *cluster.Intent) {
	var acquired []uint64
	for _, output := range intent.Outputs {
		acquired = append(acquired, output.Id)
		if output.Owner != intent.Source {
			if leftAt, ok := s.departures[departure{output.Id, output.Owner}]; ok && s.now.Sub(leftAt) < time.Minute {
				s.returnCount++
			}
			s.departures[departure{output.Id, intent.Source}] = s.now
		}
	}
	s.state.AcceptIntent(intent.Id, acquired)
	// Waiting requests follow a range that was split.
	if source := s.nodes[intent.Source]; len(intent.Outputs) > 1 {
		backlog := source.backlog
		source.backlog = 0
		for _, output := range intent.Outputs {
			s.nodes[output.Owner].backlog += backlog / float64(len(intent.Outputs))
		}
	}
}
