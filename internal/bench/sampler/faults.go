package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
)

func newAdminClient(directory, url string, timeout time.Duration) (*admin.Client, error) {
	const maxIdleConnections = 64
	secrets, secretsErr := datadir.Directory(directory).ReadSecrets()
	clientTLS, tlsErr := datadir.Directory(directory).ReadClientTLS()
	if err := errors.Join(secretsErr, tlsErr); err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: clientTLS, MaxIdleConnsPerHost: maxIdleConnections}
	return &admin.Client{URL: url, Token: secrets.AdminToken, HTTP: &http.Client{Timeout: timeout, Transport: transport}}, nil
}

// newNodesCommand completes a command that needs at least two serving compute nodes.
func newNodesCommand(command *cobra.Command, run func(client *admin.Client, nodes []admin.Node) error) *cobra.Command {
	directory := command.Flags().String("data-dir", "", "directory of the credentials")
	url := command.Flags().String("admin-url", "", "URL of the admin API")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		client, err := newAdminClient(*directory, *url, time.Minute)
		if err != nil {
			return err
		}
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		nodes := status.ListNodes(admin.RoleCompute, admin.StateServing)
		if len(nodes) < 2 {
			return fmt.Errorf("%d compute nodes are serving, expected at least 2", len(nodes))
		}
		return run(client, nodes)
	}
	return command
}

func newBusiestCommand() *cobra.Command {
	command := &cobra.Command{Use: "busiest", Short: "Print the host and the process ID of the compute node with the most requests"}
	return newNodesCommand(command, func(_ *admin.Client, nodes []admin.Node) error {
		node := slices.MaxFunc(nodes, func(a, b admin.Node) int { return cmp.Compare(a.RequestRate, b.RequestRate) })
		host, _, err := net.SplitHostPort(node.Address)
		fmt.Fprintf(command.OutOrStdout(), "%s %d node %s of %d, with %.0f requests/s and %d partitions\n", host, node.PID, node.ID, len(nodes), node.RequestRate, node.PartitionCount)
		return err
	})
}

func newMoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "move", Short: "Move random partitions to random other nodes, all at once"}
	count := command.Flags().Int("count", 2000, "number of partitions")
	return newNodesCommand(command, func(client *admin.Client, nodes []admin.Node) error {
		partitions, err := client.ListPartitions(command.Context())
		if err != nil {
			return err
		}
		moves, err := planMoves(partitions, nodes, *count)
		if err != nil {
			return err
		}
		var calls sync.WaitGroup
		errs, start := make([]error, len(moves)), time.Now()
		for i, move := range moves {
			calls.Go(func() { errs[i] = client.Run(command.Context(), "move", move) })
		}
		calls.Wait()
		confirmedCount := 0
		for i, move := range moves {
			if errs[i] == nil { // A call fails if the balancer has split one of its partitions.
				confirmedCount += len(move.Partitions)
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "%d of %d moves to %d nodes were confirmed after %.2f s\n", confirmedCount, *count, len(nodes), time.Since(start).Seconds())
		return errors.Join(errs...)
	})
}

// planMoves returns one command for each node that receives a partition. It reorders partitions.
func planMoves(partitions []admin.Partition, nodes []admin.Node, count int) ([]admin.Command, error) {
	partitions = slices.DeleteFunc(partitions, func(p admin.Partition) bool { return p.IsBusy })
	if count < 1 || count > len(partitions) {
		return nil, fmt.Errorf("count=%d: expected 1 to %d, the partitions that are not in transit", count, len(partitions))
	}
	rand.Shuffle(len(partitions), func(i, j int) { partitions[i], partitions[j] = partitions[j], partitions[i] })
	moves := make([]admin.Command, len(nodes))
	for _, partition := range partitions[:count] {
		target := rand.IntN(len(nodes))
		for nodes[target].ID == partition.Owner {
			target = rand.IntN(len(nodes))
		}
		nodeID, err := strconv.ParseUint(nodes[target].ID, 10, 64)
		if err != nil {
			return nil, err
		}
		moves[target].Node, moves[target].Partitions = nodeID, append(moves[target].Partitions, partition.ID)
	}
	return slices.DeleteFunc(moves, func(move admin.Command) bool { return len(move.Partitions) == 0 }), nil
}
