//go:build faults

package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/ops/admin"
	"spate/internal/ops/dev"
)

// sale is an on-sale whose steps run as separate commands.
type sale struct {
	t         *testing.T
	cluster   *Cluster
	arguments []string
}

// saleResult is the part of the JSON result of a run that the tests read.
type saleResult struct {
	Errors                 map[string]driver.ErrorCount `json:"errors"`
	DroppedConnectionCount *int                         `json:"dropped_connection_count"`
	Cluster                []driver.ClusterStatus       `json:"cluster"`
	All                    struct {
		RequestCount   int `json:"request_count"`
		CompletedCount int `json:"completed_count"`
	} `json:"all"`
	HotShifts []struct {
		StartSeconds float64 `json:"start_s"`
		// These are numbers of milliseconds, or "inf".
		FirstSecondP99 json.RawMessage `json:"first_second_p99_ms"`
		Recovery       json.RawMessage `json:"recovery_ms"`
	} `json:"hot_shifts"`
	WorstClass struct {
		Name string `json:"name"`
		// WorstWindowP99 is a number of milliseconds, or "inf".
		WorstWindowP99 json.RawMessage `json:"worst_window_p99_ms"`
	} `json:"worst_class"`
}

func loadSale(t *testing.T, c *Cluster, flags string) *sale {
	s := &sale{t, c, append(strings.Fields("bench onsale --quiet --json "+flags), "--history", t.TempDir())}
	c.Run(s.getArguments("load")...)
	return s
}

func (s *sale) getArguments(step string) []string {
	return slices.Concat(s.arguments, []string{"--steps", step})
}

// run drives the load while disturb runs. The error of the command is left to the caller, because a run
// with a long outage is void.
func (s *sale) run(disturb func()) (saleResult, error) {
	return s.runWithContext(s.t.Context(), disturb)
}

// runDuring drives the load until disturb returns.
func (s *sale) runDuring(disturb func()) saleResult {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	result, _ := s.runWithContext(ctx, func() { disturb(); cancel() })
	return result
}

func (s *sale) runWithContext(ctx context.Context, disturb func()) (saleResult, error) {
	var output []byte
	var runErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		output, runErr = RunCommand(ctx, append(s.getArguments("run"), "--data-dir", string(s.cluster.Directory))...)
	}()
	disturb()
	<-done
	var document struct{ Run saleResult }
	require.NoError(s.t, json.Unmarshal(output, &document), runErr)
	require.Positive(s.t, document.Run.All.CompletedCount, runErr)
	require.NotNil(s.t, document.Run.DroppedConnectionCount)
	return document.Run, runErr
}

// check reconciles the history with the database after all compute nodes have been killed.
func (s *sale) check() {
	s.cluster.Signal(syscall.SIGKILL, s.cluster.ListServing(admin.RoleCompute)...)
	s.cluster.Stop()
	s.cluster.Start()
	s.cluster.Run(s.getArguments("check")...)
}

func TestOnSaleInEachStyleAndMix(t *testing.T) {
	c := StartCluster(t)
	for _, flags := range []string{"--style functions", "--style interactive", "--style functions --mix realistic", "--style interactive --mix realistic"} {
		t.Run(flags, func(t *testing.T) {
			s := loadSale(t, c, flags+" --rate 1000 --duration 8s --partitions 16")
			_, err := s.run(func() {})
			require.NoError(t, err)
			s.check()
		})
	}
}

func TestPausedOwnerIsFenced(t *testing.T) {
	c := StartCluster(t)
	s := loadSale(t, c, "--rate 2000 --duration 28s --partitions 32")
	result, _ := s.run(func() {
		time.Sleep(7 * time.Second)
		owner := slices.MaxFunc(c.ListServing(admin.RoleCompute), func(a, b admin.Node) int { return int(a.RequestRate - b.RequestRate) })
		require.Positive(t, owner.PartitionCount)
		c.Signal(syscall.SIGSTOP, owner)
		time.Sleep(15 * time.Second)
		partitions := listPartitions(t, c)
		c.Signal(syscall.SIGCONT, owner)
		require.False(t, slices.ContainsFunc(partitions, func(p admin.Partition) bool { return p.Owner == owner.ID }))
		require.NoError(t, dev.WaitUntilFenced(t.Context(), c.Directory, owner))
	})
	require.Zero(t, *result.DroppedConnectionCount)
	s.check()
}

func TestKillsLoseNoAcknowledgedCommit(t *testing.T) {
	for name, kill := range map[string]func(*Cluster){
		"all compute nodes":   func(c *Cluster) { c.Signal(syscall.SIGKILL, c.ListServing(admin.RoleCompute)...) },
		"one storage replica": func(c *Cluster) { c.Signal(syscall.SIGKILL, c.ListServing(admin.RoleStorage)[0]) },
		"active controller": func(c *Cluster) {
			c.Signal(syscall.SIGKILL, c.GetStatus().ListNodes(admin.RoleController, "active")...)
		},
		"every process": (*Cluster).KillEverything,
	} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t)
			s := loadSale(t, c, "--rate 2000 --duration 12s --partitions 32 --timeout 5s")
			_, _ = s.run(func() {
				time.Sleep(6 * time.Second)
				kill(c)
			})
			c.Stop()
			c.Start()
			s.check()
		})
	}
}

func TestAutoscalerGrowsAndShrinks(t *testing.T) {
	c := StartCluster(t, "--max-nodes", "16", "--node-cores", "1", "--target-utilization", "0.05", "--scale-in-delay", "8s")
	s := loadSale(t, c, "--profile spike --base-rate 300 --rate 24000 --lead 3s --ramp 15s --duration 20s --tail 45s --partitions 8")
	result, err := s.run(func() {})
	require.NoError(t, err)
	require.Zero(t, *result.DroppedConnectionCount)
	require.Equal(t, result.All.RequestCount, result.All.CompletedCount)
	first, last := result.Cluster[0], result.Cluster[len(result.Cluster)-1]
	peak := slices.MaxFunc(result.Cluster, func(a, b driver.ClusterStatus) int { return a.ComputeNodeCount - b.ComputeNodeCount })
	require.GreaterOrEqual(t, peak.ComputeNodeCount, 12)
	require.Equal(t, 4, last.ComputeNodeCount)
	require.Greater(t, last.Counters["splits"], first.Counters["splits"])
	require.Greater(t, last.Counters["merges"], first.Counters["merges"])
	s.check()
}

func TestClusterRunsOnMinIO(t *testing.T) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not in PATH")
	}
	addresses := pickAddresses(t, 1)
	const user, password = "spate-test", "spate-test-password"
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", addresses[0], t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "PATH=" + os.Getenv("PATH"), "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
		"MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password,
	}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	c := NewCluster(t, "--store", "s3://spate/test", "--store-endpoint", "http://"+addresses[0])
	c.Environment = []string{"AWS_ACCESS_KEY_ID=" + user, "AWS_SECRET_ACCESS_KEY=" + password, "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true"}
	c.Start()
	require.Empty(t, c.ListServing(admin.RoleStorage))
	s := loadSale(t, c, "--rate 1000 --duration 8s --partitions 16")
	_, err := s.run(func() {})
	require.NoError(t, err)
	s.check()
}

func TestDemo(t *testing.T) {
	output, err := RunCommand(t.Context(), "demo")
	require.NoError(t, err)
	require.Contains(t, string(output), "Storage rejected its write")
}
