//go:build faults

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/controller/provision"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

const maxUpgradePause = 5 * time.Second

// buildNextVersion returns a binary whose protocol version and stored format version are higher.
func buildNextVersion(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, source := range []string{"../rpc/server.go", "../objstore/layout/layout.go"} {
		path, err := filepath.Abs(source)
		require.NoError(t, err)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		raised := regexp.MustCompile(`(?m)^const (Protocol|Format)Version = \d+`).ReplaceAll(text, []byte("$0 + 1"))
		require.NotEqual(t, text, raised)
		replacements[path] = filepath.Join(directory, filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], raised, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "spate")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "spate/cmd/spate").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func runBuild(t *testing.T, program string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestUpgradeOfDevClusterToAnotherVersion(t *testing.T) {
	next, c := buildNextVersion(t), StartCluster(t, smallClusterFlags...)
	s := loadSale(t, c, "--rate 1000 --duration 60s --partitions 16")
	stopWriters := startWriters(t, c.DSN, 8)
	runBuild(t, next, "upgrade", "prepare", "--data-dir", string(c.Directory))
	WaitUntil(t, time.Minute, "the new nodes run", func() bool { return countStagedProcesses(t, c) > 3 })
	time.Sleep(2 * time.Second)
	c.Run("upgrade", "abandon")
	s.runDuring(func() {
		waitForCommits(t, c, 3000)
		runBuild(t, next, "upgrade", "--data-dir", string(c.Directory))
		waitForCommits(t, c, 5000)
	})
	c.Run(s.getArguments("check")...)
	require.Less(t, stopWriters(), maxUpgradePause)
	require.Zero(t, c.Stop())
	_, err := c.TryRun("dev", "--port", "0", "--admin-port", "0")
	require.ErrorContains(t, err, "upgrade Spate")
}

func TestManualUpgradesAgentsToAnotherVersion(t *testing.T) {
	next := buildNextVersion(t)
	d, _ := newDeployment(t)
	root, addresses := t.TempDir(), pickAddresses(t, 7)
	oldDirectory, newDirectory := datadir.Directory(filepath.Join(root, "spate-data")), datadir.Directory(filepath.Join(root, "spate-data-2"))
	d.Run("init", "--admin-url", "http://"+addresses[1])
	require.NoError(t, os.CopyFS(string(oldDirectory), os.DirFS(string(d.Directory))))
	for _, directory := range []datadir.Directory{oldDirectory, newDirectory} {
		stopInstancesAtCleanup(t, &provision.Local{Directory: directory.Join(dev.InstanceDirectory)})
	}
	for _, arguments := range []string{
		"agent --node-cores 1 --max-nodes 3 --listen " + addresses[2], "controller --witness --provisioner agents --min-nodes 3 --agents " + addresses[2],
		"controller --witness --provisioner agents --min-nodes 3 --agents " + addresses[2], "proxy --listen " + addresses[0] + " --admin-listen " + addresses[1],
	} {
		d.waitUntilReady(d.startServer(oldDirectory, strings.Fields(arguments)...))
	}
	d.waitForNodes(3)
	secrets, err := oldDirectory.ReadSecrets()
	require.NoError(t, err)
	d.DSN = fmt.Sprintf("postgres://spate:%s@%s/spate?sslmode=require", secrets.Password, addresses[0])
	_, err = d.Connect().Exec(t.Context(), "CREATE USER application SUPERUSER PASSWORD 'secret'")
	require.NoError(t, err)
	stopWriters := startWriters(t, "postgres://application:secret@"+addresses[0]+"/spate?sslmode=require", 8)

	replacer := strings.NewReplacer(
		"m1:7101,m2:7101,m3:7101", addresses[3], ":7101", addresses[3], ":7201", addresses[4], ":5433", addresses[0], ":8433", addresses[1], "--advertise m1", "",
		"--node-cores 2", "--node-cores 1 --max-nodes 3", "spate-data-2", string(newDirectory), "prepare", "prepare --new-credentials --data-dir "+string(oldDirectory),
	)
	for _, line := range readManualCommands(t, "guides/upgrades.md", "Separate roles") {
		line, _, _ = strings.Cut(line, "#")
		if arguments := strings.Fields(replacer.Replace(line))[1:]; arguments[0] == "upgrade" {
			runBuild(t, next, arguments...)
		} else {
			startProgram(t, next, arguments...)
		}
	}
	require.Less(t, stopWriters(), maxUpgradePause)
	d.Directory = newDirectory
	d.waitForNodes(3)
	d.Directory = oldDirectory
	WaitUntil(t, time.Minute, "the old processes have exited", func() bool {
		processes, err := d.ListProcesses()
		return err == nil && len(processes) == 0
	})
	output, err := exec.Command(next, "proxy", "--data-dir", string(oldDirectory)).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "which an upgrade has replaced")
}

func TestStagedProxyWithUnusableAdminAddressExits(t *testing.T) {
	d, _ := newDeployment(t)
	staged := filepath.Join(t.TempDir(), "staged")
	d.Run("upgrade", "prepare", "--output-dir", staged)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := RunCommand(ctx, "proxy", "--data-dir", staged, "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:99999")
	require.ErrorContains(t, err, "--admin-listen")
}
