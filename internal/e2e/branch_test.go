package e2e

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"spate/internal/history/branch"
	"spate/internal/ops/datadir"
)

func countBranchRows(t *testing.T, c *Cluster, table string) (count int) {
	require.NoError(t, c.Connect().QueryRow(t.Context(), "SELECT count(*) FROM "+table).Scan(&count))
	return count
}

// runManualSection runs the commands of a section of docs/guides/branches.md in directory. It replaces `spate dev` by a cluster on free ports,
// and calls beforeDeletion with that cluster before it stops it for `spate branch delete`.
func runManualSection(t *testing.T, directory, heading string, replacer *strings.Replacer, beforeDeletion func(*Cluster)) {
	lines := readManualCommands(t, "guides/branches.md", heading)
	require.Contains(t, strings.Join(lines, "\n"), "spate branch delete")
	created := NewCluster(t, smallClusterArguments...)
	for _, line := range lines {
		line = replacer.Replace(line)
		if arguments, isDev := strings.CutPrefix(line, "spate dev --data-dir "); isDev {
			created.Directory = datadir.Directory(filepath.Join(directory, strings.Fields(arguments)[0]))
			created.Start()
			continue
		} else if strings.HasPrefix(line, "spate branch delete") {
			beforeDeletion(created)
			require.Zero(t, created.Stop())
		}
		runManualCommand(t, directory, line)
	}
}

func TestManualUndoesDelete(t *testing.T) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip("needs psql")
	}
	parent, directory := startManualCluster(t)
	conn := parent.Connect()
	_, err := conn.Exec(t.Context(), "CREATE TABLE orders (id serial PRIMARY KEY, show_id int); INSERT INTO orders (show_id) SELECT i % 10 FROM generate_series(1, 100) i")
	require.NoError(t, err)
	instant := time.Now().Format(time.RFC3339Nano)
	_, err = conn.Exec(t.Context(), "DELETE FROM orders WHERE show_id = 7; INSERT INTO orders (show_id) VALUES (1)")
	require.NoError(t, err)
	runManualSection(t, directory, "Undo a DELETE", strings.NewReplacer("2027-03-01T09:59:30Z", instant), func(created *Cluster) {
		require.Equal(t, 100, countBranchRows(t, created, "orders"))
	})
	require.Equal(t, 101, countBranchRows(t, parent, "orders"))
}

func TestManualRehearsesSale(t *testing.T) {
	parent, directory := startManualCluster(t)
	runManualSection(t, directory, "Rehearse a sale", strings.NewReplacer("--rate 3000", "--rate 50 --duration 3s"), func(created *Cluster) {
		require.Positive(t, countBranchRows(t, created, "holds"))
	})
	_, err := parent.Connect().Exec(t.Context(), "SELECT FROM holds")
	require.ErrorContains(t, err, `relation "holds" does not exist`)
}

func TestBranchCommands(t *testing.T) {
	parent, created := StartCluster(t, smallClusterArguments...), NewCluster(t, smallClusterArguments...)
	_, err := parent.Connect().Exec(t.Context(), "CREATE TABLE seats AS SELECT generate_series(1, 10) id")
	require.NoError(t, err)
	parent.Run("branch", "create", "copy", "--output-dir", string(created.Directory))
	unused := filepath.Join(t.TempDir(), "unused")
	for cause, arguments := range map[string][]string{
		"already exists":          {"create", "copy", "--output-dir", unused},
		"is invalid":              {"create", "../copy", "--output-dir", unused},
		"outside the history":     {"create", "old", "--output-dir", unused, "--at", "1960-01-01T00:00:00Z"},
		"is in the future":        {"create", "new", "--output-dir", unused, "--at", "9999-01-01T00:00:00Z"},
		"expected an RFC 3339":    {"create", "new", "--output-dir", unused, "--at", "yesterday"},
		"must be an empty or a":   {"create", "new", "--output-dir", string(parent.Directory)},
		"as --output-dir":         {"create", "new"},
		"see `spate branch list`": {"delete", "new"},
	} {
		_, err := parent.TryRun(append([]string{"branch"}, arguments...)...)
		require.ErrorContains(t, err, cause)
		require.NoDirExists(t, unused)
	}
	var descriptions []branch.Description
	require.NoError(t, json.Unmarshal(parent.Run("branch", "list", "--json"), &descriptions))
	require.Len(t, descriptions, 1)
	require.Equal(t, "ready", descriptions[0].State)

	parent.Stop()
	parent.Start()
	created.Start()
	require.Equal(t, 10, countBranchRows(t, created, "seats"))
	config := created.Connect().Config()
	config.Password = parent.Connect().Config().Password
	_, err = pgx.ConnectConfig(t.Context(), config)
	require.ErrorContains(t, err, "28P01")
	WaitUntil(t, time.Minute, "the status has the history", func() bool {
		status := parent.GetStatus().History
		return status.SizeBytes > 0 && status.BranchCount == 1 && status.PeriodSeconds == 24*3600
	})

	created.Stop()
	parent.Run("branch", "delete", "copy")
	_, err = created.TryRun("dev", "--port", "0", "--admin-port", "0")
	require.ErrorContains(t, err, "was deleted")
	require.Equal(t, 10, countBranchRows(t, parent, "seats"))
}
