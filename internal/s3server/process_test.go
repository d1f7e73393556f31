//go:build faults

package s3server_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/s3server"
	"spate/internal/s3server/s3servertest"
)

const (
	nodeConfigVariable  = "SPATE_TEST_STORAGE_NODE"
	credentialsVariable = "SPATE_TEST_STORAGE_CREDENTIALS"
)

var nodeCores = flag.Int("node-cores", 2, "GOMAXPROCS of each storage process")

// TestMain makes the test binary a storage node when processCluster starts it.
func TestMain(m *testing.M) {
	encoded := os.Getenv(nodeConfigVariable)
	if encoded == "" {
		m.Run()
		return
	}
	if err := runNodeProcess(encoded); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runNodeProcess writes a CPU profile to $SPATE_TEST_PROFILE.INDEX if that variable is set.
func runNodeProcess(encodedConfig string) error {
	var config s3server.Config
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	serverTLS, err := datadir.Directory(os.Getenv(credentialsVariable)).ReadServerTLS()
	if err != nil {
		return err
	}
	config.S3TLS = serverTLS
	config.S3TLS.DynamicRecordSizingDisabled = true
	if os.Getenv("SPATE_TEST_LOG") == "" {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if prefix := os.Getenv("SPATE_TEST_PROFILE"); prefix != "" {
		file, err := os.Create(prefix + "." + strconv.Itoa(config.NodeIndex))
		if err == nil {
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // It ends when the test process does.
		cancel()
	}()
	return s3server.Run(ctx, config)
}

// processCluster is three storage processes with real disks, which serve HTTPS.
type processCluster struct {
	t           testing.TB
	credentials datadir.Directory
	configs     []s3server.Config
	processes   []*exec.Cmd
}

func startProcessCluster(t testing.TB, minLatency, maxLatency time.Duration) *processCluster {
	const nodeCount = 3
	var addresses []string
	var listeners []net.Listener
	for range 2 * nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses, listeners = append(addresses, listener.Addr().String()), append(listeners, listener)
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	c := &processCluster{t: t, processes: make([]*exec.Cmd, nodeCount), credentials: datadir.Directory(t.TempDir())}
	_, err := c.credentials.CreateCredentials()
	require.NoError(t, err)
	for index := range nodeCount {
		c.configs = append(c.configs, s3server.Config{
			NodeIndex: index, PeerAddresses: addresses[:nodeCount], S3Address: addresses[nodeCount+index],
			DataDirectory: t.TempDir(), MinLatency: minLatency, MaxLatency: maxLatency,
			AccessKeyID: s3servertest.AccessKeyID, SecretAccessKey: s3servertest.SecretAccessKey,
		})
		c.startNode(index)
		t.Cleanup(func() { c.stopNode(index, syscall.SIGTERM) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for index := range nodeCount {
		require.NoError(t, c.openClient(index).CreateBucket(ctx))
	}
	return c
}

func (c *processCluster) startNode(index int) {
	if c.processes[index] != nil {
		return
	}
	encoded, err := json.Marshal(c.configs[index]) //nolint:staticcheck // The fields that JSON cannot encode are nil.
	require.NoError(c.t, err)
	process := exec.Command(os.Args[0])
	process.Env = append(os.Environ(), nodeConfigVariable+"="+string(encoded), credentialsVariable+"="+string(c.credentials),
		"GOMAXPROCS="+strconv.Itoa(*nodeCores))
	process.Stderr = os.Stderr
	_, err = process.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, process.Start())
	c.processes[index] = process
}

func (c *processCluster) signalNode(index int, signal syscall.Signal) {
	if c.processes[index] != nil {
		require.NoError(c.t, c.processes[index].Process.Signal(signal))
	}
}

func (c *processCluster) stopNode(index int, signal syscall.Signal) {
	if c.processes[index] != nil {
		c.signalNode(index, syscall.SIGCONT)
		c.signalNode(index, signal)
		_ = c.processes[index].Wait()
		c.processes[index] = nil
	}
}

func (c *processCluster) openClient(nodeIndexes ...int) *objstore.S3 {
	config := objstore.Config{URL: "s3://bucket", AccessKeyID: s3servertest.AccessKeyID, SecretAccessKey: s3servertest.SecretAccessKey}
	for _, index := range nodeIndexes {
		config.Endpoints = append(config.Endpoints, "https://"+c.configs[index].S3Address)
	}
	clientTLS, err := c.credentials.ReadClientTLS()
	require.NoError(c.t, err)
	config.RootCAs, config.ServerName = clientTLS.RootCAs, clientTLS.ServerName
	client, err := objstore.Open(context.Background(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// getCPUTime reads the user and system time of a process from Linux's /proc.
func getCPUTime(t testing.TB, pid int) time.Duration {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		t.Skip("measuring CPU time needs /proc")
	}
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	userTicks, _ := strconv.Atoi(fields[11])
	systemTicks, _ := strconv.Atoi(fields[12])
	return time.Duration(userTicks+systemTicks) * 10 * time.Millisecond
}

func (c *processCluster) getCPUTime() (total time.Duration) {
	for _, process := range c.processes {
		total += getCPUTime(c.t, process.Process.Pid)
	}
	return total
}
