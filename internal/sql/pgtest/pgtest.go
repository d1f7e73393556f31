// Package pgtest supports the tests that compare the SQL engine with a reference PostgreSQL server.
package pgtest

import (
	"context"
	"crypto/rand"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// DSNVariable names the environment variable that holds the server's connection string.
const DSNVariable = "SPATE_TEST_POSTGRES_DSN"

// Connect returns a connection to a new database with the builtin locale C.UTF-8, which is dropped after the test.
// It skips the test if DSNVariable is unset. onNotice may be nil.
func Connect(t testing.TB, onNotice pgconn.NoticeHandler) *pgconn.PgConn {
	t.Helper()
	if os.Getenv(DSNVariable) == "" {
		t.Skipf("set %s to compare with PostgreSQL 18", DSNVariable)
	}
	config, err := pgconn.ParseConfig(os.Getenv(DSNVariable))
	require.NoError(t, err)
	ctx := context.Background() // t.Context() ends before the cleanup runs.
	connect := func() *pgconn.PgConn {
		connection, err := pgconn.ConnectConfig(ctx, config.Copy())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close(ctx) })
		return connection
	}
	administrator, database := connect(), "spate_test_"+strings.ToLower(rand.Text())
	require.NoError(t, administrator.Exec(ctx, "CREATE DATABASE "+database+" TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8' ENCODING 'UTF8'").Close())
	t.Cleanup(func() { require.NoError(t, administrator.Exec(ctx, "DROP DATABASE "+database+" WITH (FORCE)").Close()) })
	config.Database, config.OnNotice = database, onNotice
	return connect()
}
