package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

func TestDeadlockThroughParallelWaitsIsDetected(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		write := func(txn *scriptedTxn, key []byte) error {
			return txn.Write(s.ctx, []kv.Mutation{{Key: key, Value: []byte{}}})
		}
		idle, older, youngest := s.begin(s.nodes[1]).put(1, 1), s.begin(s.nodes[0]), s.begin(s.nodes[0]).put(2, 1)
		require.NoError(t, write(older, encodeKey(ledgerIndex, 1, 0)))
		older.Speculate(true)
		older.put(1, 2).put(2, 2)
		confirmation := startCall(func() error { return older.Confirm(s.ctx) })
		confirmation.requireBlocked(t)

		requireRetryable(t, kv.Deadlock, startCall(func() error { return write(youngest, encodeKey(ledgerIndex, 1, 0)) }).wait(t))
		youngest.Rollback()
		idle.Rollback()
		require.NoError(t, confirmation.wait(t))
	})
}
