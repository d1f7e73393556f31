package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/pbnjay/memory"
	"github.com/spf13/cobra"

	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

// devFlags describes a cluster on this machine.
type devFlags struct {
	config  dev.Config
	scaling scalingFlags
	store   storeFlags
	latency latencyRange
}

// start sizes whatever was left open to the machine, and starts the cluster.
func (f *devFlags) start(ctx context.Context) (_ *dev.Cluster, err error) {
	const minDevMemoryLimit, coresPerLargerNode = 256 << 20, 64
	policy, capacity, cores := &f.scaling.policy, &f.scaling.capacity, runtime.GOMAXPROCS(0)
	capacity.cores = cmp.Or(capacity.cores, min(1+cores/coresPerLargerNode, 2))
	// The proxy, storage and the clients need a share of the cores too.
	policy.MaxNodes = cmp.Or(policy.MaxNodes, max(2*policy.MinNodes, cores*3/4/capacity.cores))
	share := byteSize(memory.TotalMemory() / 2 / uint64(max(policy.MaxNodes, 1)))
	capacity.memoryLimit = cmp.Or(capacity.memoryLimit, min(max(share, minDevMemoryLimit), defaultMemoryLimit))
	if err := capacity.resolve(); err != nil {
		return nil, err
	}
	if _, err := policy.Resolve(); err != nil {
		return nil, err
	}
	config := f.config
	if config.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	config.Store, config.NodeCount, config.NodeStartDelay = f.store.Store, policy.MinNodes, f.scaling.startDelay
	config.ControllerArguments = slices.Concat(f.scaling.getArguments(), []string{"--provisioner", "local"}, config.ControllerArguments)
	config.StorageArguments = append(config.StorageArguments, "--latency", f.latency.String())
	unsetLibpqVariables()
	return dev.Start(ctx, config)
}

func newDevCommand() *cobra.Command {
	f := &devFlags{latency: defaultStorageLatency}
	var period historyPeriod
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine in the foreground: three storage nodes, two controllers, a proxy
and the compute nodes, each as a process. SIGINT or SIGTERM stops everything. Started again on the same
directory, it has the same data and credentials.`,
		Example: "  spate dev\n  PGSERVICEFILE=spate-data/pg_service.conf psql service=spate",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			f.config.ControllerArguments = slices.Insert(f.config.ControllerArguments, 0, "--history="+period.String())
			cluster, err := f.start(command.Context())
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Spate accepts queries. Connect with:\n  PGSERVICEFILE=%q psql service=spate\nThe dashboard is at %s; for its password, run:\n  spate dashboard --data-dir %s\n",
				f.config.Directory.Join(datadir.ServiceFile), cluster.AdminURL, f.config.Directory)
			<-command.Context().Done()
			return cluster.Stop()
		},
	}
	registerDataDirectory(command, &f.config.Directory)
	flags := command.Flags()
	flags.IntVar(&f.config.Port, "port", 5433, "PostgreSQL port on loopback; 0 picks a free one")
	flags.IntVar(&f.config.AdminPort, "admin-port", 8433, "HTTP port on loopback; 0 picks a free one")
	flags.BoolVar(&f.config.IsAdopting, "adopt", false, "first give the stored cluster a new identity, as 'spate init --adopt' does")
	registerStoreMoved(command, &f.config.IsStoreMoved)
	flags.StringSliceVar(&f.config.Zones, "zone", nil, "zones to imitate, such as a,b,c; the processes of each role are spread over them")
	flags.Var(&f.latency, "storage-latency", "delay added to every storage request; 0 for none")
	flags.StringArrayVar(&f.config.StorageArguments, "storage-flag", nil, "flag for each 'spate storage', such as --storage-flag=--tail-probability=0.01")
	flags.StringArrayVar(&f.config.ControllerArguments, "controller-flag", nil, "flag for each 'spate controller', such as --controller-flag=--witness")
	period.addFlags(command)
	f.scaling.addFlags(command, "by machine size", "by machine size", "by machine size")
	f.store.addFlags(command, "s3://bucket/prefix to use in place of the built-in store, with the AWS credential chain")
	return command
}

// unsetLibpqVariables keeps PGSERVICE, PGOPTIONS and the like out of this process's connections to its own cluster.
// The driver has no option to ignore them.
func unsetLibpqVariables() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "PG") {
			_ = os.Unsetenv(name) // fails only for an invalid name
		}
	}
}
