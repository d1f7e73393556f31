package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
)

// A claim locks the row of an index entry, which can commit first on another node.
func TestClaimingFetchWaitsForCommittingMatch(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		updater := s.begin(s.nodes[0]).put(0, 77)
		mutation := kv.Mutation{Key: getAccountKey(1), Value: encodeAmount(77), Columns: row.GetMask(amountColumn)} // without Columns, it counts as an insert
		require.NoError(t, updater.Write(s.ctx, []kv.Mutation{mutation}))
		update := startCall(updater.commit)
		prepare.waitForHit(nil)

		claimer := s.begin(s.nodes[1])
		time.AfterFunc(100*time.Millisecond, prepare.release)
		filter := []row.Condition{{Operand: row.Field{Column: amountColumn, Integer: 77}, Accepted: row.Equal}}
		value, err := claimer.Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.Skip, Scope: kv.DecidedRow, Filter: filter})
		require.NoError(t, err)
		require.NotNil(t, value)
		require.NoError(t, update.wait(t))
	})
}
