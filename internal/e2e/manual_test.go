package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

// readManualCommands returns the indented lines in a section of a page in docs.
func readManualCommands(t *testing.T, pageName, heading string) (lines []string) {
	page, err := os.ReadFile("../../docs/" + pageName)
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(strings.ReplaceAll(section, "|\n", "|"), "\n## ")
	for _, match := range regexp.MustCompile(`(?m)^    (\S.*)$`).FindAllStringSubmatch(section, -1) {
		lines = append(lines, match[1])
	}
	require.NotEmpty(t, lines)
	return lines
}

func runManualCommand(t *testing.T, directory, line string) string {
	command := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c", `spate() { "$0" "$@"; }; `+line, executable)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", line, output)
	return string(output)
}

func startManualCluster(t *testing.T, arguments ...string) (parent *Cluster, directory string) {
	parent = NewCluster(t, slices.Concat(smallClusterArguments, arguments)...)
	directory, parent.Directory = string(parent.Directory), datadir.Directory(parent.Directory.Join("spate-data"))
	parent.Start()
	return parent, directory
}

// runManualPage runs the sh and sql blocks of a page in docs against the cluster in directory/spate-data, and returns their output.
// It replaces the `spate dev` of a branch by a cluster on free ports, which it stops for `spate branch delete`.
func runManualPage(t *testing.T, directory, pageName string, replacer *strings.Replacer) (output string) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip("needs psql")
	}
	page, err := os.ReadFile("../../docs/" + pageName)
	require.NoError(t, err)
	var script string
	runScript := func() {
		output += runManualCommand(t, directory, "set -e; export PGSERVICEFILE=spate-data/pg_service.conf\n"+script)
		script = ""
	}
	branch := NewCluster(t, smallClusterArguments...)
	for _, match := range regexp.MustCompile("(?ms)^```(sh|sql)\n(.*?)^```").FindAllStringSubmatch(replacer.Replace(string(page)), -1) {
		language, block := match[1], match[2]
		switch arguments, isBranch := strings.CutPrefix(block, "spate dev --data-dir "); {
		case language == "sql":
			script += "psql service=spate <<'END_OF_BLOCK'\n" + block + "END_OF_BLOCK\n"
		case isBranch:
			runScript()
			branch.Directory = datadir.Directory(filepath.Join(directory, strings.Fields(arguments)[0]))
			branch.Start()
		case strings.HasPrefix(block, "spate branch delete"):
			runScript()
			require.Zero(t, branch.Stop())
			script = block
		case !strings.HasPrefix(block, "spate dev"):
			script += block
		}
	}
	runScript()
	return output
}

func TestManualTutorial(t *testing.T) {
	if _, err := exec.LookPath("pgbench"); err != nil {
		t.Skip("needs pgbench")
	}
	c, directory := startManualCluster(t, "--min-nodes", "2", "--max-nodes", "2")
	output := runManualPage(t, directory, "tutorial.md", strings.NewReplacer("-c 100 -T 60", "-c 4 -T 3", "sleep 15", "sleep 1"))
	require.Equal(t, 1, strings.Count(output, "ERROR:"), output)
	for _, expected := range []string{`table "shows", key (id)=(7), column "available"`, "number of failed transactions: 0 ", " 2000000\n"} {
		require.Contains(t, output, expected)
	}
	var seatCount int
	require.NoError(t, c.Connect().QueryRow(t.Context(), "SELECT available + (SELECT sum(seat_count) FROM holds WHERE show_id = 7) FROM shows WHERE id = 7").Scan(&seatCount))
	require.Equal(t, 20000, seatCount)
}

func TestManualSaleNight(t *testing.T) {
	c, directory := startManualCluster(t)
	_, err := c.Connect().Exec(t.Context(), "CREATE TABLE shows (id int PRIMARY KEY); INSERT INTO shows VALUES (7)")
	require.NoError(t, err)
	output := runManualPage(t, directory, "guides/sale-night.md", strings.NewReplacer("--min 60", "--min 1", `"2027-03-05 19:50"`, "10m", `"2027-03-05 22:00"`, "1h"))
	require.NotContains(t, output, "ERROR:")
	require.Contains(t, output, "\nok\n")
}
