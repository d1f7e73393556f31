package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func TestDoNothingBesideSpillAdvancesSnapshot(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key := keys.AppendInteger(encodeKey(ledgerIndex, 0, 5), 1)
		reader, inserter := s.begin(s.nodes[0]), s.begin(s.nodes[0])
		value, err := reader.Get(s.ctx, key, kv.ReadOptions{})
		require.NoError(t, err)
		require.Nil(t, value)
		require.NoError(t, inserter.Write(s.ctx, []kv.Mutation{{Key: key, Value: []byte{}}}))
		require.NoError(t, inserter.Commit(s.ctx, kv.RequestRecord{}))
		s.begin(s.nodes[0]).writeLedger(0, spilledRowCount, kv.Mutation{Value: []byte{}})

		_, err = reader.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive, Scope: kv.AbsentKey})
		requireRetryable(t, kv.Conflict, err)
	})
}
