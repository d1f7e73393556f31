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
