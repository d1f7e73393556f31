package nodestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/vote"
)

func TestDecisionIsKeptOnlyForItsParticipantsAndDependents(t *testing.T) {
	state := NewState(1, nil)
	prepare := func(start, peer uint64, dependencies ...*Dependency) vote.TransactionID {
		record := &Record{Kind: Record_PREPARE, Coordinator: 1, Start: start, Participants: []uint64{1, peer}, Dependencies: dependencies}
		require.NoError(t, state.Apply(start, record))
		return record.GetTransactionID()
	}
	withLaggingNode, withCurrentNode, withNewNode, withDependent := prepare(10, 2), prepare(11, 3), prepare(12, 4), prepare(13, 3)
	dependent := prepare(14, 3, &Dependency{Coordinator: 1, Start: withDependent.Start})
	committed := []vote.TransactionID{withLaggingNode, withCurrentNode, withNewNode, withDependent}
	for _, id := range committed {
		require.NoError(t, state.ApplyOutcome(id, 20))
	}
	listKept := func(watermark Watermark) (kept []vote.TransactionID) {
		state.PruneDecisions(watermark)
		for _, id := range committed {
			if state.GetVote(id).Status == vote.Vote_COMMITTED {
				kept = append(kept, id)
			}
		}
		return kept
	}
	require.Equal(t, committed, listKept(Watermark{NextNode: 5, All: 20}))
	require.Equal(t, []vote.TransactionID{withLaggingNode, withNewNode, withDependent},
		listKept(Watermark{NextNode: 4, All: 5, Others: 30, LaggingNodes: []uint64{2}}))
	require.EqualValues(t, 21, state.GetVote(dependent).Timestamp)
	require.NoError(t, state.ApplyOutcome(dependent, 0))
	require.Empty(t, listKept(Watermark{NextNode: 5, All: 30}))
}
