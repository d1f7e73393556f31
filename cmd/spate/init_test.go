package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

func TestInitRefusesTheDirectoryOfAnotherCluster(t *testing.T) {
	directory, expected := datadir.Directory(t.TempDir()), datadir.Store{URL: "s3://bucket/first"}
	require.NoError(t, directory.WriteStore(expected))
	for _, adoptFlag := range []string{"--adopt=false", "--adopt"} {
		command := newInitCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"--data-dir", string(directory), "--store", "s3://bucket/second", "--stand-in", "--store-endpoint", "invalid", adoptFlag})
		require.ErrorContains(t, command.ExecuteContext(t.Context()), "belongs to the cluster in s3://bucket/first")
		recorded, err := directory.ReadStore()
		require.NoError(t, err)
		require.Equal(t, expected, recorded)
	}
}
