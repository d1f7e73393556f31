package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
