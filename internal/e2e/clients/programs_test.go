//go:build faults

package clients

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// jdbcDriverPath is where Debian's libpostgresql-jdbc-java installs the driver.
const jdbcDriverPath = "/usr/share/java/postgresql.jar"

// requireClient skips the test if the command fails, or fails it if SPATE_TEST_REQUIRE_CLIENTS is set.
func requireClient(t *testing.T, command ...string) {
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil && os.Getenv("SPATE_TEST_REQUIRE_CLIENTS") == "" {
		t.Skipf("%q failed: %v", command, err)
	}
	require.NoError(t, err, "%q: %s", command, output)
}

// runProgram runs a command in testdata with DATABASE_URL set to dsn, and returns its output.
func runProgram(t *testing.T, dsn string, command ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), command[0], command[1:]...)
	process.Dir, process.Env = "testdata", append(os.Environ(), "DATABASE_URL="+dsn, "PYTHONDONTWRITEBYTECODE=1")
	output, err := process.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// TestPrograms runs the programs in testdata, each in a schema with 30 free seats on three nodes.
func TestPrograms(t *testing.T) {
	c := startCluster(t)
	createSchema := func(t *testing.T) *schema {
		s := c.createSchema(t)
		s.createSeats(t, 30)
		return s
	}

	for _, program := range []struct{ name, interpreter, importFlag, importStatement, path string }{
		{"node-postgres", "node", "-e", "require('pg')", "node_postgres.js"},
		{"psycopg", "python3", "-c", "import psycopg", "psycopg_client.py"},
		{"SQLAlchemy", "python3", "-c", "import psycopg, sqlalchemy", "sqlalchemy_client.py"},
		{"Django", "python3", "-c", "import psycopg, django", "django_project/django_client.py"},
	} {
		t.Run(program.name, func(t *testing.T) {
			requireClient(t, program.interpreter, program.importFlag, program.importStatement)
			runProgram(t, createSchema(t).dsn, program.interpreter, program.path)
		})
	}

	t.Run("JDBC", func(t *testing.T) {
		requireClient(t, "javac", "-version")
		requireClient(t, "test", "-f", jdbcDriverPath)
		s := createSchema(t)
		config, err := pgx.ParseConfig(s.dsn)
		require.NoError(t, err)
		url := fmt.Sprintf("jdbc:postgresql://%s:%d/%s?user=%s&password=%s&currentSchema=%s", config.Host, config.Port, config.Database, config.User, config.Password, s.name)
		runProgram(t, "", "java", "-cp", jdbcDriverPath, "JdbcClient.java", url)
	})

	// Each .out file is the output on PostgreSQL 18, with the names of the schema and the user replaced.
	for _, script := range []string{"psql", "features"} {
		t.Run(script, func(t *testing.T) {
			requireClient(t, "psql", "--version")
			s := createSchema(t)
			expected, err := os.ReadFile("testdata/" + script + ".out")
			require.NoError(t, err)
			output := runProgram(t, "", "psql", "--no-psqlrc", "--no-align", "--file="+script+".sql", s.dsn)
			require.Equal(t, string(expected), strings.NewReplacer(s.name, "SCHEMA", "|spate", "|USER", "/spate", "/USER").Replace(output))
		})
	}

	t.Run("pgbench", func(t *testing.T) {
		requireClient(t, "pgbench", "--version")
		s := c.createSchema(t)
		runProgram(t, "", "pgbench", "--initialize", "--foreign-keys", s.dsn)
		s.splitTable(t, "pgbench_accounts", 33000, 66000)
		s.splitTable(t, "pgbench_tellers", 5)
		const clientCount, transactionCount = 8, 20
		for _, script := range []string{"tpcb-like", "simple-update", "select-only"} {
			for _, protocol := range []string{"simple", "extended", "prepared"} {
				output := runProgram(t, "", "pgbench", "--no-vacuum", "--verbose-errors", "--builtin", script, "--protocol", protocol,
					"--client", strconv.Itoa(clientCount), "--transactions", strconv.Itoa(transactionCount), s.dsn)
				require.Contains(t, output, "number of failed transactions: 0 ", "%s, %s", script, protocol)
			}
			total := queryInteger(t, s.conn, "SELECT sum(delta) FROM pgbench_history")
			require.Equal(t, total, queryInteger(t, s.conn, "SELECT sum(abalance) FROM pgbench_accounts"))
			if script == "tpcb-like" {
				require.Equal(t, total, queryInteger(t, s.conn, "SELECT sum(tbalance) FROM pgbench_tellers"))
				require.Equal(t, total, queryInteger(t, s.conn, "SELECT sum(bbalance) FROM pgbench_branches"))
			}
		}
		require.Equal(t, 6*clientCount*transactionCount, queryInteger(t, s.conn, "SELECT count(*) FROM pgbench_history"))
	})
}
