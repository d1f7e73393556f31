package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevAdoptsWithoutRecordedStore(t *testing.T) {
	original := StartCluster(t, smallClusterArguments...)
	_, err := original.Connect().Exec(t.Context(), "CREATE TABLE seats AS SELECT 7 AS id")
	require.NoError(t, err)
	require.Zero(t, original.Stop())

	adopted := NewCluster(t, append([]string{"--adopt"}, smallClusterArguments...)...)
	require.NoError(t, os.CopyFS(adopted.Directory.Join("storage"), os.DirFS(original.Directory.Join("storage"))))
	adopted.Start()
	var id int
	require.NoError(t, adopted.Connect().QueryRow(t.Context(), "TABLE seats").Scan(&id))
	require.Equal(t, 7, id)
}
