package nodestate

import (
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/vote"
)

// Watermark says below which timestamp each node has durably resolved its proposals. It says nothing about the nodes
// from NextNode on.
type Watermark struct {
	NextNode uint64
	// All holds for every node, and Others for those that are not in LaggingNodes.
	All, Others  hlc.Timestamp
	LaggingNodes []uint64
}

type queuedDecision struct {
	id           vote.TransactionID
	commit       hlc.Timestamp
	participants []uint64
}

func (w *Watermark) isAbove(decided queuedDecision) bool {
	return decided.commit < w.Others && !slices.ContainsFunc(decided.participants, func(node uint64) bool {
		return node >= w.NextNode || decided.commit >= w.All && slices.Contains(w.LaggingNodes, node)
	})
}

// PruneDecisions drops the commits that none of their participants can ask about any more (I9).
func (s *State) PruneDecisions(watermark Watermark) {
	watermark.Others = max(watermark.Others, watermark.All)
	// The watermark ignores this node once it has been recovered, but its votes must stay what they were.
	isDependency := map[vote.TransactionID]bool{}
	for _, prepared := range s.Prepared {
		if prepared.Proposal < watermark.Others {
			for _, dependency := range prepared.Record.Dependencies {
				isDependency[dependency.GetTransactionID()] = true
			}
		}
	}
	tryPrune := func(decided queuedDecision) bool {
		isUnused := watermark.isAbove(decided) && !isDependency[decided.id]
		if isUnused {
			delete(s.decisions, decided.id)
		}
		return isUnused
	}
	s.delayedDecisions = slices.DeleteFunc(s.delayedDecisions, tryPrune)
	for s.recentDecisions.Len() > 0 && s.recentDecisions.Peek().commit < watermark.Others {
		decided := s.recentDecisions.Pop()
		isPruned := tryPrune(decided)
		if !isPruned {
			s.delayedDecisions = append(s.delayedDecisions, decided)
		}
	}
}
