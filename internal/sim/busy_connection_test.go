package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

// The handler stands for a backlog of large operations, which run on the connection's reader.
func TestBacklogOnConnectionIsNoFailure(t *testing.T) {
	const methodBlockReader rpc.Method = 250
	runScenario(t, func(t *testing.T, s *scenario) {
		rpc.HandleInline(s.nodes[1].Handlers, methodBlockReader, func(rpc.Request, *cluster.Empty) { time.Sleep(4 * time.Second) })
		conn, err := s.nodes[0].Engine.Pool.Connect(s.ctx, s.getView().GetNode(s.nodes[1].ID).GetPeer())
		require.NoError(t, err)
		conn.Send(methodBlockReader, nil)
		require.NoError(t, s.begin(s.nodes[0]).put(1, 1).commit())
		require.Zero(t, s.getView().Counters.GetSeals())
	})
}
