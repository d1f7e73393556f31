package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/nodestate"
)

func TestUnresolvedPrepareRetainsOnlyVotesOfItsNode(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.commitWithoutOutcome()
		const commitCount = 20
		for amount := range int64(commitCount) {
			require.NoError(t, s.begin(s.nodes[2]).put(0, amount).put(2, amount).commit())
		}
		time.Sleep(3 * time.Second)
		s.write(2, 0) // an idle node writes no checkpoint
		time.Sleep(3 * time.Second)
		reference := s.getView().GetNode(s.nodes[2].ID).Checkpoint
		require.Less(t, s.nodes[1].Engine.GetResolvedBefore(), reference.Timestamp, "it must still be prepared")
		require.True(t, s.getView().GetNode(s.nodes[1].ID).IsLive())
		checkpoint, err := nodestate.ReadCheckpoint(s.ctx, s.Store, s.nodes[2].ID, reference.Sequence)
		require.NoError(t, err)
		require.Empty(t, checkpoint.Decisions)
	})
}
