//go:build faults

package clients

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/e2e"
)

func isOverload(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && serverError.Code == "40001" && strings.Contains(serverError.Detail, "overload")
}

// TestPoolSeesNoErrorWhileClusterChanges runs prepared statements without retries, alone and in interactive
// transactions. Each client has its own rows. Another connection holds advisory locks throughout.
func TestPoolSeesNoErrorWhileClusterChanges(t *testing.T) {
	const clientCount = 10
	c := startCluster(t)
	s := c.createSchema(t)
	execute(t, s.conn, "CREATE TABLE counters (counter_id int PRIMARY KEY, value int); INSERT INTO counters SELECT generate_series(0, 9), 0")
	s.splitTable(t, "counters", 2, 4, 6, 8)
	pool, err := pgxpool.New(t.Context(), s.dsn+"&pool_max_conns=10")
	require.NoError(t, err)
	defer pool.Close()
	execute(t, s.conn, "SELECT pg_advisory_lock(key) FROM generate_series(1, 3) key")

	const increment = "UPDATE counters SET value = value + 1 WHERE counter_id = $1 RETURNING value"
	var commitCount atomic.Int64
	stopContext, stop := context.WithCancel(t.Context())
	defer stop()
	group, groupContext := errgroup.WithContext(stopContext)
	for index := range clientCount {
		group.Go(func() (err error) {
			for groupContext.Err() == nil && err == nil {
				if index%2 == 0 {
					err = pool.QueryRow(t.Context(), increment, index).Scan(new(int))
				} else {
					err = pgx.BeginFunc(t.Context(), pool, func(tx pgx.Tx) error {
						var value int
						if err := tx.QueryRow(t.Context(), "SELECT value FROM counters WHERE counter_id = $1 FOR UPDATE", index).Scan(&value); err != nil {
							return err
						}
						_, err := tx.Exec(t.Context(), "UPDATE counters SET value = $2 WHERE counter_id = $1", index, value+1)
						return err
					})
				}
				commitCount.Add(1)
			}
			return err
		})
	}
	for offset, count := range []int{5, 1, 4} {
		c.scaleTo(t, count)
		s.distributePartitions(t, offset)
		expectedCount := commitCount.Load() + 200
		e2e.WaitUntil(t, time.Minute, "the clients commit", func() bool { return commitCount.Load() >= expectedCount || groupContext.Err() != nil })
	}
	stop()
	require.NoError(t, group.Wait())
	require.EqualValues(t, commitCount.Load(), queryInteger(t, s.conn, "SELECT sum(value) FROM counters"))
	require.Zero(t, queryInteger(t, connect(t, s.dsn), "SELECT pg_try_advisory_lock(1)::int"))
	require.Equal(t, 1, queryInteger(t, s.conn, "SELECT pg_advisory_unlock(1)::int"))
	require.LessOrEqual(t, pool.Stat().NewConnsCount(), int64(clientCount))
}
