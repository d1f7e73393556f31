package main

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

func TestStorageRefusesDirectoryOfUpgradeWithoutReplicas(t *testing.T) {
	directory := datadir.Directory(t.TempDir())
	_, err := directory.CreateCredentials()
	require.NoError(t, err)
	expectedPath := directory.Join("storage", "1")
	requireDefaultPath := func() {
		path, err := getDefaultReplicaDirectory(directory, 1)
		require.NoError(t, err)
		require.Equal(t, expectedPath, path)
	}
	requireDefaultPath()

	require.NoError(t, datadir.WriteFile(directory.Join("credentials", "generation"), []byte("second\n")))
	command := newStorageCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"--data-dir", string(directory), "--index", "1", "--peers", "127.0.0.2:0,127.0.0.1:0,127.0.0.3:0", "--listen", "127.0.0.1:0"})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.ErrorContains(t, command.ExecuteContext(ctx), "pass storage/1 of the earlier data directory as --replica-dir")
	require.NoDirExists(t, expectedPath)

	require.NoError(t, os.MkdirAll(expectedPath, 0o700))
	requireDefaultPath()
}
