package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/controller"
	"spate/internal/controller/provision"
	"spate/internal/controller/provision/kubernetes"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
	"spate/internal/ops/upgrade"
	"spate/internal/rpc"
)

// scalingFlags configures the autoscaler and the nodes that it starts.
type scalingFlags struct {
	policy     controller.Policy
	capacity   capacityFlags
	startDelay time.Duration
}

func (f *scalingFlags) addFlags(command *cobra.Command, maxNodesDefault, coresDefault, memoryDefault string) {
	flags := command.Flags()
	flags.IntVar(&f.policy.MinNodes, "min-nodes", 4, "least number of compute nodes")
	flags.IntVar(&f.policy.MaxNodes, "max-nodes", 0, "greatest number of compute nodes (default: "+maxNodesDefault+")")
	flags.DurationVar(&f.policy.ScaleInDelay, "scale-in-delay", controller.DefaultScaleInDelay, "quiet time before shrinking")
	flags.Float64Var(&f.policy.TargetUtilization, "target-utilization", controller.DefaultTargetUtilization, "share of its capacity that a compute node should use")
	flags.DurationVar(&f.startDelay, "node-start-delay", 0, "delay before a local compute node starts, to imitate machine boot time")
	f.capacity.addFlags(command, coresDefault, memoryDefault)
}

func (f *scalingFlags) getArguments() []string {
	return append(f.capacity.getArguments(),
		"--min-nodes", strconv.Itoa(f.policy.MinNodes), "--max-nodes", strconv.Itoa(f.policy.MaxNodes),
		"--scale-in-delay", f.policy.ScaleInDelay.String(), "--node-start-delay", f.startDelay.String(),
		"--target-utilization", fmt.Sprint(f.policy.TargetUtilization))
}

// getComputeArguments returns the flags that give a compute node the caller's cluster and capacity.
func (f *nodeFlags) getComputeArguments(capacity *capacityFlags) ([]string, error) {
	directory, err := filepath.Abs(string(f.directory))
	arguments := slices.Concat(capacity.getArguments(), []string{
		"--data-dir", directory, "--store", f.store.URL, "--stand-in=" + strconv.FormatBool(f.store.IsBuiltInStore), "--supervised=" + strconv.FormatBool(f.isSupervised),
		"--zone=" + f.zone,
	})
	if len(f.store.Endpoints) > 0 {
		arguments = append(arguments, "--store-endpoint", strings.Join(f.store.Endpoints, ","))
	}
	return arguments, err
}

func (f *nodeFlags) newLocalProvisioner(capacity *capacityFlags, startDelay time.Duration, zones []string) (*provision.Local, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := capacity.resolve(); err != nil {
		return nil, err
	}
	arguments, err := f.getComputeArguments(capacity)
	return &provision.Local{
		Executable: executable, Arguments: arguments, StartDelay: startDelay, Zones: zones,
		Directory: f.directory.Join(dev.InstanceDirectory), LogDirectory: f.directory.Join(dev.LogDirectory),
	}, err
}

// kubernetesFlags locates the Kubernetes API and the template of the compute pods.
type kubernetesFlags struct{ url, accountDirectory, template string }

func (f *kubernetesFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.template, "pod-template", "spate-compute", "PodTemplate of the compute nodes, for --provisioner kubernetes")
	flags.StringVar(&f.url, "kubernetes-url", "", "URL of the Kubernetes API (default: that of this pod's cluster)")
	flags.StringVar(&f.accountDirectory, "kubernetes-account", kubernetes.DefaultAccountDirectory, "directory with the files token, ca.crt and namespace")
}

func (f *kubernetesFlags) newProvisioner() (*kubernetes.Provisioner, error) {
	host := os.Getenv("KUBERNETES_SERVICE_HOST")
	if f.url == "" && host == "" {
		return nil, errors.New("the controller is not in a pod: pass --kubernetes-url and --kubernetes-account")
	}
	return kubernetes.New(cmp.Or(f.url, "https://"+net.JoinHostPort(host, os.Getenv("KUBERNETES_SERVICE_PORT"))), f.accountDirectory, f.template)
}

// witnessFlags configures the controller's part in the freshness proofs of reads.
type witnessFlags struct {
	// isEnabled saves a lightly loaded node a storage round per read. It is off because a failover can then wait for
	// unreachable controllers, and a cloned machine with a stopped clock can cause a stale read. Set it where machines are
	// never cloned and read latency matters most. See journal/bugs/log-and-files/stale-reads-through-witnesses.md.
	isEnabled bool
	port      int
	timeout   time.Duration
}

