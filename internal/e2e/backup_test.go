package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

func TestManualBacksUpAndRestores(t *testing.T) {
	original, directory := startManualCluster(t)
	conn := original.Connect()
	_, err := conn.Exec(t.Context(), "CREATE TABLE orders AS SELECT generate_series(1, 100) id")
	require.NoError(t, err)
	restored := NewCluster(t, smallClusterArguments...)
	restored.Directory = datadir.Directory(filepath.Join(directory, "new-data"))
	for _, line := range readManualCommands(t, "guides/backups.md", "Back up and restore") {
		if strings.HasSuffix(line, "--incremental") {
			_, err := conn.Exec(t.Context(), "DELETE FROM orders WHERE id > 60")
			require.NoError(t, err)
		}
		if !strings.HasPrefix(line, "spate dev --data-dir new-data") {
			runManualCommand(t, directory, line)
		}
	}
	for cause, arguments := range map[string][]string{
		"already holds a backup":  {"backup", "s3://backups/tickets"},
		"expected at least 5s":    {"backup", "s3://backups/tickets", "--every", "0s"},
		"--keep needs":            {"backup", "s3://backups/other", "--keep", "1h"},
		"already has a cluster":   {"restore", "s3://backups/tickets", "--output-dir", string(restored.Directory)},
		"no snapshot is that old": {"restore", "s3://backups/tickets", "--at", "2001-01-01T00:00:00Z"},
	} {
		_, err := original.TryRun(arguments...)
		require.ErrorContains(t, err, cause)
	}
	original.Stop()
	require.NoError(t, os.RemoveAll(string(original.Directory)))
	restored.Start()
	require.Equal(t, 60, countBranchRows(t, restored, "orders"))
}

func TestContinuousBackupAddsSnapshots(t *testing.T) {
	c := StartCluster(t, smallClusterArguments...)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	store, err := c.Directory.ReadStore()
	require.NoError(t, err)
	store.URL = "s3://backups/continuous"
	client, err := c.Directory.OpenStore(ctx, store)
	require.NoError(t, err)
	outputs := make(chan []byte)
	go func() {
		output, _ := RunCommand(ctx, "backup", store.URL, "--every", "5s", "--data-dir", string(c.Directory)) // The error is that of ctx.
		outputs <- output
	}()
	manifestETags := map[string]bool{}
	WaitUntil(t, time.Minute, "the manifest has changed", func() bool {
		if manifest, err := client.Head(ctx, "manifest"); err == nil {
			manifestETags[manifest.ETag] = true
		}
		return len(manifestETags) > 1
	})
	interrupt()
	require.Contains(t, string(<-outputs), "Stored the snapshot of")
}
