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
	config := CreateDatabase(t)
	config.OnNotice = onNotice
	return ConnectConfig(t, config)
}

// ConnectConfig returns a connection that is closed after the test.
func ConnectConfig(t testing.TB, config *pgconn.Config) *pgconn.PgConn {
	t.Helper()
	ctx := context.Background() // t.Context() ends before the cleanup runs.
	connection, err := pgconn.ConnectConfig(ctx, config.Copy())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(ctx) })
	return connection
}

// CreateDatabase returns the configuration of a database as Connect creates it.
func CreateDatabase(t testing.TB) *pgconn.Config {
	t.Helper()
	if os.Getenv(DSNVariable) == "" {
		t.Skipf("set %s to compare with PostgreSQL 18", DSNVariable)
	}
	config, err := pgconn.ParseConfig(os.Getenv(DSNVariable))
	require.NoError(t, err)
	ctx := context.Background() // t.Context() ends before the cleanup runs.
	administrator, database := ConnectConfig(t, config), "spate_test_"+strings.ToLower(rand.Text())
	require.NoError(t, administrator.Exec(ctx, "CREATE DATABASE "+database+" TEMPLATE template0 LOCALE 'C' LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8' ENCODING 'UTF8'").Close())
	t.Cleanup(func() { require.NoError(t, administrator.Exec(ctx, "DROP DATABASE "+database+" WITH (FORCE)").Close()) })
	config.Database = database
	return config
}
