package sim

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// A statement timeout can interrupt the rollback of an EXCEPTION block.
func TestCancelledRollbackIsCompletedByRollbackToEarlierSavepoint(t *testing.T) {
	for _, returnsToSavepoint := range []bool{true, false} {
		runScenario(t, func(t *testing.T, s *scenario) {
			txn := s.begin(s.nodes[0]).put(1, 1).put(2, 1)
			outer := txn.CreateSavepoint()
			inner := txn.put(1, 2).CreateSavepoint()
			txn.put(1, 3).put(2, 3)
			require.NoError(t, txn.confirm())
			cancelled, cancel := context.WithCancel(txn.ctx)
			cancel()
			require.ErrorIs(t, txn.RollbackTo(cancelled, inner), context.Canceled)
			if returnsToSavepoint {
				require.NoError(t, txn.RollbackTo(txn.ctx, outer))
				require.NoError(t, txn.commit())
				s.requireAmounts(0, 1, 1)
			} else {
				require.Error(t, txn.commit())
				s.requireAmounts(0, 0, 0)
			}
		})
	}
}
