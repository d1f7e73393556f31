package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/vote"
	"spate/internal/rpc"
)

// An error would make the sender poll a node that is overloaded already.
func TestVoteQueryWaitsForRunningOperation(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder, waiter := s.begin(s.nodes[1]).put(1, 1), s.begin(s.nodes[0])
		query, response := &vote.Query{Node: s.nodes[1].ID, Coordinator: s.nodes[0].ID, Start: waiter.GetPriority()}, &vote.Vote{}
		write := startCall(func() error { return putAmount(s.ctx, waiter, getAccountKey(1), 2) })
		time.Sleep(convergenceDelay)
		pool, peer := rpc.NewPool(s.ctx, s.NewProcess("resolver"), nil), s.getView().GetNode(query.Node).GetPeer()
		call := startCall(func() error { return pool.Call(s.ctx, peer, vote.MethodQuery, query, response) })
		time.Sleep(convergenceDelay)
		holder.Rollback()
		require.NoError(t, write.wait(t))
		require.NoError(t, call.wait(t))
		require.Equal(t, vote.Vote_REFUSED, response.Status)
		require.True(t, isRetryable(waiter.commit()), "the refusal is binding")
		s.requireAmounts(0, 0, 0)
	})
}