func (f *witnessFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isEnabled, "witness", false, "let reads prove their freshness by asking two controllers instead of storage; see docs/internals/reads.md for what that assumes")
	flags.IntVar(&f.port, "witness-port", 0, "port for those requests, on the host of --listen; 0 picks a free one")
	flags.DurationVar(&f.timeout, "witness-timeout", 0, "resume failovers after the previous controllers and a compute node have been unresponsive this long; a read can be stale if they still run (default: never)")
}

// applyToConfig requires config.Listener and config.Address.
func (f *witnessFlags) applyToConfig(config *controller.Config) (err error) {
	if config.WitnessTimeout = f.timeout; !f.isEnabled {
		return nil
	}
	bound := *config.Listener.Addr().(*net.TCPAddr)
	bound.Port = f.port
	if config.WitnessListener, err = listenWithRetry(config.Network, bound.String()); err != nil {
		return fmt.Errorf("--witness-port: %w", err)
	}
	host, _, _ := net.SplitHostPort(config.Address) // listenForPeers returns host:port
	config.WitnessAddress = net.JoinHostPort(host, strconv.Itoa(config.WitnessListener.Addr().(*net.TCPAddr).Port))
	return nil
}

func newControllerCommand() *cobra.Command {
	var node nodeFlags
	var scaling scalingFlags
	var provisioner string
	var isBalancing bool
	var agents, nodeZones []string
	var pods kubernetesFlags
	var witness witnessFlags
	var period historyPeriod
	command := &cobra.Command{
		Use:   "controller",
		Short: "Run one controller; of several, one is active",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.runUntilSignal(command, func(ctx context.Context) (err error) {
				config := controller.Config{Policy: scaling.policy, AgentAddresses: agents, Zone: node.zone, HistoryPeriod: period.Duration}
				if config.HostName, err = os.Hostname(); err != nil {
					return err
				}
				config.Policy.IsPlacementManual = !isBalancing
				// A start that takes longer than assumed would get a substitute.
				config.Policy.NodeStartTime = max(controller.DefaultNodeStartTime, scaling.startDelay)
				node.joinOptions = datadir.JoinOptions{IsController: true, AgentAddresses: agents, MayBeStaged: true}
				if config.Store, config.Network, err = node.connect(ctx); err != nil {
					return err
				}
				switch provisioner {
				case "none":
				case "agents":
					config.Provisioner, err = provision.NewAgents(rpc.NewPool(ctx, config.Network, nil), agents)
				case "local":
					config.Provisioner, err = node.newLocalProvisioner(&scaling.capacity, scaling.startDelay, nodeZones)
				case "kubernetes":
					config.Provisioner, err = pods.newProvisioner()
				default:
					err = fmt.Errorf("--provisioner is %q: expected none, local, agents or kubernetes", provisioner)
				}
				if err != nil {
					return err
				}
				if err := objstore.Probe(ctx, config.Store); err != nil {
					return err
				}
				if config.Listener, config.Address, err = node.listenForPeers(config.Network); err != nil {
					return err
				}
				if err := witness.applyToConfig(&config); err != nil {
					return errors.Join(err, config.Listener.Close())
				}
				node.monitor.SetReadinessCheck(nil)
				return node.runAsMember(ctx, config.Store, func(ctx context.Context, member *upgrade.Member) error { return member.RunController(ctx, config) })
			})
		},
	}
	node.registerStore(command)
	node.registerPeerAddress(command, "127.0.0.1:0")
	command.Flags().StringVar(&provisioner, "provisioner", "none", "what starts compute nodes: none (you do), local (processes on this machine), agents or kubernetes")
	command.Flags().StringSliceVar(&agents, "agents", nil, "addresses of the 'spate agent' processes, for --provisioner agents")
	command.Flags().StringSliceVar(&nodeZones, "node-zones", nil, "zones that the nodes of --provisioner local imitate (default: --zone)")
	command.Flags().BoolVar(&isBalancing, "balance", true, "move, split and merge partitions automatically; drains and failovers move them regardless")
	pods.addFlags(command)
	witness.addFlags(command)
	period.addFlags(command)
	scaling.addFlags(command, "--min-nodes", "all", "2GiB")
	return command
}
