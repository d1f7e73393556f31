package e2e

import (
	"archive/zip"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

var diskArchivePath = flag.String("write-disks", "", "file that TestWriteDiskArchive or TestWriteHistoryArchive creates, such as testdata/disks/0.3.0.zip")

const (
	archivedBackupURL = "s3://backups/archived"
	// The documents exceed the size of a body that the built-in store keeps in its journal.
	archivedRows = `
		CREATE TABLE orders (id bigserial PRIMARY KEY, total numeric(12, 2), created_at timestamptz);
		CREATE INDEX ON orders (created_at);
		CREATE TABLE documents (id int PRIMARY KEY, body text);
		INSERT INTO orders (total, created_at) SELECT n / 4.0, to_timestamp(n % 50) FROM generate_series(1, 500) n;
		INSERT INTO documents SELECT 1, string_agg(md5(n::text), '' ORDER BY n) FROM generate_series(1, 9000) n`
	archivedSummary = `
		SELECT concat_ws(' ', (SELECT sum(total) FROM orders), (SELECT count(*) FROM orders WHERE created_at = to_timestamp(7)),
			(SELECT body = (SELECT string_agg(md5(n::text), '' ORDER BY n) FROM generate_series(1, 9000) n) FROM documents))`
)

var smallClusterArguments = []string{"--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "1ms-3ms"}

func requireArchivedRows(t *testing.T, c *Cluster) {
	var summary string
	require.NoError(t, c.Connect().QueryRow(t.Context(), archivedSummary).Scan(&summary))
	require.Equal(t, "31312.50 10 t", summary)
}

// TestWriteDiskArchive stores the directories of the built-in store, with a cluster and its backup, after killing every process.
func TestWriteDiskArchive(t *testing.T) {
	if *diskArchivePath == "" {
		t.Skip("-write-disks is not set")
	}
	c := StartCluster(t, smallClusterArguments...)
	_, err := c.Connect().Exec(t.Context(), archivedRows)
	require.NoError(t, err)
	c.Run("backup", archivedBackupURL)
	requireArchivedRows(t, c)
	writeDiskArchive(t, c)
}

func writeDiskArchive(t *testing.T, c *Cluster) {
	c.KillEverything()
	file, err := os.OpenFile(*diskArchivePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(c.Directory.Join("storage"))), archive.Close(), file.Close()))
}

func startArchivedCluster(t *testing.T, path string, arguments ...string) *Cluster {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	c := NewCluster(t, slices.Concat([]string{"--adopt"}, smallClusterArguments, arguments)...) // the archive has no credentials
	require.NoError(t, os.CopyFS(c.Directory.Join("storage"), archive))
	require.NoError(t, c.Directory.WriteStore(datadir.Store{URL: "s3://spate", IsBuiltInStore: true}))
	c.Start()
	return c
}

func TestDisksOfEarlierBuildsOpen(t *testing.T) {
	paths, err := filepath.Glob("testdata/disks/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := startArchivedCluster(t, path)
			requireArchivedRows(t, c)

			restored := StartCluster(t, smallClusterArguments...)
			restored.Run("restore", archivedBackupURL, "--backup-data-dir", string(c.Directory))
			requireArchivedRows(t, restored)
		})
	}
}
