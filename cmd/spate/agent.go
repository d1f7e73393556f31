package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/base/cpu"
	"spate/internal/cluster/witness"
	"spate/internal/controller/provision"
	"spate/internal/ops/metrics"
	"spate/internal/ops/upgrade"
	"spate/internal/rpc"
)

func newAgentCommand() *cobra.Command {
	var node nodeFlags
	capacity := capacityFlags{}
	var maxNodes int
	var startDelay time.Duration
	command := &cobra.Command{
		Use:   "agent",
		Short: "Let the controllers start and stop compute nodes on this machine",
		Long: `Let the controllers start and stop compute nodes on this machine. The agent runs nothing else. Its nodes
listen on free ports of the --listen host, and outlive the agent.`,
		Example: "  spate agent --listen :7100 --advertise host1 --node-cores 2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.runUntilSignal(command, func(ctx context.Context) error {
				capacity.cores = cmp.Or(capacity.cores, min(2, cpu.CoreCount))
				host, err := node.newLocalProvisioner(&capacity, startDelay, nil)
				if err != nil {
					return err
				}
				if maxNodes = cmp.Or(maxNodes, max(cpu.CoreCount/capacity.cores, 1)); maxNodes < 1 {
					return fmt.Errorf("--max-nodes is %d: expected at least 1", maxNodes)
				}
				node.joinOptions.MayBeStaged = true
				store, network, err := node.connect(ctx)
				if err != nil {
					return err
				}
				listener, address, err := node.listenForPeers(network)
				if err != nil {
					return err
				}
				listenHost, _, _ := net.SplitHostPort(node.listen) // both addresses have been used already
				advertisedHost, _, _ := net.SplitHostPort(address)
				host.Arguments = append(host.Arguments, "--listen", net.JoinHostPort(listenHost, "0"), "--advertise", advertisedHost)
				hostName, err := os.Hostname()
				if err != nil {
					return err
				}
				handlers := &rpc.Handlers{}
				witness.Host{Network: network, Name: hostName, ListenAddress: node.listen}.Register(handlers)
				provision.RegisterAgent(handlers, host, maxNodes, node.zone)
				node.monitor.SetReadinessCheck(nil)
				node.monitor.AddSource(func(sink metrics.Sink) {
					sink.AddGauge("agent_max_nodes", "The value of --max-nodes.", float64(maxNodes))
					if instances, err := host.List(ctx); err == nil {
						sink.AddGauge("agent_nodes", "Compute nodes on this machine.", float64(len(instances)))
					}
				})
				slog.Info("the agent is listening", "address", address, "max_nodes", maxNodes, "node_logs", host.LogDirectory)
				return node.runAsMember(ctx, store, func(ctx context.Context, _ *upgrade.Member) error {
					rpc.Serve(ctx, listener, 0, handlers)
					return nil
				})
			})
		},
	}
	node.registerStore(command)
	node.registerPeerAddress(command, "127.0.0.1:7100")
	capacity.addFlags(command, "2", "2GiB")
	command.Flags().IntVar(&maxNodes, "max-nodes", 0, "greatest number of compute nodes on this machine (default: its cores / --node-cores)")
	command.Flags().DurationVar(&startDelay, "node-start-delay", 0, "delay before a compute node starts, to imitate machine boot time")
	return command
}
