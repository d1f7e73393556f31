package dev

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

// A restore can be killed when one storage node has started. Here none can start.
func TestEveryReplicaDirectoryExistsBeforeAStorageNodeStarts(t *testing.T) {
	config := Config{Executable: os.DevNull, Directory: datadir.Directory(t.TempDir())}
	require.NoError(t, RunBuiltInStore(config, func(datadir.Store) error { return nil }))
	require.NoError(t, os.MkdirAll(config.Directory.Join(storageDirectory, "0"), 0o700))
	require.NoError(t, checkStoreIsLocal(config.Directory))
}
