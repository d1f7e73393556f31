package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

func TestWriteReachesAllOwnersAtOnce(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder, writer := s.begin(s.nodes[1]).put(1, 9), s.begin(s.nodes[0])
		write := startCall(func() error {
			return writer.Write(s.ctx, []kv.Mutation{
				{Key: getAccountKey(1), Value: encodeAmount(1)}, {Key: getAccountKey(2), Value: encodeAmount(2)}, {Key: getAccountKey(1), Value: encodeAmount(3)},
			})
		})
		write.requireBlocked(t)
		_, err := holder.Get(s.ctx, getAccountKey(2), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
		require.ErrorIs(t, err, kv.ErrLockUnavailable)
		require.NoError(t, holder.commit())
		require.NoError(t, write.wait(t))
		require.NoError(t, writer.commit())
		s.requireDurableAmounts(0, 3, 2)
	})
}

func TestScatteredWriteReportsFirstExistingKey(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		var mutations []kv.Mutation
		for _, key := range [][]byte{encodeKey(ledgerIndex, 1), getAccountKey(2), getAccountKey(1)} {
			mutations = append(mutations, kv.Mutation{Key: key, Value: encodeAmount(1), MustNotExist: true})
		}
		writer := s.begin(s.nodes[0])
		defer writer.Rollback()
		require.Equal(t, &kv.KeyExistsError{Index: 1}, writer.Write(s.ctx, mutations))
	})
}
