package main

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestDevIgnoresLibpqVariables(t *testing.T) {
	t.Setenv("PGSERVICE", "absent")
	command := newDevCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs([]string{"--data-dir", t.TempDir(), "--port", "0", "--admin-port", "0", "--store", "invalid"})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "must have the form s3://")

	_, err := pgconn.ParseConfig("postgres://spate@127.0.0.1/spate")
	require.NoError(t, err)
}
