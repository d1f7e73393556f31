package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

// startAddition adds amount to account 0, unless that would become negative, and commits after delay.
func (s *scenario) startAddition(amount int64, delay time.Duration) pendingCall {
	return startCall(func() error {
		return runOnce(s.ctx, s.nodes[0].Engine, kv.Options{}, func(txn kv.Txn) error {
			_, err := addAmount(s.ctx, txn, getAccountKey(0), amount)
			time.Sleep(delay)
			return err
		})
	})
}

func TestAdditionToSoldOutCounterDoesNotStarve(t *testing.T) {
	for _, commitDelay := range []time.Duration{100 * time.Millisecond, 3 * time.Second} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				buyers := []pendingCall{s.startAddition(-1, commitDelay)}
				time.Sleep(commitDelay / 4)
				addition := s.startAddition(100, 0)
				for range 20 {
					buyers = append(buyers, s.startAddition(-1, commitDelay))
					time.Sleep(commitDelay / 4)
				}
				require.NotEmpty(t, addition, "the addition must commit while buyers overlap")
				for _, call := range append(buyers, addition) {
					require.NoError(t, call.wait(t))
				}
			})
		})
	}
}

func TestUndecidedDeltaBehindIdleTransactionBlocksNoOther(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 10)
		idle := s.startAddition(-1, 10*time.Second)
		time.Sleep(convergenceDelay)
		undecided := s.startAddition(-10, 0)
		undecided.requireBlocked(t)
		require.NoError(t, s.startAddition(-1, 0).wait(t))
		require.Empty(t, idle)
		require.NoError(t, undecided.wait(t))
		require.NoError(t, idle.wait(t))
		s.requireAmounts(8)
	})
}

func TestUndecidedDeltaBehindYoungerIdleTransactionBlocksNoOther(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 10)
		older := s.begin(s.nodes[0])
		idle := s.startAddition(-4, time.Minute)
		time.Sleep(convergenceDelay)
		undecided := startCall(func() error {
			defer older.Rollback()
			_, err := addAmount(s.ctx, older, getAccountKey(0), -8)
			return err
		})
		undecided.requireBlocked(t)
		for _, amount := range []int64{-1, 1, -1} {
			start := time.Now()
			require.NoError(t, s.startAddition(amount, 0).wait(t))
			require.Less(t, time.Since(start), 2*time.Second, "virtual time")
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute)
		require.NoError(t, undecided.wait(t))
		require.NoError(t, idle.wait(t))
		s.requireAmounts(5)
	})
}
