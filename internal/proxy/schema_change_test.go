package proxy_test

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestAdditiveSchemaChangeAbortsNoTransaction(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE orders ADD channel text NOT NULL DEFAULT 'web'",
		"CREATE UNIQUE INDEX CONCURRENTLY ON orders (seat)",
		"CREATE ROLE analyst; GRANT USAGE ON SCHEMA public TO analyst; GRANT SELECT ON ALL TABLES IN SCHEMA public TO analyst; GRANT analyst TO app",
		"COMMENT ON TABLE orders IS 'Sold seats'",
	} {
		runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
			administrator, writer, reader, committer := p.connect(t), p.createUser(t, "app"), p.connect(t), p.connect(t)
			execute(t, administrator, "CREATE TABLE orders (id int PRIMARY KEY, seat int); GRANT ALL ON orders TO app; INSERT INTO orders VALUES (1, 1)")
			execute(t, writer, "BEGIN; INSERT INTO orders VALUES (2, 2)")
			execute(t, committer, "BEGIN; INSERT INTO orders VALUES (3, 3)")
			execute(t, reader, "BEGIN; SELECT seat FROM orders WHERE id = 1")
			changed := startStatement(t, administrator, change)
			execute(t, writer, "UPDATE orders SET seat = 20 WHERE id = 2")
			execute(t, writer, "COMMIT")
			execute(t, committer, "COMMIT")
			require.NoError(t, <-changed, change)
			execute(t, reader, "INSERT INTO orders VALUES (4, 4)")
			execute(t, reader, "COMMIT")
			assert.EqualValues(t, 10, queryInteger(t, reader, "SELECT sum(id) FROM orders WHERE seat IN (1, 2, 3, 4, 20)"), change)
		})
	}
}

func TestTransactionFromBeforeAddColumnKeepsItsValue(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		administrator, old := p.connect(t), p.connect(t)
		execute(t, administrator, "CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders VALUES (1)")
		execute(t, old, "BEGIN; INSERT INTO orders VALUES (2)")
		execute(t, administrator, "ALTER TABLE orders ADD cents int DEFAULT 5; UPDATE orders SET cents = 100 WHERE id = 1")
		execute(t, old, "UPDATE orders SET note = 'paid' WHERE id = 1")
		execute(t, old, "COMMIT")
		assert.EqualValues(t, 105, queryInteger(t, old, "SELECT sum(cents) FROM orders"))
	})
}

func TestRestrictiveSchemaChangeAbortsEarlierWriter(t *testing.T) {
	for _, change := range []string{
		"CREATE INDEX ON orders (id)", "ALTER TABLE orders ADD seat int NOT NULL", "ALTER TABLE orders ADD parent int DEFAULT 9 REFERENCES orders",
		"TRUNCATE orders", "REVOKE INSERT ON orders FROM app", "ALTER TABLE orders ADD note text, ADD CHECK (id > 9) NOT VALID",
	} {
		runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
			administrator, writer := p.connect(t), p.createUser(t, "app")
			execute(t, administrator, "CREATE TABLE orders (id int PRIMARY KEY); GRANT ALL ON orders TO app")
			execute(t, writer, "BEGIN; INSERT INTO orders VALUES (2)")
			execute(t, administrator, change)
			execute(t, administrator, "COMMENT ON TABLE orders IS 'A later additive change'")
			requireFailure(t, "40001", writer, "COMMIT")
		})
	}
}

func TestCheckoutsSurviveOnlineIndexBuildAndNewColumn(t *testing.T) {
	runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
		administrator := p.connect(t)
		createSpreadTable(t, p, administrator)
		execute(t, administrator, `CREATE TABLE orders (counter int REFERENCES counters, id int, seat int, PRIMARY KEY (counter, id));
			INSERT INTO orders SELECT n % 100, -n, -n FROM generate_series(1, 5000) n`)
		var isDone atomic.Bool
		var clients errgroup.Group
		for client := range 8 {
			conn := p.connect(t)
			clients.Go(func() (err error) {
				for id := client + 1; err == nil && !isDone.Load(); id += 8 {
					for _, statement := range []string{
						"BEGIN; INSERT INTO orders VALUES (%[1]d %% 100, %[1]d)", "UPDATE orders SET seat = id WHERE (counter, id) = (%[1]d %% 100, %[1]d)", "COMMIT -- %d",
					} {
						_, statementErr := conn.PgConn().Exec(t.Context(), fmt.Sprintf(statement, id)).ReadAll()
						err = cmp.Or(err, statementErr)
					}
				}
				return err
			})
		}
		time.Sleep(200 * time.Millisecond)
		execute(t, administrator, "CREATE UNIQUE INDEX CONCURRENTLY ON orders (seat)")
		execute(t, administrator, "ALTER TABLE orders ADD note text")
		isDone.Store(true)
		require.NoError(t, clients.Wait())
		soldCount := queryInteger(t, administrator, "SELECT count(*) FROM orders WHERE seat + 0 > 0")
		assert.Greater(t, soldCount, int64(20))
		assert.Equal(t, soldCount, queryInteger(t, administrator, "SELECT count(*) FROM orders WHERE seat = ANY (ARRAY(SELECT generate_series(1, 9999)))"))
	})
}

func TestWaitingIndexBuildBlocksNoWriter(t *testing.T) {
	for _, kind := range []string{"INDEX", "UNIQUE INDEX"} {
		runWithProxy(t, 3, func(t *testing.T, p *testProxy) {
			administrator, earlier, holder, writer := p.connect(t), p.connect(t), p.connect(t), p.connect(t)
			execute(t, administrator, "CREATE TABLE orders (id int PRIMARY KEY, seat int); INSERT INTO orders SELECT n, n FROM generate_series(1, 5) n")
			execute(t, earlier, "BEGIN; INSERT INTO orders VALUES (6, 6)")
			built := startStatement(t, administrator, "CREATE "+kind+" CONCURRENTLY ON orders (seat)")
			execute(t, holder, "BEGIN; SELECT FROM orders WHERE id = 3 FOR UPDATE; DELETE FROM orders WHERE id = 4")
			execute(t, earlier, "COMMIT")
			for queryInteger(t, writer, "SELECT count(*) FROM spate_lock_waits") == 0 {
				require.Empty(t, built)
				time.Sleep(10 * time.Millisecond)
			}
			execute(t, writer, "SET lock_timeout = '10s'; UPDATE orders SET seat = 10 WHERE id = 1; INSERT INTO orders VALUES (0, 20)")
			execute(t, holder, "UPDATE orders SET seat = 30 WHERE id = 2; COMMIT")
			require.NoError(t, <-built, kind)
			assert.Equal(t, "{3,5,6,10,20,30}", queryText(t, writer, "SELECT array_agg(seat ORDER BY seat)::text FROM orders WHERE seat IN (1, 2, 3, 4, 5, 6, 10, 20, 30)"))
		})
	}
}
