package main

import (
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/e2e"
)

func TestMain(m *testing.M) { os.Exit(e2e.RunTests(m)) }

func TestTicketing(t *testing.T) {
	const orderCount = 20
	ctx, dsn := t.Context(), e2e.StartCluster(t, "--min-nodes", "2", "--storage-latency", "1ms-3ms").DSN
	pool, err := pgxpool.New(ctx, dsn)
	require.NoError(t, err)
	defer pool.Close()

	t.Run("orders that are sent twice get each seat once", func(t *testing.T) {
		require.NoError(t, createShow(ctx, pool, 1, 2*orderCount))
		var group errgroup.Group
		var results [2][orderCount][]int
		for index := range orderCount {
			for attempt := range results {
				group.Go(func() (err error) {
					results[attempt][index], err = buySeats(ctx, pool, order{showID: 1, seatCount: 2, id: strconv.Itoa(index), buyer: "ada"})
					return err
				})
			}
		}
		require.NoError(t, group.Wait())
		require.Equal(t, results[0], results[1])
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(results[0][:]...)))), 2*orderCount)
	})

	t.Run("a refused order leaves its seats free", func(t *testing.T) {
		require.ErrorIs(t, placeOrder(dsn, order{showID: 2, seatCount: 4, id: "a"}, 3), errNoSeats)
		require.NoError(t, placeOrder(dsn, order{showID: 2, seatCount: 3, id: "b"}, 3))
	})

	t.Run("a serialization failure is retried", func(t *testing.T) {
		attemptCount := 0
		require.NoError(t, runTransaction(ctx, pool, func(tx pgx.Tx) (err error) {
			if attemptCount++; attemptCount < 3 {
				_, err = tx.Exec(ctx, "DO $$ BEGIN RAISE serialization_failure; END $$")
			}
			return err
		}))
		require.Equal(t, 3, attemptCount)
	})
}
