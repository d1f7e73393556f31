//go:build faults

package clients

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

const claimSeat = `UPDATE seats SET buyer = $1
	WHERE seat_id = (SELECT seat_id FROM seats WHERE buyer IS NULL ORDER BY seat_id LIMIT 1 FOR UPDATE SKIP LOCKED)
	RETURNING seat_id`

// createSeats creates seatCount free seats on three nodes.
func (s *schema) createSeats(t *testing.T, seatCount int) {
	execute(t, s.conn, "CREATE TABLE seats (seat_id int PRIMARY KEY, buyer int)")
	execute(t, s.conn, "INSERT INTO seats SELECT generate_series(1, $1::int)", seatCount)
	s.splitTable(t, "seats", seatCount/3, 2*seatCount/3)
}

// runOverlappingTransactions runs first in transactionCount transactions, and second once all of those have
// returned, so a statement in first that waits for another transaction fails by lock_timeout. It returns the result
// of each transaction.
func runOverlappingTransactions(t *testing.T, dsn string, transactionCount int, first, second func(index int, tx pgx.Tx) error) []error {
	var barrier sync.WaitGroup
	barrier.Add(transactionCount)
	results := make([]error, transactionCount)
	runClients(t, dsn+"&lock_timeout=30s", transactionCount, func(index int, conn *pgx.Conn) error {
		arrive := sync.OnceFunc(barrier.Done)
		defer arrive()
		results[index] = pgx.BeginTxFunc(t.Context(), conn, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(tx pgx.Tx) error {
			if err := first(index, tx); err != nil {
				return err
			}
			arrive()
			barrier.Wait()
			return second(index, tx)
		})
		return nil
	})
	return results
}

func doNothing(int, pgx.Tx) error { return nil }

// repeatUntilNoRows runs sql on clientCount connections until it changes no row, and returns the count of changed rows.
// It repeats only a statement that was refused for overload, which a busy machine can cause.
func repeatUntilNoRows(t *testing.T, dsn string, clientCount int, sql string) int {
	var rowCount atomic.Int64
	runClients(t, dsn, clientCount, func(index int, conn *pgx.Conn) error {
		for {
			tag, err := conn.Exec(t.Context(), sql, index)
			if isOverload(err) {
				continue
			}
			if err != nil || tag.RowsAffected() == 0 {
				return err
			}
			rowCount.Add(tag.RowsAffected())
		}
	})
	return int(rowCount.Load())
}

