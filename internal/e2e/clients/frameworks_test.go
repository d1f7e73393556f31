//go:build faults

package clients

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceDatabase returns dsn with the database called name in its path, which is where these tools expect it.
func replaceDatabase(t *testing.T, dsn, name string) string {
	parsed, err := url.Parse(dsn)
	require.NoError(t, err)
	parsed.Path, parsed.RawQuery = name, "sslmode=disable"
	return parsed.String()
}

// runInCopy runs a command in a copy of testdata, which it may modify, and returns its standard output.
func runInCopy(t *testing.T, dsn string, command []string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	if modules := os.Getenv("NODE_PATH"); modules != "" {
		require.NoError(t, os.Symlink(modules, filepath.Join(directory, "node_modules")))
	}
	var diagnostics strings.Builder
	process := exec.CommandContext(t.Context(), command[0], command[1:]...)
	process.Dir, process.Env, process.Stderr = directory, append(os.Environ(), "DATABASE_URL="+dsn), &diagnostics
	output, err := process.Output()
	require.NoError(t, err, "%s%s", output, &diagnostics)
	return string(output)
}

// TestFrameworksMatchPostgres lets each framework migrate, introspect and sell out a show.
func TestFrameworksMatchPostgres(t *testing.T) {
	createPostgresDatabase(t) // skips the test before the cluster starts
	c := startCluster(t)
	for name, framework := range map[string]struct{ probe, command []string }{
		"rails":     {[]string{"ruby", "-e", "require 'active_record'; require 'pg'"}, []string{"ruby", "rails_client.rb"}},
		"sequelize": {[]string{"node", "-e", "require('sequelize')"}, []string{"node", "sequelize_client.js"}},
		"prisma":    {[]string{"node", "-e", "require.resolve('prisma/package.json')"}, []string{"bash", "prisma/run"}},
		"drizzle":   {[]string{"node", "-e", "require('drizzle-kit')"}, []string{"bash", "drizzle/run"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireClient(t, framework.probe...)
			reference := connect(t, createPostgresDatabase(t)).Config()
			expected := runInCopy(t, replaceDatabase(t, reference.ConnString(), reference.Database), framework.command)
			require.Contains(t, expected, "125", "the total of ten orders")
			execute(t, connect(t, c.DSN), "CREATE DATABASE "+name)
			require.Equal(t, expected, runInCopy(t, replaceDatabase(t, c.DSN, name), framework.command))
		})
	}
	t.Run("django test runner", func(t *testing.T) {
		t.Parallel()
		requireClient(t, "python3", "-c", "import psycopg, django")
		output := runProgram(t, c.DSN, "python3", "-m", "django", "test", "shop", "--pythonpath=django_project", "--settings=settings")
		require.Contains(t, output, "Ran 1 test")
		require.Zero(t, queryInteger(t, connect(t, c.DSN), "SELECT count(*) FROM pg_database WHERE datname = 'test_spate'"))
	})
}
