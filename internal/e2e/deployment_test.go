//go:build faults

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"spate/internal/controller/provision"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

const machineCount = 3

// deployment is a cluster whose processes are started one by one, as in docs/guides/deployment.md, on loopback.
type deployment struct {
	// Cluster runs commands on the first machine's data directory.
	*Cluster
	peers, endpoints []string
}

// server is a process with a health check.
type server struct {
	monitorURL string
	kill       func()
}

func pickAddresses(t *testing.T, count int) []string {
	addresses, release, err := dev.ReserveAddresses(count)
	require.NoError(t, err)
	t.Cleanup(release)
	return addresses
}

// startProgram runs a program until the test ends or the result is called. A failed test prints its last output.
func startProgram(t *testing.T, program string, arguments ...string) (kill func()) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr = log, log
	require.NoError(t, command.Start())
	kill = func() { _, _ = command.Process.Kill(), command.Wait() } // both fail on a second call
	t.Cleanup(func() {
		kill()
		if output, _ := os.ReadFile(log.Name()); log.Close() == nil && t.Failed() {
			t.Logf("%s %s:\n%s", filepath.Base(program), arguments[0], output[max(len(output)-2000, 0):])
		}
	})
	return kill
}

func (d *deployment) startServer(directory datadir.Directory, arguments ...string) server {
	address := pickAddresses(d.t, 1)[0]
	return server{"http://" + address, startProgram(d.t, executable, append(arguments, "--data-dir", string(directory), "--monitor-listen", address)...)}
}

func (d *deployment) waitUntilReady(servers ...server) {
	for _, target := range servers {
		WaitUntil(d.t, time.Minute, target.monitorURL+" is ready", func() bool { _, err := d.TryRun("health", target.monitorURL); return err == nil })
	}
}

func (d *deployment) startStorage(index int) server {
	return d.startServer(d.Directory, "storage", "--index", strconv.Itoa(index), "--peers", strings.Join(d.peers, ","),
		"--listen", strings.TrimPrefix(d.endpoints[index], "http://"), "--replica-dir", d.t.TempDir())
}

// newDeployment starts the built-in store and creates a cluster in it.
func newDeployment(t *testing.T) (d *deployment, storage []server) {
	addresses := pickAddresses(t, 2*machineCount)
	d = &deployment{Cluster: NewCluster(t), peers: addresses[machineCount:]}
	d.Run("init")
	for index := range machineCount {
		d.endpoints = append(d.endpoints, "http://"+addresses[index])
		storage = append(storage, d.startStorage(index))
	}
	d.Run("init", "--store", "s3://spate", "--stand-in", "--store-endpoint", strings.Join(d.endpoints, ","))
	return d, storage
}

// startProxy starts a proxy, and directs later commands and connections to it.
func (d *deployment) startProxy(arguments ...string) server {
	addresses := pickAddresses(d.t, 2)
	secrets, err := d.Directory.ReadSecrets()
	require.NoError(d.t, err)
	d.DSN = fmt.Sprintf("postgres://spate:%s@%s/spate?sslmode=require", secrets.Password, addresses[0])
	d.Run("init", "--admin-url", "http://"+addresses[1])
	return d.startServer(d.Directory, append(arguments, "--listen", addresses[0], "--admin-listen", addresses[1])...)
}

func (d *deployment) waitForNodes(count int) (nodes []admin.Node) {
	WaitUntil(d.t, time.Minute, fmt.Sprintf("%d compute nodes serve", count), func() bool {
		status := d.GetStatus()
		nodes = slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.Node) bool { return node.Role != admin.RoleCompute })
		return status.CheckServing(count) == nil && len(nodes) == count
	})
	return nodes
}

func (d *deployment) loadRows() *pgx.Conn {
	conn := d.Connect()
	_, err := conn.Exec(d.t.Context(), "CREATE TABLE guests (id int PRIMARY KEY, name text)")
	require.NoError(d.t, err)
	_, err = conn.PgConn().CopyFrom(d.t.Context(), strings.NewReader("1,Ada\n2,Alan\n3,Grace\n"), "COPY guests FROM STDIN WITH (FORMAT csv)")
	require.NoError(d.t, err)
	_, err = conn.Exec(d.t.Context(), "SELECT spate_split('guests', n::text) FROM generate_series(1, 8) n")
	require.NoError(d.t, err)
	return conn
}

func (d *deployment) requireRows(conn *pgx.Conn) {
	var names string
	WaitUntil(d.t, time.Minute, "the rows can be read", func() bool {
		return conn.QueryRow(d.t.Context(), "SELECT string_agg(name, ',' ORDER BY id) FROM guests").Scan(&names) == nil
	})
	require.Equal(d.t, "Ada,Alan,Grace", names)
}

func stopInstancesAtCleanup(t *testing.T, host *provision.Local) {
	t.Cleanup(func() { require.NoError(t, host.StopAll(context.Background())) })
}

func TestDeploymentWithAgents(t *testing.T) {
	d, storage := newDeployment(t)
	agents := pickAddresses(t, machineCount)
	var servers []server
	for index, address := range agents {
		directory := datadir.Directory(t.TempDir())
		require.NoError(t, os.CopyFS(string(directory), os.DirFS(string(d.Directory))))
		stopInstancesAtCleanup(t, &provision.Local{Directory: directory.Join(dev.InstanceDirectory)})
		servers = append(servers, d.startServer(directory, "agent", "--listen", address, "--node-cores", "1", "--max-nodes", "2"))
		if index > 0 {
			servers = append(servers, d.startServer(directory, "controller", "--provisioner", "agents", "--agents", strings.Join(agents, ","), "--min-nodes", "3", "--max-nodes", "7"))
		}
	}
	servers = append(servers, d.startProxy("proxy"))
	d.waitUntilReady(slices.Concat(storage, servers)...)
	d.waitForNodes(3)
	conn := d.loadRows()
	d.Run("scale", "7")
	d.waitForNodes(6)
	WaitUntil(t, time.Minute, "a decision names the agents' limit", func() bool {
		return slices.ContainsFunc(d.GetStatus().Decisions, func(decision admin.Decision) bool { return strings.Contains(decision.Reason, "maximum") })
	})

	client := d.NewAdminClient()
	for _, target := range slices.Concat(storage, servers) {
		client.URL = target.monitorURL
		require.Regexp(t, `spate_(storage_objects|objstore_requests_total)`, readText(t, client, "/metrics"))
		anonymous := &admin.Client{URL: target.monitorURL, HTTP: client.HTTP}
		require.ErrorContains(t, anonymous.Send(t.Context(), "GET", "/metrics", nil, nil), "token is missing or wrong")
	}

	for index := range storage { // every replica is replaced by one with an empty disk
		storage[index].kill()
		d.waitUntilReady(d.startStorage(index))
	}
	d.Run("scale", "1")
	d.waitForNodes(1)
	d.requireRows(conn)
}
