package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func TestUnsupportedUsesOfRoutineCursors(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE items (id int)", "INSERT INTO items VALUES (1)")
	const declarations = "DO $$ DECLARE bound CURSOR FOR TABLE items; unbound refcursor; BEGIN "
	for _, statement := range []string{
		declarations + "OPEN unbound FOR TABLE items FOR UPDATE; END $$",
		declarations + "OPEN unbound FOR DELETE FROM items RETURNING id; END $$",
		declarations + "OPEN bound; RAISE NOTICE '%', bound; END $$",
		declarations + "FOR r IN bound LOOP MOVE bound; END LOOP; END $$",
		declarations + "FOR r IN bound LOOP DELETE FROM items WHERE CURRENT OF bound; END LOOP; END $$",
		declarations + "DECLARE copied unbound%TYPE; BEGIN END; END $$",
		"CREATE FUNCTION open_items() RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN END'",
	} {
		result := c.run(statement)
		require.NotNil(t, result.err, statement)
		require.Equal(t, sqlerr.FeatureNotSupported, result.err.Code, statement)
	}
}

// The scan is suspended over many batches, while the body changes the rows ahead of it and rolls some changes back.
func TestCursorLoopOnClusterKeepsItsSnapshot(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE seats (id int PRIMARY KEY, rank int, price int)")
		c.mustRun(t, "CREATE INDEX ON seats (rank)")
		c.mustRun(t, "INSERT INTO seats SELECT n, n, 1 FROM generate_series(1, 1500) n")
		c.mustRun(t, "SELECT spate_split('seats', '700')")
		for _, query := range []string{"TABLE seats", "TABLE seats ORDER BY rank", "SELECT a.* FROM seats a JOIN seats b ON b.rank = a.id AND b.price = 1"} {
			c.mustRun(t, `DO $$ DECLARE c CURSOR FOR `+query+`; total int := 0; BEGIN
				FOR r IN c LOOP
					total := total + r.price;
					CONTINUE WHEN r.id % 10 > 0;
					BEGIN
						UPDATE seats SET price = 5, rank = rank + 700 WHERE id IN (r.id + 1, r.id + 600);
						INSERT INTO seats VALUES (r.id + 2000, r.id + 5, 7);
						PERFORM 1 / (r.id % 30);
					EXCEPTION WHEN division_by_zero THEN END;
				END LOOP;
				ASSERT total = 1500, total;
				DELETE FROM seats WHERE id > 1500;
				UPDATE seats SET price = 1, rank = id;
			END $$`)
		}
	})
}
