package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/base/cpu"
	"spate/internal/base/diskcache"
	"spate/internal/base/wakeup"
	"spate/internal/compute"
	"spate/internal/objstore"
	"spate/internal/ops/admin"
	"spate/internal/ops/upgrade"
)

const (
	defaultMemoryLimit = 2 << 30
	minMemoryLimit     = 128 << 20
	// fixedMemoryBytes covers the executable, the runtime and the cluster state. Caches and requests share the rest.
	fixedMemoryBytes = 48 << 20
	// maxProcessorUtilization leaves room for flushes and garbage collection. See journal/decisions/node-cores.md.
	maxProcessorUtilization = 0.7
	// initialStoreConnections covers the log and the first cold reads of a node's first partitions.
	initialStoreConnections = 64
	// leaveTimeout bounds how long a node that received SIGTERM waits to be drained.
	leaveTimeout = 25 * time.Second
)

// capacityFlags sizes a compute node.
type capacityFlags struct {
	cores       int
	memoryLimit byteSize
	// diskCache saves most GETs once narrow rows exceed the memory of the nodes. It is off by default, because the temporary directory
	// may be memory, a slow volume or limited by a quota. Turn it on for nodes with a local SSD. See journal/decisions/disk-cache.md.
	diskCache byteSize
}

func (f *capacityFlags) addFlags(command *cobra.Command, coresDefault, memoryDefault string) {
	command.Flags().IntVar(&f.cores, "node-cores", 0, "greatest GOMAXPROCS and assumed capacity of a compute node (default: "+coresDefault+")")
	command.Flags().Var(&f.memoryLimit, "memory-limit", "memory of a compute node, caches included (default: "+memoryDefault+")")
	command.Flags().Var(&f.diskCache, "disk-cache", "size of a compute node's second cache tier, a file in TMPDIR (default: none)")
}

// resolve fills in the defaults for a node that has a machine to itself.
func (f *capacityFlags) resolve() error {
	if f.cores == 0 {
		f.cores = cpu.CoreCount
	}
	if f.memoryLimit == 0 {
		f.memoryLimit = defaultMemoryLimit
	}
	if f.cores < 1 || f.memoryLimit < minMemoryLimit {
		return fmt.Errorf("--node-cores is %d and --memory-limit is %d bytes: expected at least 1 core and 128MiB", f.cores, f.memoryLimit)
	}
	return nil
}

func (f *capacityFlags) getArguments() []string {
	arguments := []string{"--node-cores", strconv.Itoa(f.cores), "--memory-limit", f.memoryLimit.String()}
	if f.diskCache > 0 {
		arguments = append(arguments, "--disk-cache", f.diskCache.String())
	}
	return arguments
}

// createDiskCache returns a file that ends with the process, or nil.
func createDiskCache() diskcache.File {
	file, err := os.CreateTemp("", "spate-cache-")
	if err != nil {
		slog.Warn("the node runs without --disk-cache", "error", err)
		return nil
	}
	_ = os.Remove(file.Name()) // A file that remains is only garbage.
	return file
}

func newComputeCommand() *cobra.Command {
	var node nodeFlags
	var capacity capacityFlags
	var config compute.Config
	command := &cobra.Command{
		Use:   "compute",
		Short: "Run one compute node",
		Long:  "Run one compute node. On SIGINT or SIGTERM it hands its partitions over before it exits.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := capacity.resolve(); err != nil {
				return err
			}
			runtime.GOMAXPROCS(capacity.cores)
			configureHeap(int64(capacity.memoryLimit))
			config.Cores, config.MemoryBytes, config.PID = float64(capacity.cores), int64(capacity.memoryLimit)-fixedMemoryBytes, os.Getpid()
			config.FixedMemoryBytes, config.Zone = fixedMemoryBytes, node.zone
			if capacity.diskCache > 0 {
				config.DiskCache, config.DiskCacheBytes = createDiskCache(), int64(capacity.diskCache)
			}
			return node.runNode(func(lifetime context.Context) error { return runCompute(lifetime, command.Context(), &node, config) })
		},
	}
	node.registerStore(command)
	node.registerPeerAddress(command, "127.0.0.1:0")
	capacity.addFlags(command, "all", "2GiB")
	command.Flags().StringVar(&config.Instance, "instance", "", "name under which a provisioner started this node")
	command.Flags().DurationVar(&config.SlotInterval, "slot-interval", 0, "least time between two log writes (default: 5ms to 50ms by the load and the size of the cluster)")
	return command
}

func runCompute(lifetime, signalled context.Context, flags *nodeFlags, config compute.Config) (err error) {
	ctx, cancel := context.WithCancel(lifetime)
	defer cancel()
	stopAtOnce := context.AfterFunc(signalled, cancel)
	hasStarted := false
	defer func() {
		if !hasStarted && signalled.Err() != nil {
			err = nil // the signal has ended the start
		}
	}()
	flags.joinOptions.MayBeStaged = true
	if config.Store, config.Network, err = flags.connect(ctx); err != nil {
		return err
	}
	objstore.NewReliable(config.Store).Preconnect(initialStoreConnections)
	if config.Listener, config.Address, err = flags.listenForPeers(config.Network); err != nil {
		return err
	}
	if config.HostName, err = os.Hostname(); err != nil {
		return err
	}
	if config.WaitForIdle, err = cpu.NewIdleWaiter(ctx); err != nil {
		return err
	}
	config.SpillDirectories = []string{string(flags.directory), os.TempDir()}
	surges := make(chan struct{}, 1)
	config.ReportSurge = func() { wakeup.Send(surges) }
	go cpu.RunGovernor(ctx, cpu.Limits{MinCount: 1, MaxCount: int(config.Cores), MaxUtilization: maxProcessorUtilization}, surges)
	return flags.runAsMember(ctx, config.Store, func(ctx context.Context, member *upgrade.Member) error {
		if err := member.StageCompute(ctx, &config); err != nil {
			return err
		}
		node, err := compute.Start(ctx, config)
		if hasStarted = stopAtOnce(); err != nil {
			return err
		}
		go node.RunHeapLimiter(!hasGCPercentVariable())
		flags.monitor.WatchCompute(node)
		admin.RegisterNode(node.Handlers, node.Engine, flags.monitor.RenderMetrics)
		context.AfterFunc(signalled, func() {
			node.Leave()
			time.AfterFunc(leaveTimeout, cancel)
		})
		return node.Wait()
	})
}
