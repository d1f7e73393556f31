package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

func TestAnnouncedIntentIsNeverRecorded(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 1)
		input := s.getView().FindRange(encodeRoute(0))
		output := input.CloneVT()
		output.Owner, output.Epoch = s.nodes[1].ID, s.getView().NextEpoch+1
		require.NotEqual(t, input.Owner, output.Owner)
		intent := &cluster.Intent{Id: s.getView().NextEpoch, Source: input.Owner, Inputs: []*cluster.Range{input}, Outputs: []*cluster.Range{output}}
		pool := rpc.NewPool(s.ctx, s.NewProcess("deposed controller"), nil)
		request := &cluster.ReshapeRequest{Intent: intent}
		require.NoError(t, pool.Call(s.ctx, s.getView().GetNode(input.Owner).GetPeer(), cluster.MethodAnnounce, request, nil))

		start := time.Now() // virtual time
		s.write(0, 2)
		require.InDelta(t, 200, time.Since(start).Milliseconds(), 100, "the write waits until the routes reopen")
		require.Equal(t, input.Epoch, s.getView().FindRange(encodeRoute(0)).Epoch)

		// The next intent reuses the ID and the epoch, with another target.
		s.move(encodeRoute(0), s.nodes[2])
		s.requireDurableAmounts(2)
	})
}
