package proxy_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSerializationFailureNamesTheConflict(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		reader, writer := p.connect(t), p.connect(t)
		execute(t, writer, "CREATE TABLE event (id int PRIMARY KEY, title text, available int); INSERT INTO event VALUES (7, 'a', 10)")
		execute(t, reader, "BEGIN; SELECT * FROM event WHERE id = 7")
		execute(t, writer, "UPDATE event SET available = 9")
		_, err := reader.Exec(t.Context(), "UPDATE event SET available = 8; COMMIT")
		requireCode(t, "40001", err)
		failure, _ := errors.AsType[*pgconn.PgError](err)
		require.Contains(t, failure.Detail, `table "event", key (id)=(7), column "available"`)
		assert.Equal(t, []string{"public", "event", "available"}, []string{failure.SchemaName, failure.TableName, failure.ColumnName})
	})
}

func TestSerializationFailureHidesKeyUnderRowSecurity(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		writer, reader := p.connect(t), p.createUser(t, "app")
		execute(t, writer, `CREATE TABLE event (id int PRIMARY KEY, available int); INSERT INTO event VALUES (7, 10);
			GRANT SELECT ON event TO app; ALTER TABLE event ENABLE ROW LEVEL SECURITY;
			CREATE FUNCTION count_seats() RETURNS int SECURITY DEFINER RETURN (SELECT available FROM event WHERE id = 7);
			CREATE PROCEDURE sell_seat() SECURITY DEFINER BEGIN ATOMIC UPDATE event SET available = 8; END`)
		execute(t, reader, "BEGIN; SELECT count_seats()")
		execute(t, writer, "UPDATE event SET available = 9")
		_, err := reader.Exec(t.Context(), "CALL sell_seat(); COMMIT")
		requireCode(t, "40001", err)
		failure, _ := errors.AsType[*pgconn.PgError](err)
		assert.Contains(t, failure.Detail, `table "event", column "available"`)
	})
}
