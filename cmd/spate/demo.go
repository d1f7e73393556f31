package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/base/ctxtime"
	"spate/internal/bench/driver"
	"spate/internal/bench/onsale"
	"spate/internal/bench/pgclient"
	"spate/internal/controller"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

const (
	demoPause = 15 * time.Second
	// demoCooldown lets the load of the loading phase leave the autoscaler's history.
	demoCooldown = 3 * time.Second
	// demoShrinkTimeout bounds the wait for the cluster to return to its minimum.
	demoShrinkTimeout = 30 * time.Second
	// demoRequestCost times the peak rate is the target utilization. A request's measured load is 21 to 31 µs, so the peak needs
	// more nodes than the minimum on a machine of any size. See journal/bugs/operations/demo-does-not-grow.md.
	demoRequestCost = 4 * time.Microsecond
)

// demo runs one on-sale on a temporary cluster.
type demo struct {
	output  io.Writer
	cluster *dev.Cluster
	flags   devFlags
	profile driver.Profile
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, run a concert on-sale, check it and stop",
		Long: `Start a temporary cluster, run a concert on-sale through a PostgreSQL driver, pause one compute node
for 15 s at the peak, and check every recorded request against the database. It takes about two minutes.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), command.OutOrStdout())
		},
	}
}

// newDemo sizes the cluster and the load to the machine. Its nodes aim at a low utilization, so that the
// cluster grows well before the machine is busy.
func newDemo(output io.Writer, directory string, cores int) *demo {
	peakRate := float64(min(max(cores*750, 1000), 24000))
	d := &demo{output: output, profile: driver.Profile{
		BaseRate: 100, PeakRate: peakRate, Lead: 5 * time.Second, Ramp: 20 * time.Second, Hold: 35 * time.Second, Tail: 35 * time.Second,
	}}
	d.flags = devFlags{config: dev.Config{Directory: datadir.Directory(directory)}, latency: defaultStorageLatency}
	d.flags.scaling.policy = controller.Policy{MinNodes: 4, MaxNodes: 16, TargetUtilization: peakRate * demoRequestCost.Seconds(), ScaleInDelay: 10 * time.Second}
	if cores < 16 {
		d.flags.scaling.policy.MinNodes, d.flags.scaling.policy.MaxNodes = 2, 2+cores
	}
	return d
}

func runDemo(ctx context.Context, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "spate-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err == nil || ctx.Err() != nil {
			err = errors.Join(err, os.RemoveAll(directory))
		} else {
			err = fmt.Errorf("%w (the cluster's files are kept in %s)", err, directory)
		}
	}()
	d := newDemo(output, directory, runtime.GOMAXPROCS(0))
	d.printf("Starting 3 storage nodes, 2 controllers, a proxy and %d compute nodes. Storage responds in %v.", d.flags.scaling.policy.MinNodes, &d.flags.latency)
	if d.cluster, err = d.flags.start(ctx); err != nil {
		return err
	}
	return errors.Join(d.runOnSale(ctx), d.cluster.Stop())
}

func (d *demo) printf(format string, arguments ...any) {
	fmt.Fprintf(d.output, format+"\n", arguments...)
}

func (d *demo) runOnSale(ctx context.Context) error {
	endpoints, err := pgclient.ParseEndpoints(d.cluster.DSN)
	if err != nil {
		return err
	}
	config := onsale.NewConfig(endpoints, d.flags.config.Directory.Join("history"))
	config.Driver.Profile, config.Driver.OnProgress, config.Sizes.PartitionCount = d.profile, d.printProgress, 16
	config.Driver.GetClusterStatus = newStatusPoller(d.cluster.Admin.GetStatus)
	// Loading would otherwise grow the cluster before the sale.
	if err := d.cluster.Admin.Controller.Scale(ctx, uint32(d.flags.scaling.policy.MinNodes)); err != nil {
		return err
	}
	dataset, err := onsale.Load(ctx, config)
	if err != nil {
		return fmt.Errorf("load: %w", err)
	}
	ctxtime.Sleep(ctx, demoCooldown)
	if err := d.cluster.Admin.Controller.Scale(ctx, 0); err != nil {
		return err
	}
	d.printf("Loaded %d shows with %d seats. The sale goes from %.0f to %.0f requests/s.\n", dataset.ShowCount(), dataset.CountSeats(), d.profile.BaseRate, d.profile.PeakRate)
	d.printf("%6s %6s %11s %10s %10s %10s", "time", "nodes", "partitions", "offered/s", "done/s", "p99")

	pauseCtx, endPause := context.WithCancel(ctx)
	paused := make(chan error, 1)
	go func() { paused <- d.pauseOwner(pauseCtx, d.profile.Lead+d.profile.Ramp+10*time.Second) }()
	result, err := onsale.Run(ctx, config)
	endPause()
	if err = errors.Join(err, <-paused, ctx.Err()); err != nil {
		return err
	}
	status, err := d.waitForShrink(ctx)
	if err != nil {
		return err
	}
	d.printf("\n%v", result)
	d.printf("The cluster is at %d compute nodes, after %d moves, %d splits and %d merges.\n",
		len(status.ListNodes(admin.RoleCompute, admin.StateServing)), status.Counters["moves"], status.Counters["splits"], status.Counters["merges"])
	report, err := onsale.Check(ctx, config)
	if err != nil {
		return fmt.Errorf("check: %w", err)
	}
	if d.printf("%v", report); !report.Passed() {
		return fmt.Errorf("the history violates %v", report.ViolatedRules())
	}
	return nil
}

func (d *demo) printProgress(progress driver.Progress) {
	if second := int(progress.Elapsed / time.Second); second%2 == 0 && progress.Cluster != nil {
		d.printf("%5ds %6d %11d %10d %10d %10v", second, progress.Cluster.ComputeNodeCount, progress.Cluster.PartitionCount, progress.Offered, progress.Goodput, progress.P99)
	}
}

// pauseOwner stops the busiest compute node after delay, and wakes it when its partitions have long moved.
func (d *demo) pauseOwner(ctx context.Context, delay time.Duration) error {
	if !ctxtime.Sleep(ctx, delay) {
		return nil
	}
	status, err := d.cluster.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	nodes := status.ListNodes(admin.RoleCompute, admin.StateServing)
	if len(nodes) == 0 {
		return errors.New("no compute node is serving")
	}
	owner := slices.MaxFunc(nodes, func(a, b admin.Node) int { return int(a.RequestRate - b.RequestRate) })
	if err := syscall.Kill(owner.PID, syscall.SIGSTOP); err != nil {
		return err
	}
	d.printf("       Paused node %s, the busiest, with SIGSTOP. It owns %d partitions.", owner.ID, owner.PartitionCount)
	ctxtime.Sleep(ctx, demoPause)
	if err := syscall.Kill(owner.PID, syscall.SIGCONT); err != nil || ctx.Err() != nil {
		return err
	}
	if err := dev.WaitUntilFenced(ctx, d.flags.config.Directory, owner); err != nil {
		return err
	}
	d.printf("       Node %s woke after %v. Storage rejected its write, and it exited.", owner.ID, demoPause)
	return nil
}

func (d *demo) waitForShrink(ctx context.Context) (*admin.Status, error) {
	for deadline := time.Now().Add(demoShrinkTimeout); ; ctxtime.Sleep(ctx, time.Second) {
		status, err := d.cluster.Admin.GetStatus(ctx)
		if err != nil || len(status.ListNodes(admin.RoleCompute, admin.StateServing)) <= status.MinNodes || time.Now().After(deadline) {
			return status, err
		}
	}
}
