package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"spate/internal/base/cpu"
	"spate/internal/cluster/witness"
	"spate/internal/objstore"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
	"spate/internal/ops/metrics"
	"spate/internal/ops/upgrade"
	"spate/internal/rpc"
)

// storeFlags selects the object storage, in place of the one recorded by `spate init`.
type storeFlags struct{ datadir.Store }

func (f *storeFlags) addFlags(command *cobra.Command, urlUsage string) {
	flags := command.Flags()
	flags.StringVar(&f.URL, "store", "", urlUsage)
	flags.StringSliceVar(&f.Endpoints, "store-endpoint", nil, "URLs of the store's servers (default: Amazon S3)")
	flags.BoolVar(&f.IsBuiltInStore, "stand-in", false, "the servers run 'spate storage': use the data directory's key, not the AWS credential chain")
}

// nodeFlags holds what every role takes.
type nodeFlags struct {
	joinOptions datadir.JoinOptions

	directory         datadir.Directory
	store             storeFlags
	listen, advertise string
	zone              string
	isSupervised      bool
	monitorAddress    string
	monitor           metrics.Process
}

func (f *nodeFlags) registerCommon(command *cobra.Command) {
	registerDataDirectory(command, &f.directory)
	command.Flags().StringVar(&f.monitorAddress, "monitor-listen", "", "address of /healthz, /readyz and /metrics: HTTP on loopback, else HTTPS (default: none)")
	command.Flags().BoolVar(&f.isSupervised, "supervised", false, "exit with the 'spate dev' that runs on the data directory")
	_ = command.Flags().MarkHidden("supervised")
}

func (f *nodeFlags) registerStore(command *cobra.Command) {
	f.registerCommon(command)
	command.Flags().StringVar(&f.zone, "zone", "", "availability zone of this machine; compute nodes are spread over zones, and 'spate health' checks the layout")
	f.store.addFlags(command, "s3://bucket/prefix (default: the one given to 'spate init')")
}

func (f *nodeFlags) registerPeerAddress(command *cobra.Command, defaultAddress string) {
	command.Flags().StringVar(&f.listen, "listen", defaultAddress, "address on which other nodes connect; port 0 picks a free one")
	command.Flags().StringVar(&f.advertise, "advertise", "", "host name or address under which other nodes reach this one (default: that of --listen)")
}

// runNode prepares the process for a role and runs it. lifetime ends only when the supervisor does; a
// role that need not drain stops on the command's context too.
func (f *nodeFlags) runNode(run func(lifetime context.Context) error) error {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	go writeProfilesOnSignal(f.directory)
	lifetime := context.Background()
	if f.isSupervised {
		supervised, membership, err := dev.JoinSupervisor(lifetime, f.directory)
		if err != nil {
			return err
		}
		defer membership.Close()
		lifetime = supervised
	}
	if err := f.startMonitor(lifetime); err != nil {
		return err
	}
	return run(lifetime)
}

// runUntilSignal is runNode for a role that stops at once on SIGINT or SIGTERM, and has no fixed core count.
func (f *nodeFlags) runUntilSignal(command *cobra.Command, run func(context.Context) error) error {
	return f.runNode(func(lifetime context.Context) error {
		ctx, cancel := context.WithCancel(lifetime)
		defer cancel()
		defer context.AfterFunc(command.Context(), cancel)()
		go collapseExecutable()
		go cpu.RunGovernor(ctx, cpu.Limits{MinCount: 1, MaxCount: cpu.CoreCount, MaxUtilization: 0.9}, nil)
		if err := run(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

// connect returns the cluster's storage and its authenticated network.
func (f *nodeFlags) connect(ctx context.Context) (*objstore.Reliable, rpc.Network, error) {
	location, err := f.directory.ResolveStore(f.store.Store)
	if err != nil {
		return nil, nil, err
	}
	store, err := f.directory.OpenClusterStore(ctx, location, func(err error) {
		slog.Error("exiting, because this process may be using a copy of the store", "error", err)
		os.Exit(1)
	})
	if err != nil {
		return nil, nil, err
	}
	reliable := objstore.NewReliable(store)
	f.monitor.WatchStore(reliable)
	network, err := f.directory.JoinCluster(ctx, reliable, location.URL, f.joinOptions)
	return reliable, network, err
}

// listenWithRetry outlasts a witness.Host that holds the port to confirm the exit of this process's predecessor.
func listenWithRetry(network rpc.Network, address string) (net.Listener, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*witness.MaxPortHoldTime)
	defer cancel()
	return upgrade.ListenWhenFree(ctx, func() (net.Listener, error) { return network.Listen(address) })
}

// listenForPeers returns the listener for other nodes and the address that they should dial.
func (f *nodeFlags) listenForPeers(network rpc.Network) (net.Listener, string, error) {
	listener, err := listenWithRetry(network, f.listen)
	if err != nil {
		return nil, "", fmt.Errorf("--listen: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	switch _, _, err := net.SplitHostPort(f.advertise); {
	case err == nil:
		return listener, f.advertise, nil
	case f.advertise != "":
		return listener, net.JoinHostPort(strings.Trim(f.advertise, "[]"), strconv.Itoa(bound.Port)), nil
	case bound.IP.IsUnspecified():
		return nil, "", errors.Join(errors.New("--listen covers all interfaces, so pass this machine's name as --advertise"), listener.Close())
	}
	return listener, bound.String(), nil
}
