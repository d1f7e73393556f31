package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func newClientWithOrders(t *testing.T, statements ...string) *client {
	return newClient(t, sql.Options{StatementMemoryBytes: 384 << 10},
		append([]string{"CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 30000)"}, statements...)...)
}

func TestLargeDeleteEnforcesForeignKeysInRounds(t *testing.T) {
	for action, expectedCode := range map[string]string{
		"NO ACTION": sqlerr.ForeignKeyViolation, "RESTRICT": sqlerr.RestrictViolation, "CASCADE": "", "SET NULL": "",
	} {
		c := newClientWithOrders(t, "CREATE TABLE items (order_id int REFERENCES orders ON DELETE "+action+")",
			"INSERT INTO items VALUES (1), (20000), (30000)",
			"CREATE FUNCTION count_items(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(order_id) FROM items); END$$")
		if expectedCode != "" {
			requireCode(t, expectedCode, c.run("DELETE FROM orders WHERE id BETWEEN 2 AND 29999"), action)
			require.Equal(t, "DELETE 29997", c.run("DELETE FROM orders WHERE id NOT IN (1, 20000, 30000)").tag, action)
			continue
		}
		require.Equal(t, "DELETE 30000", c.run("DELETE FROM orders WHERE count_items(id) = 3").tag, "the statement does not see its actions")
		require.Equal(t, "SELECT 0", c.run("SELECT FROM items WHERE order_id IS NOT NULL").tag, action)
	}
}

func TestLargeCascadeEnforcesForeignKeysInRounds(t *testing.T) {
	c := newClientWithOrders(t, "CREATE TABLE shops (id int PRIMARY KEY)", "INSERT INTO shops VALUES (1)",
		"ALTER TABLE orders ADD shop_id int DEFAULT 1 REFERENCES shops ON DELETE CASCADE",
		"CREATE TABLE items (order_id int REFERENCES orders ON DELETE CASCADE)", "INSERT INTO items VALUES (1), (20000), (30000)",
		"CREATE TABLE clerks (shop_id int REFERENCES shops)", "INSERT INTO clerks VALUES (1)")
	requireCode(t, sqlerr.ForeignKeyViolation, c.run("DELETE FROM shops"), "the check that follows the cascade")
	c.mustRun(t, "DELETE FROM clerks")
	require.Equal(t, "DELETE 1", c.run("DELETE FROM shops").tag)
	require.Equal(t, "SELECT 0", c.run("SELECT FROM orders UNION ALL SELECT FROM items").tag)
}

func TestLargeDeleteFromSelfReferencingTableHasOneRound(t *testing.T) {
	c := newClientWithOrders(t, "ALTER TABLE orders ADD parent_id int REFERENCES orders", "UPDATE orders SET parent_id = 1 WHERE id = 10000")
	require.Equal(t, "DELETE 10000", c.run("DELETE FROM orders WHERE id <= 10000").tag)
}
