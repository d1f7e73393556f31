// Package e2e tests the spate binary on clusters of real processes. The long tests need the build tag faults.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

// executable is set by RunTests.
var executable string

// RunTests runs the tests of a package on the binary that SPATE_TEST_BINARY names, or else builds one.
func RunTests(m *testing.M) int {
	if executable = os.Getenv("SPATE_TEST_BINARY"); executable != "" {
		return m.Run()
	}
	directory, err := os.MkdirTemp("", "spate-e2e-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "spate")
	if output, err := exec.Command("go", "build", "-o", executable, "spate/cmd/spate").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build spate: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// Cluster is a `spate dev` that a test runs.
type Cluster struct {
	Directory datadir.Directory
	DSN       string
	// Environment is added to that of `spate dev`.
	Environment []string

	t         *testing.T
	arguments []string
	process   *exec.Cmd
	output    bytes.Buffer
	exited    chan struct{}
}

// NewCluster prepares a cluster with the given flags of `spate dev`. It stops with the test.
func NewCluster(t *testing.T, arguments ...string) *Cluster {
	c := &Cluster{Directory: datadir.Directory(t.TempDir()), t: t, arguments: arguments}
	t.Cleanup(func() {
		if c.Stop(); t.Failed() {
			c.printLogs()
		}
	})
	return c
}

// StartCluster is NewCluster and Start.
func StartCluster(t *testing.T, arguments ...string) *Cluster {
	c := NewCluster(t, arguments...)
	c.Start()
	return c
}

// Start runs `spate dev` and waits until it accepts queries.
func (c *Cluster) Start() {
	dsnPath := c.Directory.Join(datadir.DSNFile)
	require.NoError(c.t, os.RemoveAll(dsnPath))
	process := exec.Command(executable, slices.Concat([]string{"dev", "--data-dir", string(c.Directory), "--port", "0", "--admin-port", "0"}, c.arguments)...)
	process.Env, process.Stdout, process.Stderr = append(os.Environ(), c.Environment...), &c.output, &c.output
	require.NoError(c.t, process.Start())
	exited := make(chan struct{})
	c.process, c.exited = process, exited
	go func() {
		_ = process.Wait() // the tests that care read ProcessState
		close(exited)
	}()
	WaitUntil(c.t, 3*time.Minute, "the cluster accepts queries", func() bool {
		select {
		case <-exited:
			c.t.Fatalf("spate dev exited: %s", &c.output)
		default:
		}
		dsn, err := os.ReadFile(dsnPath)
		c.DSN = strings.TrimSpace(string(dsn))
		return err == nil
	})
}

// Stop ends `spate dev` with SIGTERM, and returns its exit code.
func (c *Cluster) Stop() int {
	if c.process == nil {
		return 0
	}
	_ = c.process.Process.Signal(syscall.SIGTERM) // it may have exited
	<-c.exited
	return c.process.ProcessState.ExitCode()
}

// KillEverything sends SIGKILL to `spate dev` and every node.
func (c *Cluster) KillEverything() {
	nodes := c.GetStatus().Nodes
	require.NoError(c.t, c.process.Process.Signal(syscall.SIGSTOP)) // so that it restarts nothing
	c.Signal(syscall.SIGKILL, nodes...)
	require.NoError(c.t, c.process.Process.Kill())
	<-c.exited
}

// Signal sends signal to the processes of nodes.
func (c *Cluster) Signal(signal syscall.Signal, nodes ...admin.Node) {
	var pids []int
	for _, node := range nodes {
		require.Greater(c.t, node.PID, 1, "node %s has no process", node.ID)
		pids = append(pids, node.PID)
	}
	require.NoError(c.t, c.signalPIDs(signal, pids...))
}

// TryRun runs a spate command on the cluster's directory and returns its standard output.
func (c *Cluster) TryRun(arguments ...string) ([]byte, error) {
	return RunCommand(c.t.Context(), append(arguments, "--data-dir", string(c.Directory))...)
}

// Run is TryRun for a command that must succeed.
func (c *Cluster) Run(arguments ...string) []byte {
	c.t.Helper()
	output, err := c.TryRun(arguments...)
	require.NoError(c.t, err)
	return output
}

// RunCommand runs spate and returns its standard output. An error includes all its output. If ctx ends, the
// command gets SIGINT.
func RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stderr, command.WaitDelay = &stderr, time.Minute
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("spate %s: %w\n%s%s", strings.Join(arguments, " "), err, &stderr, output[:min(len(output), 8000)])
	}
	return output, err
}

// GetStatus returns the result of `spate status --json`.
func (c *Cluster) GetStatus() *admin.Status {
	status := &admin.Status{}
	require.NoError(c.t, json.Unmarshal(c.Run("status", "--json"), status))
	return status
}

// NewAdminClient returns a client of the admin API. It is valid until the cluster stops.
func (c *Cluster) NewAdminClient() *admin.Client {
	secrets, err := c.Directory.ReadSecrets()
	require.NoError(c.t, err)
	url, err := os.ReadFile(c.Directory.Join(datadir.AdminURLFile))
	require.NoError(c.t, err)
	return &admin.Client{URL: strings.TrimSpace(string(url)), Token: secrets.AdminToken, HTTP: http.DefaultClient}
}

// ListServing returns the serving nodes of a role.
func (c *Cluster) ListServing(role string) []admin.Node {
	return c.GetStatus().ListNodes(role, admin.StateServing)
}

// Connect returns a connection that closes with the test.
func (c *Cluster) Connect() *pgx.Conn {
	conn, err := pgx.Connect(c.t.Context(), c.DSN)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (c *Cluster) printLogs() {
	const tailBytes = 3000
	c.t.Logf("spate dev:\n%s", &c.output)
	paths, _ := filepath.Glob(c.Directory.Join("logs", "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		c.t.Logf("%s:\n%s", filepath.Base(path), log[max(len(log)-tailBytes, 0):])
	}
}

// WaitUntil polls condition, and fails the test after timeout.
func WaitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no sign within %v that %s", timeout, description)
	}
}