// TestContention covers what users of other databases have reported about hot rows, locks and queues.
func TestContention(t *testing.T) {
	c := startCluster(t)

	t.Run("holds on different seats do not wait for each other", func(t *testing.T) {
		s := c.createSchema(t)
		s.createSeats(t, 30)
		require.NoError(t, errors.Join(runOverlappingTransactions(t, s.dsn, 30, func(index int, tx pgx.Tx) error {
			_, err := tx.Exec(t.Context(), "UPDATE seats SET buyer = $1 WHERE seat_id = $1 + 1 AND buyer IS NULL", index)
			return err
		}, doNothing)...))
		require.Equal(t, 30, queryInteger(t, s.conn, "SELECT count(DISTINCT buyer) FROM seats"))
	})

	t.Run("one of 100 buyers who count and then insert gets the last ticket", func(t *testing.T) {
		s := c.createSchema(t)
		execute(t, s.conn, "CREATE TABLE tickets (buyer int PRIMARY KEY)")
		s.splitTable(t, "tickets", 33, 66)
		soldCounts := make([]int, 100)
		results := runOverlappingTransactions(t, s.dsn, 100, func(index int, tx pgx.Tx) error {
			return tx.QueryRow(t.Context(), "SELECT count(*) FROM tickets").Scan(&soldCounts[index])
		}, func(index int, tx pgx.Tx) error {
			_, err := tx.Exec(t.Context(), "INSERT INTO tickets VALUES ($1)", index)
			return err
		})
		require.Equal(t, make([]int, 100), soldCounts)
		outcomeCounts := map[string]int{}
		for _, err := range results {
			outcomeCounts[getSQLState(err)]++
		}
		require.Equal(t, map[string]int{"": 1, "40001": 99}, outcomeCounts)
		require.Equal(t, 1, queryInteger(t, s.conn, "SELECT count(*) FROM tickets"))
	})

	t.Run("timeouts free the waiters of an abandoned lock", func(t *testing.T) {
		s := c.createSchema(t)
		s.createSeats(t, 9)
		const update = "UPDATE seats SET buyer = 2 WHERE seat_id IN (1, 9)"
		holder := connect(t, s.dsn)
		execute(t, holder, "BEGIN; UPDATE seats SET buyer = 1")
		for parameter, expected := range map[string]string{"lock_timeout": "55P03", "statement_timeout": "57014"} {
			_, err := connect(t, s.dsn+"&"+parameter+"=100").Exec(t.Context(), update)
			require.Equal(t, expected, getSQLState(err), err)
		}
		execute(t, holder, "SET idle_in_transaction_session_timeout = 200")
		execute(t, s.conn, update)
		require.Equal(t, 4, queryInteger(t, s.conn, "SELECT sum(buyer) FROM seats"))
	})

	t.Run("a quantity row sells exactly its stock", func(t *testing.T) {
		s := c.createSchema(t)
		execute(t, s.conn, "CREATE TABLE stock (item_id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 2000)")
		require.Equal(t, 2000, repeatUntilNoRows(t, s.dsn, 16, "UPDATE stock SET quantity = quantity - 1 WHERE item_id = 1 AND quantity >= 1 AND $1 >= 0"))
		require.Zero(t, queryInteger(t, s.conn, "SELECT quantity FROM stock"))
	})

	t.Run("autocommit updates of the same rows never fail", func(t *testing.T) {
		s := c.createSchema(t)
		s.createSeats(t, 9)
		execute(t, s.conn, "UPDATE seats SET buyer = 0")
		statements := []string{
			"UPDATE seats SET buyer = buyer + 1 WHERE seat_id = 1",
			"UPDATE seats SET buyer = abs(buyer) + 1 WHERE seat_id = 1",
			"UPDATE seats SET buyer = abs(buyer) + 1 WHERE seat_id = 9; UPDATE seats SET buyer = abs(buyer) + 1 WHERE seat_id = 1",
			"UPDATE seats SET buyer = buyer + 1 WHERE seat_id IN (1, 9)",
		}
		runClients(t, s.dsn, 8, func(index int, conn *pgx.Conn) error {
			for range 25 {
				if _, err := conn.Exec(t.Context(), statements[index%len(statements)]); err != nil {
					return err
				}
			}
			return nil
		})
		require.Equal(t, 200, queryInteger(t, s.conn, "SELECT buyer FROM seats WHERE seat_id = 1"))
		require.Equal(t, 100, queryInteger(t, s.conn, "SELECT buyer FROM seats WHERE seat_id = 9"))
	})

	t.Run("50 open serializable claims on 50 seats neither wait nor abort", func(t *testing.T) {
		s := c.createSchema(t)
		s.createSeats(t, 50)
		require.NoError(t, errors.Join(runOverlappingTransactions(t, s.dsn, 50, func(index int, tx pgx.Tx) error {
			return tx.QueryRow(t.Context(), claimSeat, index).Scan(new(int))
		}, doNothing)...))
		require.Equal(t, 50, queryInteger(t, s.conn, "SELECT count(DISTINCT buyer) FROM seats"))
	})

	for _, workerCount := range []int{1, 16, 256} {
		t.Run(fmt.Sprintf("%d workers claim each row of a queue once", workerCount), func(t *testing.T) {
			s := c.createSchema(t)
			s.createSeats(t, 300)
			require.Equal(t, 300, repeatUntilNoRows(t, s.dsn, workerCount, claimSeat))
			require.Equal(t, 300, queryInteger(t, s.conn, "SELECT count(buyer) FROM seats"))
		})
	}

	t.Run("identity values from every node are distinct and exact in JavaScript", func(t *testing.T) {
		s := c.createSchema(t)
		execute(t, s.conn, "CREATE TABLE orders (buyer int PRIMARY KEY, a bigserial, b bigint GENERATED ALWAYS AS IDENTITY)")
		s.splitTable(t, "orders", 100, 200)
		runClients(t, s.dsn, 6, func(index int, conn *pgx.Conn) error {
			for offset := range 50 {
				if _, err := conn.Exec(t.Context(), "INSERT INTO orders VALUES ($1)", 50*index+offset); err != nil {
					return err
				}
			}
			return nil
		})
		for _, column := range []string{"a", "b"} {
			require.Equal(t, 300, queryInteger(t, s.conn, "SELECT count(DISTINCT "+column+") FROM orders"))
			require.Less(t, queryInteger(t, s.conn, "SELECT max("+column+") FROM orders"), 1<<53)
		}
	})
}
