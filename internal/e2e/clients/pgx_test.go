package clients

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestPgx(t *testing.T) {
	t.Parallel()
	s, ctx := startCluster(t).createSchema(t), t.Context()
	execute(t, s.conn, "CREATE TABLE orders (order_id int PRIMARY KEY, price numeric(8, 2), tags text[], details jsonb, paid_at timestamp)")
	s.splitTable(t, "orders", 100, 200)
	require.NoError(t, s.conn.Ping(ctx))

	createRow := func(index int) ([]any, error) {
		return []any{index, 12.5, []string{"a", "b c"}, map[string]any{"city": "Oslo"}, time.Unix(1700000000, 0).UTC()}, nil
	}
	rowCount, err := s.conn.CopyFrom(ctx, pgx.Identifier{"orders"}, []string{"order_id", "price", "tags", "details", "paid_at"}, pgx.CopyFromSlice(300, createRow))
	require.NoError(t, err)
	require.EqualValues(t, 300, rowCount)

	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		var order struct {
			id      int
			price   float64
			tags    []string
			details map[string]any
			paidAt  time.Time
		}
		row := s.conn.QueryRow(ctx, "SELECT * FROM orders WHERE order_id = ANY($1) ORDER BY 1 DESC LIMIT $2", mode, []int32{1, 150, 250}, 1)
		require.NoError(t, row.Scan(&order.id, &order.price, &order.tags, &order.details, &order.paidAt), mode)
		expected, _ := createRow(250)
		require.Equal(t, expected, []any{order.id, order.price, order.tags, order.details, order.paidAt}, mode)
	}

	require.NoError(t, pgx.BeginFunc(ctx, s.conn, func(tx pgx.Tx) error {
		batch := &pgx.Batch{}
		for _, orderID := range []int{1, 150, 250} {
			batch.Queue("DELETE FROM orders WHERE order_id = $1", orderID)
		}
		require.NoError(t, tx.SendBatch(ctx, batch).Close())
		require.Equal(t, "23505", getSQLState(pgx.BeginFunc(ctx, tx, func(savepoint pgx.Tx) error {
			_, err := savepoint.Exec(ctx, "INSERT INTO orders VALUES (1), (299)")
			return err
		})))
		return nil
	}))
	require.Equal(t, 297, queryInteger(t, s.conn, "SELECT count(*) FROM orders"))

	// A new description names the new table, and a statement that was prepared for the old one still runs.
	const query = "SELECT price, price + 1 FROM orders"
	for _, name := range []string{"before", "after"} {
		description, err := s.conn.Prepare(ctx, name, query)
		require.NoError(t, err)
		fields := description.Fields
		require.Equal(t, []int{queryInteger(t, s.conn, "SELECT oid::int FROM pg_class WHERE relname = 'orders'"), 2, 0},
			[]int{int(fields[0].TableOID), int(fields[0].TableAttributeNumber), int(fields[1].TableOID)})
		execute(t, s.conn, "DROP TABLE orders; CREATE TABLE orders (order_id int, price numeric(8, 2))")
		execute(t, s.conn, name)
	}
}
