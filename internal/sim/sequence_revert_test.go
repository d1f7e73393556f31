package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/wal"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// sendLostRound updates verifier as the allocator did when it handed out a value, before its machine was reverted to its present state.
func (s *sqlScenario) sendLostRound(verifier *Node) {
	peer, err := s.getView().FindLivePeer(verifier.ID)
	require.NoError(s.t, err)
	pool, stored := rpc.NewPool(s.ctx, s.nodes[2].Process, nil), &wire.VerifierUpdate{}
	require.NoError(s.t, pool.Call(s.ctx, peer, wire.MethodUpdateVerifier, &wire.VerifierUpdate{PreviousDigest: 1}, stored))
	stored.PreviousDigest, stored.Digest = stored.Digest, stored.Digest+2
	require.NoError(s.t, pool.Call(s.ctx, peer, wire.MethodUpdateVerifier, stored, nil))
}

// takeValue is formatNextval with retries.
func (s sqlSession) takeValue(nodeIndex int) int64 {
	return parseInteger(s.mustRunScript(formatNextval(nodeIndex))[0].Rows[0][0])
}

func TestRevertedAllocatorRepeatsNoValue(t *testing.T) {
	for nodeIndex := range 3 {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session := s.openSession("CREATE SEQUENCE numbers", formatNextval(0), formatNextval(1))
			s.sendLostRound(s.nodes[0])
			require.Greater(t, session.takeValue(nodeIndex), int64(3), "nodeIndex=%d", nodeIndex)
			require.ErrorIs(t, s.nodes[2].Wait(), wal.ErrReverted)
		})
	}
}

func TestRevertedAllocatorDoesNotRewindCounter(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers", formatNextval(0))
		s.sendLostRound(s.nodes[0])
		session.mustRunScript("ALTER SEQUENCE numbers MAXVALUE 1000000000")
		require.Greater(t, session.takeValue(0), int64(2))
	})
}

func TestNextvalContinuesWithoutVerifierFromNewReservation(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers", formatNextval(0), formatNextval(1))
		s.pauseAllControllers()
		s.nodes[2].Process.SetCut(s.nodes[0].Process, true)
		value := session.requireInteger(formatNextval(1))
		require.Greater(t, value, int64(128), "the verifier may have confirmed any value of the first reservation")
		require.Equal(t, value+1, session.requireInteger(formatNextval(2)))
	})
}

// A memory snapshot of the coordinator could otherwise commit the same value.
func TestCommitWithoutWritesLogsSlotAfterNextval(t *testing.T) {
	for _, options := range []string{"", "CACHE 50"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			const query = "SELECT nextval('numbers') FROM counters WHERE id = 2"
			session := s.openSession("CREATE SEQUENCE numbers "+options, query)
			for range 5 {
				before := s.nodes[2].Engine.Clock.Now()
				session.requireRows(query)
				require.Greater(t, s.nodes[2].Engine.Log.GetDurableClock(), before, options)
			}
		})
	}
}

func TestUnusedValuesReachOtherNodesOnlyAfterLogWrite(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers", formatNextval(1), "BEGIN", "SELECT FROM counters WHERE id = 0")
		other := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 1")
		s.pauseAllControllers()
		s.nodes[0].Process.SetCutFromStorage(true)
		statement := session.startScript("SELECT nextval('numbers') FROM generate_series(1, 6)")
		time.Sleep(100 * time.Millisecond)
		require.Greater(t, other.requireInteger(formatNextval(1)), int64(8))
		s.nodes[0].Process.SetCutFromStorage(false)
		require.NoError(t, statement.wait(t))
	})
}
